package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Chooses newer erasures to count again during a long pass of a {@link Recount}, since a stray row
 * is likeliest soon after its erasure. The newest 4,096 fences are due every ten minutes, and eight
 * times as many an eighth as often, so each band costs the same. For one thread at a time.
 */
final class Revisits {
  private static final long NEWEST = 4096;
  private static final long NEWEST_EVERY_NANOS = Duration.ofMinutes(10).toNanos();
  private static final int FACTOR = 8;

  private static final class Band {
    final long fences;
    final long everyNanos;
    long dueAt;
    Positions left = Positions.NONE;

    Band(long fences, long now) {
      this.fences = fences;
      everyNanos = fences / NEWEST * NEWEST_EVERY_NANOS;
      dueAt = now + everyNanos;
    }
  }

  private final LongSupplier nanos;
  private final List<Band> bands = new ArrayList<>();

  /** For a pass that begins now, over a log of this length. */
  Revisits(LongSupplier nanos, long end) {
    this.nanos = nanos;
    for (long fences = NEWEST; fences <= end / 2; fences *= FACTOR) {
      bands.add(new Band(fences, nanos.getAsLong()));
    }
  }

  /** Up to {@code most} consecutive positions that are due, or none. */
  Positions next(long end, long most) {
    long now = nanos.getAsLong();
    for (Band band : bands) {
      if (band.left.isEmpty() && now - band.dueAt >= 0) {
        band.left = Positions.range(end - band.fences + 1, end);
        band.dueAt = now + band.everyNanos;
      }
      if (!band.left.isEmpty()) {
        Positions due = band.left.highest(most);
        band.left = band.left.minus(due);
        return due;
      }
    }
    return Positions.NONE;
  }
}
