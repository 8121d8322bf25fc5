package dev.cenotaph.postgres.sweep;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.PersonalTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The order in which tables can be swept: each before those that its foreign keys point to. */
public final class SweepOrder {
  /**
   * One table, or all those of a cycle.
   *
   * @param cyclic the tables refer to each other, or one to itself
   */
  public record Step(List<PersonalTable> tables, boolean cyclic) {}

  private SweepOrder() {}

  public static List<Step> of(Schema schema) {
    MutableGraph<PersonalTable> refers = GraphBuilder.directed().allowsSelfLoops(true).build();
    schema.tables.forEach(refers::addNode);
    for (ForeignKey key : schema.foreignKeys) {
      if (key.child() != null) {
        refers.putEdge(key.child(), key.parent());
      }
    }
    // A table reaches more than any that it refers to, unless they are in a cycle.
    Map<Set<PersonalTable>, List<PersonalTable>> byReach = new LinkedHashMap<>();
    for (PersonalTable table : schema.tables) {
      byReach
          .computeIfAbsent(Graphs.reachableNodes(refers, table), first -> new ArrayList<>())
          .add(table);
    }
    return byReach.entrySet().stream()
        .sorted(Comparator.comparingInt(group -> -group.getKey().size()))
        .map(
            group ->
                new Step(
                    group.getValue(),
                    refers.predecessors(group.getValue().get(0)).stream()
                        .anyMatch(group.getKey()::contains)))
        .toList();
  }
}
