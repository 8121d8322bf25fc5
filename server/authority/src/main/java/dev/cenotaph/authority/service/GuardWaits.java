package dev.cenotaph.authority.service;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Waits for the guards of the services with a local fence. A wait goes on while they advance. Once
 * they have stalled, nobody waits until they move again, so a service that is down costs each
 * caller no time.
 */
public final class GuardWaits {
  /** Longer than a guard may wait for its lock. */
  private static final Duration STALL = Duration.ofMillis(2500);

  private static final int MOST_ROUNDS = 3;
  private static final int NAMED = 5;

  private final Loop loop;
  private final Replica replica;
  private final NavigableMap<Long, List<CompletableFuture<Void>>> waiting = new TreeMap<>();
  private long stalledAt = -1;

  GuardWaits(Loop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
    replica.watch(loop, this::release);
  }

  /**
   * Gives the stores that still lack a guard up to a position, once there is none or the wait is
   * over. This node must have applied that position. Any thread may call.
   */
  CompletableFuture<List<String>> await(long position) {
    if (view().awaitedGuards(position).isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.execute(
        () -> {
          waiting.computeIfAbsent(position, first -> new ArrayList<>()).add(over);
          release();
          watch(position, over, through(), MOST_ROUNDS);
        });
    return over.thenApply(ended -> view().awaitedGuards(position));
  }

  /** Like {@link #await}, but it fails unless every store has the guards. */
  public CompletableFuture<Void> require(long position) {
    return await(position).thenAccept(GuardWaits::requireNone);
  }

  static void requireNone(List<String> awaited) {
    if (!awaited.isEmpty()) {
      throw UnavailableException.unconfirmed(
          ("The change is in force, and every other store enforces it. It is acknowledged once the"
                  + " guard is set in %s%s, whose fence is local. Ask again")
              .formatted(
                  String.join(", ", awaited.subList(0, Math.min(NAMED, awaited.size()))),
                  awaited.size() > NAMED ? " and " + (awaited.size() - NAMED) + " more" : ""));
    }
  }

  private void watch(long position, CompletableFuture<Void> over, long before, int rounds) {
    if (before == stalledAt || rounds == 0) {
      over.complete(null);
      waiting.computeIfPresent(
          position, (same, all) -> all.removeIf(Future::isDone) && all.isEmpty() ? null : all);
    } else if (!over.isDone()) {
      loop.schedule(
          STALL,
          () -> {
            if (!over.isDone()) {
              long now = through();
              stalledAt = now == before ? now : stalledAt;
              watch(position, over, now, rounds - 1);
            }
          });
    }
  }

  private void release() {
    if (!waiting.isEmpty()) {
      long through = through();
      while (!waiting.isEmpty() && waiting.firstKey() <= through) {
        waiting.pollFirstEntry().getValue().forEach(over -> over.complete(null));
      }
    }
  }

  private long through() {
    return replica.read(View::guardedThrough).orElse(0L);
  }

  private View view() {
    return replica.read(view -> view).orElseThrow(UnavailableException::loadingSnapshot);
  }
}
