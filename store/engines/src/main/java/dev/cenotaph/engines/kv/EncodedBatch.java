package dev.cenotaph.engines.kv;

import static com.google.protobuf.CodedOutputStream.computeUInt32SizeNoTag;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Changes to one table, in the serialized form of a {@link WriteBatch}, so that RocksDB takes them
 * in one native call and not one each. That form is also its log's, which keeps it from changing: a
 * sequence number, a count, and for each change a tag, the table, the key and any value.
 */
final class EncodedBatch {
  /** Passed as a value's length to encode a deletion. */
  static final int DELETION = -1;

  private static final int COUNT_AT = Long.BYTES;
  private static final int HEADER_BYTES = COUNT_AT + Integer.BYTES;
  private static final byte DELETE_TAG = 4;
  private static final byte PUT_TAG = 5;

  private final RocksDB db;
  private final int tableId;
  private final WriteOptions options;
  private byte[] bytes = new byte[HEADER_BYTES];
  private int end = HEADER_BYTES;
  private int count;

  EncodedBatch(RocksDB db, int tableId, WriteOptions options) {
    this.db = db;
    this.tableId = tableId;
    this.options = options;
  }

  int recordBytes(byte[] key, int valueLength) {
    int upToValue = 1 + computeUInt32SizeNoTag(tableId) + withLength(key.length);
    return valueLength == DELETION ? upToValue : upToValue + withLength(valueLength);
  }

  /** Encodes all of a record but the bytes of its value, which must follow. */
  ByteBuffer startRecord(byte[] key, int valueLength, ByteBuffer out) {
    putVarint(tableId, out.put(valueLength == DELETION ? DELETE_TAG : PUT_TAG));
    putVarint(key.length, out).put(key);
    return valueLength == DELETION ? out : putVarint(valueLength, out);
  }

  /** Drops whatever has been added. */
  void begin() {
    end = HEADER_BYTES;
    count = 0;
  }

  void add(byte[] records, int at, int recordBytes) {
    if (end + recordBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * end + recordBytes);
    }
    System.arraycopy(records, at, bytes, end, recordBytes);
    end += recordBytes;
    count++;
  }

  /** Makes the changes visible, though not durable. */
  void write() throws RocksDBException {
    if (count > 0) {
      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(COUNT_AT, count);
      try (WriteBatch batch = new WriteBatch(Arrays.copyOf(bytes, end))) {
        db.write(options, batch);
      }
    }
  }

  private static int withLength(int length) {
    return computeUInt32SizeNoTag(length) + length;
  }

  private static ByteBuffer putVarint(int number, ByteBuffer out) {
    for (; number >= 0x80; number >>>= 7) {
      out.put((byte) (number | 0x80));
    }
    return out.put((byte) number);
  }
}
