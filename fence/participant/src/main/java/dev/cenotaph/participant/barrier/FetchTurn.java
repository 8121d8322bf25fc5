package dev.cenotaph.participant.barrier;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets one of a node's copies at a time ask for many fences, since all can read what one has
 * fetched. It decides only what a fetch costs. A copy is known by the step that wakes it, which
 * must not block. Thread-safe.
 */
public final class FetchTurn {
  /** The holder may have stopped, or be waiting for a member that has. */
  private static final long LASTS_NANOS = Duration.ofMillis(700).toNanos();

  private final Set<Runnable> waiting = new LinkedHashSet<>();
  private volatile @Nullable Runnable holder;
  private long takenAt;

  synchronized boolean take(Runnable copy, long nowNanos) {
    if (waitsForAnother(copy, nowNanos)) {
      return false;
    }
    // A holder that only asks again gains no time.
    takenAt = copy.equals(holder) ? takenAt : nowNanos;
    holder = copy;
    return true;
  }

  /** Whether another copy has the turn. If so, this one is woken at its end. */
  synchronized boolean waitsForAnother(Runnable copy, long nowNanos) {
    boolean taken = holder != null && !copy.equals(holder) && nowNanos - takenAt < LASTS_NANOS;
    if (taken) {
      waiting.add(copy);
    }
    return taken;
  }

  /** Ends the turn, if this copy has it. */
  void release(Runnable copy) {
    if (!copy.equals(holder)) {
      return;
    }
    List<Runnable> woken;
    synchronized (this) {
      holder = null;
      woken = List.copyOf(waiting);
      waiting.clear();
    }
    woken.forEach(Runnable::run);
  }
}
