package dev.cenotaph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.SecureRandom;

/** A secret that makes and checks tags, which are 128 bits of HMAC-SHA256. Any thread may call. */
public final class MacKey {
  public static final int BYTES = 16;

  private final HashFunction mac;

  public MacKey(ByteString secret) {
    mac = Hashing.hmacSha256(secret.toByteArray());
  }

  public static ByteString newSecret() {
    byte[] secret = new byte[BYTES];
    new SecureRandom().nextBytes(secret);
    return ByteString.copyFrom(secret);
  }

  /** Whoever lacks the key cannot foresee the tag, so it may serve as a secret in its turn. */
  public ByteString tag(String fact) {
    return ByteString.copyFrom(mac.hashString(fact, UTF_8).asBytes(), 0, BYTES);
  }

  public boolean matches(String fact, ByteString tag) {
    return MessageDigest.isEqual(tag(fact).toByteArray(), tag.toByteArray());
  }
}
