package dev.cenotaph.service;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The writes that were refused with no hub. They wait in the service's database, and any of its
 * processes hands them in. It first takes them, so that no other does. Thread-safe.
 */
final class Refusals {
  private static final Logger LOG = System.getLogger(Refusals.class.getName());
  private static final int MOST_IN_MEMORY = 10_000;
  private static final int AT_ONCE = 500;
  private static final long TAKEN_FOR_S = 60;
  private static final long SAVE_WITHIN_MS = 1000;

  private record Saved(String id, Claim claim) {}

  private final Database database;
  private final Hubs hubs;
  private final Executor saver;
  private final BlockingQueue<Claim> unsaved = new LinkedBlockingQueue<>(MOST_IN_MEMORY);
  private final AtomicBoolean fresh = new AtomicBoolean();

  /** The save that is queued and has not begun. */
  private @Nullable CompletableFuture<Void> nextSave;

  Refusals(Database database, Hubs hubs, Executor saver) {
    this.database = database;
    this.hubs = hubs;
    this.saver = saver;
  }

  /**
   * Returns once they are saved, or after a second. The caller may hold the pool's last connection,
   * so it must not wait for ever.
   */
  void keep(List<Claim> claims) {
    claims.forEach(unsaved::offer);
    try {
      saveSoon().copy().completeOnTimeout(null, SAVE_WITHIN_MS, TimeUnit.MILLISECONDS).join();
    } catch (RejectedExecutionException closed) {
      LOG.log(Level.WARNING, "The service is closed, so a refused write goes unaudited");
    }
  }

  /** Whether this process has saved any since it last asked. */
  boolean hasNew() {
    return fresh.getAndSet(false) || !unsaved.isEmpty();
  }

  void handIn() throws SQLException {
    save();
    for (List<Saved> taken = take(); !taken.isEmpty(); taken = take()) {
      List<Saved> these = taken;
      boolean recorded =
          hubs.record(these.stream().collect(Collectors.toMap(Saved::id, Saved::claim)));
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

  private synchronized CompletableFuture<Void> saveSoon() {
    if (nextSave == null) {
      nextSave =
          CompletableFuture.runAsync(
              () -> {
                synchronized (this) {
                  nextSave = null;
                }
                save();
              },
              saver);
    }
    return nextSave;
  }

  private void save() {
    List<Claim> claims = new ArrayList<>();
    if (unsaved.drainTo(claims) == 0) {
      return;
    }
    try {
      database.sweep(
          tx -> {
            for (Claim claim : claims) {
              Database.update(
                  tx,
                  "INSERT INTO cenotaph_unanswered VALUES (?, ?, ?, 0)",
                  UUID.randomUUID().toString(),
                  claim.subject(),
                  claim.generation());
            }
            return true;
          });
      fresh.set(true);
    } catch (SQLException | RuntimeException e) {
      LOG.log(Level.WARNING, "Cannot save the refused writes, so they wait in memory", e);
      claims.forEach(unsaved::offer);
    }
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
