package dev.cenotaph.store.data;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.store.log.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Deletes a node's files of a shard that has moved away. A mark in the node's log folder comes
 * first. So a crash leaves no half-deleted copy to be opened, and the disk's id outlives its files.
 */
public record LeftShard(NodeConfig config, int shard) {
  private static final int FORMAT = 1;

  /** {@code diskId} is 0 if the node had no files of the shard. */
  record Mark(int format, long diskId) {
    Mark {
      Formats.check(format, FORMAT);
    }
  }

  public boolean isMarked() {
    return Files.exists(folder().resolve(name()));
  }

  /** Deletes what is left of a closed copy, and gives the id of the disk that it was on. */
  public long delete() throws IOException {
    Layout copy = Layout.of(config, shard);

    Links.refuseIn(copy, Layout.of(config));
    var disk = new FolderDisk(folder());
    if (!isMarked()) {
      long diskId =
          copy.folders().stream().map(Map.Entry::getKey).allMatch(Files::exists)
              ? DiskId.of(copy).id()
              : 0;
      JsonFiles.write(disk, name(), new Mark(FORMAT, diskId));
    }
    boolean nodesOwn = copy.equals(Layout.of(config));
    for (Map.Entry<Path, OwnNames> each : copy.folders()) {
      Path folder = each.getKey();
      if (Files.exists(folder)) {
        deleteOwn(folder, each.getValue());
        if (!nodesOwn && MoreFiles.listFiles(folder).isEmpty()) {
          Files.delete(folder);
          DurableFiles.sync(folder.resolveSibling(""));
        }
      }
    }
    return JsonFiles.read(disk, name(), Mark.class).orElseThrow().diskId();
  }

  /** Lets the shard come back, as a new copy. */
  public void forget() throws IOException {
    delete();
    Files.delete(folder().resolve(name()));
    DurableFiles.sync(folder());
  }

  private static void deleteOwn(Path folder, OwnNames own) throws IOException {
    for (Path entry : MoreFiles.listFiles(folder)) {
      if (own.has(entry.getFileName().toString())) {
        Folders.delete(entry);
      }
    }
    DurableFiles.sync(folder);
  }

  private Path folder() {
    return Layout.of(config).log();
  }

  private String name() {
    return Layout.SUBFOLDER + shard + "-left.json";
  }
}
