package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.PositionSet;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * One incarnation's hold on the server. Thread-safe.
 *
 * <p>A script cannot be undone, so the server itself makes the rewind check, before each step. That
 * also makes it safe for the pool to reconnect.
 */
final class Server implements Closeable {
  /** Where a SCAN begins and ends. */
  static final String START = "0";

  /** Keys that one step looks at. It keeps each step to a few milliseconds. */
  static final int STEP_KEYS = 500;

  /** In place of a generation, for a key that is neither removed nor exported. */
  static final long IN_DOUBT = -1;

  record Page(List<String> names, String next) {
    boolean last() {
      return next.equals(START);
    }
  }

  /** Whose database this is, and how its keys are named. */
  record Setup(String node, String cluster, String pattern) {}

  /**
   * @param runId changes when the server starts
   * @param lineage changes too when its data is put back or lost
   */
  record Claim(String owner, String runId, String lineage) {}

  private final UnifiedJedis redis;
  private final Setup setup;
  private final AtomicLong serial = new AtomicLong();
  private volatile Claim claim = new Claim("unclaimed", "", "");
  private String watchedLineage = "";
  private long watchedSerial;

  Server(UnifiedJedis redis, Setup setup) {
    this.redis = redis;
    this.setup = setup;
  }

  /** Throws if the database is out of reach, or set up for something else. */
  void inspect() throws IOException {
    run("inspect", claim.owner, List.of(), List.of(setup.node, setup.cluster, setup.pattern));
  }

  /** Those of these calls that the server does not know, or would not let this user make. */
  List<String> refused(List<String> calls) throws IOException {
    return unguarded(pool -> Script.ACCESS.run(pool, List.of(), calls));
  }

  synchronized String lastBeat() throws IOException {
    List<String> answer = run("last_beat", claim.owner, List.of(), List.of());
    long seen = serialOf(answer);
    watchedSerial = answer.get(0).equals(watchedLineage) ? Math.max(watchedSerial, seen) : seen;
    watchedLineage = answer.get(0);
    return watchedLineage + " " + answer.get(1);
  }

  /** Makes this the only incarnation whose steps run. */
  synchronized void takeOver() throws IOException {
    String owner = UUID.randomUUID().toString();
    List<String> args =
        List.of(
            setup.node, setup.cluster, setup.pattern, watchedLineage, Long.toString(watchedSerial));
    List<String> answer = run("claim", owner, List.of(), args);
    serial.set(serialOf(answer));
    claim = new Claim(owner, answer.get(0), answer.get(1));
  }

  Claim claim() {
    return claim;
  }

  List<String> step(String verb, String... args) throws IOException {
    return step(verb, List.of(), List.of(args));
  }

  /** Runs a step of agent.lua. */
  List<String> step(String verb, List<String> keys, List<String> args) throws IOException {
    List<String> answer = run(verb, claim.owner, keys, args);
    serial.accumulateAndGet(serialOf(answer), Math::max);
    return answer.subList(0, answer.size() - 1);
  }

  private List<String> run(String verb, String owner, List<String> keys, List<String> args)
      throws IOException {
    List<String> all = new ArrayList<>(List.of(verb, owner, Long.toString(serial.get())));
    all.addAll(args);
    return unguarded(pool -> Script.AGENT.run(pool, keys, all));
  }

  private static long serialOf(List<String> answer) {
    return Long.parseLong(answer.get(answer.size() - 1));
  }

  <T> T unguarded(Function<UnifiedJedis, T> command) throws IOException {
    return call(redis, command);
  }

  static <T> T call(UnifiedJedis redis, Function<UnifiedJedis, T> command) throws IOException {
    try {
      return command.apply(redis);
    } catch (JedisException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * How many keys to look at in search of some rows, after some steps that found too few. It starts
   * small, in case most keys are wanted, and doubles, so that a low limit does not slow a pass.
   */
  static int stride(int rows, int steps) {
    return (int) Math.min(STEP_KEYS, Math.scalb((double) rows, steps));
  }

  Page scan(String cursor, String glob, int keys) throws IOException {
    List<String> answer = step("scan", cursor, glob, Integer.toString(Math.min(keys, STEP_KEYS)));
    return new Page(answer.subList(1, answer.size()), answer.get(0));
  }

  /** Each key's generation, or 0 if it has gone, or {@link #IN_DOUBT}. */
  long[] generations(List<String> names, List<String> subjects) throws IOException {
    return names.isEmpty()
        ? new long[0]
        : step("generations", names, subjects).stream()
            .mapToLong(found -> found.isEmpty() ? 0 : Long.parseLong(found))
            .toArray();
  }

  Positions positions(String field) throws IOException {
    return decode(step("read", field).get(0));
  }

  void save(String field, Positions positions) throws IOException {
    step("save", field, encode(positions));
  }

  static String encode(Positions positions) {
    return positions.toMessage().toByteString().toString(ISO_8859_1);
  }

  static Positions decode(String stored) throws IOException {
    return Positions.from(PositionSet.parseFrom(stored.getBytes(ISO_8859_1)));
  }

  @Override
  public void close() {
    redis.close();
  }
}
