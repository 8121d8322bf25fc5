package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The patrol of a store whose rows cannot be listed. It goes through the fence log instead, and has
 * the store count each erased subject again. That finds partial restores, and writes that went
 * around the guard. One row stands for all of a subject's.
 *
 * <p>A call has a few seconds, whatever the store's speed. So a stretch starts short, grows while
 * it is quick, and shrinks when it fails. A subject that keeps failing alone is stepped over, and
 * the pass then goes round again in place of ending.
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
  private long size = FIRST_FENCES;
  private long failedAlone;
  private boolean skipped;

  Recount(StoreWork sweeper, Counter counter, Sweeper.Setting setting) {
    this.sweeper = sweeper;
    this.counter = counter;
    this.setting = setting;
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    long first = cursor.isEmpty() ? 1 : Long.parseLong(cursor);
    skipped &= first > 1;
    long end = setting.horizon().getAsLong();
    long last = Math.min(end, first + Math.min(limit, size) - 1);
    long began = System.nanoTime();
    List<RowScan.Row> rows;
    try {
      rows = counter.withRows(setting.fences().read(first, last).stream().map(Fence::getSubject));
      size = System.nanoTime() - began < QUICK_NANOS ? Math.min(MOST_FENCES, 2 * size) : size;
    } catch (StoreFailure e) {
      size = Math.max(1, (last - first + 1) / 4);
      if (last > first) {
        return upTo(first - 1, end, List.of());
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
      return upTo(last, end, rows);
    }
    size = FIRST_FENCES;
    return skipped ? upTo(0, end, rows) : Stretch.last(rows);
  }

  /**
   * The next incarnation would not know of a subject that was stepped over, so it starts afresh.
   */
  private Stretch upTo(long last, long end, List<RowScan.Row> rows) {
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
