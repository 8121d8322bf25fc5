package dev.cenotaph.participant;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.BackupList;
import dev.cenotaph.protocol.v1.BackupRecord;
import dev.cenotaph.protocol.v1.Observation;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the authority whenever the node's list of backups changes. Gate loop only.
 *
 * <p>A built-in store lists its backup folder, which a restore leaves alone. An external store
 * lists notes that a restore takes away, so its list is added to the one that the authority holds.
 */
final class BackupReports {
  private static final Logger LOG = LoggerFactory.getLogger(BackupReports.class);
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(10);

  private record Listing(List<BackupCatalog.Entry> entries, List<BackupCatalog.Deletion> deleted) {}

  /** An id that is used again names another backup, and the first may still exist. */
  private record Name(String id, long takenAtMs) {
    static Name of(BackupRecord backup) {
      return new Name(backup.getId(), backup.getTakenAtMs());
    }
  }

  private final MaintenanceContext post;
  private final Worker worker;
  private final BackupCatalog catalog;
  private final boolean external;
  private final Map<Name, BackupRecord> known = new LinkedHashMap<>();
  private BackupList reported = BackupList.getDefaultInstance();
  private boolean busy;

  BackupReports(
      MaintenanceContext post, Worker worker, BackupCatalog catalog, BackupList remembered) {
    this.post = post;
    this.worker = worker;
    this.catalog = catalog;
    external = post.identity().store().kind() == StoreKind.EXTERNAL;
    rejoin(remembered);
  }

  void rejoin(BackupList remembered) {
    reported = remembered;
    remembered.getBackupsList().forEach(backup -> known.putIfAbsent(Name.of(backup), backup));
  }

  void tick() {
    if (!busy) {
      busy = true;
      worker.call(this::list, this::report, this::failed);
    }
  }

  /** Deletions are read last, so that they cover every entry that they should. */
  private Listing list() throws IOException {
    return new Listing(catalog.backups(), catalog.deleted());
  }

  private void report(Listing listing) {
    BackupList now = merge(listing);
    Runnable recorded =
        () -> worker.run(() -> catalog.recorded(listing.entries), () -> pause(POLL), this::failed);
    if (now.equals(reported)) {
      recorded.run();
    } else {
      reported = now;
      post.receipts().observe(Observation.newBuilder().setBackups(now), recorded);
    }
  }

  private BackupList merge(Listing listing) {
    long nowMs = post.loop().epochMillis();
    known.values().removeIf(backup -> !external || backup.getExpiresAtMs() <= nowMs);
    listing.entries.stream()
        .map(BackupReports::toMessage)
        .forEach(backup -> known.put(Name.of(backup), backup));
    for (BackupCatalog.Deletion gone : listing.deleted) {
      known.keySet().removeIf(name -> name.id.equals(gone.id()) && name.takenAtMs <= gone.atMs());
    }
    Comparator<BackupRecord> oldestFirst =
        Comparator.comparingLong(BackupRecord::getTakenAtMs).thenComparing(BackupRecord::getId);
    return BackupList.newBuilder()
        .addAllBackups(known.values().stream().sorted(oldestFirst).toList())
        .build();
  }

  private void failed(Exception error) {
    LOG.warn("Cannot list the backups: {}", error.toString());
    pause(AFTER_FAILURE);
  }

  private void pause(Duration length) {
    post.loop().schedule(length, () -> busy = false);
  }

  private static BackupRecord toMessage(BackupCatalog.Entry backup) {
    return BackupRecord.newBuilder()
        .setId(backup.id())
        .setTakenAtMs(backup.takenAtMs())
        .setExpiresAtMs(backup.expiresAtMs())
        .setScrubbedAtMs(backup.scrubbedAtMs())
        .setSwept(backup.swept().toMessage())
        .setPurged(backup.purged().toMessage())
        .build();
  }
}
