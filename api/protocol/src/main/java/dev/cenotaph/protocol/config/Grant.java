package dev.cenotaph.protocol.config;

import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.cenotaph.protocol.v1.Token;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;

/**
 * A token as servers keep it: the holder's name and role, and the token's SHA-256 in hex.
 *
 * @param stores those that a writer is limited to; none means all. For a replica's node that joined
 *     a running cluster, its primary.
 */
public record Grant(String name, Role role, String tokenSha256, List<String> stores) {
  private static final int TOKEN_BYTES = 24;

  public Grant {
    stores = List.copyOf(Objects.requireNonNullElse(stores, List.of()));
  }

  public static Grant of(String name, Role role, String token) {
    return new Grant(name, role, hash(token), List.of());
  }

  public static Grant from(Token token) {
    return new Grant(
        token.getName(), Role.valueOf(token.getRole()), token.getSha256(), token.getStoresList());
  }

  /** Too random to guess, which is why a plain hash is enough to keep it by. */
  public static String newToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return BaseEncoding.base16().lowerCase().encode(bytes);
  }

  /** Whether {@link #newToken} could have given this. */
  static boolean wellFormed(String token) {
    return token.length() == 2 * TOKEN_BYTES && BaseEncoding.base16().lowerCase().canDecode(token);
  }

  /** False only for a writer's token that is limited to other stores. */
  public boolean mayUse(String store) {
    return role != Role.WRITER || stores.isEmpty() || stores.contains(store);
  }

  public Token toMessage() {
    return Token.newBuilder()
        .setName(name)
        .setRole(role.name())
        .setSha256(tokenSha256)
        .addAllStores(stores)
        .build();
  }

  static String hash(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }
}
