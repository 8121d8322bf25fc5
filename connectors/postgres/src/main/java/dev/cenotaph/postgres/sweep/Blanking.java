package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.model.Blanks;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Writes a table's {@code blank}. The team's triggers do not run, since a history would keep what
 * this removes. But a trigger may have copied a blanked column into another, such as a tsvector. So
 * the update is first tried with them and undone, and such columns get what the triggers gave them.
 */
final class Blanking {
  private static final String UPDATE =
      "UPDATE ONLY ${table} t SET (${columns}) = (SELECT ${columns} FROM ${blanked})${copies} WHERE ${at_places}";

  /** Those that a BEFORE UPDATE trigger may fill in, and that no rule or foreign key rests on. */
  private static final String MAY_BE_COPIES =
      """
      SELECT quote_ident(attname) FROM pg_attribute, cenotaph.attached a
      WHERE attrelid = ?::bigint AND a.id = ? AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
        AND attname <> ALL (a.columns) AND attname !~ '^cenotaph_' AND atttypid NOT IN ('timestamp'::regtype, 'timestamptz'::regtype)
        AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid AND tgtype & 19 = 19 AND tgname !~ '^(aaa|zzz)_cen')
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f'
          AND (conrelid = attrelid AND attnum = ANY (conkey) OR confrelid = attrelid AND attnum = ANY (confkey)))""";

  /** One version of a row. Its blanked columns are in lower case, and the others are literals. */
  private record Version(String place, List<String> blanked, List<String> others) {}

  private final Sql sql;
  private final Table part;
  private final List<String> others;

  private Blanking(Sql sql, Table part) throws SQLException {
    this.sql = sql;
    this.part = part;
    others = sql.texts(MAY_BE_COPIES, part.oid(), part.root().id);
  }

  static void blank(Sql sql, List<LockedRow> rows) throws SQLException {
    for (var part : LockedRow.byTable(rows).entrySet()) {
      Blanking blanking = new Blanking(sql, part.getKey());
      if (blanking.others.isEmpty()) {
        blanking.write(part.getValue(), "");
        continue;
      }
      for (LockedRow row : part.getValue()) {
        blanking.write(List.of(row), blanking.copies(row));
      }
    }
  }

  private void write(List<LockedRow> rows, String copies) throws SQLException {
    Clearing.quietly(sql, () -> sql.run(update(copies), LockedRow.places(rows)));
  }

  /**
   * Assignments for the columns that the triggers change, unless they put an erased value there.
   */
  private String copies(LockedRow row) throws SQLException {
    Version was =
        read(
                "SELECT %s FROM ONLY %s t WHERE %s"
                    .formatted(fields(), part.name(), LockedRow.AT_PLACES),
                row.place())
            .get(0);
    Version now = withTriggers(was);
    // A short value, such as a country's code, may be a part of what replaces another.
    List<String> telling =
        was.blanked.stream()
            .filter(erased -> now.blanked.stream().noneMatch(blank -> blank.contains(erased)))
            .toList();
    return Quote.join(
        IntStream.range(0, others.size())
            .filter(i -> !now.others.get(i).equals(was.others.get(i)))
            .filter(
                i ->
                    telling.stream()
                        .noneMatch(
                            erased ->
                                has(now.others.get(i), erased) && !has(was.others.get(i), erased)))
            .boxed()
            .toList(),
        "",
        i -> ", " + others.get(i) + " = " + now.others.get(i));
  }

  private static boolean has(String literal, String value) {
    return !literal.equals("NULL")
        && literal.toLowerCase(Locale.ROOT).replace("''", "'").contains(value);
  }

  /** The second update replaces what a trigger has taken from OLD in the first. */
  private Version withTriggers(Version was) throws SQLException {
    List<Version> versions = new ArrayList<>(List.of(was));
    String update = update("") + " RETURNING " + fields();
    try {
      sql.aside(
          () ->
              versions.addAll(read(update, was.place))
                  && versions.addAll(read(update, versions.get(1).place)));
    } catch (SQLException e) {
      // A trigger may refuse the update or its values, and then shows nothing. A lock or a shortage
      // is worth another try.
      if (!String.valueOf(e.getSQLState()).matches("(08|40|5.).*")) {
        return was;
      }
      throw e;
    }
    return versions.get(versions.size() - 1);
  }

  private List<Version> read(String query, String place) throws SQLException {
    return sql.list(
        query,
        row -> new Version(row.getString(1), Sql.texts(row, "blanked"), Sql.texts(row, "others")),
        (Object) new String[] {place});
  }

  private String fields() {
    return "t.ctid::text, ARRAY[%s] AS blanked, ARRAY[%s] AS others"
        .formatted(
            Quote.list(
                part.root().blanked(),
                column -> "lower(concat(" + column.in("t") + ") COLLATE \"default\")"),
            Quote.list(others, name -> "quote_nullable(t." + name + ") COLLATE \"C\""));
  }

  private String update(String copies) {
    PersonalTable table = part.root();
    return Template.of(UPDATE)
        .with("table", part.name())
        .with("columns", Quote.list(table.blanked(), Column::sql))
        .with("blanked", Blanks.of(table, "t"))
        .with("copies", copies)
        .with("at_places", LockedRow.AT_PLACES)
        .sql();
  }
}
