package dev.cenotaph.engines.kv;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Reads one table of a {@link Rocks} database. */
public final class Table {
  final ColumnFamilyHandle handle;
  private final RocksDB db;
  private final Tuning tuning;

  Table(RocksDB db, ColumnFamilyHandle handle, Tuning tuning) {
    this.db = db;
    this.handle = handle;
    this.tuning = tuning;
  }

  public byte @Nullable [] get(byte[] key) throws RocksDBException {
    return db.get(handle, key);
  }

  EncodedBatch newEncodedBatch() {
    return new EncodedBatch(db, handle.getID(), tuning.write);
  }

  /** Reads subjects one at a time, and skips the files whose filter lacks the subject. */
  public Scanner subjects() {
    return new Scanner(db.newIterator(handle, tuning.oneSubject));
  }

  /** Reads in key order, with no filter, and leaves the cache alone. */
  public Scanner inOrder() {
    return new Scanner(db.newIterator(handle, tuning.wholeTable));
  }
}
