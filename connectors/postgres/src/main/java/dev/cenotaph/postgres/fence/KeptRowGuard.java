package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;

/** Each table's part of kept-rows.sql. */
final class KeptRowGuard {
  private final PersonalTable table;
  private final Claims claims = new Claims();
  private final Retention retention;

  KeptRowGuard(Schema schema, PersonalTable table) {
    this.table = table;
    retention = new Retention(schema, claims, false);
  }

  /** Whether the table, or a present or former partition of it, has a kept row that is hidden. */
  String function() {
    if (!retention.mayKeep(table)) {
      return "";
    }
    // This lets the planner join the fences, which is far faster than judging each row.
    String fenced =
        table.viaLinks().isEmpty()
            ? Quote.any(
                table.directLinks(),
                link -> link.subject("t") + " IN (SELECT subject FROM cenotaph.fence)")
            : "EXISTS (TABLE cenotaph.fence)";
    String query =
        """
        SELECT EXISTS (SELECT FROM (SELECT t.tableoid, t.ctid, t.* FROM ONLY %s t WHERE %s OFFSET 0) t
          WHERE CASE WHEN %s THEN false WHEN %s THEN %s END)"""
            .formatted(
                FenceScript.MEMBER,
                fenced,
                claims.anyLive(table.links, "t"),
                claims.anyPending(table, "t"),
                retention.kept(table, "t"));
    return TableFunctions.function(
        table.object("hides_kept") + "(regclass, OUT hides boolean)",
        "SET jit = off",
        "BEGIN\n  EXECUTE format(%s, $1) INTO hides;\nEND".formatted(FenceScript.format(query)));
  }

  String truncateTrigger() {
    return retention.mayKeep(table)
        ? FenceScript.statementTrigger(
            "aaa_cen_kept",
            "BEFORE TRUNCATE",
            "WHEN (row_security_active(%1$s%1$s::regclass))".formatted(FenceScript.MEMBER),
            "cenotaph_private.spare_kept(%d)".formatted(table.id))
        : "";
  }
}
