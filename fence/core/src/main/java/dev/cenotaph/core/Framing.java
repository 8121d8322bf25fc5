package dev.cenotaph.core;

import java.nio.ByteBuffer;

/** What a {@link RecordScan} needs to know about one format's records. */
public interface Framing {
  /** No record is shorter than this, and this much of one gives its length. */
  int headerBytes();

  /** Records start at multiples of this. */
  default int alignment() {
    return 1;
  }

  /** The stored length of the record at an index, or a negative number if none can start there. */
  long length(ByteBuffer bytes, int at);

  /** Whether {@link #length} verifies a checksum, so that a header counts without its record. */
  default boolean checksHeaders() {
    return false;
  }

  /** Whether the checksum holds for a record that fills the buffer. */
  boolean isSound(ByteBuffer record);

  /**
   * Whether a checked header shows that all before it was synced. It does not if its record shares
   * a sync with the one before.
   */
  default boolean followsSync(ByteBuffer bytes, int at) {
    return true;
  }
}
