package dev.cenotaph.postgres.rules;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Blanks;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses a {@code blank} that a sweep could not carry out, or that would take what must stay. */
final class BlankCheck {
  /**
   * What stands against one value in every blanked row. A sweep writes it with no check of foreign
   * keys, or of deferrable constraints.
   */
  private static final String AGAINST_A_VALUE =
      """
      SELECT reason FROM pg_attribute a, LATERAL (
        SELECT format('is under the foreign key %I, so it can only be null', conname) FROM pg_constraint
        WHERE conrelid = attrelid AND contype = 'f' AND attnum = ANY (conkey)
        UNION ALL
        SELECT format('is unique under %s, so its value needs the row''s key, as in "erased:{id}"', indexrelid::regclass)
        FROM pg_index WHERE ? AND indrelid = attrelid AND (indisunique AND indnkeyatts = 1 AND indpred IS NULL OR NOT indimmediate)
          AND (attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1]) OR EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass
            AND objid = indexrelid AND (refobjid, refobjsubid) = (attrelid, attnum)))) r (reason)
      WHERE attrelid = ?::bigint AND attname = ?""";

  /** A row may break an unvalidated one whether it is blanked or not. */
  private static final String CHECKS =
      """
      SELECT conname, pg_get_expr(conbin, conrelid) FROM pg_constraint WHERE conrelid = ?::bigint AND contype = 'c' AND (convalidated
        OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey) AND attname = ANY (?::name[])))""";

  private static final String ANY_SAMPLE =
      "SELECT bool_or(%s) IS TRUE FROM (SELECT b.* FROM %s t, %s b LIMIT 1000) t";

  private BlankCheck() {}

  static void require(Sql sql, Schema schema, PersonalTable table) throws SQLException {
    if (table.blanked().isEmpty()) {
      return;
    }
    checkArgument(
        table.keep() == null && !table.mayShare(),
        "%s has \"blank\", which is for a table with one owner to a row and no \"keep\" of its own",
        table.name);
    for (var blank : table.rule.listed().blank().entrySet()) {
      Column column = table.column(blank.getKey());
      List<Column> sources = Blanks.sources(table, blank.getValue());
      List<String> reasons = new ArrayList<>();
      if (column.generated() || linking(schema, table).contains(column)) {
        reasons.add("is generated, or links rows");
      } else if (!Collections.disjoint(sources, table.blanked())
          || sources.stream().anyMatch(Column::generated)) {
        reasons.add("would be made of a column that is blanked or generated");
      } else if (!blank.getValue().isNull()) {
        reasons.addAll(sql.texts(AGAINST_A_VALUE, sources.isEmpty(), table.oid, column.name()));
      } else if (column.notNull()) {
        reasons.add("is NOT NULL, so give it a value");
      }
      checkArgument(
          reasons.isEmpty(),
          "%s cannot blank %s, which %s",
          table.name,
          column.name(),
          String.join(", and ", reasons));
    }
    requireSamplesFit(sql, table);
  }

  private static Set<Column> linking(Schema schema, PersonalTable table) {
    Set<Column> linking = table.judgedColumns();
    linking.addAll(schema.joinedColumns(table));
    schema
        .keysTo(table)
        .forEach(key -> key.parentColumns().forEach(name -> linking.add(table.column(name))));
    return linking;
  }

  private static void requireSamplesFit(Sql sql, PersonalTable table) throws SQLException {
    List<Map.Entry<String, String>> checks = new ArrayList<>(List.of(Map.entry("", "true")));
    checks.addAll(
        sql.list(
            CHECKS,
            row -> Map.entry(row.getString(1), row.getString(2)),
            table.oid,
            table.blanked().stream().map(Column::name).toArray(String[]::new)));
    for (var check : checks) {
      try {
        checkArgument(
            !sql.holdsPlain(
                ANY_SAMPLE.formatted(
                    "NOT (" + check.getValue() + ")", table.name, Blanks.of(table, "t"))),
            "The \"blank\" of %s breaks the constraint %s",
            table.name,
            Quote.name(check.getKey()));
      } catch (SQLException e) {
        throw new IllegalArgumentException(
            "The \"blank\" of " + table.name + " does not fit: " + e.getMessage(), e);
      }
    }
  }
}
