package dev.cenotaph.engines.kv;

import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;

/** Steps through a table's entries as they were when it was made. */
public final class Scanner implements AutoCloseable {
  private final RocksIterator entries;
  private final byte[] head = new byte[2 * Long.BYTES];
  private byte[] prefix = {};
  private byte[] key = {};
  private boolean mayGiveUp;
  private boolean gaveUp;

  Scanner(RocksIterator entries) {
    this.entries = entries;
  }

  Scanner thatMayGiveUp() {
    mayGiveUp = true;
    return this;
  }

  /** Goes to the first entry at or after {@code from}, and says if it has the prefix. */
  public boolean seek(byte[] prefix, byte[] from) throws RocksDBException {
    this.prefix = prefix;
    entries.seek(from);
    return arrive();
  }

  /** The same, with the prefix of the last seek. */
  boolean seekOn(byte[] from) throws RocksDBException {
    return seek(prefix, from);
  }

  /** Whether it ended among too many deleted entries, as only an {@link IdWalk}'s does. */
  boolean gaveUp() {
    return gaveUp;
  }

  /** Goes to the table's last entry, and says if there is one. */
  public boolean seekLast() throws RocksDBException {
    prefix = new byte[0];
    entries.seekToLast();
    return arrive();
  }

  /** Goes to the next entry, and says if it still has the prefix. */
  public boolean next() throws RocksDBException {
    entries.next();
    return arrive();
  }

  public byte[] key() {
    return key;
  }

  public byte[] value() {
    return entries.value();
  }

  /** The first eight bytes of the value, without copying the rest. */
  public long leadingLong() {
    entries.value(head);
    return ByteBuffer.wrap(head).getLong();
  }

  /** The eight bytes after those. */
  long secondLong() {
    entries.value(head);
    return ByteBuffer.wrap(head).getLong(Long.BYTES);
  }

  /** Takes in what has been written since. A seek must follow. */
  void refresh() throws RocksDBException {
    entries.refresh();
  }

  @Override
  public void close() {
    entries.close();
  }

  private boolean arrive() throws RocksDBException {
    if (!entries.isValid()) {
      // A read error must never pass for the end of the rows.
      try {
        entries.status();
      } catch (RocksDBException e) {
        gaveUp = mayGiveUp && e.getStatus().getCode() == Status.Code.Incomplete;
        if (!gaveUp) {
          throw e;
        }
      }
      return false;
    }
    key = entries.key();
    return RowKeys.startsWith(key, prefix);
  }
}
