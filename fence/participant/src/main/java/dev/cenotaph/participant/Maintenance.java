package dev.cenotaph.participant;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import org.jspecify.annotations.Nullable;

/**
 * All that a node does for an erasure after confirming it: patrol, recheck, purge, and naming its
 * backups. A store that brings no {@link Custody} only answers rechecks. Gate loop only.
 */
final class Maintenance {
  private record Duties(Patrol patrol, Purging purging, BackupReports backups) {}

  private final MaintenanceContext post;
  private final Rechecks rechecks;
  private final FaultWatch faults;
  private final @Nullable Duties duties;
  private final PurgeReports purgeReports;
  private boolean restoring;

  Maintenance(MaintenanceContext post, Saga saga, @Nullable Custody custody, NodeCustody record) {
    this.post = post;
    post.lapses().adopt(record);
    Worker errands = post.newWorker("watch");
    rechecks = new Rechecks(post, errands);
    faults = new FaultWatch(post, saga, record);
    duties =
        custody == null
            ? null
            : new Duties(
                new Patrol(post, post.tools().surveyor().guard(custody.scan()), record),
                new Purging(post, custody.purger(), record),
                new BackupReports(post, errands, custody.backups(), record.getBackups()));
    purgeReports = new PurgeReports(post.receipts(), duties == null ? null : duties.purging);
    restoring = record.hasRestoring();
  }

  Positions withdrawn() {
    return post.lapses().withdrawn();
  }

  /** Does again what a recovered authority has forgotten, given what was {@link #withdrawn}. */
  void rejoin(NodeCustody record, Positions withdrawn) {
    post.lapses().adopt(record);
    post.lapses().reportAgain(withdrawn);
    faults.rejoin(record);
    purgeReports.rejoin();
    restoring = record.hasRestoring();
    if (duties != null) {
      duties.purging.rejoin(record);
      duties.backups.rejoin(record.getBackups());
    }
  }

  /** Also in quarantine, which a fault could otherwise prolong with nobody told. */
  void survey() {
    faults.tick();
  }

  boolean surveyed() {
    return faults.surveyed();
  }

  /** Only while the node serves: before that, rows of confirmed erasures are to be expected. */
  void tick(Directives directives) {
    if (restoring) {
      restoring = false;
      post.receipts().observe(Observation.newBuilder().setQuarantinePassed(true), () -> {});
    }
    rechecks.tick(directives.getRechecksList());
    if (duties == null) {
      post.lapses().release(post.lapses().committed());
    } else {
      duties.patrol.tick();
      duties.purging.tick(directives.getPurgeThrough());
      duties.backups.tick();
    }
    purgeReports.tick(directives);
  }

  /** Any thread may call this and the next two. */
  double patrolCovered() {
    return duties == null ? 0 : duties.patrol.covered();
  }

  boolean purgeOverdue() {
    return duties != null && duties.purging.overdue();
  }

  void stop() {
    if (duties != null) {
      duties.purging.stop();
    }
  }
}
