package dev.cenotaph.protocol.config;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;

/** A token as servers keep it: the holder's name and role, and the token's SHA-256 in hex. */
public record Grant(String name, Role role, String tokenSha256) {
  public static Grant of(String name, Role role, String token) {
    return new Grant(name, role, hash(token));
  }

  static String hash(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }
}
