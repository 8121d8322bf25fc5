package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.FenceScript.MEMBER;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.util.List;

/** One table's row-level security. Policies are checked in the order of their names. */
final class Policies {
  static final String VALIDATING = "cenotaph_private.validating(" + MEMBER + MEMBER + "::regclass)";

  /** A row that is being written has no place yet. */
  static final String UNWRITTEN = MEMBER + ".ctid = '(4294967295,0)'";

  /** More go into a function, or every query would plan them all, and many would be compiled. */
  private static final int MOST_JOINS_IN_A_POLICY = 2;

  private final Schema schema;
  private final PersonalTable table;
  private final Claims claims = Claims.forPolicy();

  Policies(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
  }

  String script() {
    return fence()
        + insert()
        + conflict()
        + new SharedRowGuard(schema, table).policy()
        + closedWrites("zzz_cen_writing", "BEFORE INSERT OR UPDATE OR DELETE", "", "begin_write")
        + closedWrites(
            "aaa_cen_written",
            "AFTER UPDATE OR DELETE",
            "WHEN (current_setting('cenotaph.withheld', true) <> '')",
            "end_write");
  }

  /**
   * Either of two equal policies stands if the other is dropped or altered, and the server runs
   * only one of them for a read. It also checks a new row by USING, which a fence may have
   * overtaken since it was judged. That refusal must be on record too.
   */
  private String fence() {
    String rule =
        """
        USING (%1$s OR %2$s OR CASE WHEN %3$s THEN cenotaph_private.admit_claim(%4$s) IS NULL ELSE false END)
        WITH CHECK (cenotaph_private.has_judge(%5$s::regclass) OR cenotaph_private.require_judge(%5$s::regclass, %6$s))"""
            .formatted(
                shows() + FirstCopies.hideHeirs(schema, table, UNWRITTEN),
                VALIDATING,
                UNWRITTEN,
                TableFunctions.bestClaim(table, MEMBER),
                MEMBER + MEMBER,
                TableFunctions.anyClaim(table, MEMBER));
    return Quote.join(
        List.of("cenotaph_fence", "cenotaph_twin"),
        ";\n",
        name -> "CREATE POLICY %s ON %s AS RESTRICTIVE\n%s".formatted(name, MEMBER, rule));
  }

  private String shows() {
    String withheld =
        "WHEN current_setting('cenotaph.withheld', true) <> '' THEN cenotaph_private.withhold(%d, %s)"
            .formatted(table.id, TableFunctions.anyClaim(table, MEMBER));
    if (table.simple()) {
      Link.Direct link = table.directLinks().get(0);
      return "CASE WHEN %s THEN %s\n%s\nELSE cenotaph_private.current(%s::text, %s) END"
          .formatted(
              Claims.seen(link.subject(MEMBER)),
              claims.current(link, MEMBER),
              withheld,
              link.column().in(MEMBER),
              claims.generation(link, MEMBER));
    }
    return """
        CASE WHEN %s OR (NOT %s AND %s IS NOT NULL) THEN true
          %s
          ELSE coalesce(%s -> 'live' <> 'false', %s OR NOT %s) END"""
        .formatted(
            table.joins() <= MOST_JOINS_IN_A_POLICY
                ? claims.anyLive(table.links, MEMBER)
                : TableFunctions.plainlyShows(table, MEMBER),
            Quote.any(table.links, link -> link.present(MEMBER)),
            Claims.UNSEEN,
            withheld,
            TableFunctions.bestClaim(table, MEMBER),
            UNWRITTEN,
            FirstCopies.hidesOwnerless(table));
  }

  private String insert() {
    if (!table.simple()) {
      return "";
    }
    Link.Direct link = table.directLinks().get(0);
    return """
        ;
        CREATE POLICY cenotaph_insert ON %1$s AS RESTRICTIVE FOR INSERT
        WITH CHECK (CASE WHEN %2$s AND coalesce(
            (SELECT false FROM cenotaph_private.fence " f" WHERE " f".subject = %3$s), %4$s = 1)
          THEN true ELSE cenotaph_private.admit(%5$s::text, %4$s) END)"""
        .formatted(
            MEMBER,
            Claims.seen(link.subject(MEMBER)),
            link.subject(MEMBER),
            claims.generation(link, MEMBER),
            link.column().in(MEMBER));
  }

  /** See admit_conflict in judge.sql. */
  private String conflict() {
    return """
        ;
        CREATE POLICY cenotaph_conflict ON %1$s AS RESTRICTIVE FOR UPDATE
        USING (CASE WHEN %1$s.xmax <> 0 AND (SELECT cenotaph_private.upserting())
          THEN cenotaph_private.admit_conflict(%1$s.xmax, %2$s) ELSE true END)
        WITH CHECK (true)"""
        .formatted(MEMBER, TableFunctions.bestClaim(table, MEMBER));
  }

  /** See begin_write in link.sql. A partition inherits no trigger for statements. */
  private String closedWrites(String name, String events, String condition, String function) {
    return FenceScript.statementTrigger(
        name, events, condition, "cenotaph_private.%s(%d)".formatted(function, table.id));
  }
}
