package dev.cenotaph.postgres.sweep;

import com.google.common.collect.ObjectArrays;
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

  /** Puts back the blanked columns of a row that is given as text. */
  private static final String RESTORE =
      "UPDATE ONLY ${table} t SET (${columns}) = (SELECT ${columns} FROM (SELECT (?::text::${table}).*) was) WHERE ${at_places}";

  /** One version of a row: the whole as text, and the columns that may be copies as literals. */
  private record Version(String place, String whole, List<String> others) {}

  private interface Trial {
    void run(List<Version> versions) throws SQLException;
  }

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
    Clearing.quietly(sql, () -> sql.run(of(UPDATE, copies), LockedRow.places(rows)));
  }

  /**
   * Assignments for the columns that the triggers change. One that comes back with the blanked
   * values is made from the present values alone. Any other may remember the former ones, so it
   * gets what the triggers give it once those have gone.
   */
  private String copies(LockedRow row) throws SQLException {
    Version was =
        read(
                "SELECT %s FROM ONLY %s t WHERE %s"
                    .formatted(fields(), part.name(), LockedRow.AT_PLACES),
                LockedRow.places(List.of(row)))
            .get(0);
    List<Version> thereAndBack =
        undone(
            was,
            versions -> {
              change(versions, UPDATE);
              change(versions, RESTORE, was.whole);
            });
    List<Version> blind =
        undone(
            was,
            versions -> {
              Clearing.quietly(sql, () -> change(versions, UPDATE));
              change(versions, UPDATE);
            });
    StringBuilder copies = new StringBuilder();
    for (int i = 0; i < others.size(); i++) {
      String old = was.others.get(i);
      boolean comesBack = thereAndBack.size() == 3 && thereAndBack.get(2).others.get(i).equals(old);
      String value = (comesBack ? thereAndBack.get(1) : last(blind)).others.get(i);
      if (!value.equals(old)) {
        copies.append(", ").append(others.get(i)).append(" = ").append(value);
      }
    }
    return copies.toString();
  }

  /** The versions that a trial got to before any trigger refused it. */
  private List<Version> undone(Version was, Trial trial) throws SQLException {
    List<Version> versions = new ArrayList<>(List.of(was));
    try {
      sql.aside(
          () -> {
            sql.script("SET LOCAL cenotaph.may_copy = false");
            trial.run(versions);
            return true;
          });
    } catch (SQLException e) {
      // A lock or a shortage is worth another try.
      if (String.valueOf(e.getSQLState()).matches("(08|40|5.).*")) {
        throw e;
      }
    }
    return versions;
  }

  private void change(List<Version> versions, String statement, Object... values)
      throws SQLException {
    Object place = new String[] {last(versions).place};
    versions.addAll(
        read(of(statement, "") + " RETURNING " + fields(), ObjectArrays.concat(values, place)));
  }

  private static Version last(List<Version> versions) {
    return versions.get(versions.size() - 1);
  }

  private List<Version> read(String query, Object... values) throws SQLException {
    return sql.list(
        query,
        row -> new Version(row.getString(1), row.getString(2), Sql.texts(row, "others")),
        values);
  }

  private String fields() {
    return "t.ctid::text, ROW(t.*)::text, ARRAY[%s] AS others"
        .formatted(Quote.list(others, name -> "quote_nullable(t." + name + ") COLLATE \"C\""));
  }

  private String of(String statement, String copies) {
    PersonalTable table = part.root();
    return Template.of(statement)
        .with("table", part.name())
        .with("columns", Quote.list(table.blanked(), Column::sql))
        .with("blanked", Blanks.of(table, "t"))
        .with("copies", copies)
        .with("at_places", LockedRow.AT_PLACES)
        .sql();
  }
}
