package dev.cenotaph.store.data;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The folder of the one fence log that a node's copies share. It lies beside their write logs,
 * where no restore reaches it, so no tombstone is forgotten.
 */
public record NodeFences(NodeConfig config) {
  static final String NAME = "fences";
  private static final int BATCH = 16_384;

  public Path folder() {
    return Layout.of(config).log().resolve(NAME);
  }

  /**
   * Takes in the fence logs that copies had of their own up to 0.5.0, and deletes each once the
   * node's log has all of it durably. No copy may be running.
   *
   * @throws IllegalArgumentException if two are of different histories
   */
  public void gather() throws IOException {
    List<Layout> copies =
        IntStream.rangeClosed(0, Layout.highestShardOnDisk(config))
            .filter(shard -> shard != config.self().shard())
            .mapToObj(shard -> Layout.of(config, shard))
            .filter(copy -> Files.exists(copy.log().resolve(NAME)))
            .toList();
    if (copies.isEmpty()) {
      return;
    }
    try (FenceLog own = open(folder())) {
      for (Layout copy : copies) {
        Path old = copy.log().resolve(NAME);
        // A split's child that never opened has only a half-made copy of its parent's.
        if (copy.wasOpened()) {
          takeIn(old, own);
        }
        Folders.delete(old);
        DurableFiles.sync(copy.log());
      }
    }
  }

  private void takeIn(Path folder, FenceLog own) {
    try (FenceLog other = open(folder)) {
      long common = Math.min(own.position(), other.position());
      checkArgument(
          own.headAt(common).equals(other.headAt(common)),
          "The fence logs in %s and %s are of different histories, and a node now keeps only one."
              + " Recover the authority under the last release, or delete the one that a recovery has overruled",
          folder,
          folder());
      while (own.position() < other.position()) {
        long first = own.position() + 1;
        own.append(other.read(first, Math.min(other.position(), first + BATCH - 1)));
      }
      own.syncThrough(own.position());
    }
  }

  private FenceLog open(Path folder) {
    return new FenceLog(new FolderDisk(folder), config.cluster().id());
  }

  /** For a node whose last copy has left. It has no need to know who is erased. */
  public void delete() throws IOException {
    if (Files.exists(folder())) {
      Folders.delete(folder());
      DurableFiles.sync(Layout.of(config).log());
    }
  }
}
