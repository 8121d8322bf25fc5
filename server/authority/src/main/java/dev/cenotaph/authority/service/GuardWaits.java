package dev.cenotaph.authority.service;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Waits for the guards of the services with a local fence. A wait goes on while they advance. Once
 * they have stalled, nobody waits until they move again, so a service that is down costs each
 * caller no time. One that sets its guards past a blocked one is not down.
 */
public final class GuardWaits {
  /** Longer than a guard may wait for its lock. */
  private static final Duration STALL = Duration.ofMillis(2500);

  private static final int MOST_ROUNDS = 3;
  private static final int NAMED = 5;

  private record Wait(Positions erasures, CompletableFuture<Void> over) {}

  private final Loop loop;
  private final Replica replica;
  private final Set<Wait> waiting = new HashSet<>();
  private long stalledAt = -1;

  GuardWaits(Loop loop, Replica replica) {
    this.loop = loop;
    this.replica = replica;
    replica.watch(loop, this::release);
  }

  /**
   * Gives the stores that still lack one of these erasures' guards, once there is none or the wait
   * is over. This node must have applied their positions. Any thread may call.
   */
  CompletableFuture<List<String>> await(Positions erasures) {
    if (view().awaitedGuards(erasures).isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.execute(
        () -> {
          Wait wait = new Wait(erasures, over);
          waiting.add(wait);
          release();
          watch(wait, through(), MOST_ROUNDS);
        });
    return over.thenApply(ended -> view().awaitedGuards(erasures));
  }

  /** Like {@link #await}, but it fails unless every store has every guard up to the position. */
  public CompletableFuture<Void> require(long position) {
    return await(Positions.range(1, position)).thenAccept(GuardWaits::requireNone);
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

  private void watch(Wait wait, long before, int rounds) {
    CompletableFuture<Void> over = wait.over;
    if (rounds == 0 || (before == stalledAt && !outOfOrder())) {
      over.complete(null);
      waiting.remove(wait);
    } else if (!over.isDone()) {
      loop.schedule(
          STALL,
          () -> {
            if (!over.isDone()) {
              long now = through();
              stalledAt = now == before ? now : stalledAt;
              watch(wait, now, rounds - 1);
            }
          });
    }
  }

  private void release() {
    if (!waiting.isEmpty()) {
      List<Wait> guarded =
          replica
              .read(view -> waiting.stream().filter(isGuardedIn(view)).toList())
              .orElse(List.of());
      guarded.forEach(waiting::remove);
      guarded.forEach(wait -> wait.over.complete(null));
    }
  }

  private static Predicate<Wait> isGuardedIn(View view) {
    long through = view.guardedThrough();
    boolean outOfOrder = view.guardsOutOfOrder();
    return wait ->
        wait.erasures.last() <= through
            || (outOfOrder && view.awaitedGuards(wait.erasures).isEmpty());
  }

  private boolean outOfOrder() {
    return replica.read(View::guardsOutOfOrder).orElse(false);
  }

  private long through() {
    return replica.read(View::guardedThrough).orElse(0L);
  }

  private View view() {
    return replica.read(view -> view).orElseThrow(UnavailableException::loadingSnapshot);
  }
}
