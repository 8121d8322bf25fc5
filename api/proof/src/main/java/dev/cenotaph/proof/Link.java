package dev.cenotaph.proof;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;

/**
 * One link of the audit chain: SHA-256 of the previous link's hash, in hex, and then of the lines
 * that a checkpoint adds, each with its line feed. The first link follows the empty string.
 */
public final class Link {
  private final Hasher hasher = Hashing.sha256().newHasher();

  public Link(String previousHash) {
    hasher.putString(previousHash, US_ASCII);
  }

  public void add(byte[] line) {
    hasher.putBytes(line).putByte((byte) '\n');
  }

  /** Ends the link. */
  public String hash() {
    return hasher.hash().toString();
  }
}
