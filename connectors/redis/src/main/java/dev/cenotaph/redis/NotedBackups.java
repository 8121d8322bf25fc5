package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import redis.clients.jedis.UnifiedJedis;

/**
 * The copies of the snapshot that the team has told us of. The notes only pass through the server:
 * the authority keeps the list.
 */
public final class NotedBackups implements BackupCatalog {
  private static final String KEY = Script.OWN_PREFIX + "backups:1";

  /** For each id, the time of the note that the authority holds. */
  private static final String RECORDED = KEY + ":recorded";

  /** A set of deletions that the authority has yet to hear of, each a time and an id. */
  private static final String DELETED = KEY + ":deleted";

  private static final long POLL_MS = 50;

  record Note(long takenAtMs, long expiresAtMs, String swept, String purged) {}

  private final Server server;
  private volatile Set<String> deletionsListed = Set.of();

  NotedBackups(Server server) {
    this.server = server;
  }

  /**
   * Call it just before the snapshot is taken. A restore can lose the note until {@link
   * #awaitRecorded} has returned.
   */
  public static void note(RedisConfig config, String id, Duration kept) throws IOException {
    checkId(id);
    checkArgument(kept.compareTo(Duration.ZERO) > 0, "A backup must be kept for some time");
    try (UnifiedJedis pool = config.connect()) {
      long nowMs = System.currentTimeMillis();
      String swept = Server.call(pool, redis -> field(redis, "progress"));
      String purged = Server.call(pool, redis -> field(redis, FileRewrite.MARK));
      String note =
          Json.MAPPER.writeValueAsString(new Note(nowMs, nowMs + kept.toMillis(), swept, purged));
      Server.call(pool, redis -> redis.hset(KEY, id, note));
    }
  }

  /** Waits until the authority holds the newest note of this id, or throws. */
  public static void awaitRecorded(RedisConfig config, String id, Duration patience)
      throws IOException, InterruptedException {
    try (UnifiedJedis pool = config.connect()) {
      Optional<String> takenAt = read(pool, id).map(note -> Long.toString(note.takenAtMs));
      long began = System.nanoTime();
      while (takenAt.isPresent() && System.nanoTime() - began < patience.toNanos()) {
        if (takenAt.get().equals(Server.call(pool, redis -> redis.hget(RECORDED, id)))) {
          return;
        }
        Thread.sleep(POLL_MS);
      }
    }
    throw new IOException(
        "No agent has passed the note of %s on, so a restore could lose it. Is the agent serving?"
            .formatted(id));
  }

  /** Takes every backup that has been noted under this id off the certificates. */
  public static void noteDeleted(RedisConfig config, String id) throws IOException {
    checkId(id);
    try (UnifiedJedis pool = config.connect()) {
      // The note may come from a machine whose clock is ahead.
      long atMs =
          Math.max(System.currentTimeMillis(), read(pool, id).map(Note::takenAtMs).orElse(0L));
      Server.call(pool, redis -> redis.hdel(KEY, id));
      Server.call(pool, redis -> redis.hdel(RECORDED, id));
      Server.call(pool, redis -> redis.sadd(DELETED, atMs + " " + id));
    }
  }

  private static void checkId(String id) {
    checkArgument(Ids.flaw(id) == null, "A backup's id %s", Ids.flaw(id));
  }

  private static Optional<Note> read(UnifiedJedis pool, String id) throws IOException {
    String note = Server.call(pool, redis -> redis.hget(KEY, id));
    return note == null ? Optional.empty() : Optional.of(Json.MAPPER.readValue(note, Note.class));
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

  @Override
  public List<Deletion> deleted() throws IOException {
    deletionsListed = server.unguarded(redis -> redis.smembers(DELETED));
    return deletionsListed.stream()
        .map(Splitter.on(' ').limit(2)::splitToList)
        .map(parts -> new Deletion(parts.get(1), Long.parseLong(parts.get(0))))
        .toList();
  }

  @Override
  public void recorded(List<Entry> entries) throws IOException {
    Map<String, String> marked = server.unguarded(redis -> redis.hgetAll(RECORDED));
    for (Entry entry : entries) {
      String takenAt = Long.toString(entry.takenAtMs());
      if (!takenAt.equals(marked.get(entry.id()))) {
        server.unguarded(redis -> redis.hset(RECORDED, entry.id(), takenAt));
      }
    }
    for (String deletion : deletionsListed) {
      server.unguarded(redis -> redis.srem(DELETED, deletion));
    }
  }
}
