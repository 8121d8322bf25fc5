package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.io.BaseEncoding;
import java.net.URI;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An address that the authority tells of events, as an administrator configured it.
 *
 * @param name what its progress is kept under
 * @param secrets each message is signed with all of them, so that one can be replaced
 * @param sinceMs nothing from before this time is sent
 * @param caPem the only certificate authorities to trust for it, or null for the JVM's own
 */
public record Webhook(
    String name,
    String url,
    List<String> secrets,
    long sinceMs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String caPem) {
  private static final String PREFIX = "whsec_";
  private static final int LEAST_KEY_BYTES = 24;
  private static final int MOST_KEY_BYTES = 64;
  private static final int NEW_KEY_BYTES = 32;

  public Webhook {
    checkArgument(
        name != null && name.matches("[a-z][a-z0-9-]{0,47}"),
        "a webhook's name is up to 48 lower-case letters, digits and hyphens");
    checkArgument(url != null, "webhook %s needs a url", name);
    URI address = URI.create(url);
    String host = CharMatcher.anyOf("[]").trimFrom(Strings.nullToEmpty(address.getHost()));
    checkArgument(
        !host.isEmpty()
            && address.getRawUserInfo() == null
            && ("https".equals(address.getScheme())
                || ("http".equals(address.getScheme()) && NodeConfig.isLoopback(host))),
        "the url of webhook %s must be https, or http to a loopback address, with no user name",
        name);
    checkArgument(secrets != null && !secrets.isEmpty(), "webhook %s needs a secret", name);
    secrets.forEach(Webhook::key);
    if (caPem != null) {
      checkArgument(
          "https".equals(address.getScheme()), "webhook %s has a CA, so it needs https", name);
      Trust.only(caPem);
    }
  }

  public Webhook(String name, String url, List<String> secrets, long sinceMs) {
    this(name, url, secrets, sinceMs, null);
  }

  public static String newSecret() {
    byte[] key = new byte[NEW_KEY_BYTES];
    new SecureRandom().nextBytes(key);
    return PREFIX + BaseEncoding.base64().encode(key);
  }

  /** The signing key that a secret stands for. */
  public static byte[] key(@Nullable String secret) {
    String encoded =
        secret != null && secret.startsWith(PREFIX) ? secret.substring(PREFIX.length()) : "";
    BaseEncoding base64 = BaseEncoding.base64();
    byte[] key = base64.canDecode(encoded) ? base64.decode(encoded) : new byte[0];
    checkArgument(
        key.length >= LEAST_KEY_BYTES && key.length <= MOST_KEY_BYTES,
        "a webhook's secret is %s and then %s to %s bytes in base64",
        PREFIX,
        LEAST_KEY_BYTES,
        MOST_KEY_BYTES);
    return key;
  }

  @Override
  public String toString() {
    return "Webhook[" + name + "]";
  }
}
