package dev.cenotaph.engines.kv;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Changes;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.ReadsInProgress;
import dev.cenotaph.engines.Room;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * One row for each subject and key, in RocksDB. An entry's key is made by {@link RowKeys}, and its
 * value is the row's generation, offset and bytes. Until a purge, the bytes may be {@link
 * BorrowedValues borrowed}.
 *
 * <p>Writes and deletes never read. Replayed in order over newer rows, they end at the same state.
 */
public final class KeyValueEngine implements RowEngine {
  private static final Rocks.Family ROWS = new Rocks.Family("rows-1", Rocks.Layout.STAGED);
  static final int HEADER_BYTES = 2 * Long.BYTES;

  private final Rocks rocks;
  private final Table rows;
  private final Batch batch;
  private final Sweeper sweeper;
  private final Staging staging;
  private final LongSupplier freeBytes;
  private final BorrowedValues borrowed;
  private final ReadsInProgress reads = new ReadsInProgress();

  /** Held to change rows, so that a purge which moves values undoes no change. */
  private final Lock turn = new ReentrantLock(true);

  public KeyValueEngine(Path folder) throws IOException {
    this(folder, folder.toFile()::getUsableSpace);
  }

  KeyValueEngine(Path folder, LongSupplier freeBytes) throws IOException {
    this.freeBytes = freeBytes;
    borrowed = new BorrowedValues(folder);
    rocks = new Rocks(folder, List.of(ROWS));
    rows = rocks.table(ROWS);
    batch = rocks.newBatch();
    sweeper = new Sweeper(rows, batch, entry -> {});
    staging = new Staging(rows);
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    inTurn(
        () ->
            rocks.call(
                () -> {
                  Changes.visit(changes, new Applying());
                  borrowed.sums.catchUp();
                  return true;
                }));
  }

  @Override
  public List<Swept> sweep(List<Target> targets, int limit) throws IOException {
    return inTurn(() -> reading(subjectsOf(targets), () -> sweeper.sweep(targets, limit)));
  }

  @Override
  public void flush() throws IOException {
    releaseAll();
    borrowed.sync();
    rocks.flush();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    releaseAll();
    borrowed.snapshot(folder, () -> rocks.snapshot(folder));
  }

  @Override
  public void check() throws IOException {
    rocks.check();
    if (!reads.reading(borrowed.sums::hold)) {
      RowEngine.super.check();
    }
  }

  @Override
  public long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    return reading(subjectsOf(targets), () -> new KeyValueVerifier(rows).count(targets, budget));
  }

  @Override
  public boolean metDamage() {
    return rocks.metDamage();
  }

  @Override
  public RowScan rawScan() {
    RowScan scan = new KeyValueScan(rocks, rows, batch, staging);
    return scan.removingBy(found -> inTurn(() -> scan.remove(found)));
  }

  @Override
  public void purge(Purge purge) throws IOException {
    // In this order the rewrite carries only the places of borrowed values.
    rocks.purge(purge);
    if (!borrowed.segments.isEmpty()) {
      giveBackSegments(purge.throttle());
    }
  }

  private void giveBackSegments(Throttle throttle) throws IOException {
    long last =
        inTurn(
            () -> {
              borrowed.segments.cut();
              return borrowed.segments.newest();
            });
    releaseAll();
    // Reading the segments in order brings them into the page cache for the reads at random.
    var unused = borrowed.sums.hold();
    var mover = new ValueMover(rocks, rows, staging, borrowed.segments, turn);
    new Room(freeBytes)
        .use(
            mover.bytesThrough(last, throttle),
            "move values from the write log into the table",
            () -> {
              mover.moveThrough(last, throttle);
              flush();
            });
    borrowed.sums.forgetThrough(last);
    reads.awaitEarlier();
    borrowed.segments.dropThroughCut(last);
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    byte[] entry = RowKeys.of(subject, key);
    return reading(
        List.of(subject),
        () -> {
          byte[] value = rows.get(entry);
          return value == null || !filter.shows(subject, Longs.fromByteArray(value))
              ? Optional.empty()
              : Optional.of(decode(entry, value, borrowed.segments.new Reader()));
        });
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return reading(
        List.of(subject),
        () ->
            new Listing(rows, borrowed.segments, limit, filter, budget).ofSubject(subject, cursor));
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    releaseAll();
    return reading(
        List.of(), () -> new Listing(rows, borrowed.segments, limit, filter, budget).ofAll(cursor));
  }

  @Override
  public void close() {
    rocks.close();
    batch.close();
    staging.close();
    Io.run(borrowed::close);
  }

  private final class Applying implements Changes.Visitor {
    @Override
    public void put(PackedPut put) throws IOException {
      staging.add(borrowed.toStore(put));
      if (sweeper.hasBookmarks()) {
        sweeper.written(put.subject(), put.generation);
      }
    }

    @Override
    public void keyed(PackedPut put, Change change) throws IOException {
      put(put);
    }

    @Override
    public void other(Change change) throws IOException {
      if (change instanceof Change.Put put) {
        put(PackedPut.of(put));
      } else if (change instanceof Change.Delete delete) {
        staging.add(delete);
      }
    }
  }

  private <T> T reading(List<String> subjects, Rocks.Work<T> work) throws IOException {
    return reads.reading(
        () ->
            rocks.call(
                () -> {
                  staging.release(subjects);
                  return work.run();
                }));
  }

  private <T> T inTurn(Io.Call<T> change) throws IOException {
    turn.lock();
    try {
      return change.call();
    } finally {
      turn.unlock();
    }
  }

  private void releaseAll() throws IOException {
    rocks.call(
        () -> {
          staging.releaseAll();
          return true;
        });
  }

  private static List<String> subjectsOf(List<Target> targets) {
    return targets.stream().map(Target::subject).toList();
  }

  static StoredRow decode(byte[] entry, byte[] value, BorrowedSegments.Reader values)
      throws IOException {
    ByteBuffer header = ByteBuffer.wrap(value);
    long offset = header.getLong(Long.BYTES);
    boolean borrows = BorrowedValues.isPlace(offset);
    ByteString bytes =
        borrows
            ? BorrowedValues.Place.of(value).readWith(values)
            : UnsafeByteOperations.unsafeWrap(value, HEADER_BYTES, value.length - HEADER_BYTES);
    return new StoredRow(
        borrows ? ~offset : offset,
        RowKeys.subject(entry),
        header.getLong(0),
        RowKeys.key(entry),
        new Value.InMemory(bytes),
        0);
  }
}
