package dev.cenotaph.store.data;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.store.log.JournalFiles;
import dev.cenotaph.store.log.NodeJournal;
import dev.cenotaph.store.log.SharedSyncs;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;

/** A {@link NodeJournal} in the node's log folder, on threads that start at their first use. */
public final class LiveJournal implements AutoCloseable {
  /** A start replays up to two such files, and each costs every busy log one sync. */
  private static final long FILE_BYTES = 64 << 20;

  private final ThreadLoop writer =
      new ThreadLoop(
          Executors.newSingleThreadScheduledExecutor(
              new ThreadFactoryBuilder().setNameFormat("log-journal").setDaemon(true).build()));
  private final ThreadLoop keeper = new ThreadLoop("log-checkpoint");
  private final NodeJournal journal;

  /** Nothing is written before the first log is, which must follow {@link #replay}. */
  public LiveJournal(NodeConfig config, IntSupplier level) {
    journal =
        new NodeJournal(
            folder(config),
            new NodeJournal.Setting(
                writer, keeper, () -> level.getAsInt() >= Levels.OF_0_6, FILE_BYTES));
  }

  /** See {@link JournalFiles#replay}. The caller has locked the node. */
  public static void replay(NodeConfig config) throws IOException {
    Io.checked(() -> JournalFiles.replay(folder(config), shard -> logOf(config, shard)));
  }

  private static Disk folder(NodeConfig config) {
    return new FolderDisk(Layout.of(config).log());
  }

  private static Optional<Disk> logOf(NodeConfig config, int shard) {
    return Optional.of(Layout.of(config, shard).writes())
        .filter(Files::isDirectory)
        .map(FolderDisk::new);
  }

  public SharedSyncs of(int shard) {
    return journal.of(shard);
  }

  /** Call it after the copies have closed. */
  @Override
  public void close() {
    writer.close();
    keeper.close();
    journal.close();
  }
}
