package dev.cenotaph.postgres.sweep;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.List;

/**
 * Opens a loop of foreign keys that runs through several erased subjects' rows. No sweep may delete
 * another's row, so each would wait for the others. A row that is due, and could not be deleted,
 * sets its own keys to those rows to null. Their sweeps can then go on, and this one after them.
 */
final class LoopOpening {
  private static final String TO_ANOTHERS_ROW =
      """
      EXISTS (SELECT FROM ${parent} p WHERE ${refers} AND ${theirs} <> '{}' AND NOT ${theirs} && ${ours}
        AND ${theirs} <@ cenotaph_private.erased(${theirs}))""";

  private LoopOpening() {}

  static void open(Sql sql, Schema schema, List<LockedRow> stuck) throws SQLException {
    for (var part : LockedRow.byTable(stuck).entrySet()) {
      Multimap<Column, String> clearIf = LinkedHashMultimap.create();
      PersonalTable table = part.getKey().root();
      for (ForeignKey key : schema.foreignKeys) {
        if (key.child() == table) {
          key.childColumns().stream()
              .map(table::column)
              .filter(column -> mayClear(schema, table, column))
              .forEach(column -> clearIf.put(column, toAnothersRow(table, key)));
        }
      }
      if (!clearIf.isEmpty()) {
        clear(sql, part.getKey(), part.getValue(), clearIf);
      }
    }
  }

  private static boolean mayClear(Schema schema, PersonalTable table, Column column) {
    return !column.notNull()
        && !column.generated()
        && table.subjectLinks().stream().noneMatch(link -> link.column().equals(column))
        && schema.keysTo(table).stream()
            .noneMatch(key -> key.parentColumns().contains(column.name()));
  }

  private static String toAnothersRow(PersonalTable table, ForeignKey key) {
    return Template.of(TO_ANOTHERS_ROW)
        .with("parent", key.parent().name)
        .with("refers", key.refers("t", "p"))
        .with("theirs", Owners.of(key.parent(), "p"))
        .with("ours", Owners.of(table, "t"))
        .sql();
  }

  /** A constraint that forbids the null leaves the rows as they are, and the batch goes on. */
  private static void clear(
      Sql sql, Table part, List<LockedRow> rows, Multimap<Column, String> clearIf)
      throws SQLException {
    String changes =
        Quote.list(
            clearIf.keySet(),
            column ->
                "%1$s = CASE WHEN %2$s THEN NULL ELSE t.%1$s END"
                    .formatted(column.sql(), Quote.any(clearIf.get(column), test -> test)));
    sql.script("SAVEPOINT opening");
    try {
      String voice = sql.texts("SELECT cenotaph_private.hush()::text").get(0);
      sql.run(
          "UPDATE ONLY %s t SET %s WHERE %s AND %s"
              .formatted(
                  part.name(),
                  changes,
                  LockedRow.AT_PLACES,
                  Quote.any(clearIf.values(), test -> test)),
          LockedRow.places(rows));
      sql.run("SELECT cenotaph_private.speak(?::text[])", voice);
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).startsWith("23")) {
        throw e;
      }
      sql.script("ROLLBACK TO opening");
    }
  }
}
