package dev.cenotaph.postgres.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The fence's columns that have been renamed since the last attach. Attach compares the file with
 * the earlier rules under the present names, so a renamed column keeps its stamps.
 */
public final class Renames {
  /** If the fence has lost a column, the rest cannot be paired. */
  private static final String FENCED =
      """
      SELECT id, relation::oid::bigint, number, was
      FROM cenotaph.attached JOIN cenotaph_private.fenced_columns USING (id), unnest(numbers, fenced_by) c (number, was)
      WHERE cardinality(numbers) = cardinality(fenced_by) AND was !~ '^cenotaph_'""";

  private static final String PRESENT_NAME =
      "SELECT attname FROM pg_attribute WHERE attrelid = ?::bigint AND attnum = ? AND NOT attisdropped";

  private record Fenced(int table, long oid, int number, String name) {}

  private final Sql sql;
  private final List<Fenced> fenced;

  /** While the fence stands. Columns that are renamed later in the transaction are followed too. */
  public Renames(Sql sql) throws SQLException {
    this.sql = sql;
    fenced =
        sql.list(
            FENCED,
            row -> new Fenced(row.getInt(1), row.getLong(2), row.getInt(3), row.getString(4)));
  }

  public List<Schema.Entry> in(List<Schema.Entry> entries) throws SQLException {
    HashBasedTable<Integer, String, String> names = HashBasedTable.create();
    for (Fenced column : fenced) {
      sql.texts(PRESENT_NAME, column.oid, column.number)
          .forEach(now -> names.put(column.table, column.name, now));
    }
    Map<String, UnaryOperator<String>> byTable = new HashMap<>();
    for (Schema.Entry entry : entries) {
      byTable.put(
          entry.rule().listed().name(), name -> names.row(entry.id()).getOrDefault(name, name));
    }
    return entries.stream().map(entry -> entry.with(in(entry.rule(), byTable))).toList();
  }

  /** The entry from the file is left as it was. */
  private static Rule in(Rule rule, Map<String, UnaryOperator<String>> byTable) {
    UnaryOperator<String> own = requireNonNull(byTable.get(rule.listed().name()));
    List<Rule.Choice> links = new ArrayList<>();
    for (Rule.Choice link : rule.links()) {
      PostgresConfig.Via via = link.via();
      if (via != null) {
        UnaryOperator<String> other = byTable.getOrDefault(via.table(), name -> name);
        via =
            new PostgresConfig.Via(
                via.table(),
                keys(Maps.transformValues(via.on(), other::apply), own),
                keys(via.where(), own),
                via.reused(),
                via.strangers(),
                via.reference());
      }
      String subject = link.subject();
      links.add(
          new Rule.Choice(
              link.kind(),
              subject == null ? null : own.apply(subject),
              via,
              link.owns(),
              link.stamp(),
              link.generation(),
              link.reuse()));
    }
    return new Rule(rule.listed(), links, keys(rule.types(), own));
  }

  public static <T> Map<String, T> keys(Map<String, T> map, UnaryOperator<String> names) {
    Map<String, T> renamed = new TreeMap<>();
    map.forEach((name, value) -> renamed.put(names.apply(name), value));
    return renamed;
  }
}
