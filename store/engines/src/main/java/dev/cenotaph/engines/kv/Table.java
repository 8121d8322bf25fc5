package dev.cenotaph.engines.kv;

import static java.lang.Integer.MAX_VALUE;

import dev.cenotaph.engines.WorkBudget;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** One table of a {@link Rocks} database. */
public final class Table {
  final ColumnFamilyHandle handle;
  final Rocks.Layout layout;
  private final RocksDB db;
  private final Tuning tuning;

  Table(RocksDB db, ColumnFamilyHandle handle, Rocks.Layout layout, Tuning tuning) {
    this.layout = layout;
    this.db = db;
    this.handle = handle;
    this.tuning = tuning;
  }

  public byte @Nullable [] get(byte[] key) throws RocksDBException {
    return db.get(handle, key);
  }

  /** The value of each key, or null for one that has none. */
  List<byte[]> getAll(List<byte[]> keys) throws RocksDBException {
    return db.multiGetAsList(Collections.nCopies(keys.size(), handle), keys);
  }

  EncodedBatch newEncodedBatch() {
    return new EncodedBatch(db, handle.getID(), tuning.write);
  }

  /** How many sorted runs a read must look in. */
  int runs() {
    return db.getColumnFamilyMetaData(handle).levels().stream()
        .mapToInt(level -> Math.min(level.files().size(), level.level() == 0 ? MAX_VALUE : 1))
        .sum();
  }

  long fileBytes() {
    return db.getColumnFamilyMetaData(handle).size();
  }

  /** How many memtables are full and not yet flushed. */
  long fullMemtables() {
    try {
      return db.getLongProperty(handle, "rocksdb.num-immutable-mem-table");
    } catch (RocksDBException e) {
      throw new IllegalStateException("RocksDB does not report its memtables", e);
    }
  }

  void compact(CompactRangeOptions options) throws RocksDBException {
    db.compactRange(handle, null, null, options);
  }

  /** Ends the merges that are running, and starts no other until {@link #resumeMerges}. */
  void abortMerges() throws RocksDBException {
    db.setOptions(
        handle, MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    db.abortAllCompactions();
    db.resumeAllCompactions();
  }

  void resumeMerges() throws RocksDBException {
    db.enableAutoCompaction(List.of(handle));
  }

  /** Reads subjects one at a time, and skips the files whose filter lacks the subject. */
  public Scanner subjects() {
    return new Scanner(db.newIterator(handle, tuning.oneSubject));
  }

  /** Reads in key order, with no filter, and leaves the cache alone. */
  public Scanner inOrder() {
    return new Scanner(db.newIterator(handle, tuning.wholeTable));
  }

  /** A read that changes nothing, and so can be begun again. */
  interface Reading<T> {
    T from(Scanner entries) throws RocksDBException, IOException;
  }

  /** RocksDB passes deleted entries unpaid, so a read that meets many ends its step first. */
  <T> T read(boolean oneSubject, WorkBudget budget, Reading<T> reading)
      throws RocksDBException, IOException {
    ReadOptions bounded = oneSubject ? tuning.boundedOneSubject : tuning.boundedWholeTable;
    try (Scanner entries = new Scanner(db.newIterator(handle, bounded))) {
      return reading.from(entries);
    } catch (RocksDBException e) {
      if (e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
    }
    budget.nextStep();
    try (Scanner entries = oneSubject ? subjects() : inOrder()) {
      return reading.from(entries);
    }
  }

  /** The number of entries, or {@code most} if there are more. */
  public long count(long most, WorkBudget budget) throws RocksDBException {
    long count = 0;
    try (Scanner entries = inOrder()) {
      for (boolean more = entries.seek(new byte[0], new byte[0]);
          more && count < most;
          more = entries.next()) {
        budget.spend(1);
        count++;
      }
    }
    return count;
  }

  /** Walks the entries whose keys are this prefix, which is empty or a subject's, and an id. */
  public IdWalk walk(byte[] prefix, WorkBudget budget) {
    return new IdWalk(db, handle, prefix, budget);
  }
}
