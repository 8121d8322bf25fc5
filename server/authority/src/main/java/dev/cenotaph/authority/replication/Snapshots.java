package dev.cenotaph.authority.replication;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * A group's snapshots on disk, each a folder {@code snapshots/TERM_INDEX}. One appears there only
 * when it is whole and synced. Ratis receives a leader's snapshot under {@code incoming}, and then
 * swaps it for the whole {@code snapshots} folder.
 */
final class Snapshots implements StateMachineStorage {
  private static final String STATE = "state";
  private static final String DIGEST_SUFFIX = ".md5";

  private final Path root;
  private final Path kept;
  private final Path incoming;
  private final Path draft;
  private volatile @Nullable SnapshotInfo latest;

  Snapshots(Path root) {
    this.root = root;
    kept = root.resolve("snapshots");
    incoming = root.resolve("incoming");
    draft = root.resolve("draft");
  }

  /** Gives the machine the newest snapshot, or the empty state, and says where that leaves it. */
  LogPosition load(Machine machine) throws IOException {
    recoverSwap();
    LogPosition newest =
        list(kept).stream()
            .map(Snapshots::position)
            .max(Comparator.naturalOrder())
            .orElse(LogPosition.NONE);
    if (newest.equals(LogPosition.NONE)) {
      machine.reset();
    } else {
      publish(newest);
      // Ratis sends no empty folder.
      machine.restore(Files.createDirectories(folder(newest).resolve(STATE)));
    }
    return newest;
  }

  /** Saves the machine's state, and returns its size in bytes. */
  long take(Machine machine, LogPosition position) throws IOException {
    FileTrees.delete(draft);
    machine.snapshot(Files.createDirectories(draft.resolve(STATE)));
    // Ratis cannot send a snapshot that has no file.
    Files.writeString(draft.resolve("position"), position + "\n");
    syncTree(draft);
    DurableFiles.rename(draft, folder(position));
    return publish(position).getFiles().stream().mapToLong(FileInfo::getFileSize).sum();
  }

  /** Deletes the snapshots before {@code newest}, except those at these indexes. */
  void prune(LogPosition newest, Set<Long> spared) throws IOException {
    for (Path old : list(kept)) {
      if (!position(old).reaches(newest) && !spared.contains(position(old).index())) {
        FileTrees.delete(old);
      }
    }
  }

  /** Saves the machine's state as the only snapshot, where there may have been none. */
  void replace(Machine machine, LogPosition position) throws IOException {
    DurableFiles.createFolder(root);
    recoverSwap();
    take(machine, position);
    prune(position, Set.of());
  }

  /** Drops what earlier attempts to receive a snapshot left. */
  void clearIncoming() throws IOException {
    FileTrees.delete(incoming);
  }

  /**
   * Syncs a snapshot that has arrived whole, without the digests that Ratis put among its files.
   */
  void sealIncoming() throws IOException {
    for (Path file : FileTrees.walk(incoming)) {
      Files.deleteIfExists(file.resolveSibling(file.getFileName() + DIGEST_SUFFIX));
    }
    syncTree(incoming);
    // Ratis purges its log before the snapshot is loaded, and must not vote as if it had neither.
    Path transfer = list(incoming).get(0);
    LogPosition received = position(list(transfer).get(0));
    latest = new FileListSnapshotInfo(List.of(), received.term(), received.index());
  }

  /** The swap is two renames. A crash between them leaves only the old folder, set aside. */
  private void recoverSwap() throws IOException {
    for (Path path : list(root)) {
      if (path.toString().startsWith(kept + ".tmp")) {
        if (Files.exists(kept)) {
          FileTrees.delete(path);
        } else {
          DurableFiles.rename(path, kept);
        }
      }
    }
    DurableFiles.createFolder(kept);
    DurableFiles.sync(root);
  }

  private SnapshotInfo publish(LogPosition position) throws IOException {
    List<FileInfo> files =
        FileTrees.walk(folder(position)).stream()
            .filter(Files::isRegularFile)
            .map(file -> new FileInfo(file, null))
            .toList();
    SnapshotInfo published = new FileListSnapshotInfo(files, position.term(), position.index());
    latest = published;
    return published;
  }

  private Path folder(LogPosition position) {
    return kept.resolve(position.term() + "_" + position.index());
  }

  private static LogPosition position(Path folder) {
    String[] parts = folder.toFile().getName().split("_", 2);
    return new LogPosition(Long.parseLong(parts[0]), Long.parseLong(parts[1]));
  }

  private static void syncTree(Path folder) throws IOException {
    for (Path path : FileTrees.walk(folder)) {
      DurableFiles.sync(path);
    }
  }

  private static List<Path> list(Path folder) throws IOException {
    return MoreFiles.listFiles(folder);
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public File getSnapshotDir() {
    return kept.toFile();
  }

  @Override
  public File getTmpDir() {
    return incoming.toFile();
  }

  @Override
  public void init(RaftStorage storage) {}

  @Override
  public void format() {}

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}
}
