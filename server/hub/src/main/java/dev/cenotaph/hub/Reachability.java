package dev.cenotaph.hub;

import com.google.common.collect.Maps;
import dev.cenotaph.protocol.v1.HubReach;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Finds out whether a hub is alone in failing to reach a store. While any hub has trouble with a
 * store, each tries it once a second, and tells the others. Thread-safe.
 */
final class Reachability {
  /** Enough that a store which returns does not change hubs because one saw that first. */
  private static final int IN_A_ROW = 8;

  /** By store: how many tries in a row have succeeded or, if negative, have failed. */
  private final Map<String, Integer> streaks = new ConcurrentHashMap<>();

  private final Set<String> trying = ConcurrentHashMap.newKeySet();
  private final Map<String, HubReach> heard = new ConcurrentHashMap<>();
  private final String self;

  Reachability(String self) {
    this.self = self;
  }

  /** Starts an attempt if one is called for, and the last has ended. */
  void look(String store, boolean troubled, Supplier<CompletableFuture<?>> attempt) {
    if (!troubled
        && heard.values().stream().noneMatch(hub -> hub.getFailingList().contains(store))) {
      if (streaks.remove(store) != null) {
        publish();
      }
    } else if (trying.add(store)) {
      var unused =
          attempt
              .get()
              .whenComplete(
                  (result, failure) -> {
                    streaks.merge(
                        store,
                        failure == null ? 1 : -1,
                        (before, step) -> Integer.signum(before) == step ? before + step : step);
                    publish();
                    trying.remove(store);
                  });
    }
  }

  HubReach of(String hub) {
    return heard.getOrDefault(hub, HubReach.getDefaultInstance());
  }

  void heard(String hub, HubReach reach) {
    heard.put(hub, reach);
  }

  /** Whether this hub keeps failing to reach a store that another keeps reaching. */
  boolean failsAlone(String hub, String store) {
    return of(hub).getFailingList().contains(store)
        && heard.values().stream().anyMatch(other -> other.getReachedList().contains(store));
  }

  private synchronized void publish() {
    heard(
        self,
        HubReach.newBuilder()
            .addAllFailing(Maps.filterValues(streaks, streak -> streak <= -IN_A_ROW).keySet())
            .addAllReached(Maps.filterValues(streaks, streak -> streak >= IN_A_ROW).keySet())
            .build());
  }
}
