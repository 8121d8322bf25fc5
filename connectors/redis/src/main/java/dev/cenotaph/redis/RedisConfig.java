package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.Json;
import java.net.URI;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.RedisClient;

/**
 * A team's description of its cache.
 *
 * @param url straight to the primary, with the database's number if that is not 0
 * @param pattern a {@link KeyPattern}
 * @param snapshot whether the server keeps a snapshot file, or null to go by what it has done
 */
public record RedisConfig(String url, String pattern, @Nullable Boolean snapshot) {
  /** What the driver takes. It would fail only on connecting, and could quote the password. */
  private static final Pattern URL =
      Pattern.compile(
          "rediss?://([\\w.~-]*:([\\w.~:-]|%\\p{XDigit}{2})*@)?[\\p{Alnum}.-]+:\\d{1,5}(/\\d{1,4})?");

  public RedisConfig {
    checkArgument(
        url != null && URL.matcher(url).matches(),
        "url must be like redis://HOST:6379 or rediss://USER:PASSWORD@HOST:6379/0");
    checkArgument(pattern != null, "pattern is missing");
    pattern = new KeyPattern(pattern).toString();
  }

  public RedisConfig(String url, String pattern) {
    this(url, pattern, null);
  }

  public static RedisConfig read(Path file) {
    return Json.read(file, RedisConfig.class);
  }

  public KeyPattern keys() {
    return new KeyPattern(pattern);
  }

  /** A pool of connections, which the caller closes. */
  public RedisClient connect() {
    return RedisClient.create(URI.create(url));
  }

  /** Leaves out the URL, which may hold a password. */
  @Override
  public String toString() {
    return "RedisConfig[" + pattern + "]";
  }
}
