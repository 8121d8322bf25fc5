package dev.cenotaph.postgres;

import com.google.common.collect.ImmutableMap;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order in which tables can be swept: each before those that its foreign keys point to. */
final class SweepOrder {
  private static final String REFERENCES =
      """
      SELECT DISTINCT child.root::oid::bigint, parent.root::oid::bigint FROM pg_constraint k
      JOIN cenotaph.member child ON child.relation = k.conrelid
      JOIN cenotaph.member parent ON parent.relation = k.confrelid
      WHERE k.contype = 'f'""";

  /** For each table, that no fenced row refers to its row {@code t}. */
  private static final String UNREFERRED =
      """
      SELECT confrelid::bigint, string_agg(format('NOT EXISTS (SELECT FROM %s r WHERE %s OFFSET 0)',
        conrelid::regclass, (
          SELECT string_agg(format('t.%I OPERATOR(%s.%s) r.%I',
            own.attname, oprnamespace::regnamespace, oprname, other.attname), ' AND ')
          FROM unnest(confkey, conkey, conpfeqop) pair (own_number, other_number, equals)
          JOIN pg_attribute own ON own.attrelid = confrelid AND own.attnum = own_number
          JOIN pg_attribute other ON other.attrelid = conrelid AND other.attnum = other_number
          JOIN pg_operator o ON o.oid = equals)), ' AND ')
      FROM pg_constraint k JOIN cenotaph.member ON relation = conrelid
      WHERE contype = 'f' AND confrelid::bigint = ANY (?::bigint[]) AND NOT EXISTS (
        SELECT FROM pg_constraint parent WHERE parent.oid = k.conparentid AND parent.confrelid = k.confrelid)
      GROUP BY confrelid""";

  /**
   * One table, or all those of a cycle.
   *
   * @param cyclic the tables refer to each other, or one to itself
   * @param unreferred in a cycle, {@link #removable} by each table's oid
   */
  record Step(List<Table> tables, boolean cyclic, Map<Long, String> unreferred) {
    /** That the row {@code t} can go without the subject's other rows in this step. */
    String removable(Table table) {
      return unreferred.getOrDefault(table.oid(), "true");
    }
  }

  private SweepOrder() {}

  static List<Step> read(Sql sql) throws SQLException {
    List<Table> tables = Table.all(sql);
    MutableGraph<Long> refers = GraphBuilder.directed().allowsSelfLoops(true).build();
    tables.forEach(table -> refers.addNode(table.root()));
    sql.list(REFERENCES, row -> refers.putEdge(row.getLong(1), row.getLong(2)));
    // A table reaches more than any that it refers to, unless they are in a cycle.
    Map<Set<Long>, List<Table>> byReach = new LinkedHashMap<>();
    for (Table table : tables) {
      byReach
          .computeIfAbsent(Graphs.reachableNodes(refers, table.root()), first -> new ArrayList<>())
          .add(table);
    }
    List<Step> steps = new ArrayList<>();
    List<Map.Entry<Set<Long>, List<Table>>> groups = new ArrayList<>(byReach.entrySet());
    groups.sort(Comparator.comparingInt(group -> -group.getKey().size()));
    for (var group : groups) {
      long root = group.getValue().get(0).root();
      if (refers.predecessors(root).stream().anyMatch(group.getKey()::contains)) {
        steps.add(cycle(sql, group.getValue()));
      } else {
        group.getValue().forEach(table -> steps.add(new Step(List.of(table), false, Map.of())));
      }
    }
    return steps;
  }

  private static Step cycle(Sql sql, List<Table> tables) throws SQLException {
    Object oids = tables.stream().mapToLong(Table::oid).toArray();
    return new Step(
        tables,
        true,
        ImmutableMap.copyOf(
            sql.list(UNREFERRED, row -> Map.entry(row.getLong(1), row.getString(2)), oids)));
  }

  static List<Table> tables(Sql sql) throws SQLException {
    return read(sql).stream().flatMap(step -> step.tables.stream()).toList();
  }
}
