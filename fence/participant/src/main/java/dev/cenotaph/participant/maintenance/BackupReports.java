package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.BackupList;
import dev.cenotaph.protocol.v1.Observation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the authority whenever the node's list of backups changes. Gate loop only. */
final class BackupReports {
  private static final Logger LOG = LoggerFactory.getLogger(BackupReports.class);
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(10);

  private record Listing(
      List<BackupCatalog.Entry> entries,
      List<BackupCatalog.Entry> vouched,
      List<BackupCatalog.Deletion> deleted) {}

  private final MaintenanceContext context;
  private final Worker worker;
  private final BackupCatalog catalog;
  private final KnownBackups known;
  private BackupList reported = BackupList.getDefaultInstance();
  private boolean busy;
  private long dueAt;

  /** Shared by those who asked while a listing was under way. */
  private @Nullable CompletableFuture<Void> next;

  BackupReports(
      MaintenanceContext context, Worker worker, BackupCatalog catalog, BackupList remembered) {
    this.context = context;
    this.worker = worker;
    this.catalog = catalog;
    known = new KnownBackups(context.identity().store().kind() == StoreKind.EXTERNAL);
    dueAt = context.loop().nanos();
    rejoin(remembered);
  }

  void rejoin(BackupList remembered) {
    reported = remembered;
    known.remember(remembered);
  }

  void tick() {
    if (!busy && context.loop().nanos() - dueAt >= 0) {
      begin(new CompletableFuture<>());
    }
  }

  /** Completes once the authority has a list that was made after this call. */
  CompletableFuture<Void> report() {
    CompletableFuture<Void> done = next == null ? new CompletableFuture<>() : next;
    if (busy) {
      next = done;
    } else {
      begin(done);
    }
    return done;
  }

  private void begin(CompletableFuture<Void> done) {
    busy = true;
    next = null;
    long era = context.receipts().era();
    worker.call(() -> list(era), listing -> send(listing, done), error -> failed(error, done));
  }

  /**
   * Reads the deletions after the backups, so that one deleted in between is not reported as
   * present.
   */
  private Listing list(long era) throws IOException {
    List<BackupCatalog.Entry> entries = catalog.backups();
    return new Listing(
        entries, entries.stream().map(entry -> vouched(entry, era)).toList(), catalog.deleted());
  }

  private BackupCatalog.Entry vouched(BackupCatalog.Entry backup, long era) {
    return new BackupCatalog.Entry(
        backup.id(),
        backup.takenAtMs(),
        backup.expiresAtMs(),
        HistoryTag.vouched(backup.swept(), context.fences(), era),
        HistoryTag.vouched(backup.purged(), context.fences(), era),
        backup.scrubbedAtMs());
  }

  private void send(Listing listing, CompletableFuture<Void> done) {
    BackupList now = known.update(listing.vouched, listing.deleted, context.loop().epochMillis());
    Runnable recorded =
        () -> {
          done.complete(null);
          worker.run(
              () -> catalog.recorded(listing.entries),
              () -> pause(POLL),
              error -> failed(error, done));
        };
    if (now.equals(reported)) {
      recorded.run();
    } else {
      reported = now;
      context.receipts().observe(Observation.newBuilder().setBackups(now), recorded);
    }
  }

  private void failed(Exception error, CompletableFuture<Void> done) {
    LOG.warn("Cannot list the backups: {}", error.toString());
    done.completeExceptionally(error);
    pause(AFTER_FAILURE);
  }

  private void pause(Duration length) {
    busy = false;
    dueAt = context.loop().nanos() + length.toNanos();
    if (next != null) {
      begin(next);
    }
  }
}
