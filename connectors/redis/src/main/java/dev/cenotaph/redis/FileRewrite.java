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
import java.util.Properties;
import java.util.stream.Stream;
import redis.clients.jedis.BuilderFactory;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.CommandObject;
import redis.clients.jedis.Protocol;

/**
 * Has the server write its append-only file and its snapshot afresh. A server that has neither is
 * not made to start one.
 */
final class FileRewrite implements Purger {
  private static final Duration POLL = Duration.ofMillis(20);

  private final Server server;

  FileRewrite(Server server) {
    this.server = server;
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones, Throttle throttle) throws IOException {
    Properties state = awaitIdle(throttle);
    if (isSet(state, "aof_enabled")) {
      rewrite(Protocol.Command.BGREWRITEAOF, "aof_last_bgrewrite_status", throttle);
    }
    if (isSet(state, "rdb_saves") || isSet(state, "rdb_last_load_keys_loaded") || savesItself()) {
      rewrite(Protocol.Command.BGSAVE, "rdb_last_bgsave_status", throttle);
    }
    server.save("purged", swept);
  }

  @Override
  public Positions purged() throws IOException {
    return server.positions("purged");
  }

  private boolean savesItself() throws IOException {
    CommandObject<Map<String, String>> ask =
        new CommandObject<>(
            new CommandArguments(Protocol.Command.CONFIG).add("GET").add("save"),
            BuilderFactory.STRING_MAP);
    return !server.unguarded(redis -> redis.executeCommand(ask)).getOrDefault("save", "").isEmpty();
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
      state.load(new StringReader(server.unguarded(redis -> redis.info("persistence"))));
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
