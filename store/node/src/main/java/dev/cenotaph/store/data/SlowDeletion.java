package dev.cenotaph.store.data;

import com.google.common.collect.Lists;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Freeing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;

/**
 * One turn at deleting folders at the pace of {@link Freeing}. It is short, since checkpoints wait
 * for the same thread. Each call says whether it has finished, and a later turn can continue it.
 */
final class SlowDeletion {
  private static final Duration TURN = Duration.ofSeconds(1);

  private final Freeing freeing = new Freeing();
  private final long endNanos = System.nanoTime() + TURN.toNanos();
  private final boolean mayBeOpen;

  /**
   * @param mayBeOpen whether a reader may hold a file that has lost its other names, as a download
   *     of a blob can
   */
  SlowDeletion(boolean mayBeOpen) {
    this.mayBeOpen = mayBeOpen;
  }

  /** See {@link Folders#retire}. */
  boolean retire(Path folder) throws IOException {
    Path trash = Folders.trashBeside(folder);
    if (Files.exists(folder) && delete(trash)) {
      DurableFiles.rename(folder, trash);
    }
    return !Files.exists(folder) && delete(trash);
  }

  boolean delete(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return true;
    }
    for (Path path : Lists.reverse(FileTrees.walk(folder))) {
      do {
        if (mayBeOpen) {
          freeing.unlink(path);
        } else {
          freeing.step(path);
        }
        if (System.nanoTime() - endNanos > 0) {
          return false;
        }
      } while (Files.exists(path, LinkOption.NOFOLLOW_LINKS));
    }
    return true;
  }
}
