package dev.cenotaph.engines.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Changes;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * One row for each subject and key, in RocksDB. An entry's key is made by {@link RowKeys}, and its
 * value is the row's generation, offset and bytes.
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

  public KeyValueEngine(Path folder) throws IOException {
    rocks = new Rocks(folder, List.of(ROWS));
    rows = rocks.table(ROWS);
    batch = rocks.newBatch();
    sweeper = new Sweeper(rows, batch, entry -> {});
    staging = new Staging(rows);
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    rocks.call(
        () -> {
          Changes.visit(changes, new Applying());
          return true;
        });
  }

  @Override
  public List<Swept> sweep(List<Target> targets, int limit) throws IOException {
    return reading(subjectsOf(targets), () -> sweeper.sweep(targets, limit));
  }

  @Override
  public void flush() throws IOException {
    releaseAll();
    rocks.flush();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    releaseAll();
    rocks.snapshot(folder);
  }

  @Override
  public void check() throws IOException {
    rocks.check();
  }

  @Override
  public long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    return reading(subjectsOf(targets), () -> new KeyValueVerifier(rows).count(targets, budget));
  }

  @Override
  public RowScan rawScan() {
    return new KeyValueScan(rocks, rows, batch, staging);
  }

  @Override
  public void purge(Purge purge) throws IOException {
    rocks.purge(purge);
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException {
    byte[] entry = RowKeys.of(subject, key);
    return reading(List.of(subject), () -> Optional.ofNullable(rows.get(entry)))
        .map(value -> decode(entry, value))
        .filter(row -> filter.shows(subject, row.generation()));
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    return reading(
        List.of(subject),
        () -> new Listing(rows, limit, filter, budget).ofSubject(subject, cursor));
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException {
    releaseAll();
    return rocks.call(() -> new Listing(rows, limit, filter, budget).ofAll(cursor));
  }

  @Override
  public void close() {
    rocks.close();
    batch.close();
  }

  private final class Applying implements Changes.Visitor {
    @Override
    public void put(PackedPut put) throws IOException {
      staging.add(put);
      if (sweeper.hasBookmarks()) {
        sweeper.written(put.subject(), put.generation);
      }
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
    return rocks.call(
        () -> {
          staging.release(subjects);
          return work.run();
        });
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

  static StoredRow decode(byte[] entry, byte[] value) {
    ByteBuffer header = ByteBuffer.wrap(value);
    ByteString bytes =
        UnsafeByteOperations.unsafeWrap(value, HEADER_BYTES, value.length - HEADER_BYTES);
    return new StoredRow(
        header.getLong(Long.BYTES),
        RowKeys.subject(entry),
        header.getLong(0),
        RowKeys.key(entry),
        new Value.InMemory(bytes),
        0);
  }
}
