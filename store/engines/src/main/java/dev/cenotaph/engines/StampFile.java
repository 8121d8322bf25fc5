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
import java.util.Arrays;
import java.util.List;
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

  private final Path folder;
  private final StoredWrites table;
  private boolean used;

  StampFile(Path folder, StoredWrites.Bounds bounds) throws IOException {
    this.folder = folder;
    used = cell(folder).exists();
    table = used ? read(saved -> new StoredWrites(bounds, saved)) : new StoredWrites(bounds);
  }

  /** Notes the stamps of changes that the engine has applied. */
  synchronized void add(List<Change> changes) throws IOException {
    Changes.visit(
        changes,
        new Changes.Visitor() {
          @Override
          public void put(PackedPut put) {
            if (put.sender != null) {
              table.add(put.sender, put.id);
              used = true;
            }
          }

          @Override
          public void other(Change change) {
            Stamp stamp = change.stamp();
            if (stamp != null) {
              table.add(stamp);
              used = true;
            }
          }
        });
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
