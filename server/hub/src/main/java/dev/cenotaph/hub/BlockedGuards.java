package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * The erasures whose guards a store that is up has failed to set, as it does while a subject's
 * transaction stays open. A batch that fails is halved, until that subject is alone. Thread-safe.
 */
final class BlockedGuards {
  /** A try may hold the store for the 2 s that a guard waits for its lock. */
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private final Deque<Positions> batches = new ArrayDeque<>();
  private long dueAt = System.nanoTime();

  synchronized Positions all() {
    return batches.stream().reduce(Positions.NONE, Positions::plus);
  }

  synchronized Optional<Positions> due() {
    return Optional.ofNullable(batches.peek()).filter(next -> System.nanoTime() - dueAt >= 0);
  }

  synchronized void failed(Positions batch) {
    batches.remove(batch);
    Positions half = batch.lowest((int) (batch.size() + 1) / 2);
    batches.add(half);
    if (batch.size() > 1) {
      batches.add(batch.minus(half));
    }
    dueAt = System.nanoTime() + PAUSE_NANOS;
  }

  synchronized void passed(Positions batch) {
    batches.remove(batch);
  }

  synchronized void clear() {
    batches.clear();
  }
}
