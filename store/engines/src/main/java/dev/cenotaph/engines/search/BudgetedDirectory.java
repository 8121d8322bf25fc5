package dev.cenotaph.engines.search;

import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.KeptLinks;
import dev.cenotaph.engines.WriteBehind;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.OutputStreamIndexOutput;

/**
 * Keeps Lucene within the {@link DiskBudget}: new segments are synced as they grow, and old ones
 * are freed step by step in the background.
 */
final class BudgetedDirectory extends FilterDirectory {
  private static final int WRITE_BUFFER_BYTES = 64 << 10;

  /** Lucene ignores files whose names start so. */
  private static final String TRASH = "trash";

  private final Path folder;
  private final ThreadLoop thread = new ThreadLoop("search-trash");
  private final WriteBehind behind;
  private volatile boolean closed;

  BudgetedDirectory(Directory files, Path folder) throws IOException {
    super(files);
    this.folder = folder;
    for (String name : files.listAll()) {
      if (name.startsWith(TRASH)) {
        Files.delete(folder.resolve(name));
      }
    }
    behind = new WriteBehind(folder);
  }

  /** The name that a file had before it was deleted. */
  static String original(String name) {
    return name.startsWith(TRASH) ? name.substring(TRASH.length()) : name;
  }

  /** Only a merge may wait for the budget. The rest is written under locks that writes need. */
  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    Path file = folder.resolve(name);
    OutputStream out = context.mergeInfo == null ? behind.create(file) : BulkFiles.create(file);
    return new OutputStreamIndexOutput(name, name, out, WRITE_BUFFER_BYTES);
  }

  @Override
  public void sync(Collection<String> names) throws IOException {
    behind.catchUp();
    super.sync(names);
  }

  /** Lucene deletes a file only once no reader of the whole index has it open. */
  @Override
  public void deleteFile(String name) throws IOException {
    Path file = folder.resolve(name);
    KeptLinks.keep(file, kept -> TRASH + kept);
    if (Files.isSymbolicLink(file) || fileLength(name) < BulkFiles.FREE_STEP_BYTES / 16) {
      super.deleteFile(name);
      return;
    }
    Path trash = folder.resolve(TRASH + name);
    Files.move(file, trash, StandardCopyOption.ATOMIC_MOVE);
    thread.execute(() -> Io.run(() -> free(trash)));
  }

  @Override
  public void close() throws IOException {
    closed = true;
    thread.close();
    behind.close();
    super.close();
  }

  private void free(Path trash) throws IOException {
    while (!closed && Files.exists(trash)) {
      BulkFiles.step(trash);
    }
  }
}
