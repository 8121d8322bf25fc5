package dev.cenotaph.postgres;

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

  /**
   * What one statement sweeps.
   *
   * @param cyclic the tables refer to each other, or one to itself, so no part of a subject's rows
   *     is sure to be removable without the rest
   */
  record Step(List<Table> tables, boolean cyclic) {}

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
    byReach.entrySet().stream()
        .sorted(Comparator.comparingInt(group -> -group.getKey().size()))
        .forEachOrdered(
            group -> {
              long root = group.getValue().get(0).root();
              if (refers.predecessors(root).stream().anyMatch(group.getKey()::contains)) {
                steps.add(new Step(group.getValue(), true));
              } else {
                group.getValue().forEach(table -> steps.add(new Step(List.of(table), false)));
              }
            });
    return steps;
  }

  static List<Table> tables(Sql sql) throws SQLException {
    return read(sql).stream().flatMap(step -> step.tables.stream()).toList();
  }
}
