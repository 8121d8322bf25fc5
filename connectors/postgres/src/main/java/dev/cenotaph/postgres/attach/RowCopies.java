package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Finds the team's triggers that copy whole rows by position, which a new column would break. */
final class RowCopies {
  private static final String TRIGGERS =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT ?::bigint::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT DISTINCT tgname::text, prosrc FROM tree JOIN pg_trigger ON tgrelid = relation JOIN pg_proc p ON p.oid = tgfoid
      WHERE NOT tgisinternal AND pronamespace::regnamespace::text !~ '^cenotaph'""";

  /** These uses of a whole row go by name, so one more column does them no harm. */
  private static final Pattern BY_NAME =
      Pattern.compile(
          "(?i)(json|jsonb|hstore)\\s*\\(\\s*\\w+\\.\\*|\\w+\\.\\*\\s*\\)?\\s+is\\s[a-z\\s]*\\(?\\w+\\.\\*");

  /** Its groups are the table that gets the copy, a list of columns, and a comma after the row. */
  private static final Pattern BY_POSITION =
      Pattern.compile(
          "(?is)\\binsert\\b(?:\\s+into\\s+([\\w.\"]+)\\s*(\\()?)?[^;]*?(?:\\.\\s*\\*|(?:\\bselect|,)\\s*\\*)\\s*(,)?");

  private RowCopies() {}

  /** For a table that is about to gain columns. */
  static void requireNone(Sql sql, Schema schema, PersonalTable table) throws SQLException {
    for (Map.Entry<String, String> trigger :
        sql.list(TRIGGERS, row -> Map.entry(row.getString(1), row.getString(2)), table.oid)) {
      checkArgument(
          BY_POSITION
              .matcher(BY_NAME.matcher(trigger.getValue()).replaceAll(""))
              .results()
              .allMatch(copy -> stillFits(schema, table, copy)),
          "The trigger %s seems to copy whole rows of %s by position, and would fail once the table"
              + " has the fence's columns. Have it name the columns. If it does no such thing, name the"
              + " table in \"accept\"",
          trigger.getKey(),
          table.name);
    }
  }

  /** A row that comes last fits a table that gains the same columns. */
  private static boolean stillFits(Schema schema, PersonalTable table, MatchResult copy) {
    String into = copy.group(1);
    return into != null
        && copy.group(2) == null
        && copy.group(3) == null
        && schema.tables.stream()
            .filter(other -> other.name.equalsIgnoreCase(into) || other.name.endsWith("." + into))
            .anyMatch(other -> types(other).equals(types(table)));
  }

  private static List<String> types(PersonalTable table) {
    return Preparation.fenceColumns(table).stream().map(Column::type).toList();
  }
}
