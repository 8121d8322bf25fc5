package dev.cenotaph.participant.maintenance;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.DutyCycle;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.Sweep;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PurgeRun;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the node purges. A purge may rewrite the whole store, so it runs only if the node
 * has confirmed an erasure of its own since the last, and as late as the deadline safely allows,
 * unless an operator asks for it now. Gate loop only.
 */
final class Purging {
  private static final Logger LOG = LoggerFactory.getLogger(Purging.class);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);
  private static final int SEARCH_BATCH = 4096;
  private static final long SLOW_DISK_NANOS_PER_BYTE = 20;

  private static final long LONGEST_STAGGER_NANOS = Duration.ofSeconds(10).toNanos();

  private final MaintenanceContext context;
  private final Loop loop;
  private final Purger purger;
  private final BackupReports backups;
  private final Worker worker;
  private final Lapses.FindTracker finds;
  private final Timer runs;
  private final Counter failures;
  private final long deadlineNanos;

  /**
   * Confirmed positions that need no purge: those already purged, reopenings, and erasures of other
   * shards' subjects.
   */
  private Positions settled;

  /**
   * Confirmed positions that are known to need a purge. One is enough to schedule it, so the search
   * stops there.
   */
  private volatile Positions owed = Positions.NONE;

  /** Every erasure confirmed before this time is purged, so the deadline is counted from it. */
  private volatile long cleanAt;

  /** How long before the deadline a purge starts. */
  private volatile long leadNanos;

  /** How long a purge of a store of this size would take a slow disk, with no rests. */
  private volatile long workNanos;

  private boolean busy;
  private String lastError = "";
  private volatile boolean stopped;
  private volatile @Nullable DutyCycle running;

  Purging(MaintenanceContext context, Purger purger, BackupReports backups, NodeCustody record) {
    this.backups = backups;
    this.context = context;
    this.purger = purger;
    loop = context.loop();
    worker = context.newWorker("purge");
    finds = context.lapses().trackFinds();
    runs = context.metrics().timer("cenotaph.purge.runs");
    failures = context.metrics().counter("cenotaph.purge.failures");
    Duration deadline = context.identity().store().schedule().purgeDeadline();
    deadlineNanos = deadline.toNanos();
    leadNanos = deadlineNanos / 2;
    settled = Positions.from(record.getPurged());
    // A restart must not put the deadline off.
    long ageMs =
        record.getUnpurgedSinceMs() == 0 ? 0 : loop.epochMillis() - record.getUnpurgedSinceMs();
    cleanAt =
        loop.nanos()
            - Duration.ofMillis(Longs.constrainToRange(ageMs, 0, deadline.toMillis())).toNanos();
  }

  void rejoin(NodeCustody record) {
    settled = settled.intersect(Positions.from(record.getPurged()));
  }

  /** Whether the deadline has passed for some erasure. Any thread may call. */
  boolean overdue() {
    return !owed.isEmpty() && leftNanos() < 0;
  }

  /** Whether nothing up to a position is left to purge. */
  boolean purgedThrough(long position) {
    return settled.minus(finds.seen()).watermark() >= position;
  }

  /** Why the last purge failed, until one succeeds. Empty otherwise. */
  String lastError() {
    return lastError;
  }

  /** Ends a purge at its next rest. Any thread may call. */
  void stop() {
    stopped = true;
    DutyCycle cycle = running;
    if (cycle != null) {
      cycle.cancel();
    }
  }

  /** Call it only while the node serves. */
  void tick(long purgeThrough) {
    if (busy) {
      return;
    }
    settled = settled.minus(finds.seen());
    finds.reset();
    Positions standing = context.lapses().standing();
    owed = owed.intersect(standing);
    Positions asked = Positions.range(1, purgeThrough);
    if (!owed.intersect(asked).isEmpty() || (!owed.isEmpty() && leftNanos() <= lead())) {
      busy = true;
      loop.schedule(stagger(), () -> purge(standing));
      return;
    }
    Positions unknown = (owed.isEmpty() ? standing : standing.intersect(asked)).minus(settled);
    if (!unknown.isEmpty()) {
      search(unknown.lowest(SEARCH_BATCH));
    } else if (owed.isEmpty()) {
      cleanAt = loop.nanos();
    }
  }

  /** The last purge's time says nothing after a restart, or of a store that has grown. */
  private long lead() {
    return Math.max(leadNanos, Math.min(3 * workNanos, deadlineNanos));
  }

  /**
   * A purge is gentle at the time when it is due to start. It then speeds up, and takes no rests
   * once half of the time to the deadline has gone. An erasure may just miss one purge and wait for
   * the next, so the rests never stretch one beyond half the deadline.
   */
  private double share() {
    double least = Math.min(1, 2.0 * workNanos / deadlineNanos);
    return Math.max(least, DutyCycle.shareAt(2 - 2.0 * leftNanos() / lead()));
  }

  /** A purge that may no longer rest does not give way on the disk either. */
  private double debt() {
    return (share() - DutyCycle.GENTLE) / (1 - DutyCycle.GENTLE);
  }

  private long leftNanos() {
    return cleanAt + deadlineNanos - loop.nanos();
  }

  /**
   * Works out which of these positions need a purge. An erasure whose rows were found here needs
   * one even if another shard owns its subject.
   */
  private void search(Positions positions) {
    busy = true;
    worker.call(
        () -> {
          // After a split, a certificate may wait for the purges of both halves.
          Identity unsplit = context.identity().holding(context.identity().store().shards());
          Positions own = Sweep.positionsOf(Sweep.owedBy(unsplit, context.fences(), positions));
          if (!own.isEmpty()) {
            workNanos = purger.bytes() * SLOW_DISK_NANOS_PER_BYTE;
          }
          return own;
        },
        own -> {
          busy = false;
          owed = owed.plus(own).plus(positions.intersect(context.lapses().ever()));
          settled = settled.plus(positions.minus(owed));
        },
        this::failed);
  }

  /**
   * All nodes have the same deadline or order, and each begins with a checkpoint. So each waits for
   * its own part of the time that its purge may rest.
   */
  private Duration stagger() {
    double restsNanos = Math.min(workNanos * (1 / share() - 1), (double) LONGEST_STAGGER_NANOS);
    int place =
        Hashing.murmur3_32_fixed()
            .hashUnencodedChars(context.identity().node() + context.identity().shard())
            .asInt();
    return Duration.ofNanos((long) (restsNanos * Math.floorMod(place, 100) / 100));
  }

  private void purge(Positions swept) {
    long beganAt = loop.nanos();
    PurgeRun.Builder run = PurgeRun.newBuilder().setStartedAtMs(loop.epochMillis());
    DutyCycle cycle =
        new DutyCycle(loop::nanos, this::share).chargingForEachByte(SLOW_DISK_NANOS_PER_BYTE);
    running = cycle;
    if (stopped) {
      cycle.cancel();
    }
    worker.run(
        () -> {
          context.fences().sync();
          try (var unused = DiskBudget.node().owe(this::debt)) {
            purger.purge(
                HistoryTag.tagged(swept, context.fences()), Tombstones.of(context.fences()), cycle);
          }
        },
        () -> {
          long tookNanos = loop.nanos() - beganAt;
          runs.record(Duration.ofNanos(tookNanos));
          leadNanos = Longs.constrainToRange(3 * tookNanos, deadlineNanos / 4, deadlineNanos);
          afterBackups(() -> report(run, swept, beganAt));
        },
        this::failed);
  }

  /** A certificate that says "purged" must name every backup that was taken before the purge. */
  private void afterBackups(Runnable then) {
    backups
        .report()
        .whenComplete(
            (listed, error) -> {
              if (error == null) {
                then.run();
              } else {
                lastError = Receipts.shortened("Cannot list the backups: " + error.getMessage());
                loop.schedule(AFTER_FAILURE, () -> afterBackups(then));
              }
            });
  }

  private void report(PurgeRun.Builder run, Positions swept, long beganAt) {
    // A row that was found meanwhile may have been removed after the rewrite had passed it.
    Positions purged = swept.minus(finds.seen());
    settled = settled.plus(purged);
    owed = Positions.NONE;
    lastError = "";
    cleanAt = beganAt;
    run.setPositions(purged.toMessage());
    context.receipts().observe(Observation.newBuilder().setPurged(run), () -> busy = false);
  }

  private void failed(Exception error) {
    if (!(error instanceof CancellationException)) {
      failures.increment();
      lastError = Receipts.shortened(requireNonNullElse(error.getMessage(), error.toString()));
      LOG.warn("The purge failed, and will try again: {}", error.toString());
    }
    loop.schedule(AFTER_FAILURE, () -> busy = false);
  }
}
