package dev.cenotaph.postgres.attach;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import dev.cenotaph.postgres.PostgresConfig.Listed;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * The fence's columns that have been renamed since the last attach. Attach compares the file with
 * the earlier rules under the present names, so a rename is no change to it.
 */
final class Renames {
  /** If the fence has lost a column, the rest cannot be paired. */
  private static final String FENCED =
      """
      SELECT id, relation::oid::bigint, number, was
      FROM cenotaph.attached JOIN cenotaph_private.fenced_columns USING (id), unnest(numbers, fenced_by) c (number, was)
      WHERE cardinality(numbers) = cardinality(fenced_by) AND was !~ '^cenotaph_'""";

  private static final String PRESENT_NAME =
      "SELECT attname FROM pg_attribute WHERE attrelid = ?::bigint AND attnum = ? AND NOT attisdropped AND attname <> ?";

  private static final String HAS_NAME =
      "SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = ?::bigint AND attnum = ? AND attname = ?)";

  /** The order lets two names change places. */
  private static final String RELINK =
      """
      UPDATE cenotaph.dating SET link = coalesce(%2$s, link) WHERE attached = %1$d;
      WITH was AS (DELETE FROM cenotaph.undated_link WHERE attached = %1$d RETURNING *)
      INSERT INTO cenotaph.undated_link SELECT subject, generation, attached, coalesce(%2$s, link), predecessor, hidden, part
      FROM was ORDER BY 1 ON CONFLICT DO NOTHING;
      """;

  private record Fenced(int table, long oid, int number, String name) {}

  private final Sql sql;
  private final List<Fenced> fenced;

  /** While the fence stands. Columns that are renamed later in the transaction are followed too. */
  Renames(Sql sql, int format) throws SQLException {
    this.sql = sql;
    fenced =
        format < 2
            ? List.of()
            : sql.list(
                format == 2 ? Sql.resource("attach/format-2-columns.sql") : FENCED,
                row -> new Fenced(row.getInt(1), row.getLong(2), row.getInt(3), row.getString(4)));
  }

  /** A column that the file does not name, and whose name another has taken, was only put aside. */
  Followed followedBy(PostgresConfig config) throws SQLException {
    Set<String> listed = new HashSet<>();
    for (Listed table : config.tables()) {
      listed.addAll(table.subject());
      table.via().forEach(via -> via.on().forEach((a, b) -> listed.addAll(List.of(a, b))));
    }
    HashBasedTable<Integer, String, String> names = HashBasedTable.create();
    for (Fenced column : fenced) {
      for (String now : sql.texts(PRESENT_NAME, column.oid, column.number, column.name)) {
        if (listed.contains(now)
            || !Schema.storedColumns(sql, column.oid).containsKey(column.name)) {
          names.put(column.table, column.name, now);
        }
      }
    }
    return new Followed(names);
  }

  /** The fence's columns that have been dropped, or put aside for another of their name. */
  Set<String> replaced(PersonalTable table, Followed followed) throws SQLException {
    Set<String> replaced = new HashSet<>();
    for (Fenced column : fenced) {
      if (column.table == table.id
          && !followed.names.contains(table.id, column.name)
          && !sql.holds(HAS_NAME, column.oid, column.number, column.name)) {
        replaced.add(column.name);
      }
    }
    return replaced;
  }

  /** The present names, by a table's id and the name in its rule. */
  record Followed(HashBasedTable<Integer, String, String> names) {
    List<Schema.Entry> in(List<Schema.Entry> entries) {
      Map<String, Map<String, String>> joined = new HashMap<>();
      for (Schema.Entry entry : entries) {
        // Keys are recorded under joined columns' names, so KeyHistory must see each that passes
        // on.
        String table = entry.rule().listed().name();
        Map<String, String> own = names.row(entry.id());
        joined.put(
            table,
            Maps.filterKeys(own, was -> !own.containsValue(was) || isJoined(entries, table, was)));
      }
      return entries.stream()
          .map(entry -> entry.with(in(entry.rule(), by(names.row(entry.id())), joined)))
          .toList();
    }

    private static boolean isJoined(List<Schema.Entry> entries, String table, String column) {
      return entries.stream()
          .flatMap(entry -> entry.rule().listed().via().stream())
          .anyMatch(via -> via.table().equals(table) && via.on().containsValue(column));
    }

    private static Rule in(
        Rule rule, UnaryOperator<String> own, Map<String, Map<String, String>> joined) {
      Listed was = rule.listed();
      Map<Map<String, String>, Map<String, String>> joins = new HashMap<>();
      List<PostgresConfig.Via> vias = new ArrayList<>();
      for (PostgresConfig.Via via : was.via()) {
        UnaryOperator<String> other = by(joined.getOrDefault(via.table(), Map.of()));
        Map<String, String> on = keys(Maps.transformValues(via.on(), other::apply), own);
        joins.put(via.on(), on);
        vias.add(new PostgresConfig.Via(via.table(), on));
      }
      Map<String, String> ownJoined = joined.getOrDefault(was.name(), Map.of());
      Map<String, String> renamed =
          new TreeMap<>(Maps.transformValues(rule.renamed(), by(ownJoined)::apply));
      renamed.putAll(ownJoined);
      return new Rule(
          new Listed(
              was.name(),
              was.subject().stream().map(own).toList(),
              vias,
              was.anonymize() == null ? null : was.anonymize().stream().map(own).toList(),
              was.keep(),
              was.generationColumn()),
          keys(rule.generations(), own),
          rule.identity().stream().map(own).toList(),
          rule.stamped(),
          rule.nulled().stream().map(on -> joins.getOrDefault(on, on)).toList(),
          rule.loose().stream().map(on -> joins.getOrDefault(on, on)).toList(),
          keys(rule.types(), own),
          rule.kinds(),
          renamed,
          was.subject().stream().collect(toMap(own, rule::firstName)));
    }

    /** Statements for the records of undated rows, which name subject columns. */
    String relink() {
      return Quote.join(
          names.rowMap().entrySet(),
          "",
          table ->
              RELINK.formatted(
                  table.getKey(),
                  "CASE link %s END"
                      .formatted(
                          Quote.join(
                              table.getValue().entrySet(),
                              " ",
                              name ->
                                  "WHEN %s THEN %s::name"
                                      .formatted(
                                          Quote.text(name.getKey()),
                                          Quote.text(name.getValue()))))));
    }
  }

  private static UnaryOperator<String> by(Map<String, String> names) {
    return name -> names.getOrDefault(name, name);
  }

  private static <T> Map<String, T> keys(Map<String, T> map, UnaryOperator<String> names) {
    Map<String, T> renamed = new TreeMap<>();
    map.forEach((name, value) -> renamed.put(names.apply(name), value));
    return renamed;
  }
}
