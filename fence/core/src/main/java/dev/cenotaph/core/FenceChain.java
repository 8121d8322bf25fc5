package dev.cenotaph.core;

import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * The fence log's hash chain, as one thread follows it. Each link is the SHA-256 of the previous
 * one, the generation in eight big-endian bytes, and the id.
 */
final class FenceChain {
  static final int HASH_BYTES = 32;

  private static final int ID_AT = HASH_BYTES + Long.BYTES;

  private final MessageDigest sha256;

  /** The input of the next hash. It begins with the newest link. */
  private final ByteBuffer input = ByteBuffer.allocate(ID_AT + FenceCodec.MAX_ID_BYTES);

  FenceChain(byte[] start) {
    input.put(0, start);
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the first four bytes of the new link. */
  int add(byte[] id, long generation) {
    input.putLong(HASH_BYTES, generation).put(ID_AT, id);
    sha256.update(input.array(), 0, ID_AT + id.length);
    try {
      sha256.digest(input.array(), 0, HASH_BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException(e);
    }
    return input.getInt(0);
  }

  byte[] hash() {
    return Arrays.copyOf(input.array(), HASH_BYTES);
  }
}
