package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.cenotaph.protocol.v1.FenceCopyReply.Reading;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The external stores that may hold fences which no agent has shown. Only an agent that is in
 * charge can read its store, and a standby does not take over by itself while the authority is
 * down.
 *
 * @param excused agents whose own fences are to stand in for a server that is down, on the
 *     operator's word
 * @param takeCharge asks a standby to take over
 */
record UnreadStores(Set<String> overruled, Set<String> excused, Consumer<StoreCopy> takeCharge) {
  /** A line for each. They go once an agent has read the store, so the caller should ask again. */
  List<String> problems(List<StoreCopy> copies) {
    return unread(copies).flatMap(agents -> problem(agents).stream()).toList();
  }

  /** A line for each store that is down, if there are no problems. */
  List<String> notes(List<StoreCopy> copies) {
    return unread(copies)
        .map(
            agents ->
                "%s's store was not read, so its agents' fences stand in for it. If the store is diverged when it returns, recover again: until then, subjects whom only it has erased are live."
                    .formatted(nodeOf(agents.get(0))))
        .toList();
  }

  private Stream<List<StoreCopy>> unread(List<StoreCopy> copies) {
    return copies.stream()
        .collect(groupingBy(UnreadStores::nodeOf, TreeMap::new, toList()))
        .values()
        .stream()
        .filter(agents -> agents.stream().noneMatch(this::settles));
  }

  private static String nodeOf(StoreCopy agent) {
    return agent.status().getFrom().getNode();
  }

  private boolean settles(StoreCopy agent) {
    return agent.status().getReading() == Reading.READ || overruled.contains(agent.name());
  }

  private Optional<String> problem(List<StoreCopy> agents) {
    Optional<StoreCopy> open =
        agents.stream().filter(agent -> agent.status().getReading() == Reading.PENDING).findFirst();
    open.ifPresent(takeCharge);
    if (open.isEmpty() && agents.stream().anyMatch(agent -> excused.contains(agent.name()))) {
      return Optional.empty();
    }
    return Optional.of(
        "%s has not read its store, which may have fences that no other source has; have the store and its first agent running and try again, or go on without them with --unread %1$s"
            .formatted(open.orElse(agents.get(0)).name()));
  }
}
