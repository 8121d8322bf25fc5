package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The SQL that fails a read of a shared row which an erased owner has yet to be taken out of. A
 * policy cannot mask columns, and leaving the row out would give its live owner a wrong answer.
 *
 * <p>The agent usually clears the row before the acknowledgement, so this meets the rows that it
 * could not, those that have fallen due since, and the versions that an older snapshot keeps. See
 * shared-rows.sql.
 */
public final class SharedRowGuard {
  private static final String OWN_SNAPSHOT =
      "(SELECT current_setting('transaction_isolation') LIKE 'read %committed')";
  private static final String UNCLEARED =
      "(SELECT cenotaph_private.uncleared(" + OWN_SNAPSHOT + "))";

  /** A cursor keeps the snapshot of the statement that declared it. */
  private static final String UNSEEN =
      """
      CASE WHEN %s AND (SELECT cenotaph.sees_all() OR NOT cenotaph_private.has_cursors())
        THEN '{}' ELSE %s END"""
          .formatted(OWN_SNAPSHOT, Scripts.UNSEEN);

  /**
   * A row that has been locked or changed may have been cleared since the snapshot, with no new
   * fence, as when it fell due. A sweep's own triggers must be able to read what it is clearing.
   * The new version of a row whose update has waited for another has no table yet.
   */
  private static final String POLICY =
      """
      ;
      CREATE POLICY cenotaph_shared ON ${member} AS RESTRICTIVE FOR SELECT USING (CASE
        WHEN ${unwritten} OR ${member}.tableoid = 0 OR (isempty(${uncleared}) AND ${unseen} = '{}' AND NOT ${touched})
          OR (SELECT cenotaph.sweeping()) THEN true
        WHEN NOT cenotaph_private.owes(${owing}, ${uncleared}, ${unseen}, ${touched}) THEN true
        WHEN ${kept} OR ${validating} THEN true
        ELSE cenotaph_private.not_yet_cleared(${member}.tableoid) END)""";

  private static final String CHECK =
      """
      CASE WHEN isempty(${uncleared}) THEN true
        WHEN NOT cenotaph_private.owes(${owing}, ${uncleared}, '{}', false) THEN true
        WHEN ${owners} <@ cenotaph_private.erased(${owners}) OR ${kept} THEN true
        ELSE cenotaph_private.not_yet_cleared(t.tableoid) END""";

  private static final String STILL_KEPT =
      """
      CREATE OR REPLACE FUNCTION ${function}(oid, tid) RETURNS boolean STABLE LANGUAGE plpgsql
      SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS ${quote}
      BEGIN
        RETURN EXISTS (SELECT FROM ${table} t WHERE t.tableoid = $1 AND t.ctid = $2 AND ${kept});
      END ${quote};
      """;

  private SharedRowGuard() {}

  /** Whether a row that shows can have columns that the erasure of one of its owners clears. */
  public static boolean guards(PersonalTable table) {
    return !clearing(table).isEmpty();
  }

  /** The same check of the row {@code t}, for the agent, which no policy binds. */
  public static String check(Schema schema, PersonalTable table) {
    return !guards(table)
        ? "true"
        : Template.of(CHECK)
            .with("uncleared", UNCLEARED)
            .with(
                "owing",
                owing(
                    table,
                    "t",
                    owners -> "NOT %1$s <@ cenotaph_private.erased(%1$s)".formatted(owners)))
            .with("owners", Owners.of(table, "t"))
            .with("kept", kept(schema, table, "t"))
            .sql();
  }

  static String policy(Schema schema, PersonalTable table) {
    String row = Scripts.MEMBER;
    return !guards(table)
        ? ""
        : Scripts.withTable(Template.of(POLICY), table)
            .with("unwritten", Scripts.UNWRITTEN)
            .with("uncleared", UNCLEARED)
            .with("unseen", UNSEEN)
            .with("touched", "(NOT %s AND %s.xmax <> 0)".formatted(OWN_SNAPSHOT, row))
            .with(
                "owing",
                owing(table, row, owners -> "cenotaph_private.shows(" + owners + ", NULL)"))
            .with("kept", kept(schema, table, row))
            .with("validating", Scripts.VALIDATING)
            .sql();
  }

  /** Says whether a row is kept, and so stays whole until it falls due. */
  static String function(Schema schema, PersonalTable table) {
    Retention retention = Retention.of(schema);
    return !guards(table) || !retention.mayKeep(table)
        ? ""
        : Scripts.withTable(Template.of(STILL_KEPT), table)
            .with("function", table.object("still_kept"))
            .with("kept", retention.stillKept(table, "t"))
            .sql();
  }

  private static String kept(Schema schema, PersonalTable table, String row) {
    return Retention.of(schema).mayKeep(table)
        ? "%s(%2$s.tableoid, %2$s.ctid)".formatted(table.object("still_kept"), row)
        : "false";
  }

  /** The owners whose erasure changes a column. A key is cut only when it has no live owner. */
  private static String owing(PersonalTable table, String row, UnaryOperator<String> anyLive) {
    return Quote.join(
        clearing(table),
        " || ",
        link -> {
          String owners = Owners.of(link, row);
          return link.many() && link.cleared().isEmpty()
              ? "CASE WHEN %s THEN %s ELSE %s END"
                  .formatted(anyLive.apply(owners), Owners.NOBODY, owners)
              : owners;
        });
  }

  /** The links by which an erased owner can fail a read. */
  public static List<Link> clearing(PersonalTable table) {
    boolean severalLinks = table.owningLinks().size() > 1;
    return table.owningLinks().stream()
        .filter(link -> table.mayShare())
        .filter(link -> !link.cleared().isEmpty() || (severalLinks && !link.cutBy().isEmpty()))
        .toList();
  }
}
