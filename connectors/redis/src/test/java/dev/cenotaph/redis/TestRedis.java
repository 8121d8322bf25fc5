package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.base.Ticker;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.core.TestPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.UnifiedJedis;

/** A throw-away real server. REDIS_SERVER names its program. */
public final class TestRedis implements AutoCloseable {
  private static final String HOST = "127.0.0.1";

  private final Path folder;
  private final int port;
  private final boolean appendOnly;
  private final List<String> options;
  private Process process;

  /**
   * With {@code appendOnly} every write is in its log before the answer, and so outlives a {@link
   * #crash}. It is not synced, since a disk that stalls for 2 s would fail the call. Without, it
   * keeps only what SAVE saves. Each option is one more line of its configuration.
   */
  public TestRedis(Path folder, boolean appendOnly, String... options) throws IOException {
    this.options = List.of(options);
    this.folder = folder;
    this.appendOnly = appendOnly;
    port = TestPorts.reserve();
    Files.createDirectories(data());
    process = boot(appendOnly);
  }

  /** Skips the calling tests, and says why, if there is no server to run. */
  public static void assumeInstalled() {
    String reason = "SKIPPED: the Redis tests need redis-server (apt-get install redis-server)";
    if (program().isEmpty()) {
      System.err.println(reason);
    }
    assumeTrue(program().isPresent(), reason);
  }

  public RedisConfig config() {
    return new RedisConfig("redis://" + HOST + ":" + port, "user:<subject>:<key>");
  }

  /** Opens the store as a lone agent does. */
  RedisStore takeCharge() throws IOException {
    RedisStore store = RedisStore.open(config(), "cache-0", "test");
    store.engine().shutOutEarlierWriters();
    return store;
  }

  HostAndPort address() {
    return new HostAndPort(HOST, port);
  }

  Path data() {
    return folder.resolve("data");
  }

  /** Runs commands beneath the fence. */
  public <T> T raw(Function<Jedis, T> commands) {
    try (Jedis redis = new Jedis(HOST, port, 60_000)) {
      return commands.apply(redis);
    }
  }

  /** Becomes a replica, and returns once it has the primary's data. */
  void follow(TestRedis primary) {
    raw(redis -> redis.replicaof(HOST, primary.port));
    awaitInfo("master_link_status:up");
  }

  /** Starts a Sentinel that watches this server. The caller ends it. */
  Process startSentinel() throws IOException {
    Path settings =
        Files.write(
            folder.resolve("sentinel.conf"),
            List.of(
                "bind " + HOST,
                "port " + TestPorts.reserve(),
                "sentinel monitor cache " + HOST + " " + port + " 1"));
    return new ProcessBuilder(program().orElseThrow().toString(), settings.toString(), "--sentinel")
        .redirectErrorStream(true)
        .redirectOutput(folder.resolve("sentinel.log").toFile())
        .start();
  }

  /** Puts the last snapshot back without a restart. */
  void reload() {
    raw(redis -> redis.sendCommand(() -> "DEBUG".getBytes(UTF_8), "RELOAD", "NOSAVE"));
  }

  public void crash() throws IOException {
    close();
    process = boot(appendOnly);
  }

  public void backUp() throws IOException {
    raw(Jedis::save);
    Files.copy(data().resolve("dump.rdb"), backup(), StandardCopyOption.REPLACE_EXISTING);
  }

  /** Kills the server, and starts it from the backup. */
  public void restore() throws IOException {
    close();
    MoreFiles.deleteDirectoryContents(data(), RecursiveDeleteOption.ALLOW_INSECURE);
    Files.copy(backup(), data().resolve("dump.rdb"));
    process = boot(false);
    if (appendOnly) {
      raw(redis -> redis.configSet("appendonly", "yes"));
      awaitInfo("aof_rewrite_in_progress:0", "aof_rewrite_scheduled:0");
    }
  }

  /** A cache that trusts the lease, as an app of release 0.5.0 may. */
  public static RedisCache onLease(UnifiedJedis pool, KeyPattern keys) {
    return new RedisCache(
        pool, keys, new LeaseClock(Ticker.systemTicker(), System.currentTimeMillis()));
  }

  @Override
  public void close() {
    List<ProcessHandle> savers = process.descendants().toList();
    process.destroyForcibly().onExit().join();
    savers.forEach(ProcessHandle::destroyForcibly);
  }

  private Path backup() {
    return folder.resolve("backup.rdb");
  }

  private Process boot(boolean withLog) throws IOException {
    Path settings = folder.resolve("redis.conf");
    // Uncompressed, so that a test can search the files.
    Files.writeString(
        settings,
        String.format(
            Locale.ROOT,
            """
        bind %s
        port %d
        save ""
        rdbcompression no
        appendonly %s
        appendfsync no
        enable-debug-command local
        repl-diskless-sync-delay 0
        """,
            HOST,
            port,
            withLog ? "yes" : "no"));
    Files.write(settings, options, StandardOpenOption.APPEND);
    Process started =
        new ProcessBuilder(program().orElseThrow().toString(), settings.toString())
            .directory(data().toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("redis.log").toFile())
            .start();
    awaitInfo("process_id:" + started.pid(), "\nloading:0");
    return started;
  }

  private void awaitInfo(String... lines) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .ignoreExceptions()
        .until(() -> raw(Jedis::info), info -> Stream.of(lines).allMatch(info::contains));
  }

  private static Optional<Path> program() {
    String name = Objects.requireNonNullElse(System.getenv("REDIS_SERVER"), "redis-server");
    return Splitter.on(':')
        .splitToStream(Objects.requireNonNullElse(System.getenv("PATH"), ""))
        .map(folder -> Path.of(folder).resolve(name))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
