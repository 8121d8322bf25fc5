package dev.cenotaph.engines.blob;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Where a blob's bytes are. This is the value of its row in the index.
 *
 * @param checksum a CRC-32C of the bytes, or 0 for a large blob that was stored without one
 */
record Extent(long pack, int start, int length, int checksum) {
  private static final int BYTES = Long.BYTES + 3 * Integer.BYTES;

  static Extent of(StoredRow indexed) throws IOException {
    ByteBuffer in = indexed.value().load().asReadOnlyByteBuffer();
    if (in.remaining() != BYTES) {
      throw new IOException("The blob written at offset " + indexed.offset() + " has no place");
    }
    return new Extent(in.getLong(), in.getInt(), in.getInt(), in.getInt());
  }

  Value toValue() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).putLong(pack).putInt(start).putInt(length);
    return new Value.InMemory(ByteString.copyFrom(out.putInt(checksum).flip()));
  }
}
