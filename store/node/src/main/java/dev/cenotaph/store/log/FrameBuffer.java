package dev.cenotaph.store.log;

import java.nio.ByteBuffer;

/** Memory in which frames are put together for a write, and which the next write uses again. */
final class FrameBuffer {
  private static final int KEPT_BYTES = 2 << 20;

  private ByteBuffer kept = ByteBuffer.allocate(0);

  /** It holds whatever its last user left in it. */
  ByteBuffer withRoomFor(int bytes) {
    if (bytes > KEPT_BYTES) {
      return ByteBuffer.allocate(bytes);
    }
    if (bytes > kept.capacity()) {
      kept = ByteBuffer.allocate(Math.min(2 * bytes, KEPT_BYTES));
    }
    return kept.clear();
  }
}
