package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.FenceScript.MEMBER;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.sweep.SharedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The SQL that fails a read of a shared row which an erased owner has yet to be taken out of. A
 * policy cannot mask columns, and leaving the row out would give its live owner a wrong answer.
 *
 * <p>{@link Unsharing} usually clears the row before the acknowledgement, so this meets the rows
 * that it could not, those that have needed it since, and the versions that an older snapshot
 * keeps. See shared-rows.sql.
 */
final class SharedRowGuard {
  private static final String OWN_SNAPSHOT =
      "(SELECT current_setting('transaction_isolation') LIKE 'read %committed')";

  private static final String UNCLEARED =
      "(SELECT cenotaph_private.uncleared(" + OWN_SNAPSHOT + "))";

  /** A cursor keeps the snapshot of the statement that declared it. */
  private static final String UNSEEN =
      """
      CASE WHEN %s AND (SELECT cenotaph.sees_all() OR NOT cenotaph_private.has_cursors()) THEN '{}' ELSE %s END"""
          .formatted(OWN_SNAPSHOT, Claims.UNSEEN);

  private final Schema schema;
  private final PersonalTable table;
  private final List<Column> judged;
  private final Claims claims;

  SharedRowGuard(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
    judged = List.copyOf(table.judgedColumns());
    claims = Claims.sparingUndated().onlyWhere(subject -> "NOT " + fencedSince(subject));
  }

  /**
   * A row that has been locked or changed may have been cleared since the snapshot, with no new
   * fence, as when it fell due. A sweep's own triggers must be able to read what it is clearing.
   * The new version of a row whose update has waited for another has no table yet.
   */
  String policy() {
    if (!SharedRows.canExist(schema, table)) {
      return "";
    }
    String touched = "(NOT %s AND %s.xmax <> 0)".formatted(OWN_SNAPSHOT, MEMBER);
    return """
        ;
        CREATE POLICY cenotaph_shared ON %1$s AS RESTRICTIVE FOR SELECT
        USING (CASE WHEN %2$s OR %1$s.tableoid = 0 OR (isempty(%3$s) AND %4$s = '{}' AND NOT %5$s) OR (SELECT cenotaph.sweeping()) THEN true
          WHEN NOT %6$s THEN true
          WHEN %7$s THEN true
          ELSE cenotaph_private.not_yet_cleared(%1$s.tableoid) END)"""
        .formatted(
            MEMBER,
            Policies.UNWRITTEN,
            UNCLEARED,
            UNSEEN,
            touched,
            call(table, MEMBER, UNSEEN, touched),
            Policies.VALIDATING);
  }

  /** The same check of the row {@code t}, for the agent, which no policy binds. */
  static String check(PersonalTable table) {
    return SharedRows.rulesAllow(table)
        ? """
        CASE WHEN isempty(%s) THEN true WHEN %s THEN cenotaph_private.not_yet_cleared(t.tableoid)
          ELSE true END"""
            .formatted(UNCLEARED, call(table, "t", "'{}'", "false"))
        : "true";
  }

  private static String call(PersonalTable table, String row, String unseen, String touched) {
    return "%s(%s, %s, %s, %s, %6$s.tableoid, %6$s.ctid)"
        .formatted(
            table.object("uncleared"),
            Quote.list(table.judgedColumns(), column -> column.in(row)),
            UNCLEARED,
            unseen,
            touched,
            row);
  }

  /** Says whether a row is yet to be cleared. A kept one is not, until it falls due. */
  String function() {
    if (!SharedRows.rulesAllow(table)) {
      return "";
    }
    Retention retention = new Retention(schema, claims, false);
    return TableFunctions.function(
        "%s(%s, int8multirange, jsonb, boolean, oid, tid) RETURNS boolean"
            .formatted(
                table.object("uncleared"), Quote.list(judged, TableFunctions::parameterType)),
        "STABLE " + TableFunctions.AS_OWNER,
        """
        BEGIN
          IF NOT EXISTS (SELECT FROM (SELECT %s) t WHERE %s) THEN
            RETURN false;
          END IF;
          RETURN %s;
        END"""
            .formatted(
                Quote.list(
                    IntStream.range(0, judged.size()).boxed().toList(),
                    i -> "$" + (i + 1) + " AS " + judged.get(i).sql()),
                owed(),
                retention.mayKeep(table)
                    ? "NOT EXISTS (SELECT FROM %s t WHERE t.tableoid = %s AND t.ctid = %s AND %s)"
                        .formatted(
                            table.name, argument(4), argument(5), retention.stillKept(table, "t"))
                    : "true"));
  }

  /** What {@link SharedRows#owners} looks for, from the side of the row {@code t}. */
  private String owed() {
    String touched = argument(3);
    List<String> ways = new ArrayList<>();
    for (Link link : table.links.size() > 1 ? table.links : List.<Link>of()) {
      ways.add(
          "%s AND %s"
              .formatted(
                  claims.pending(link, "t"),
                  any(claims.of(link, "t"), touched + " OR " + uncleared("true"))));
    }
    for (Link.Via link : Shares.links(table)) {
      ways.add(any(Shares.of(claims, link, "t"), touched + " OR " + uncleared("true")));
      // Until the key is recorded as shared, only the joined rows show that it is.
      String older = table.rule.stamped() ? "f.position > " + Rule.STAMP.in("t") : "true";
      ways.add(
          any(
              claims.byJoin(link, "t"),
              "c.standing AND NOT (%s) AND %s AND NOT %s AND NOT %s AND NOT %s"
                  .formatted(
                      claims.isLive("c"),
                      uncleared(older),
                      Shares.recorded(link, "t", "c"),
                      Shares.allRecorded(link, "c"),
                      claims.anonymizedFor(table, "t", "c"))));
    }
    return Quote.any(ways, way -> "(" + way + ")");
  }

  private static String any(String claims, String condition) {
    return "EXISTS (SELECT FROM (%s) c WHERE %s)".formatted(claims, condition);
  }

  /** That the claim {@code c} has an uncleared fence {@code f} for which the condition holds. */
  private String uncleared(String condition) {
    return "(%s OR EXISTS (SELECT FROM cenotaph.fence f WHERE f.subject = c.subject AND f.position <@ %s AND %s))"
        .formatted(fencedSince("c.subject"), argument(1), condition);
  }

  private String fencedSince(String subject) {
    return "cenotaph_private.fenced_since(%s, %s)".formatted(subject, argument(2));
  }

  /** One of the function's arguments that follow the columns, from 1. */
  private String argument(int number) {
    return "$" + (judged.size() + number);
  }
}
