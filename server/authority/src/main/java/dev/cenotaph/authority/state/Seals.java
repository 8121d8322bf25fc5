package dev.cenotaph.authority.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.Token;
import java.security.MessageDigest;
import java.security.SecureRandom;

/**
 * Tells what the authority once told a store from what a store has made up. The key is older than
 * all that it seals, so disks that were put back recognize the seals of the history that they lack.
 *
 * @param key empty until the first copy is enrolled, and then nothing is sealed
 */
public record Seals(ByteString key) {
  private static final int KEY_BYTES = 32;
  private static final int SEAL_BYTES = 16;

  public static ByteString newKey() {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return ByteString.copyFrom(key);
  }

  public boolean exist() {
    return !key.isEmpty();
  }

  public Mark sealed(Mark mark) {
    return mark.toBuilder().setSeal(of("mark " + mark.getNumber() + " " + mark.getId())).build();
  }

  public boolean issued(Mark mark) {
    return matches(sealed(mark).getSeal(), mark.getSeal());
  }

  public boolean revoked(Token token) {
    return matches(ofRevoking(token), token.getRevocationSeal());
  }

  /** Whether this many stores are believed without a seal, as under a key that these disks lack. */
  public static boolean outvoted(int stores, int allStores) {
    return 2 * stores > allStores;
  }

  ByteString ofRevoking(Token token) {
    return of("revoked " + token.getSha256());
  }

  private boolean matches(ByteString expected, ByteString shown) {
    return exist() && MessageDigest.isEqual(expected.toByteArray(), shown.toByteArray());
  }

  private ByteString of(String fact) {
    return exist()
        ? ByteString.copyFrom(
            Hashing.hmacSha256(key.toByteArray()).hashString(fact, UTF_8).asBytes(), 0, SEAL_BYTES)
        : ByteString.EMPTY;
  }
}
