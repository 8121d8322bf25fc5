package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.BackupList;
import dev.cenotaph.protocol.v1.Observation;
import java.io.IOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the authority whenever the node's list of backups changes. Gate loop only. */
final class BackupReports {
  private static final Logger LOG = LoggerFactory.getLogger(BackupReports.class);
  private static final Duration POLL = Duration.ofSeconds(2);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(10);

  private final MaintenanceContext post;
  private final Worker worker;
  private final BackupCatalog catalog;
  private BackupList reported;
  private boolean busy;

  BackupReports(
      MaintenanceContext post, Worker worker, BackupCatalog catalog, BackupList reported) {
    this.post = post;
    this.worker = worker;
    this.catalog = catalog;
    this.reported = reported;
  }

  void rejoin(BackupList remembered) {
    reported = remembered;
  }

  void tick() {
    if (busy) {
      return;
    }
    busy = true;
    worker.call(
        this::list,
        now -> {
          if (now.equals(reported)) {
            pause(POLL);
          } else {
            reported = now;
            post.receipts().observe(Observation.newBuilder().setBackups(now), () -> pause(POLL));
          }
        },
        error -> {
          LOG.warn("Cannot list the backups: {}", error.toString());
          pause(AFTER_FAILURE);
        });
  }

  private void pause(Duration length) {
    post.loop().schedule(length, () -> busy = false);
  }

  private BackupList list() throws IOException {
    BackupList.Builder list = BackupList.newBuilder();
    for (BackupCatalog.Entry backup : catalog.backups()) {
      list.addBackupsBuilder()
          .setId(backup.id())
          .setTakenAtMs(backup.takenAtMs())
          .setExpiresAtMs(backup.expiresAtMs())
          .setScrubbedAtMs(backup.scrubbedAtMs())
          .setSwept(backup.swept().toMessage())
          .setPurged(backup.purged().toMessage());
    }
    return list.build();
  }
}
