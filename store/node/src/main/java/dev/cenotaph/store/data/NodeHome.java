package dev.cenotaph.store.data;

import com.google.common.net.HostAndPort;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.store.log.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The host and the folders on which a node last started, in a file in its spool. No erasure reaches
 * the files that a node leaves behind, so it must notice when it has.
 */
public record NodeHome(int format, String host, List<String> folders) {
  private static final int FORMAT = 1;
  private static final String FILE = "home.json";

  public NodeHome {
    Formats.check(format, FORMAT);
  }

  /**
   * Before any copy opens. Copies that were carried to another host get new disk ids, so that the
   * authority writes the old disks off.
   *
   * @throws IllegalArgumentException if a folder that the node no longer uses still has files
   */
  public static void settle(NodeConfig config) throws IOException {
    Layout node = Layout.of(config);
    var now =
        new NodeHome(
            FORMAT,
            HostAndPort.fromString(config.self().rpc()).getHost(),
            Stream.of(node.data(), node.log(), node.backups()).map(Path::toString).toList());
    DurableFiles.createFolder(node.auditSpool());
    var spool = new FolderDisk(node.auditSpool());
    NodeHome before = read(spool);
    if (now.equals(before)) {
      return;
    }
    if (before != null) {
      List<String> left = before.leftBehindBy(now);
      if (!before.host.equals(now.host) || left.containsAll(before.folders.subList(0, 2))) {
        renewDisks(config);
      } else if (!left.isEmpty()) {
        throw new IllegalArgumentException(
            "%s still has files of %s, and no erasure would reach them there. Move them into %s, or delete them if they have been copied"
                .formatted(
                    left.get(0),
                    config.name(),
                    now.folders.get(before.folders.indexOf(left.get(0)))));
      }
    }
    JsonFiles.write(spool, FILE, now);
  }

  private static @Nullable NodeHome read(Disk spool) {
    try {
      return JsonFiles.read(spool, FILE, NodeHome.class).orElse(null);
    } catch (JsonFiles.DamagedException e) {
      LoggerFactory.getLogger(NodeHome.class)
          .error("{}. It will be written again.", e.getMessage());
      return null;
    }
  }

  private List<String> leftBehindBy(NodeHome now) throws IOException {
    List<Path> used = new ArrayList<>();
    for (String folder : now.folders) {
      DurableFiles.createFolder(Path.of(folder));
      used.add(Path.of(folder).toRealPath());
    }
    List<String> left = new ArrayList<>();
    for (String folder : folders) {
      if (Files.isDirectory(Path.of(folder))
          && FileTrees.walk(Path.of(folder).toRealPath()).stream()
              .anyMatch(
                  file -> Files.isRegularFile(file) && used.stream().noneMatch(file::startsWith))) {
        left.add(folder);
      }
    }
    return left;
  }

  private static void renewDisks(NodeConfig config) throws IOException {
    for (int shard : Layout.shardsOf(config)) {
      Layout copy = Layout.of(config, shard);
      if (copy.wasOpened()) {
        DurableFiles.createFolder(copy.data());
        DurableFiles.createFolder(copy.log());
        renumberBackups(copy.backups());
        DiskId.renewed(copy);
      }
    }
  }

  /** Certificates go on listing the old disk's backups under their old numbers. */
  private static void renumberBackups(Path root) throws IOException {
    DurableFiles.createFolder(root);
    List<String> newestFirst =
        new FolderDisk(root)
            .list().stream()
                .filter(Backups::isBackup)
                .sorted(Comparator.<String>comparingLong(Long::parseLong).reversed())
                .toList();
    for (int i = 0; i < newestFirst.size(); i++) {
      long number = Long.parseLong(newestFirst.get(0)) + newestFirst.size() - i;
      DurableFiles.rename(root.resolve(newestFirst.get(i)), root.resolve(Backups.nameOf(number)));
    }
  }
}
