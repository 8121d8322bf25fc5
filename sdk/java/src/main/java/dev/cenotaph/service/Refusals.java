package dev.cenotaph.service;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The writes that were refused with no hub. They wait in the service's database, and any of its
 * processes hands them in. It first takes them, so that no other does. They also wait in memory,
 * since the database may be restored. Thread-safe.
 */
final class Refusals {
  private static final Logger LOG = System.getLogger(Refusals.class.getName());
  private static final int MOST_IN_MEMORY = 10_000;
  private static final int AT_ONCE = 500;
  private static final long TAKEN_FOR_S = 60;

  /** These writes are refused, and {@code told} is for the caller once that is on record. */
  static final class Unrecorded extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<Claim> claims;
    private final RuntimeException told;

    Unrecorded(List<Claim> claims, RuntimeException told) {
      this.claims = claims;
      this.told = told;
    }
  }

  private record Saved(String id, Claim claim) {}

  private final Database database;
  private final Hubs hubs;
  private final Map<String, Claim> remembered = new ConcurrentHashMap<>();

  Refusals(Database database, Hubs hubs) {
    this.database = database;
    this.hubs = hubs;
  }

  /**
   * Gives what the caller is to hear, which is "refused" only if the event is durable.
   *
   * @param held the caller's connection, if it has one. A second one might never come, so this is
   *     rolled back and used if no hub takes the event at once.
   */
  RuntimeException record(Unrecorded refusal, @Nullable Connection held) {
    Map<String, Claim> named = new LinkedHashMap<>();
    refusal.claims.forEach(claim -> named.put(UUID.randomUUID().toString(), claim));
    if (hubs.recordAtOnce(named)) {
      return refusal.told;
    }
    try {
      if (held == null) {
        database.sweep(tx -> save(tx, named));
      } else {
        held.rollback();
        database.sweep(held, tx -> save(tx, named));
      }
      return refusal.told;
    } catch (SQLException | RuntimeException e) {
      LOG.log(Level.WARNING, "Cannot save the refused writes, so they wait in memory", e);
      return refusal.told instanceof RefusedException
          ? new UnavailableException("The write's refusal cannot be put on record", e)
          : refusal.told;
    } finally {
      if (remembered.size() < MOST_IN_MEMORY) {
        remembered.putAll(named);
      }
    }
  }

  /** Whether this process has any that no hub is known to have. */
  boolean hasOwn() {
    return !remembered.isEmpty();
  }

  /** One thread calls this. A hub records each id once, however often it is sent. */
  void handIn() throws SQLException {
    try {
      handInSaved();
    } finally {
      Map<String, Claim> left = new LinkedHashMap<>();
      remembered.entrySet().stream()
          .limit(MOST_IN_MEMORY)
          .forEach(one -> left.put(one.getKey(), one.getValue()));
      if (!left.isEmpty()) {
        send(left);
      }
    }
  }

  private void handInSaved() throws SQLException {
    for (List<Saved> taken = take(); !taken.isEmpty(); taken = take()) {
      List<Saved> these = taken;
      boolean recorded = send(these.stream().collect(Collectors.toMap(Saved::id, Saved::claim)));
      String settle =
          recorded
              ? "DELETE FROM cenotaph_unanswered WHERE id = ?"
              : "UPDATE cenotaph_unanswered SET taken_until = 0 WHERE id = ?";
      database.sweep(
          tx -> {
            for (Saved one : these) {
              Database.update(tx, settle, one.id);
            }
            return true;
          });
      if (!recorded) {
        return;
      }
    }
  }

  private boolean send(Map<String, Claim> named) {
    boolean recorded = hubs.record(named);
    if (recorded) {
      named.keySet().forEach(remembered::remove);
    }
    return recorded;
  }

  private static boolean save(Connection tx, Map<String, Claim> named) throws SQLException {
    for (Map.Entry<String, Claim> one : named.entrySet()) {
      Database.update(
          tx,
          "INSERT INTO cenotaph_unanswered VALUES (?, ?, ?, 0)",
          one.getKey(),
          one.getValue().subject(),
          one.getValue().generation());
    }
    return true;
  }

  private List<Saved> take() throws SQLException {
    long now = Instant.now().getEpochSecond();
    List<Saved> free =
        database.read(
            tx ->
                Database.query(
                    tx,
                    row -> new Saved(row.getString(1), new Claim(row.getString(2), row.getLong(3))),
                    "SELECT id, subject, generation FROM cenotaph_unanswered"
                        + " WHERE taken_until < ? ORDER BY id LIMIT ?",
                    now,
                    AT_ONCE));
    if (free.isEmpty()) {
      return free;
    }
    return database.sweep(
        tx -> {
          List<Saved> taken = new ArrayList<>();
          String take =
              "UPDATE cenotaph_unanswered SET taken_until = ? WHERE id = ? AND taken_until < ?";
          for (Saved one : free) {
            if (Database.update(tx, take, now + TAKEN_FOR_S, one.id, now) > 0) {
              taken.add(one);
            }
          }
          return taken;
        });
  }
}
