package dev.cenotaph.engines.kv;

import dev.cenotaph.protocol.Limits;
import java.nio.ByteBuffer;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Changes to a {@link Rocks} database's tables that take effect together. */
public final class Batch implements AutoCloseable {
  private static final int KEY_BYTES = 512;

  private final RocksDB db;
  private final Tuning tuning;
  private final WriteBatch changes = new WriteBatch();

  // Native code reads direct buffers in place, but allocates a copy of every array.
  private final ByteBuffer key = ByteBuffer.allocateDirect(KEY_BYTES);
  private ByteBuffer value = ByteBuffer.allocateDirect(Limits.VALUE_BYTES / 16);

  Batch(RocksDB db, Tuning tuning) {
    this.db = db;
    this.tuning = tuning;
  }

  /** Drops whatever an earlier failure left unwritten. */
  public void begin() {
    changes.clear();
  }

  /** An empty buffer with this much room, in which to build the next {@link #put}'s value. */
  public ByteBuffer value(int bytes) {
    if (bytes > value.capacity()) {
      value = ByteBuffer.allocateDirect(2 * bytes);
    }
    return value.clear();
  }

  /** Stores what has been written to the {@link #value} buffer. */
  public void put(Table table, byte[] entryKey) throws RocksDBException {
    changes.put(table.handle, key.clear().put(entryKey).flip(), value.flip());
  }

  public void delete(Table table, byte[] entryKey) throws RocksDBException {
    changes.delete(table.handle, key.clear().put(entryKey).flip());
  }

  /** Deletes from the first key to the last, both included. */
  void deleteRange(Table table, byte[] first, byte[] last) throws RocksDBException {
    changes.deleteRange(table.handle, first, RowKeys.after(last));
  }

  public int size() {
    return changes.count();
  }

  /** Makes the changes visible, though not durable, and empties the batch. */
  public void write() throws RocksDBException {
    if (changes.count() > 0) {
      db.write(tuning.write, changes);
      changes.clear();
    }
  }

  @Override
  public void close() {
    changes.close();
  }
}
