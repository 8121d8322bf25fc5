package dev.cenotaph.authority.placement;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Delays a stopping leader until the shards have stopped changing. A host's store nodes are often
 * stopped at the same moment, and their writes would wait through a change of leader, because a
 * hand-over needs two commits. No write waits for this.
 */
public final class ShardLull {
  private static final Duration STEP = Duration.ofMillis(50);
  private static final int QUIET_STEPS = 10;
  private static final int MOST_STEPS = 40;

  private ShardLull() {}

  /** The sum of the versions of the shards that have several copies, or 0 if none has. */
  public static long changesOf(ShardBook book) {
    return book.stores().keySet().stream()
        .flatMap(store -> book.states(store).stream())
        .filter(state -> state.getCopiesCount() > 1)
        .mapToLong(state -> state.getVersion())
        .sum();
  }

  /** {@code changes} gives {@link #changesOf}, or 0 unless this member leads. */
  public static void await(LongSupplier changes, Consumer<Duration> sleep) {
    long seen = changes.getAsLong();
    for (int step = 0, quiet = 0; seen != 0 && quiet < QUIET_STEPS && step < MOST_STEPS; step++) {
      sleep.accept(STEP);
      long now = changes.getAsLong();
      quiet = now == seen ? quiet + 1 : 0;
      seen = now;
    }
  }
}
