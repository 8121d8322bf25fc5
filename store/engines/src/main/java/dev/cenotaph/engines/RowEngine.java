package dev.cenotaph.engines;

import com.google.common.io.ByteStreams;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The storage of a built-in store. The write log and the sweep journal make changes durable, so an
 * engine syncs only when asked to.
 *
 * <p>After a crash an engine opens with everything up to its last {@link #flush}, and any part of
 * what followed. The sweeps since that flush began are then run again, and after them the changes,
 * less those of erased subjects. That must give the same rows as if there had been no crash, even
 * where a repeated sweep removes a later row that the engine had kept.
 *
 * <p>{@link #apply} and {@link #sweep} are called on the engine loop. Every other method may be
 * called from any thread at the same time, sees all that finished before it began, and should not
 * hold up that loop. An empty cursor starts a listing, and one that is malformed is an {@link
 * IllegalArgumentException}.
 *
 * <p>The engine loop and the readers' threads serve every subject, so no call's work there may grow
 * with a subject's size. A read pays a {@link WorkBudget} for the rows that it visits. The forms
 * that take none are for a thread of the caller's own. A sweep or a batch of changes makes its own.
 */
public interface RowEngine extends Closeable {
  /** Opens the engine in a folder, which it creates if there is none. */
  interface Opener {
    RowEngine open(Path folder) throws IOException;

    /**
     * Whether it would create the engine, or a part of it, for want of the file that lists the
     * rest.
     */
    default boolean wouldCreate(Path folder) {
      return !Files.isDirectory(folder);
    }

    /** The folders that each get a {@link FlushStamp}, since each could be put back by itself. */
    default List<Path> parts(Path folder) {
      return List.of(folder);
    }

    /** Whether a start under release 0.6.0 deletes the stamp, so that its absence shows nothing. */
    default boolean mayLoseStamp() {
      return false;
    }
  }

  void apply(List<Change> changes) throws IOException;

  /** See {@link dev.cenotaph.participant.Engine#step}. */
  List<Swept> sweep(List<Target> targets, int limit) throws IOException;

  /** Makes every change and sweep so far durable. */
  void flush() throws IOException;

  /**
   * Fills a new folder, durably, with a copy that opens as if the engine had flushed and then
   * crashed. It may share files that never change with the original, as hard links.
   */
  void snapshot(Path folder) throws IOException;

  /**
   * The offset of a snapshot's newest row, in an engine where a repeated write would add another.
   * Otherwise 0.
   */
  default long lastAddedIn(Path snapshot) throws IOException {
    return 0;
  }

  /** Makes its parts agree where a replay of the log would have, while nothing else uses it. */
  default void level() throws IOException {}

  /** Whether it found no trace of a flush when it opened. One that cannot tell says no. */
  default boolean openedUnflushed() {
    return false;
  }

  /**
   * Reads all that is stored, and throws if any of it is damaged. A purge meanwhile may fail it.
   */
  default void check() throws IOException {
    String cursor = "";
    do {
      Page page = scan(cursor, Limits.PAGE_ROWS, subject -> 0);
      for (StoredRow row : page.rows()) {
        if (row.value() instanceof Value.InFile large) {
          try (InputStream bytes = large.open()) {
            ByteStreams.exhaust(bytes);
          }
        }
      }
      cursor = page.next();
    } while (!cursor.isEmpty());
  }

  /** As {@link Verifier#count}. */
  long[] count(List<Target> targets, WorkBudget budget) throws IOException;

  default Verifier verifier() {
    return targets -> count(targets, WorkBudget.unlimited());
  }

  /** Its removals are durable only after the next {@link #flush}. */
  RowScan rawScan();

  /**
   * Begins to remove the rows of subjects that take no more writes here, on a thread of the
   * caller's own. It gives a scan of whatever may still hold some, in which each row is cheap to
   * remove.
   */
  default RowScan shed(Predicate<String> unwanted, Throttle pace) throws IOException {
    return rawScan();
  }

  /** Whether its own work in the background has met a bad block since the last call. */
  default boolean metDamage() {
    return false;
  }

  /**
   * Durably rids the engine's files of every row that was removed before the last {@link #flush}
   * and {@link Purge#isFinal stays removed}. It changes no file that a snapshot may share. One runs
   * at a time, and it ends before the engine is closed.
   */
  void purge(Purge purge) throws IOException;

  /** The subject's newest row with this key. */
  Optional<StoredRow> get(String subject, String key, ReadFilter filter, WorkBudget budget)
      throws IOException;

  default Optional<StoredRow> get(String subject, String key, ReadFilter filter)
      throws IOException {
    return get(subject, key, filter, WorkBudget.unlimited());
  }

  Page list(String subject, String cursor, int limit, ReadFilter filter, WorkBudget budget)
      throws IOException;

  default Page list(String subject, String cursor, int limit, ReadFilter filter)
      throws IOException {
    return list(subject, cursor, limit, filter, WorkBudget.unlimited());
  }

  /** Every subject's rows. */
  Page scan(String cursor, int limit, ReadFilter filter, WorkBudget budget) throws IOException;

  default Page scan(String cursor, int limit, ReadFilter filter) throws IOException {
    return scan(cursor, limit, filter, WorkBudget.unlimited());
  }
}
