package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;

/** Each table's part of kept-rows.sql. */
final class KeptRowGuard {
  private static final String HAS_HIDDEN_KEPT_ROW =
      """
      SELECT EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1) AND EXISTS (
        SELECT FROM (SELECT t.tableoid, t.ctid, t.* FROM ONLY ${member} t WHERE ${may_be_erased} OFFSET 0) t
        WHERE CASE WHEN ${owners} <> '{}' AND ${owners} <@ cenotaph_private.erased(${owners}) THEN ${kept} END)""";

  private KeptRowGuard() {}

  /** Whether the table, or a present or former partition of it, has a kept row that is hidden. */
  static String function(Schema schema, PersonalTable table) {
    Retention retention = Retention.of(schema);
    if (!retention.mayKeep(table)) {
      return "";
    }
    String query =
        Scripts.withTable(Template.of(HAS_HIDDEN_KEPT_ROW), table)
            // This lets the planner join the fences, which is far faster than judging each row.
            .with(
                "may_be_erased",
                "coalesce(cenotaph_private.subject_of((%s)[1]) COLLATE \"C\" IN (SELECT subject FROM cenotaph.fence), false)"
                    .formatted(Owners.of(table, "t")))
            .with("owners", Owners.of(table, "t"))
            .with("kept", retention.kept(table, "t"))
            .sql();
    return Scripts.withTable(
            Template.of(
                """
                CREATE OR REPLACE FUNCTION ${function}(regclass, OUT hides boolean) LANGUAGE plpgsql SET jit = off AS ${quote}
                BEGIN
                  EXECUTE format(${query}, $1) INTO hides;
                END ${quote};
                """),
            table)
        .with("function", table.object("hides_kept"))
        .with("query", Scripts.format(query))
        .sql();
  }

  static String truncateTrigger(Schema schema, PersonalTable table) {
    return Retention.of(schema).mayKeep(table)
        ? Scripts.statementTrigger(
            "aaa_cen_kept",
            "BEFORE TRUNCATE",
            "row_security_active(" + Scripts.MEMBER_OID + ")",
            "cenotaph_private.spare_kept(" + table.id + ")")
        : "";
  }
}
