package dev.cenotaph.engines.search;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
  private final DiskBudget budget = new DiskBudget();
  private volatile boolean closed;

  BudgetedDirectory(Directory files, Path folder) throws IOException {
    super(files);
    this.folder = folder;
    for (String name : files.listAll()) {
      if (name.startsWith(TRASH)) {
        Files.delete(folder.resolve(name));
      }
    }
  }

  /** The name that a file had before it was deleted. */
  static String original(String name) {
    return name.startsWith(TRASH) ? name.substring(TRASH.length()) : name;
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    return context.mergeInfo != null || context.flushInfo != null
        ? new OutputStreamIndexOutput(
            name, name, DiskBudget.create(folder.resolve(name)), WRITE_BUFFER_BYTES)
        : super.createOutput(name, context);
  }

  /** Lucene deletes a file only once no reader of the whole index has it open. */
  @Override
  public void deleteFile(String name) throws IOException {
    if (fileLength(name) < DiskBudget.FREE_STEP_BYTES / 16) {
      super.deleteFile(name);
      return;
    }
    Path trash = folder.resolve(TRASH + name);
    Files.move(folder.resolve(name), trash, StandardCopyOption.ATOMIC_MOVE);
    thread.execute(() -> Io.run(() -> free(trash)));
  }

  @Override
  public void close() throws IOException {
    closed = true;
    thread.close();
    super.close();
  }

  private void free(Path trash) throws IOException {
    while (!closed && Files.exists(trash)) {
      budget.step(trash);
    }
  }
}
