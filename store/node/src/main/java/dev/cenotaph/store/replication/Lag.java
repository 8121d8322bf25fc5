package dev.cenotaph.store.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** When the replica first heard of each offset that it has yet to apply. Thread-safe. */
public final class Lag {
  private static final int MAX_SAMPLES = 10_000;

  private record Sample(long offset, long nanos) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private final LongSupplier clock;
  private long durableOffset;

  Lag(LongSupplier clock) {
    this.clock = clock;
  }

  synchronized void heard(long offset) {
    if (offset > durableOffset) {
      // When full, the newest sample stretches to cover the new records, which overstates the lag.
      long nanos = samples.size() < MAX_SAMPLES ? clock.getAsLong() : samples.removeLast().nanos();
      samples.add(new Sample(offset, nanos));
      durableOffset = offset;
    }
  }

  public synchronized long durableOffset() {
    return durableOffset;
  }

  public synchronized long millis(long appliedOffset) {
    while (!samples.isEmpty() && samples.element().offset() <= appliedOffset) {
      samples.remove();
    }
    return samples.isEmpty()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(clock.getAsLong() - samples.element().nanos());
  }
}
