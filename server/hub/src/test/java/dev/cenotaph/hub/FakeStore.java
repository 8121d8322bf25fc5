package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A guarded store that only counts its rows. */
final class FakeStore implements GuardedStore {
  final Map<String, Long> rows = new HashMap<>();
  final Map<String, Long> guards = new HashMap<>();
  State state = new State("", "");
  boolean losesAnswers;
  boolean setsNoGuard;

  StoreFiles.Opened opened() {
    return new StoreFiles.Opened(this, new Connector.Capabilities(Set.of("fenced"), false, 2));
  }

  @Override
  public State state() {
    return state;
  }

  @Override
  public Optional<List<Removal>> erase(Erase call) throws StoreFailure {
    if (!call.expect().equals(state.mark())) {
      return Optional.empty();
    }
    state = new State(call.mark(), call.progress());
    List<Removal> removals = new ArrayList<>();
    for (GuardedStore.Target target : call.targets()) {
      long removed = 0;
      if (guards.getOrDefault(target.subject(), 1L) <= target.generation()) {
        guards.put(target.subject(), setsNoGuard ? 1 : target.generation());
        removed = Math.min(call.limit(), rows.getOrDefault(target.subject(), 0L));
        rows.merge(target.subject(), -removed, Long::sum);
      }
      removals.add(new Removal(removed < call.limit(), removed));
    }
    if (losesAnswers) {
      throw new StoreFailure("no answer");
    }
    return Optional.of(removals);
  }

  @Override
  public List<Count> count(List<String> subjects) {
    return subjects.stream()
        .map(one -> new Count(rows.getOrDefault(one, 0L), guards.getOrDefault(one, 1L)))
        .toList();
  }

  @Override
  public Optional<Page> export(String subject, String cursor) {
    return Optional.empty();
  }
}
