package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Blanks;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.List;

/**
 * Writes a table's {@code blank}. The team's triggers do not run, since a history would keep what
 * this removes.
 */
final class Blanking {
  private static final String UPDATE =
      "UPDATE ONLY ${table} t SET (${columns}) = (SELECT ${columns} FROM ${blanked}) WHERE ${at_places}";

  private Blanking() {}

  static void blank(Sql sql, List<LockedRow> rows) throws SQLException {
    for (var part : LockedRow.byTable(rows).entrySet()) {
      PersonalTable table = part.getKey().root();
      String update =
          Template.of(UPDATE)
              .with("table", part.getKey().name())
              .with("columns", Quote.list(table.blanked(), Column::sql))
              .with("blanked", Blanks.of(table, "t"))
              .with("at_places", LockedRow.AT_PLACES)
              .sql();
      Clearing.quietly(sql, () -> sql.run(update, LockedRow.places(part.getValue())));
    }
  }
}
