package dev.cenotaph.authority.replication;

import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Framing;
import java.nio.ByteBuffer;

/** How Ratis stores an entry: its length as a varint, the entry, and a CRC-32C of both. */
final class RaftFraming implements Framing {
  private static final int MAX_LENGTH_BYTES = 4;

  /** Every entry starts with its term. Testing for that spares most checksums in a search. */
  private static final byte TERM_TAG = 8;

  @Override
  public int headerBytes() {
    return MAX_LENGTH_BYTES + 1;
  }

  @Override
  public long length(ByteBuffer bytes, int at) {
    long length = 0;
    for (int i = 0; i < MAX_LENGTH_BYTES; i++) {
      byte digit = bytes.get(at + i);
      length |= (digit & 0x7fL) << (7 * i);
      if (digit >= 0) {
        return length > 0 && bytes.get(at + i + 1) == TERM_TAG
            ? i + 1 + length + Integer.BYTES
            : -1;
      }
    }
    return -1;
  }

  @Override
  public boolean isSound(ByteBuffer entry) {
    return Checksum.holds(entry, 0, entry.limit(), entry.limit() - Integer.BYTES);
  }
}
