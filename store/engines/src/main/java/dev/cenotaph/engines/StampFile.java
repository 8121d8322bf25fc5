package dev.cenotaph.engines;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.repeats.KeyOwners;
import dev.cenotaph.engines.repeats.SavedTable;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StoredWrites} of a data folder, and the file that keeps them. A folder in which no
 * write has had a stamp has no such file. One thread at a time may call the methods that write.
 */
final class StampFile {
  private static final String NAME = "stamps";
  private static final int VERSION = 2;

  /** An engine cuts its snapshot as it begins, however long the copying then takes. */
  private static final int MOST_SINCE_SNAPSHOT = 200_000;

  private final Path folder;
  private final StoredWrites table;
  private final Object applying = new Object();
  private boolean used;

  /** The stamps that have come since a snapshot began, in order. Null while there is none. */
  private @Nullable List<Change.Blank> sinceSnapshot;

  StampFile(Path folder, StoredWrites.Bounds bounds) throws IOException {
    this.folder = folder;
    used = cell(folder).exists();
    table = used ? read(saved -> new StoredWrites(bounds, saved)) : new StoredWrites(bounds);
  }

  /** Has the engine apply changes, and then notes their stamps. */
  void apply(RowEngine rows, List<Change> changes) throws IOException {
    synchronized (applying) {
      rows.apply(Changes.withoutBlanks(changes));
      add(changes);
    }
  }

  synchronized void add(List<Change> changes) throws IOException {
    Changes.visit(
        changes,
        new Changes.Visitor() {
          @Override
          public void put(PackedPut put) {
            if (put.sender != null) {
              table.add(put.sender, put.id);
              if (sinceSnapshot != null) {
                note(put.offset, new Stamp(put.sender, put.id, false, null));
              }
              used = true;
            }
          }

          @Override
          public void other(Change change) {
            Stamp stamp = change.stamp();
            if (stamp != null) {
              table.add(stamp);
              note(change.offset(), stamp);
              used = true;
            }
          }
        });
  }

  private void note(long offset, Stamp stamp) {
    if (sinceSnapshot != null && sinceSnapshot.size() < MOST_SINCE_SNAPSHOT) {
      sinceSnapshot.add(new Change.Blank(offset, stamp));
    }
  }

  synchronized StoredWrites copy() {
    return table.copy();
  }

  /**
   * Saves the table in a folder, once the rows are saved there. The table is taken first, so that
   * it names no write that those rows lack.
   */
  void saveAfter(Io.Action saveRows, Path into) throws IOException {
    StoredWrites taken = copyIfUsed();
    saveRows.run();
    if (taken != null) {
      cell(into).write(taken.encoded());
    }
  }

  /**
   * Takes a snapshot, and saves the stamps of just its writes, since a repair has no log to replay.
   */
  void saveWithSnapshot(RowEngine rows, Path snapshot, Path into) throws IOException {
    List<Change.Blank> later = new ArrayList<>();
    StoredWrites taken;
    synchronized (this) {
      taken = table.copy();
      sinceSnapshot = later;
    }
    try {
      rows.snapshot(snapshot);
    } finally {
      // The batch that is being applied may be in the snapshot.
      synchronized (applying) {
        synchronized (this) {
          sinceSnapshot = null;
        }
      }
    }
    long last = later.isEmpty() ? 0 : rows.lastAddedIn(snapshot);
    later.stream()
        .filter(each -> each.offset() <= last)
        .forEach(each -> taken.add(Objects.requireNonNull(each.stamp())));
    if (isUsed()) {
      cell(into).write(taken.encoded());
    }
  }

  private synchronized boolean isUsed() {
    return used;
  }

  /** The file is edited by itself, because the table may be ahead of the saved rows. */
  void purge(Tombstones tombstones) throws IOException {
    LongPredicate erased = KeyOwners.erasedAmong(copy().owners(), tombstones);
    synchronized (this) {
      table.purge(erased);
    }
    // A crash during the first save leaves a draft that no later save need replace.
    if (Files.deleteIfExists(folder.resolve(NAME + ".new"))) {
      DurableFiles.sync(folder);
    }
    if (cell(folder).exists()) {
      purgeFile(tombstones);
    }
  }

  private void purgeFile(Tombstones tombstones) throws IOException {
    long[] owners = read(SavedTable::owners);
    LongPredicate erased = KeyOwners.erasedAmong(owners, tombstones);
    if (Arrays.stream(owners).anyMatch(erased)) {
      cell(folder).write(out -> read(saved -> write(saved.without(erased), out)));
    }
  }

  private static SavedTable write(SavedTable saved, OutputStream out) {
    Io.run(() -> saved.writeTo(out));
    return saved;
  }

  private synchronized @Nullable StoredWrites copyIfUsed() {
    return used ? table.copy() : null;
  }

  private <T> T read(Function<SavedTable, T> use) throws IOException {
    try {
      return cell(folder).stream(record -> use.apply(SavedTable.read(record)));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static RecordCell cell(Path folder) {
    return new RecordCell(folder, NAME, VERSION);
  }
}
