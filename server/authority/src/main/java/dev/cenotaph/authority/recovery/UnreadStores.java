package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.cenotaph.protocol.v1.FenceCopyReply.Reading;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The external stores that may hold fences which no agent has shown. Only an agent that is in
 * charge can read its store, and a standby does not take over by itself while the authority is
 * down.
 *
 * @param takeCharge asks a standby to take over
 */
record UnreadStores(Set<String> overruled, Consumer<StoreCopy> takeCharge) {
  /** A line for each. They go once an agent has read the store, so the caller should ask again. */
  List<String> problems(List<StoreCopy> copies) {
    return copies.stream()
        .collect(groupingBy(copy -> copy.status().getFrom().getNode(), TreeMap::new, toList()))
        .values()
        .stream()
        .filter(agents -> agents.stream().noneMatch(this::settles))
        .flatMap(agents -> problem(agents).stream())
        .toList();
  }

  private boolean settles(StoreCopy agent) {
    return agent.status().getReading() == Reading.READ || overruled.contains(agent.name());
  }

  /** An agent installs only what its own log has, so a store that is down need not be read. */
  private Optional<String> problem(List<StoreCopy> agents) {
    Optional<StoreCopy> open =
        agents.stream().filter(agent -> agent.status().getReading() == Reading.PENDING).findFirst();
    open.ifPresent(takeCharge);
    return open.or(() -> agents.stream().filter(agent -> agent.length() == 0).findFirst())
        .map(
            agent ->
                "%s has not read its store, which may have fences that no other source has; have the store and its first agent running and try again, or give them up with --overrule %1$s"
                    .formatted(agent.name()));
  }
}
