package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Trust;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.util.JedisURIHelper;

/**
 * A team's description of its cache.
 *
 * @param url straight to the primary, with the database's number if that is not 0
 * @param pattern a {@link KeyPattern}
 * @param snapshot whether the server keeps a snapshot file, or null to go by what it has done
 * @param caFile holds the only certificate authorities to trust, or is null for the JVM's own
 * @param appendOnly whether the server began this run with an append-only file, if no agent saw
 *     that
 * @param idsAreEncoded whether every client percent-encodes ids as the library does
 */
public record RedisConfig(
    String url,
    String pattern,
    @Nullable Boolean snapshot,
    @Nullable String caFile,
    @Nullable Boolean appendOnly,
    @Nullable Boolean idsAreEncoded) {
  /** What the driver takes. It would fail only on connecting, and could quote the password. */
  private static final Pattern URL =
      Pattern.compile(
          "rediss?://([\\w.~-]*:([\\w.~:-]|%\\p{XDigit}{2})*@)?[\\p{Alnum}.-]+:\\d{1,5}(/\\d{1,4})?");

  /**
   * With no limit, each caller of a frozen server would wait out the timeouts of those before it.
   */
  private static final Duration POOL_PATIENCE = Duration.ofSeconds(4);

  public RedisConfig {
    checkArgument(
        url != null && URL.matcher(url).matches(),
        "url must be like redis://HOST:6379 or rediss://USER:PASSWORD@HOST:6379/0");
    checkArgument(pattern != null, "pattern is missing");
    pattern = new KeyPattern(pattern).toString();
    checkArgument(caFile == null || url.startsWith("rediss:"), "ca_file needs a rediss:// url");
  }

  public RedisConfig(
      String url, String pattern, @Nullable Boolean snapshot, @Nullable String caFile) {
    this(url, pattern, snapshot, caFile, null, null);
  }

  public RedisConfig(String url, String pattern, @Nullable Boolean snapshot) {
    this(url, pattern, snapshot, null);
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
    URI address = URI.create(url);
    var client = DefaultJedisClientConfig.builder(address);
    if (caFile != null) {
      client.sslSocketFactory(trustIn(Path.of(caFile)).getSocketFactory());
    }
    var pool = new ConnectionPoolConfig();
    pool.setMaxWait(POOL_PATIENCE);
    return RedisClient.builder()
        .poolConfig(pool)
        .hostAndPort(JedisURIHelper.getHostAndPort(address))
        .clientConfig(client.build())
        .build();
  }

  private static SSLContext trustIn(Path file) {
    checkArgument(Files.isRegularFile(file), "ca_file %s: no such file", file);
    return Trust.only(Io.call(() -> Files.readString(file)));
  }

  /** Leaves out the URL, which may hold a password. */
  @Override
  public String toString() {
    return "RedisConfig[" + pattern + "]";
  }
}
