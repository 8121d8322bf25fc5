package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.online.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Stops sweeps before an attach changes what an erasure must reach, and then checks the rows once
 * more. A sweep after the first check could have cut a new table's rows off from their subject.
 */
public final class SweepHold {
  private static final String KEY = "hashtextextended('cenotaph sweep', 0)";

  /** Each batch of a sweep takes this, and then looks for a table that is being attached. */
  public static final String BEGIN_BATCH = "SELECT pg_advisory_xact_lock_shared(" + KEY + ")";

  private SweepHold() {}

  /** There are none if no rule changes, or if no agent can be running. */
  static List<Step> steps(Sql sql, Change change) throws SQLException {
    List<PersonalTable> tables = new ArrayList<>();
    StringBuilder hold = new StringBuilder();
    StringBuilder letGo = new StringBuilder();
    for (PersonalTable table : change.schema().tables) {
      Schema.Entry was = change.was(table);
      if (was == null || !was.rule().listed().equals(table.rule.listed())) {
        tables.add(table);
        hold.append(new Preparation(sql, change, table).note());
        letGo.append(Preparing.has(sql, table) ? "" : Preparing.forget(table));
      }
    }
    if (tables.isEmpty() || !Format.isUpToDate(sql)) {
      return List.of();
    }
    String script = "SELECT pg_advisory_xact_lock(" + KEY + ");\n" + hold;
    return List.of(
        new Step(
            "Holding back sweeps, and checking what they have left",
            script,
            session -> {
              session.patiently(script);
              try {
                session.transaction(held -> check(held, change.now(held), tables));
              } catch (IllegalArgumentException refusal) {
                session.patiently(letGo.toString());
                throw refusal;
              }
            }));
  }

  private static boolean check(Sql sql, Change change, List<PersonalTable> tables)
      throws SQLException {
    for (PersonalTable table : change.anyErased() ? tables : List.<PersonalTable>of()) {
      new Preparation(sql, change, table).rows().requireFit();
    }
    return true;
  }
}
