package dev.cenotaph.authority.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.config.ArchiveSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a newly set archive from standing in for the store nodes too soon. A node's folder from
 * before it was set names another archive or none, so only the store nodes could show that such a
 * folder was put back. They must first hold a mark from after the change. For one thread at a time.
 */
public final class ArchiveDebut {
  private static final String RECORD = "witnessed-archive";

  private final Path data;
  private final String setting;
  private final Supplier<CompletableFuture<?>> witnessNewMark;
  private @Nullable CompletableFuture<?> attempt;
  private boolean over;

  /**
   * Every start makes one, with no archive too. An empty disk may stand for one with any setting.
   */
  public ArchiveDebut(
      Path data, @Nullable ArchiveSettings archive, Supplier<CompletableFuture<?>> witnessNewMark)
      throws IOException {
    this.data = data;
    this.witnessNewMark = witnessNewMark;
    setting = archive == null ? "" : archive.folder();
    Path record = data.resolve(RECORD);
    over = Files.exists(record) && setting.equals(new String(Files.readAllBytes(record), UTF_8));
    if (!over && archive == null) {
      end();
    }
  }

  /** Whether the archive counts. Each call before that carries the work on, and none waits. */
  boolean isOver() throws IOException {
    if (!over) {
      if (attempt == null || attempt.isCompletedExceptionally()) {
        attempt = witnessNewMark.get();
      } else if (attempt.isDone() && !attempt.isCompletedExceptionally()) {
        end();
      }
    }
    return over;
  }

  private void end() throws IOException {
    new FolderDisk(data).replace(RECORD, setting.getBytes(UTF_8));
    over = true;
  }
}
