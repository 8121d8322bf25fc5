package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import redis.clients.jedis.UnifiedJedis;

/** The copies of the snapshot that the team has told us of. */
public final class NotedBackups implements BackupCatalog {
  private static final String KEY = Script.OWN_PREFIX + "backups:1";

  record Note(long takenAtMs, long expiresAtMs, String swept, String purged) {}

  private final Server server;

  NotedBackups(Server server) {
    this.server = server;
  }

  /** Call it just before the snapshot is taken. It replaces an earlier note of the same id. */
  public static void note(RedisConfig config, String id, Duration kept) throws IOException {
    checkArgument(Ids.flaw(id) == null, "A backup's id %s", Ids.flaw(id));
    checkArgument(kept.compareTo(Duration.ZERO) > 0, "A backup must be kept for some time");
    try (Server server = new Server(config.connect())) {
      long nowMs = System.currentTimeMillis();
      String swept = server.unguarded(redis -> field(redis, "progress"));
      String purged = server.unguarded(redis -> field(redis, "purged"));
      String note =
          Json.MAPPER.writeValueAsString(new Note(nowMs, nowMs + kept.toMillis(), swept, purged));
      server.unguarded(redis -> redis.hset(KEY, id, note));
    }
  }

  private static String field(UnifiedJedis redis, String name) {
    byte[] stored = redis.hget(Script.FENCES.getBytes(ISO_8859_1), name.getBytes(ISO_8859_1));
    return stored == null ? "" : new String(stored, ISO_8859_1);
  }

  @Override
  public List<Entry> backups() throws IOException {
    List<Entry> backups = new ArrayList<>();
    Map<String, String> notes = server.unguarded(redis -> redis.hgetAll(KEY));
    for (Map.Entry<String, String> noted : notes.entrySet()) {
      Note note = Json.MAPPER.readValue(noted.getValue(), Note.class);
      backups.add(
          new Entry(
              noted.getKey(),
              note.takenAtMs,
              note.expiresAtMs,
              Server.decode(note.swept),
              Server.decode(note.purged),
              0));
    }
    backups.sort(Comparator.comparingLong(Entry::takenAtMs));
    return backups;
  }
}
