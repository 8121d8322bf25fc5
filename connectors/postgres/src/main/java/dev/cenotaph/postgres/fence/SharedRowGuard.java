package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.List;

/**
 * The SQL that fails a read of a shared row which an erased owner has yet to be taken out of. A
 * policy cannot mask columns, and leaving the row out would give its live owner a wrong answer.
 *
 * <p>The agent usually clears the row before the acknowledgement, so this meets the rows that it
 * could not, those that have fallen due since, and the versions that an older snapshot keeps. See
 * shared-rows.sql.
 */
public final class SharedRowGuard {
  private static final String POLICY =
      """
      ;
      CREATE POLICY cenotaph_shared ON ${member} AS RESTRICTIVE FOR SELECT USING (CASE
        WHEN NOT (SELECT cenotaph_private.reads_stamps_rightly(${id})) THEN false
        WHEN ${owes} IS NOT TRUE THEN true
        WHEN ${kept} OR ${validating} THEN true
        ELSE cenotaph_private.not_yet_cleared(${member}.tableoid) END)""";

  private static final String CHECK =
      """
      CASE WHEN ${owes} IS NOT TRUE THEN true
        WHEN ${owners} <@ cenotaph_private.erased(${owners}) OR ${kept} THEN true
        ELSE cenotaph_private.not_yet_cleared(t.tableoid) END""";

  /** A row on its way to a partition has no place yet, and reading its xmax is an error. */
  private static final String OWES =
      """
      cenotaph_private.owes((SELECT cenotaph_private.doubts()), ${owing}, ${row}.tableoid, ${row}.ctid, \
      CASE WHEN ${row}.ctid <> '(4294967295,0)' THEN ${row}.xmax END)""";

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
            .with("owes", owes(table, "t"))
            .with("owners", Owners.of(table, "t"))
            .with("kept", stillKept(Retention.of(schema), table))
            .sql();
  }

  static String policy(Schema schema, PersonalTable table) {
    String row = Scripts.MEMBER;
    return !guards(table)
        ? ""
        : Scripts.withTable(Template.of(POLICY), table)
            .with("owes", owes(table, row))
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
            .with("kept", stillKept(retention, table))
            .sql();
  }

  private static String stillKept(Retention retention, PersonalTable table) {
    return retention.unlessMentioned(table, retention.stillKept(table, "t"), "false");
  }

  private static String kept(Schema schema, PersonalTable table, String row) {
    return Retention.of(schema).mayKeep(table)
        ? "%s(%2$s.tableoid, %2$s.ctid)".formatted(table.object("still_kept"), row)
        : "false";
  }

  /** It asks about the owners whose erasure changes a column. A key is cut with its last owner. */
  private static String owes(PersonalTable table, String row) {
    String owing =
        Quote.join(
            clearing(table),
            " || ",
            link ->
                link.many() && link.cleared().isEmpty()
                    ? "cenotaph_private.if_all_erased(" + Owners.byCall(List.of(link), row) + ")"
                    : Owners.byCall(List.of(link), row));
    return Template.of(OWES).with("owing", owing).with("row", row).sql();
  }

  /** The links by which an erased subject can fail a read, mentions included. */
  public static List<Link> clearing(PersonalTable table) {
    boolean severalLinks = table.owningLinks().size() > 1;
    return table.links.stream()
        .filter(link -> table.mayShare() || !link.owns())
        .filter(
            link ->
                !link.cleared().isEmpty()
                    || ((severalLinks || !link.owns()) && !link.cutBy().isEmpty()))
        .toList();
  }
}
