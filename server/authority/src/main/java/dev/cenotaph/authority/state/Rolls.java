package dev.cenotaph.authority.state;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Sets;
import dev.cenotaph.authority.state.v1.Electors;
import dev.cenotaph.protocol.config.NodeSpec;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Who witnesses a state's changes and vouches for it, by the names of nodes and second agents. Old
 * disks know only an earlier roll, so a quorum is needed both of the electors and of the next roll,
 * until the first have witnessed the change.
 *
 * @param electors those of the last hand-over. There are none before the first, or after a recovery
 * @param next those that take over, or the same
 * @param present those in service that have started, which the rolls follow
 */
public record Rolls(Set<String> electors, Set<String> next, Set<String> present) {
  /** With no electors, or none that feature level 6 has listed, the present nodes are the next. */
  public static Rolls of(View view, Set<String> configured) {
    Electors saved = view.controls().saved().getElectors();
    Set<String> started = view.startedNodes();
    Set<String> present = withAgents(started, configured);
    Set<String> listed = Set.copyOf(saved.getNodesList());
    return saved.getVersion() > 0 && !listed.isEmpty()
        ? new Rolls(listed, Set.copyOf(saved.getNextList()), present)
        : new Rolls(withAgents(Sets.intersection(listed, started), configured), present, present);
  }

  /** Of these nodes alone, with their second agents among the {@code configured} processes. */
  public static Rolls of(Set<String> nodes, Set<String> configured) {
    Set<String> all = withAgents(nodes, configured);
    return new Rolls(all, all, all);
  }

  private static Set<String> withAgents(Set<String> nodes, Set<String> configured) {
    Set<String> agents =
        nodes.stream()
            .map(NodeSpec::standbyName)
            .filter(configured::contains)
            .collect(toUnmodifiableSet());
    return Sets.union(nodes, agents).immutableCopy();
  }

  /** Those in which a quorum is needed. */
  public List<Set<String>> each() {
    return Stream.of(electors, next).filter(roll -> !roll.isEmpty()).distinct().toList();
  }

  public boolean names(String node) {
    return electors.contains(node) || next.contains(node) || present.contains(node);
  }

  /** Those on a roll that have left service. */
  public Set<String> departed() {
    return Sets.difference(Sets.union(electors, next), present);
  }
}
