package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.model.Anonymized;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.rules.MadeColumns;
import java.sql.SQLException;

/**
 * Anonymized rows that have a value which should have gone, as a trigger or an earlier release may
 * have left. No stamp leads to them. They could be any erased subject's, so each count includes
 * them, and each sweep clears them. A row that has an owner is never one, since its values may be
 * theirs.
 */
public final class Remnants {
  private static final int ROWS_PER_BATCH = 10_000;

  private static final String COUNT = "SELECT count(*) FROM ONLY ${table} t WHERE ${undone}";

  private static final String CLEAR =
      """
      UPDATE ONLY ${table} SET ${nulls} WHERE ctid = ANY (ARRAY(
        SELECT t.ctid FROM ONLY ${table} t WHERE ${undone} LIMIT ${most} FOR UPDATE SKIP LOCKED))""";

  private Remnants() {}

  public static long count(Sql sql, Table part) throws SQLException {
    return Anonymized.canBeChecked(part.root()) ? sql.number(of(COUNT, part).sql()) : 0;
  }

  static void clear(Sql sql, Table part) throws SQLException {
    if (count(sql, part) > 0) {
      String clear =
          of(CLEAR, part).with("nulls", MadeColumns.of(sql, part.root()).anonymizing()).sql();
      Clearing.quietly(sql, () -> sql.run(clear));
    }
  }

  private static Template of(String statement, Table part) {
    return Template.of(statement)
        .with("table", part.name())
        .with(
            "undone",
            Anonymized.undone(part.root()) + " AND " + Owners.of(part.root(), "t") + " = '{}'")
        .with("most", ROWS_PER_BATCH);
  }
}
