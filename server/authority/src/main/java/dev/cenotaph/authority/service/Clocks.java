package dev.cenotaph.authority.service;

import dev.cenotaph.core.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The authority nodes' clocks, for a decision that no single wrong clock may bring forward. */
record Clocks(Loop loop, MemberLinks links) {
  /**
   * A time at or after {@code dueMs} that this node's clock and a majority of all have reached, or
   * empty if there is none. It waits for no peer that it does not need, and never fails.
   */
  CompletableFuture<Optional<Long>> reached(long dueMs) {
    CompletableFuture<Optional<Long>> agreed = new CompletableFuture<>();
    List<Long> reached = new ArrayList<>();
    List<CompletableFuture<?>> readings = new ArrayList<>();
    long own = loop.epochMillis();
    if (own >= dueMs) {
      List<CompletableFuture<Long>> clocks = new ArrayList<>();
      clocks.add(CompletableFuture.completedFuture(own));
      links.known().names().stream()
          .filter(name -> !name.equals(links.self()))
          .forEach(name -> clocks.add(links.peer(name).epochMillis()));
      for (CompletableFuture<Long> clock : clocks) {
        readings.add(
            clock.thenAcceptAsync(
                nowMs -> {
                  if (nowMs >= dueMs && reached.add(nowMs) && 2 * reached.size() > clocks.size()) {
                    agreed.complete(reached.stream().min(Long::compare));
                  }
                },
                loop));
      }
    }
    CompletableFuture.allOf(readings.toArray(CompletableFuture<?>[]::new))
        .whenComplete((all, failure) -> agreed.complete(Optional.empty()));
    return agreed;
  }
}
