package dev.cenotaph.store.data;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.ScratchCopy;
import dev.cenotaph.participant.DutyCycle;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.BackupInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts a copy without the erased subjects in place of each backup. The copy keeps the backup's
 * place in the log, its progress and its expiry, so it restores as the original would.
 */
public final class Scrubber implements AutoCloseable {
  private static final int STRETCH_ROWS = 10_000;

  /** An operator is waiting, and the copy's engine takes no writes that a rest would hold up. */
  private static final double SHARE = 0.5;

  private final CopyContext context;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("scrub").build());
  private volatile boolean closed;
  private @Nullable CompletableFuture<List<BackupInfo>> next;

  public Scrubber(CopyContext context) {
    this.context = context;
  }

  /** Callers share a scrub that has not begun yet, so at most one is ever waiting. */
  public synchronized CompletableFuture<List<BackupInfo>> scrub(Tombstones tombstones) {
    if (next == null) {
      next = CompletableFuture.supplyAsync(() -> Io.call(() -> scrubAll(tombstones)), thread);
    }
    return next.copy();
  }

  private List<BackupInfo> scrubAll(Tombstones tombstones) throws IOException {
    synchronized (this) {
      next = null;
    }
    DutyCycle pace = new DutyCycle(System::nanoTime, () -> SHARE);
    Throttle throttle =
        pace.after(
            () -> {
              if (closed) {
                throw new CancellationException("The node is stopping");
              }
            });
    Backups backups = context.backups();
    Positions erasures = tombstones.positions();
    // A purge mark that came with the data knows nothing of rows that were put in behind the gate.
    Predicate<Backup> clean =
        backup -> backup.scrubs() > 0 ? backup.purged().containsAll(erasures) : erasures.isEmpty();
    // A busy primary could take new backups as fast as they are scrubbed.
    List<Backup> present = backups.all();
    for (Backup old; (old = backups.pinFirst(clean.negate().and(present::contains))) != null; ) {
      try {
        backups.replace(old, copy -> clean(copy, erasures, tombstones, throttle));
      } finally {
        backups.unpin(old);
      }
    }
    while (backups.isDeleting()) {
      throttle.pause();
    }
    return backups.all().stream().filter(clean).map(backups::infoOf).toList();
  }

  /** It goes by a full scan, so its cost does not grow with the number of tombstones. */
  private void clean(Path copy, Positions erasures, Tombstones tombstones, Throttle throttle)
      throws IOException {
    try (var ignored = ScratchCopy.in(copy);
        var engine = context.openEngine(copy)) {
      RowScan scan = engine.rows().rawScan();
      String cursor = "";
      do {
        throttle.rest();
        RowScan.Stretch stretch = scan.scan(cursor, STRETCH_ROWS);
        scan.remove(
            stretch.rows().stream()
                .filter(row -> tombstones.cover(row.subject(), row.generation()))
                .toList());
        cursor = stretch.next();
      } while (!cursor.isEmpty());
      engine.checkpoint(engine.marker());
      engine.purge(erasures, tombstones, throttle);
    }
  }

  @Override
  public void close() {
    closed = true;
    thread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(thread);
  }
}
