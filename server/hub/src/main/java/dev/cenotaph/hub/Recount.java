package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The patrol of a store whose rows cannot be listed. It goes through the fence log instead, and has
 * the store count each erased subject again. That finds partial restores, and writes that went
 * around the guard. One row stands for all of a subject's.
 *
 * <p>A call has a few seconds, whatever the store's speed. So a stretch starts short, grows while
 * it is quick, and shrinks when it fails. A subject that keeps failing alone is stepped over, and
 * the pass then goes round again in place of ending.
 *
 * <p>A pass ends where the log did when it began. A long one gives up to every second step to its
 * {@link Revisits}.
 */
final class Recount implements RowScan {
  private static final int ROWS_PER_SWEEP = 16_384;
  private static final int LEAST_ROWS_PER_SUBJECT = 128;
  private static final int FIRST_FENCES = 16;
  private static final int MOST_FENCES = 512;
  private static final long QUICK_NANOS = Duration.ofSeconds(2).toNanos();

  interface Counter {
    /** One row for each of these erased subjects that has any which should be gone. */
    List<RowScan.Row> withRows(Stream<String> subjects) throws StoreFailure;
  }

  private final StoreWork sweeper;
  private final Counter counter;
  private final Sweeper.Setting setting;
  private final LongSupplier nanos;
  private long size = FIRST_FENCES;
  private long failedAlone;
  private boolean skipped;
  private long end;
  private @Nullable Revisits revisits;
  private boolean revisited;

  Recount(StoreWork sweeper, Counter counter, Sweeper.Setting setting) {
    this(sweeper, counter, setting, System::nanoTime);
  }

  Recount(StoreWork sweeper, Counter counter, Sweeper.Setting setting, LongSupplier nanos) {
    this.nanos = nanos;
    this.sweeper = sweeper;
    this.counter = counter;
    this.setting = setting;
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    long first = cursor.isEmpty() ? 1 : Long.parseLong(cursor);
    skipped &= first > 1;
    long horizon = setting.horizon().getAsLong();
    if (revisits == null || cursor.isEmpty()) {
      end = horizon;
      revisits = new Revisits(nanos, end);
    }
    Positions recent = revisited ? Positions.NONE : revisits.next(horizon, Math.min(limit, size));
    revisited = !recent.isEmpty();
    if (revisited) {
      return upTo(first - 1, revisit(recent));
    }
    long last = Math.min(end, first + Math.min(limit, size) - 1);
    long began = nanos.getAsLong();
    List<RowScan.Row> rows;
    try {
      rows = withRows(first, last);
      size = nanos.getAsLong() - began < QUICK_NANOS ? Math.min(MOST_FENCES, 2 * size) : size;
    } catch (StoreFailure e) {
      size = Math.max(1, (last - first + 1) / 4);
      if (last > first) {
        return upTo(first - 1, List.of());
      }
      if (failedAlone != first) {
        failedAlone = first;
        throw e;
      }
      skipped = true;
      rows = List.of();
    }
    failedAlone = 0;
    if (last < end) {
      return upTo(last, rows);
    }
    size = FIRST_FENCES;
    return skipped ? upTo(0, rows) : Stretch.last(rows);
  }

  /** The pass itself singles out a subject that fails, once it comes to it. */
  private List<RowScan.Row> revisit(Positions recent) {
    try {
      return withRows(recent.lowest(1).last(), recent.last());
    } catch (StoreFailure e) {
      return List.of();
    }
  }

  private List<RowScan.Row> withRows(long first, long last) throws StoreFailure {
    return counter.withRows(setting.fences().read(first, last).stream().map(Fence::getSubject));
  }

  /**
   * The next incarnation would not know of a subject that was stepped over, so it starts afresh.
   */
  private Stretch upTo(long last, List<RowScan.Row> rows) {
    String next = Long.toString(last + 1);
    return new Stretch(rows, next, skipped ? "1" : next, (double) last / end);
  }

  @Override
  public long remove(List<RowScan.Row> rows) throws IOException {
    return sweepSubjectsOf(rows, sweeper);
  }

  /** What is left of a huge subject is found again by the next pass. */
  static long sweepSubjectsOf(List<RowScan.Row> rows, StoreWork sweeper) throws IOException {
    List<Target> targets =
        rows.stream().map(row -> new Target(row.subject(), row.generation())).toList();
    int limit = Math.max(LEAST_ROWS_PER_SUBJECT, ROWS_PER_SWEEP / Math.max(1, targets.size()));
    return LongStream.of(sweeper.sweep(targets, limit)).filter(gone -> gone > 0).count();
  }
}
