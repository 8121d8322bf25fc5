package dev.cenotaph.hub;

import dev.cenotaph.core.FenceLog;
import java.nio.ByteOrder;

/**
 * The number by which a service remembers how far it has the guards. It rises with the position,
 * and holds some bits of the log's hash there, since a recovery may put other fences in that place.
 * It fits a JavaScript number.
 */
final class Guarded {
  private static final int HASH_BITS = 20;

  private Guarded() {}

  static long at(long position, FenceLog fences) {
    if (position == 0) {
      return 1;
    }
    int hash =
        fences
            .headAt(position)
            .getHash()
            .asReadOnlyByteBuffer()
            .order(ByteOrder.BIG_ENDIAN)
            .getInt();
    return position << HASH_BITS | hash >>> (Integer.SIZE - HASH_BITS);
  }

  /** 0 unless this log has the fences that the number stands for. */
  static long position(long guarded, FenceLog fences) {
    long position = guarded >>> HASH_BITS;
    return position <= fences.position() && at(position, fences) == guarded ? position : 0;
  }
}
