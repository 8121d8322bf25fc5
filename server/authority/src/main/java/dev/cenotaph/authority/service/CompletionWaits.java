package dev.cenotaph.authority.service;

import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds the callers who wait for erasures to complete, and looks again after each change. */
final class CompletionWaits {
  private static final int IDS_WAITING = 1_000_000;

  /** Charged on top of a call's ids, which bounds the number of calls too. */
  private static final int OVERHEAD_IDS = 50;

  /** One timer serves all waits, because a timer each would hold on to those that have ended. */
  private static final Duration TICK = Duration.ofMillis(50);

  /**
   * A wait for more ids than this is checked only on each tick, and not after every receipt of a
   * burst.
   */
  private static final int FEW_IDS = 256;

  private record Tombstone(long position, String subject) {}

  private record Wait(
      List<Tombstone> tombstones,
      boolean orSettled,
      long endsAtNanos,
      CompletableFuture<List<Long>> complete) {}

  private final Loop loop;
  private final Replica replica;
  private final Access access;
  private final Budget budget =
      new Budget(IDS_WAITING, () -> UnavailableException.tooMany("erasures"));
  private final List<Wait> waits = new ArrayList<>();
  private boolean ticking;

  CompletionWaits(Loop readLoop, Replica replica, Access access) {
    this.loop = readLoop;
    this.replica = replica;
    this.access = access;
    replica.watch(
        loop, () -> waits.removeIf(wait -> wait.tombstones.size() <= FEW_IDS && answer(wait)));
  }

  /** Any thread may call. */
  CompletableFuture<List<Long>> await(Positions ids, boolean orSettled, Duration patience) {
    long endsAtNanos = loop.nanos() + patience.toNanos();
    return budget.spend(
        (int) ids.size() + OVERHEAD_IDS,
        () ->
            access
                .read(view -> tombstones(view, ids))
                .thenCompose(
                    tombstones -> {
                      Wait wait =
                          new Wait(tombstones, orSettled, endsAtNanos, new CompletableFuture<>());
                      loop.execute(() -> begin(wait));
                      return wait.complete;
                    }));
  }

  private static List<Tombstone> tombstones(View view, Positions ids) {
    List<Tombstone> found = new ArrayList<>();
    ids.forEachRange(
        (first, last) -> {
          long position = first;
          for (Fence fence : view.fences(first - 1, last - first + 1)) {
            if (Generations.isTombstone(fence.getGeneration())) {
              found.add(new Tombstone(position, fence.getSubject()));
            }
            position++;
          }
        });
    return found;
  }

  private void begin(Wait wait) {
    if (!answer(wait) && !expire(wait)) {
      waits.add(wait);
      if (!ticking) {
        tick();
      }
    }
  }

  private void tick() {
    waits.removeIf(wait -> (wait.tombstones.size() > FEW_IDS && answer(wait)) || expire(wait));
    ticking = !waits.isEmpty();
    if (ticking) {
      loop.schedule(TICK, this::tick);
    }
  }

  /** Needs no further wait: the read that found the tombstones saw a majority apply them. */
  private boolean answer(Wait wait) {
    List<Long> complete = replica.read(view -> complete(view, wait)).orElse(List.of());
    return !complete.isEmpty() && wait.complete.complete(complete);
  }

  private boolean expire(Wait wait) {
    return loop.nanos() - wait.endsAtNanos >= 0 && wait.complete.complete(List.of());
  }

  private static List<Long> complete(View view, Wait wait) {
    return wait.tombstones.stream()
        .filter(tombstone -> view.isComplete(tombstone.position, tombstone.subject))
        .filter(tombstone -> wait.orSettled || !view.catalog().isRetained(tombstone.position))
        .filter(tombstone -> wait.orSettled || !view.catalog().hasWeakerStore(tombstone.position))
        .map(Tombstone::position)
        .toList();
  }
}
