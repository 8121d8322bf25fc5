package dev.cenotaph.authority.state;

import static com.google.common.collect.MoreCollectors.onlyElement;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Machine;
import dev.cenotaph.authority.state.v1.Summary;
import dev.cenotaph.authority.storage.Folders;
import dev.cenotaph.authority.storage.RocksTable;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.FolderDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link FenceState} in a working folder, which every start discards, and moves it in and
 * out of snapshots.
 */
public final class FenceMachine implements Machine, StateSource, AutoCloseable {
  private static final String FENCES = "fences";
  private static final String TABLE = "table";
  private static final String SUMMARY = "summary";

  /** The name of the fence log's last file, the one that is still appended to. */
  private static final String OPEN_FILE = "open-fence-file";

  private record Open(FenceLog log, RocksTable table, FenceState state) {}

  private final Path folder;
  private final String clusterId;
  private final List<Runnable> watchers = new CopyOnWriteArrayList<>();

  /** Keeps files open for as long as they are read. Applying a command does not take it. */
  private final StampedLock closing = new StampedLock();

  private volatile @Nullable Open open;

  public FenceMachine(Path folder, String clusterId) {
    this.folder = folder;
    this.clusterId = clusterId;
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    ByteString answer = requireNonNull(open).state.apply(command);
    watchers.forEach(Runnable::run);
    return answer;
  }

  @Override
  public void snapshot(Path snapshot) throws IOException {
    Open now = requireNonNull(open);
    String openFile = Iterables.getLast(now.log.fileNames());
    Folders.duplicate(
        folder.resolve(FENCES), snapshot.resolve(FENCES), name -> !name.equals(openFile));
    now.table.snapshot(snapshot.resolve(TABLE));
    Files.writeString(snapshot.resolve(OPEN_FILE), openFile);
    Files.write(snapshot.resolve(SUMMARY), now.state.summary().toByteArray());
  }

  /** Takes the seal key out of the one snapshot under a folder, which is to leave the node. */
  public static void maskSealKey(Path saved) throws IOException {
    Path file =
        FileTrees.walk(saved).stream()
            .filter(path -> path.endsWith(SUMMARY))
            .collect(onlyElement());
    Summary.Builder summary = Summary.parseFrom(Files.readAllBytes(file)).toBuilder();
    summary.getControlsBuilder().setSealKey(SealKey.standIn(summary.getControls().getSealKey()));
    Files.write(file, summary.build().toByteArray());
  }

  @Override
  public void restore(Path snapshot) throws IOException {
    close();
    Summary summary = Summary.parseFrom(Files.readAllBytes(snapshot.resolve(SUMMARY)));
    String openFile = Files.readString(snapshot.resolve(OPEN_FILE));
    Folders.empty(folder);
    Folders.duplicate(
        snapshot.resolve(FENCES), folder.resolve(FENCES), name -> !name.equals(openFile));
    FenceLog log = openLog();
    RocksTable table = RocksTable.restored(snapshot.resolve(TABLE), folder.resolve(TABLE));
    publish(new Open(log, table, new FenceState(log, table, summary)));
  }

  @Override
  public void reset() throws IOException {
    close();
    Folders.empty(folder);
    FenceLog log = openLog();
    RocksTable table = RocksTable.empty(folder.resolve(TABLE));
    publish(new Open(log, table, new FenceState(log, table)));
  }

  @Override
  public <T> Optional<T> read(Function<View, T> reader) {
    long stamp = closing.tryReadLock();
    if (stamp == 0) {
      return Optional.empty();
    }
    try {
      Open now = open;
      return now == null ? Optional.empty() : Optional.of(reader.apply(now.state.view()));
    } finally {
      closing.unlockRead(stamp);
    }
  }

  @Override
  public void watch(Runnable task) {
    watchers.add(task);
  }

  @Override
  public void close() {
    Open old = open;
    open = null;
    if (old != null) {
      long stamp = closing.writeLock();
      try {
        old.log.close();
        old.table.close();
      } finally {
        closing.unlockWrite(stamp);
      }
    }
  }

  private FenceLog openLog() {
    return new FenceLog(new FolderDisk(folder.resolve(FENCES)), clusterId);
  }

  private void publish(Open opened) {
    open = opened;
    watchers.forEach(Runnable::run);
  }
}
