package dev.cenotaph.store.data;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.http.HeardFile;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.store.log.JournalFiles;
import dev.cenotaph.store.log.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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
    List<Path> folders = List.of(copy.data(), copy.backups(), copy.log());
    Links.refuseIn(copy, Layout.of(config));
    var disk = new FolderDisk(folder());
    if (!isMarked()) {
      long diskId = folders.stream().allMatch(Files::exists) ? DiskId.of(copy).id() : 0;
      JsonFiles.write(disk, name(), new Mark(FORMAT, diskId));
    }
    for (Path folder : folders) {
      if (copy.equals(Layout.of(config))) {
        empty(folder);
      } else if (Files.exists(folder)) {
        Folders.delete(folder);
        DurableFiles.sync(folder.resolveSibling(""));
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

  /** The node's own folders hold more than its first copy, and may hold each other. */
  private void empty(Path folder) throws IOException {
    DurableFiles.createFolder(folder);
    for (Path entry : MoreFiles.listFiles(folder)) {
      String name = entry.getFileName().toString();
      if (!name.startsWith(Layout.SUBFOLDER)
          && !name.equals("lost+found")
          && !name.equals(NodeFences.NAME)
          && !HeardFile.isOne(name)
          && !JournalFiles.isOne(name)
          && !holdsOwnFolder(entry)) {
        Folders.delete(entry);
      }
    }
    DurableFiles.sync(folder);
  }

  /** By its name, or by where its symbolic links lead. */
  private boolean holdsOwnFolder(Path entry) throws IOException {
    Layout node = Layout.of(config);
    Path real = entry.resolveSibling("").toRealPath().resolve(entry.getFileName());
    for (Path own : List.of(node.data(), node.log(), node.backups(), node.auditSpool())) {
      if (own.startsWith(entry) || (Files.exists(own) && own.toRealPath().startsWith(real))) {
        return true;
      }
    }
    return false;
  }

  private Path folder() {
    return Layout.of(config).log();
  }

  private String name() {
    return Layout.SUBFOLDER + shard + "-left.json";
  }
}
