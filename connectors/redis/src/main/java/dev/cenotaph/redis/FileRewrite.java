package dev.cenotaph.redis;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.io.StringReader;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * Has the server write its append-only file and its snapshot afresh. A server that has neither is
 * not made to start one.
 */
final class FileRewrite implements Purger {
  /** The field of the fences that says what the last purge covered. */
  static final String MARK = "files_purged";

  private static final Duration POLL = Duration.ofMillis(20);

  /** How a server refuses a command for good. One that is busy or loading has other words. */
  private static final Pattern BLOCKED = Pattern.compile("ERR|NOPERM");

  private final Server server;
  private final @Nullable Boolean snapshot;
  private final @Nullable Boolean appendOnly;

  FileRewrite(Server server, RedisConfig config) {
    snapshot = config.snapshot();
    appendOnly = config.appendOnly();
    this.server = server;
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones, Throttle throttle) throws IOException {
    Properties state = awaitIdle(throttle);
    boolean hasSnapshot = hasSnapshot(state);
    if (hasLog()) {
      rewrite(Protocol.Command.BGREWRITEAOF, "aof_last_bgrewrite_status", throttle);
    }
    if (hasSnapshot) {
      rewrite(Protocol.Command.BGSAVE, "rdb_last_bgsave_status", throttle);
    }
    server.step("purged", Server.encode(swept));
  }

  @Override
  public Positions purged() throws IOException {
    return server.positions(MARK);
  }

  private boolean hasLog() throws IOException {
    return new LogHistory(server)
        .hasLogged()
        .or(() -> Optional.ofNullable(appendOnly))
        .orElseThrow(
            () ->
                new IOException(
                    "The server's settings were changed before an agent saw it, so it cannot be told whether it has an append-only file. Set \"append_only\" to true or false in the store's file, and restart the agent"));
  }

  /** No command says whether the file exists, so this goes by what the server has done. */
  private boolean hasSnapshot(Properties state) throws IOException {
    if (Boolean.TRUE.equals(snapshot) || hasSaved(state)) {
      return true;
    }
    boolean wasReplica = number(state, "second_repl_offset") != -1;
    // Loading an append-only file's base counts too. Only the operator can say that it was that.
    boolean loadedItsLog =
        isSet(state, "aof_enabled") && !wasReplica && Boolean.FALSE.equals(snapshot);
    boolean loaded = isSet(state, "rdb_last_load_keys_loaded") && !loadedItsLog;
    if (loaded && !wasReplica) {
      return true;
    }
    Map<String, String> settings = settings("save", "repl-diskless-load");
    if (!settings.containsKey("save")) {
      return asTold("The server does not show its settings");
    }
    if (!settings.get("save").isEmpty()) {
      return true;
    }
    if (loaded) {
      return "disabled".equals(settings.get("repl-diskless-load"))
          || asTold("The server was a replica that may load without a file");
    }
    return countersWereReset() && asTold("The server's counters were reset");
  }

  private boolean asTold(String whyUnknown) throws IOException {
    if (snapshot == null) {
      throw new IOException(
          whyUnknown
              + ", so it cannot be told whether it has a snapshot. Set \"snapshot\" to true or false"
              + " in the store's file, and restart the agent");
    }
    return snapshot;
  }

  /** The server counts that command after it has run. */
  private boolean countersWereReset() throws IOException {
    return server
        .unguarded(redis -> redis.info("commandstats"))
        .contains("cmdstat_config|resetstat:");
  }

  /**
   * CONFIG RESETSTAT zeroes the count of saves. The time of the last one stays, and is the time of
   * the start if there was none. Both times are in whole seconds.
   */
  private static boolean hasSaved(Properties state) {
    long startedAtS =
        number(state, "server_time_usec") / 1_000_000 - number(state, "uptime_in_seconds");
    return isSet(state, "rdb_saves") || number(state, "rdb_last_save_time") > startedAtS + 1;
  }

  private static long number(Properties state, String field) {
    return Long.parseLong(state.getProperty(field, "-1"));
  }

  /** Empty if the server refuses CONFIG, as hosted ones do. */
  private Map<String, String> settings(String first, String second) throws IOException {
    CommandObject<Map<String, String>> ask =
        new CommandObject<>(
            new CommandArguments(Protocol.Command.CONFIG).add("GET").add(first).add(second),
            BuilderFactory.STRING_MAP);
    return server.unguarded(
        redis -> {
          try {
            return redis.executeCommand(ask);
          } catch (JedisDataException e) {
            if (BLOCKED.matcher(String.valueOf(e.getMessage())).lookingAt()) {
              return Map.of();
            }
            throw e;
          }
        });
  }

  private void rewrite(Protocol.Command command, String status, Throttle throttle)
      throws IOException {
    server.unguarded(redis -> redis.executeCommand(new CommandArguments(command)));
    if (!"ok".equals(awaitIdle(throttle).getProperty(status))) {
      throw new IOException(command + " failed; the server's log says why");
    }
  }

  /** A rewrite that is already running may have begun before the sweep. */
  private Properties awaitIdle(Throttle throttle) throws IOException {
    while (true) {
      throttle.rest();
      Properties state = new Properties();
      state.load(new StringReader(server.unguarded(redis -> redis.info())));
      if (Stream.of("rdb_bgsave_in_progress", "aof_rewrite_in_progress", "aof_rewrite_scheduled")
          .noneMatch(field -> isSet(state, field))) {
        return state;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  private static boolean isSet(Properties state, String field) {
    return !state.getProperty(field, "0").equals("0");
  }
}
