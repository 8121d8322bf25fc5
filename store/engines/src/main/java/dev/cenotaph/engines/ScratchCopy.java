package dev.cenotaph.engines;

import dev.cenotaph.core.Fatal;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Marks an engine's folder as one that is thrown away if any write to it fails. In any other folder
 * a failed flush or sync ends the process, since a later one would pass without the lost pages.
 */
public final class ScratchCopy implements Closeable {
  /** Failures are reported from RocksDB's own threads too, which know only the folder. */
  private static final Set<ScratchCopy> OPEN = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private volatile @Nullable IOException failure;

  private ScratchCopy(Path folder) {
    this.folder = folder.toAbsolutePath();
  }

  /** To be closed after the folder's engine. */
  public static ScratchCopy in(Path folder) {
    var copy = new ScratchCopy(folder);
    OPEN.add(copy);
    return copy;
  }

  public static boolean holds(Path path) {
    return OPEN.stream().anyMatch(copy -> path.toAbsolutePath().startsWith(copy.folder));
  }

  /** Returns only if the path lies in a scratch copy, and then gives an exception to throw. */
  public static IOException spoilOrHalt(Path path, String why, Throwable cause) {
    var failure = new IOException(why + ": " + cause.getMessage(), cause);
    for (ScratchCopy copy : OPEN) {
      if (path.toAbsolutePath().startsWith(copy.folder)) {
        copy.failure = failure;
        return failure;
      }
    }
    Fatal.halt(why, cause);
    return failure;
  }

  /** Throws if a write has failed, even one that no caller waited for. */
  @Override
  public void close() throws IOException {
    OPEN.remove(this);
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
