package dev.cenotaph.engines.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.kv.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A job's record: generation, deliveries, whether it is dead, subject and key each after a length
 * byte, and value. Its id is the record's key.
 */
record Job(StoredRow row, boolean dead) {
  private static final int FIXED_BYTES = Long.BYTES + Integer.BYTES + 3;

  static Job decode(long id, byte[] record) {
    ByteBuffer in = ByteBuffer.wrap(record);
    long generation = in.getLong();
    int deliveries = in.getInt();
    boolean dead = in.get() != 0;
    String subject = text(in);
    String key = text(in);
    Value value =
        new Value.InMemory(UnsafeByteOperations.unsafeWrap(record, in.position(), in.remaining()));
    return new Job(new StoredRow(id, subject, generation, key, value, deliveries), dead);
  }

  long id() {
    return row.offset();
  }

  Job withDeliveries(int count) {
    return new Job(
        new StoredRow(id(), row.subject(), row.generation(), row.key(), row.value(), count), dead);
  }

  /** Builds the record as the batch's next value. */
  void encode(Batch batch) throws IOException {
    ByteString value = row.value().load();
    ByteBuffer out =
        batch.value(FIXED_BYTES + row.subject().length() + row.key().length() + value.size());
    out.putLong(row.generation()).putInt(row.deliveries()).put((byte) (dead ? 1 : 0));
    out.put((byte) row.subject().length()).put(row.subject().getBytes(US_ASCII));
    out.put((byte) row.key().length()).put(row.key().getBytes(US_ASCII));
    value.copyTo(out);
  }

  private static String text(ByteBuffer in) {
    byte[] bytes = new byte[Byte.toUnsignedInt(in.get())];
    in.get(bytes);
    return new String(bytes, US_ASCII);
  }
}
