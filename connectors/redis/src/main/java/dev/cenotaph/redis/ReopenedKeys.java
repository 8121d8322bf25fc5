package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.util.List;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * An operator's answer about the keys that other clients wrote for a reopened subject, when nothing
 * shows whether they are from before the reopening. It is kept in the data that it is about.
 */
public final class ReopenedKeys {
  private ReopenedKeys() {}

  /** From now on they count as the reopened subject's. */
  public static void callNew(RedisConfig config, String subject) throws IOException {
    answer(config, subject, /* old= */ false);
  }

  /** Deletes them. Those that come later count as the reopened subject's. */
  public static void callOld(RedisConfig config, String subject) throws IOException {
    answer(config, subject, /* old= */ true);
  }

  private static void answer(RedisConfig config, String subject, boolean old) throws IOException {
    checkArgument(Ids.flaw(subject) == null, "A subject's id %s", Ids.flaw(subject));
    List<String> args = List.of(config.pattern(), subject);
    try (Server server = new Server(config.connect(), new Server.Setup("", "", config.pattern()))) {
      if (old) {
        remove(server, config.keys(), subject, args);
      }
      server.step("call_new", List.of(), args);
    }
  }

  private static void remove(Server server, KeyPattern pattern, String subject, List<String> args)
      throws IOException {
    ScanParams wanted = new ScanParams().match(pattern.covering(subject)).count(Server.STEP_KEYS);
    String cursor = Server.START;
    do {
      byte[] from = cursor.getBytes(ISO_8859_1);
      ScanResult<byte[]> page = server.unguarded(redis -> redis.scan(from, wanted));
      List<String> names =
          page.getResult().stream()
              .map(name -> new String(name, ISO_8859_1))
              .filter(name -> subject.equals(pattern.subjectOf(name)))
              .toList();
      server.step("remove_old", names, args);
      cursor = page.getCursor();
    } while (!cursor.equals(Server.START));
  }
}
