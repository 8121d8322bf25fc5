package dev.cenotaph.engines;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StoredWrites} of a data folder, and the file that keeps them. A folder in which no
 * write has had a stamp has no such file. One thread at a time may call the methods that write.
 */
final class StampFile {
  private static final String NAME = "stamps";
  private static final int VERSION = 1;
  private static final StoredWrites.Bounds BOUNDS = StoredWrites.Bounds.DEFAULT;

  private final Path folder;
  private final StoredWrites table;
  private boolean used;

  StampFile(Path folder) throws IOException {
    this.folder = folder;
    StoredWrites saved = read();
    used = saved != null;
    table = saved == null ? new StoredWrites(BOUNDS) : saved;
  }

  /** Notes the stamps of changes that the engine has applied. */
  synchronized void add(List<Change> changes) {
    for (Change change : changes) {
      Stamp stamp = change.stamp();
      if (stamp != null) {
        table.add(stamp);
        used = true;
      }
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
      write(taken, into);
    }
  }

  /** The file is edited by itself, because the table may be ahead of the saved rows. */
  void purge(Tombstones tombstones) throws IOException {
    synchronized (this) {
      table.purge(tombstones);
    }
    // A crash during the first save leaves a draft that no later save need replace.
    if (Files.deleteIfExists(folder.resolve(NAME + ".new"))) {
      DurableFiles.sync(folder);
    }
    StoredWrites saved = read();
    if (saved != null && saved.purge(tombstones)) {
      write(saved, folder);
    }
  }

  private synchronized @Nullable StoredWrites copyIfUsed() {
    return used ? table.copy() : null;
  }

  private @Nullable StoredWrites read() throws IOException {
    byte[] bytes = cell(folder).read();
    return bytes == null ? null : StoredWrites.parse(BOUNDS, bytes);
  }

  private static void write(StoredWrites writes, Path into) throws IOException {
    cell(into).write(writes.encoded());
  }

  private static RecordCell cell(Path folder) {
    return new RecordCell(folder, NAME, VERSION);
  }
}
