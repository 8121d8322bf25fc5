package dev.cenotaph.redis;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The commands that apps and the agent run, and the ACL rules that allow just those. */
public final class RedisAccess {
  private static final Logger LOG = LoggerFactory.getLogger(RedisAccess.class);

  /**
   * A command, with arguments for which the server can judge it. They are never run. OWN stands for
   * one of Cenotaph's keys, and ROW for a subject's.
   */
  private record Command(String name, String sample) {
    String words() {
      return Ascii.toUpperCase(name.replace('|', ' '));
    }

    String call(KeyPattern pattern) {
      return words()
          + " "
          + sample.replace("OWN", Script.FENCES).replace("ROW", pattern.name("s", "k"));
    }
  }

  private static final List<Command> OF_EVERYONE =
      List.of(
          new Command("blpop", "OWN 1"),
          new Command("eval", "script 0"),
          new Command("evalsha", "name 0"),
          new Command("get", "OWN"),
          new Command("hdel", "OWN field"),
          new Command("hget", "ROW field"),
          new Command("hmget", "OWN field"),
          new Command("hset", "OWN field value"),
          new Command("info", ""),
          new Command("ltrim", "OWN 0 1"),
          new Command("object|encoding", "OWN"),
          new Command("pexpire", "OWN 1"),
          new Command("rpush", "OWN value"),
          new Command("setrange", "OWN 0 value"),
          new Command("time", ""),
          new Command("unlink", "ROW"));

  private static final List<Command> OF_THE_AGENT =
      List.of(
          new Command("exists", "ROW"),
          new Command("hgetall", "OWN"),
          new Command("hincrby", "OWN field 1"),
          new Command("hscan", "OWN 0"),
          new Command("hsetnx", "OWN field value"),
          new Command("hstrlen", "ROW field"),
          new Command("lpop", "OWN"),
          new Command("pubsub|numsub", ""),
          new Command("scan", "0"),
          new Command("set", "OWN value"),
          new Command("smembers", "OWN"),
          new Command("srem", "OWN member"),
          new Command("strlen", "ROW"),
          new Command("type", "ROW"));

  /** Erasures need none of these. Purges, notes of backups and exports of foreign keys do. */
  private static final List<Command> OPTIONAL =
      List.of(
          new Command("bgrewriteaof", ""),
          new Command("bgsave", ""),
          new Command("config|get", "save"),
          new Command("dump", "ROW"),
          new Command("restore", "OWN 0 value"),
          new Command("sadd", "OWN member"));

  /** The driver tests idle connections, and chooses the URL's database. */
  private static final String OF_THE_DRIVER = "+ping +select";

  private RedisAccess() {}

  /** The rules for {@code ACL SETUSER} that an app's user needs. */
  public static String forApps(KeyPattern pattern) {
    return rules(pattern, OF_EVERYONE.stream());
  }

  /** The rules that the agent's user needs. */
  public static String forAgent(KeyPattern pattern) {
    return rules(pattern, all());
  }

  /** Throws if the agent lacks a command that erasures need, and logs any other that it lacks. */
  static void check(Server server, KeyPattern pattern) throws IOException {
    List<String> refused = server.refused(all().map(one -> one.call(pattern)).toList());
    List<Command> lacked = all().filter(one -> refused.contains(one.call(pattern))).toList();
    if (lacked.isEmpty()) {
      return;
    }
    String what =
        "The server does not let this user run "
            + lacked.stream().map(Command::words).collect(joining(", "));
    if (!OPTIONAL.containsAll(lacked)) {
      throw new IOException(
          what + ", so it cannot be fenced. \"cenotaph redis acl\" prints what is needed");
    }
    LOG.warn("{}. Erasures work, but see \"Hosted servers\" in docs/redis.md", what);
  }

  private static Stream<Command> all() {
    return Stream.of(OF_EVERYONE, OF_THE_AGENT, OPTIONAL).flatMap(List::stream);
  }

  private static String rules(KeyPattern pattern, Stream<Command> commands) {
    return String.join(
        " ",
        "resetkeys ~" + Script.OWN_PREFIX + "* ~" + pattern.everyone(),
        "-@all",
        OF_THE_DRIVER,
        commands.map(one -> "+" + one.name).sorted().collect(joining(" ")));
  }
}
