package dev.cenotaph.store.data;

import com.google.common.io.MoreFiles;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.BackupCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.LoggerFactory;

/**
 * The remains of logs that a copy has gone on without. They may hold the last copy of confirmed
 * writes, in frames that no purge can read. So each is kept and listed as a backup that is set
 * aside is, until it expires or an operator takes it away. One thread changes them; any may look.
 */
public final class LostLogs {
  private static final String PREFIX = "lost-";

  private final Path root;
  private final Duration retention;
  private final InstantSource clock;
  private final SetAsideClock setAsideClock;
  private final Map<Path, BackupCatalog.Entry> kept = new ConcurrentSkipListMap<>();

  LostLogs(Path root, Duration retention, InstantSource clock, SetAsideClock setAsideClock)
      throws IOException {
    this.root = root;
    this.retention = retention;
    this.clock = clock;
    this.setAsideClock = setAsideClock;
    if (Files.isDirectory(root)) {
      for (Path folder : MoreFiles.listFiles(root)) {
        if (folder.getFileName().toString().matches(PREFIX + "\\d+")) {
          add(folder);
        }
      }
    }
  }

  /** Moves a closed log here, and says where it now is. */
  public Path take(Path writes) throws IOException {
    Path folder = root.resolve(PREFIX + clock.millis());
    DurableFiles.rename(writes, folder);
    add(folder);
    return folder;
  }

  private void add(Path folder) throws IOException {
    var mark = new SetAsideMark(folder, clock);
    mark.skipStop();
    if (!mark.exists()) {
      mark.write(setAsideClock.latestMs());
    }
    String id = folder.getFileName().toString();
    Positions purged = purgedFrom(folder);
    kept.put(
        folder,
        new BackupCatalog.Entry(
            id,
            Long.parseLong(id.substring(PREFIX.length())),
            mark.atMs() + retention.toMillis(),
            purged,
            purged,
            0));
  }

  private static Positions purgedFrom(Path folder) {
    try {
      return new PurgeMark(folder).read();
    } catch (IOException damaged) {
      return Positions.NONE;
    }
  }

  public List<Path> folders() {
    return List.copyOf(kept.keySet());
  }

  List<BackupCatalog.Entry> entries() {
    return List.copyOf(kept.values());
  }

  /** For a log of which every write is kept elsewhere, or that has expired. */
  public void delete(Path folder) throws IOException {
    Folders.delete(folder);
    DurableFiles.sync(root);
    kept.remove(folder);
  }

  void noteRunning() throws IOException {
    for (Path folder : folders()) {
      new SetAsideMark(folder, clock).noteRunning();
    }
  }

  void prune() throws IOException {
    for (Map.Entry<Path, BackupCatalog.Entry> each : kept.entrySet()) {
      if (Files.notExists(each.getKey())
          || setAsideClock.hasPassed(each.getValue().expiresAtMs())) {
        LoggerFactory.getLogger(LostLogs.class).info("{} is given up", each.getKey());
        delete(each.getKey());
      }
    }
  }
}
