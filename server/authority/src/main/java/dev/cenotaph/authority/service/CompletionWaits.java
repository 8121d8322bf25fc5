package dev.cenotaph.authority.service;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Holds the callers who wait for erasures to complete. It looks at an erasure again only when a
 * change may have completed it, so those that are stuck cost nothing.
 */
final class CompletionWaits {
  private static final int IDS_WAITING = 1_000_000;

  /** Charged on top of a call's ids, which bounds the number of calls too. */
  private static final int OVERHEAD_IDS = 50;

  /** One timer serves all waits, because a timer each would hold on to those that have ended. */
  private static final Duration TICK = Duration.ofMillis(50);

  /**
   * A wait for more ids than this is answered only on a tick, and not after every receipt of a
   * burst.
   */
  private static final int FEW_IDS = 256;

  private static final class Wait {
    final Map<Long, String> subjects;
    final Positions ids;
    final boolean orSettled;
    final long endsAtNanos;
    final CompletableFuture<List<Long>> complete = new CompletableFuture<>();

    /** Those that may have become complete since they were last looked at. */
    Positions changed;

    /** Those that wait only for kept rows. The view does not show when these go. */
    Positions retained = Positions.NONE;

    /** {@code subjects} has each erasure's, by its position. */
    Wait(Map<Long, String> subjects, boolean orSettled, long endsAtNanos) {
      this.subjects = subjects;
      this.orSettled = orSettled;
      this.endsAtNanos = endsAtNanos;
      ids = Positions.of(Longs.toArray(subjects.keySet()));
      changed = ids;
    }

    /** Returns whether any is complete, and the caller has been told. */
    boolean answer(View view) {
      if (changed.isEmpty()) {
        return false;
      }
      Positions found =
          those(
              changed,
              position -> view.awaitsNoStore(position, requireNonNull(subjects.get(position))));
      if (!orSettled) {
        found = found.minus(view.catalog().weakened());
        Positions kept = those(found, view.catalog()::isRetained);
        retained = retained.minus(changed).plus(kept);
        found = found.minus(kept);
      }
      changed = Positions.NONE;
      return !found.isEmpty() && complete.complete(found.stream().boxed().toList());
    }

    private static Positions those(Positions among, LongPredicate wanted) {
      return Positions.of(among.stream().filter(wanted).toArray());
    }
  }

  private final Loop loop;
  private final Replica replica;
  private final Access access;
  private final Budget budget =
      new Budget(IDS_WAITING, () -> UnavailableException.tooMany("erasures"));
  private final List<Wait> waits = new ArrayList<>();
  private boolean ticking;

  /** The state up to which every wait knows what has changed. */
  private @Nullable View seen;

  CompletionWaits(Loop readLoop, Replica replica, Access access) {
    this.loop = readLoop;
    this.replica = replica;
    this.access = access;
    replica.watch(loop, () -> answer(wait -> wait.subjects.size() <= FEW_IDS));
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
                      Wait wait = new Wait(tombstones, orSettled, endsAtNanos);
                      loop.execute(() -> begin(wait));
                      return wait.complete;
                    }));
  }

  private static Map<Long, String> tombstones(View view, Positions ids) {
    Map<Long, String> found = new HashMap<>();
    ids.forEachRange(
        (first, last) -> {
          long position = first;
          for (Fence fence : view.fences(first - 1, last - first + 1)) {
            if (Generations.isTombstone(fence.getGeneration())) {
              found.put(position, fence.getSubject());
            }
            position++;
          }
        });
    return found;
  }

  private void begin(Wait wait) {
    boolean answered = replica.read(view -> wait.answer(follow(view))).orElse(false);
    if (!answered && !expire(wait)) {
      waits.add(wait);
      if (!ticking) {
        tick();
      }
    }
  }

  private void tick() {
    answer(wait -> true);
    waits.removeIf(this::expire);
    ticking = !waits.isEmpty();
    if (ticking) {
      loop.schedule(TICK, this::tick);
    }
  }

  /** Needs no further wait: the read that found the tombstones saw a majority apply them. */
  private void answer(Predicate<Wait> due) {
    var unused =
        replica.read(
            view -> {
              follow(view);
              return waits.removeIf(wait -> due.test(wait) && wait.answer(view));
            });
  }

  @SuppressWarnings("ReferenceEquality")
  private View follow(View view) {
    if (seen != null && view != seen && !waits.isEmpty()) {
      Positions confirmed = view.confirmedSince(seen);
      waits.forEach(
          wait ->
              wait.changed = wait.changed.plus(wait.ids.intersect(confirmed)).plus(wait.retained));
    }
    seen = view;
    return view;
  }

  private boolean expire(Wait wait) {
    return loop.nanos() - wait.endsAtNanos >= 0 && wait.complete.complete(List.of());
  }
}
