package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.Saga;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StoreFault;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All that a node does for an erasure after confirming it: patrol, recheck, purge, and naming its
 * backups. A store that offers no {@link Upkeep} only answers rechecks. Gate loop only.
 */
public final class Maintenance {
  /**
   * What a store offers for its upkeep.
   *
   * @param scan null if it cannot be patrolled
   * @param custody null if it can neither be purged nor list its backups
   * @param faults asked every second if the store has no inspector
   */
  public record Upkeep(
      @Nullable RowScan scan, @Nullable Custody custody, Supplier<List<StoreFault>> faults) {
    public static Upkeep of(@Nullable Custody custody) {
      return custody == null
          ? new Upkeep(null, null, List::of)
          : new Upkeep(custody.scan(), custody, custody.warnings());
    }
  }

  private record Duties(Purging purging, BackupReports backups) {}

  private final MaintenanceContext context;
  private final Rechecks rechecks;
  private final FaultWatch faults;
  private final @Nullable Patrol patrol;
  private final @Nullable Duties duties;
  private final PurgeReports purgeReports;
  private boolean restoring;

  public Maintenance(MaintenanceContext context, Saga saga, Upkeep upkeep, NodeCustody record) {
    this.context = context;
    context.lapses().adopt(record);
    Worker errands = context.newWorker("maintenance");
    rechecks = new Rechecks(context, errands);
    faults = new FaultWatch(context, saga, record, upkeep.faults);
    patrol =
        upkeep.scan == null
            ? null
            : new Patrol(context, context.tools().surveyor().guard(upkeep.scan), record);
    Custody custody = upkeep.custody;
    if (custody == null) {
      duties = null;
    } else {
      var backups = new BackupReports(context, errands, custody.backups(), record.getBackups());
      duties = new Duties(new Purging(context, custody.purger(), backups, record), backups);
    }
    purgeReports = new PurgeReports(context.receipts(), duties == null ? null : duties.purging);
    restoring = record.hasRestoring();
  }

  /** Has the patrol take turns with other stores'. */
  public void share(PatrolBudget budget) {
    if (patrol != null) {
      patrol.share(budget);
    }
  }

  public Positions withdrawn() {
    return context.lapses().withdrawn();
  }

  /**
   * Repeats the reports that a recovered authority has forgotten. {@code withdrawn} is what {@link
   * #withdrawn} gave before the node rejoined.
   */
  public void rejoin(NodeCustody record, Positions withdrawn) {
    context.loop().checkOnLoop();
    context.lapses().adopt(record);
    context.lapses().reportAgain(withdrawn);
    faults.rejoin(record);
    purgeReports.rejoin();
    restoring = record.hasRestoring();
    if (duties != null) {
      duties.purging.rejoin(record);
      duties.backups.rejoin(record.getBackups());
    }
  }

  /**
   * Surveys the store. This runs in quarantine too, or a fault could prolong the quarantine
   * unreported.
   */
  public void survey() {
    faults.tick();
  }

  /**
   * Completes once the authority has the backups that there are now, and fails if they cannot be
   * listed.
   */
  public CompletableFuture<Void> reportBackups() {
    return duties == null ? CompletableFuture.completedFuture(null) : duties.backups.report();
  }

  /** Runs a step once the authority has the faults that there are now. */
  public void onceFaultsAreReported(Runnable then) {
    faults.onceReported(then);
  }

  public boolean surveyed() {
    return faults.surveyed();
  }

  /**
   * Call it only while the node serves. Before that, rows of confirmed erasures are to be expected.
   */
  public void tick(Directives directives) {
    context.loop().checkOnLoop();
    if (restoring) {
      restoring = false;
      context.receipts().observe(Observation.newBuilder().setQuarantinePassed(true), () -> {});
    }
    rechecks.tick(directives.getRechecksList());
    if (patrol == null) {
      context.lapses().release(context.lapses().committed());
    } else {
      patrol.tick();
    }
    if (duties != null) {
      duties.purging.tick(directives.getPurgeThrough());
      duties.backups.tick();
    }
    purgeReports.tick(directives);
  }

  /**
   * How much of the latest patrol is done. Any thread may call this, {@link #purgeOverdue} and
   * {@link #stop}.
   */
  public double patrolCovered() {
    return patrol == null ? 0 : patrol.covered();
  }

  public boolean purgeOverdue() {
    return duties != null && duties.purging.overdue();
  }

  public void stop() {
    if (duties != null) {
      duties.purging.stop();
    }
  }
}
