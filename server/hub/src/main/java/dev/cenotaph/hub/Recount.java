package dev.cenotaph.hub;

import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The patrol of a store whose rows cannot be listed. It goes through the fence log instead, and has
 * the store count each erased subject again. That finds partial restores, and writes that went
 * around the guard. One row stands for all of a subject's.
 */
record Recount(StoreWork sweeper, Counter counter, Sweeper.Setting setting) implements RowScan {
  private static final int ROWS_PER_SWEEP = 16_384;
  private static final int LEAST_ROWS_PER_SUBJECT = 128;
  private static final int MOST_FENCES = 512;

  interface Counter {
    /** Those of these erased subjects that have rows which should be gone. */
    List<Erased> withRows(Stream<String> subjects) throws StoreFailure;
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    long first = cursor.isEmpty() ? 1 : Long.parseLong(cursor);
    long end = setting.horizon().getAsLong();
    long last = Math.min(end, first + Math.min(limit, MOST_FENCES) - 1);
    List<RowScan.Row> rows =
        counter
            .withRows(setting.fences().read(first, last).stream().map(Fence::getSubject))
            .stream()
            .map(found -> new RowScan.Row(found.subject(), found.tombstone(), ByteString.EMPTY))
            .toList();
    String next = Long.toString(last + 1);
    return last == end ? Stretch.last(rows) : new Stretch(rows, next, next, (double) last / end);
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
