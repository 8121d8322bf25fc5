package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.exceptions.JedisNoScriptException;

/** A Lua script. Keys, arguments and answers are bytes, held one to a character (ISO 8859-1). */
final class Script {
  static final String OWN_PREFIX = "cenotaph:";
  static final String FENCES = OWN_PREFIX + "fences";
  static final String REFUSALS = OWN_PREFIX + "refusals";
  private static final List<String> OWN_KEYS =
      List.of(FENCES, REFUSALS, FENCES + ":seal", REFUSALS + ":seal");

  /** A full server refuses this one whole, so a write is never half done. */
  static final Script WRITE = new Script("app.lua", "no-cluster");

  /**
   * Not flagged no-writes, so that a replica refuses it. A demoted primary can get its own lease
   * back with older fences, and the agent cannot write there to end it.
   */
  static final Script READ = new Script("app.lua", "no-cluster,allow-oom");

  /** A full server must still take fences and be swept. */
  static final Script AGENT = new Script("agent.lua", "no-cluster,allow-oom");

  static final Script BARRIER = new Script("barrier.lua", "no-cluster,allow-oom");

  static final Script ACCESS = new Script("access.lua", "no-cluster,allow-oom");

  /** How a server says that it is a replica. */
  private static final Pattern NOT_PRIMARY = Pattern.compile("READONLY|MASTERDOWN|REDIRECT");

  private final byte[] source;
  private final byte[] name;

  @SuppressWarnings("deprecation") // Redis names a script by its SHA-1.
  private Script(String file, String flags) {
    source = ("#!lua flags=" + flags + "\n" + text("common.lua") + text(file)).getBytes(UTF_8);
    name = Hashing.sha1().hashBytes(source).toString().getBytes(UTF_8);
  }

  /** The key that says up to which sequence a boot id's refusals are on an agent's disk. */
  static String receipt(long bootId) {
    return REFUSALS + ":shipped:" + bootId;
  }

  /** A nil in the answer becomes the empty string. */
  List<String> run(UnifiedJedis redis, List<String> keys, List<String> args) {
    List<byte[]> allKeys = bytes(Stream.concat(OWN_KEYS.stream(), keys.stream()));
    List<byte[]> allArgs = bytes(args.stream());
    Object answer;
    try {
      answer = evaluate(redis, allKeys, allArgs);
    } catch (JedisDataException e) {
      if (NOT_PRIMARY.matcher(String.valueOf(e.getMessage())).lookingAt()) {
        hangUp(redis);
      }
      throw e;
    }
    return ((List<?>) answer)
        .stream().map(item -> item == null ? "" : new String((byte[]) item, ISO_8859_1)).toList();
  }

  private Object evaluate(UnifiedJedis redis, List<byte[]> keys, List<byte[]> args) {
    try {
      return redis.evalsha(name, keys, args);
    } catch (JedisNoScriptException e) {
      return redis.eval(source, keys, args);
    }
  }

  /** A demoted primary keeps its connections open, and only a new one looks the name up again. */
  @SuppressWarnings("deprecation") // Apps still pass a JedisPooled.
  private static void hangUp(UnifiedJedis redis) {
    if (redis instanceof RedisClient client) {
      client.getPool().clear();
    } else if (redis instanceof redis.clients.jedis.JedisPooled client) {
      client.getPool().clear();
    }
  }

  private static List<byte[]> bytes(Stream<String> texts) {
    return texts.map(text -> text.getBytes(ISO_8859_1)).toList();
  }

  private static String text(String file) {
    try {
      return Resources.toString(Resources.getResource(Script.class, file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
