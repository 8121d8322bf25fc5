package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.StartReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part of every erasure. Its copy of the fence log is the work queue, and it takes work
 * only when it has room. Gate loop only.
 *
 * <p>Three lanes run a {@link SweepPass} each, side by side: one for the newest erasures, one for a
 * backlog, and one for exceptions, which are the subjects that are huge or keep failing. A position
 * enters the progress only once it is verified, and a receipt only once that progress is durable.
 */
final class Saga {
  static final int BACKLOG_BATCH = 16_384;

  private static final Logger LOG = LoggerFactory.getLogger(Saga.class);
  private static final int NEWEST_BATCH = 256;
  private static final int EXCEPTION_BATCH = 64;

  /** With this many exceptions the engine itself is failing, and new work waits. */
  private static final int MAX_EXCEPTIONS = 100_000;

  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
  private static final int MAX_DOUBLINGS = 8;

  /** How long positions that asked nothing of this node may wait to share a receipt. */
  private static final long RIDE_ALONG_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * In a larger store they wait this long for each shard, which caps its receipts at 5 a second.
   */
  private static final long RIDE_ALONG_NANOS_PER_SHARD = Duration.ofMillis(200).toNanos();

  /** Taking fences costs a sync of the fence log, so other shards' are left to gather. */
  private static final long GATHER_NANOS = Duration.ofSeconds(2).toNanos();

  private static final class Lane {
    final Worker worker;
    boolean busy;

    Lane(Worker worker) {
      this.worker = worker;
    }
  }

  private final Loop loop;
  private final Identity identity;
  private final FenceLog fences;
  private final SweepPass.Tools tools;
  private final Receipts receipts;
  private final Runnable changed;
  private final Lane newest;
  private final Lane backlog;
  private final Lane exceptional;
  private final Queue<Sweep> exceptions =
      new PriorityQueue<>(
          Comparator.<Sweep>comparingLong(sweep -> sweep.dueAt)
              .thenComparingLong(sweep -> sweep.position));

  private Positions progress = Positions.NONE;

  /** Verified, but not yet durable or reported. */
  private Positions unsaved = Positions.NONE;

  /** Positions that are confirmed or in hand. Everything else in the fence log is still to do. */
  private Positions taken = Positions.NONE;

  private Positions quarantine = Positions.NONE;
  private Positions held = Positions.NONE;
  private long savedAt;
  private long takenAt;
  private boolean beganEmpty;

  /** Any later fences are other shards'. */
  private long ownThrough;

  /** {@code changed} is run on the gate's loop whenever a lane falls idle. */
  Saga(
      Identity identity,
      FenceLog fences,
      SweepPass.Tools tools,
      Receipts receipts,
      Function<String, Loop> loops,
      Runnable changed) {
    this.identity = identity;
    this.fences = fences;
    this.tools = tools;
    this.receipts = receipts;
    this.changed = changed;
    loop = tools.engineWorker().home();
    newest = new Lane(new Worker(loops.apply("verify-newest"), loop));
    backlog = new Lane(new Worker(loops.apply("verify-backlog"), loop));
    exceptional = new Lane(new Worker(loops.apply("verify-exceptions"), loop));
  }

  /** Compares the progress that came with the data to the authority's record of this node. */
  void resume(Positions own, StartReply record) {
    Positions confirmed = Positions.from(record.getConfirmed());
    progress = own;
    taken = own.intersect(confirmed);
    quarantine = owed(record).minus(own);
    ownThrough = fences.position();
    takenAt = loop.nanos();
    savedAt = loop.nanos();
    if (quarantined()) {
      LOG.warn(
          "This node's data predates {} fences; it sweeps before it serves", quarantine.size());
    }
  }

  /** Says that a scan found no row at all in the store, before the gate had admitted anything. */
  void beganEmpty() {
    beganEmpty = true;
  }

  /** Verifies again what a recovered authority has forgotten, as a restart would. */
  void rejoin(StartReply record, Incarnation self) {
    Positions confirmed = Positions.from(record.getConfirmed());
    taken = taken.minus(progress.minus(confirmed));
    quarantine = quarantine.plus(owed(record).minus(progress));
    receipts.speakAs(self, confirmed);
  }

  /** What the node's data must have been swept of before it serves. */
  private static Positions owed(StartReply record) {
    return Positions.from(record.getConfirmed()).plus(Positions.range(1, record.getRegisteredAt()));
  }

  /**
   * Confirms none of these lapsed erasures until {@link #redo}. One that a restore has rewound too
   * is still swept before the node serves.
   */
  void hold(Positions positions) {
    held = held.plus(positions);
    quarantine = quarantine.plus(positions.minus(progress));
    taken = taken.plus(positions.minus(quarantine));
  }

  /** Sweeps, verifies and confirms again erasures whose confirmation was withdrawn. */
  void redo(Positions positions) {
    held = held.minus(positions);
    taken = taken.minus(positions);
    ownThrough = fences.position();
  }

  /** Looks at fences that have just been appended. */
  void fetched(List<Fence> fresh) {
    if (fresh.stream().anyMatch(fence -> identity.owns(fence.getSubject()))) {
      ownThrough = fences.position();
    }
  }

  boolean quarantined() {
    return !quarantine.isEmpty();
  }

  /** Fence log entries that this node has yet to deal with. */
  long backlog() {
    return Positions.range(1, fences.position()).minus(progress).size();
  }

  int exceptions() {
    return exceptions.size();
  }

  /** Gives each idle lane whatever is due. */
  void advance(Directives directives) {
    if (tools.brakes().obey(directives, quarantined())) {
      hurry();
    }
    if (receipts.congested() || (tools.brakes().paused() && !quarantined())) {
      return;
    }
    if (beganEmpty) {
      beganEmpty = false;
      takeWhatNoRowPredates();
    }
    boolean takeAll = quarantined() || loop.nanos() - takenAt >= GATHER_NANOS;
    if (taken.watermark() < (takeAll ? fences.position() : ownThrough)
        && exceptions.size() < MAX_EXCEPTIONS) {
      if (!newest.busy && !todo().isEmpty()) {
        take(newest, todo().highest(NEWEST_BATCH));
      }
      if (!backlog.busy && todo().size() > NEWEST_BATCH) {
        take(backlog, todo().lowest(BACKLOG_BATCH));
      }
    }
    if (!exceptional.busy && isDue(exceptions.peek())) {
      List<Sweep> due = new ArrayList<>();
      while (due.size() < EXCEPTION_BATCH && isDue(exceptions.peek())) {
        due.add(exceptions.remove());
      }
      run(exceptional, due, Positions.NONE);
    }
    if (!unsaved.isEmpty() && loop.nanos() - savedAt >= rideAlongNanos()) {
      save(List.of(), () -> {});
    }
  }

  private long rideAlongNanos() {
    return Math.max(RIDE_ALONG_NANOS, identity.store().shards() * RIDE_ALONG_NANOS_PER_SHARD);
  }

  /** While paused, that is only what the quarantine waits for. */
  private Positions todo() {
    Positions todo = Positions.range(1, fences.position()).minus(taken);
    return tools.brakes().paused() ? todo.intersect(quarantine) : todo;
  }

  private void hurry() {
    List<Sweep> waiting = new ArrayList<>(exceptions);
    exceptions.clear();
    waiting.forEach(sweep -> sweep.dueAt = loop.nanos());
    exceptions.addAll(waiting);
  }

  private boolean isDue(@Nullable Sweep sweep) {
    return sweep != null && sweep.dueAt - loop.nanos() <= 0;
  }

  /** Every row of a store that began empty has passed these fences, so none needs a sweep. */
  private void takeWhatNoRowPredates() {
    long through = Math.min(fences.position(), tools.drain().leastPosition());
    take(backlog, todo().intersect(Positions.range(1, through)), Positions.NONE);
    savedAt = loop.nanos() - rideAlongNanos();
  }

  private void take(Lane lane, Positions positions) {
    take(lane, positions, positions);
  }

  private void take(Lane lane, Positions positions, Positions toSweep) {
    lane.busy = true;
    taken = taken.plus(positions);
    takenAt = taken.watermark() < fences.position() ? takenAt : loop.nanos();
    lane.worker.call(
        () -> ownErasures(toSweep),
        sweeps -> run(lane, sweeps, positions.minus(Sweep.positionsOf(sweeps))),
        error -> {
          throw new IllegalStateException("Cannot read or sync the fence log", error);
        });
  }

  /** The copy is synced first, so that a tombstone that was acted on outlasts the authority. */
  private List<Sweep> ownErasures(Positions positions) {
    fences.sync();
    return Sweep.owedBy(identity, fences, positions);
  }

  /**
   * The positions with nothing to do join the progress together with the sweeps between them. Alone
   * they would be thousands of ranges, each a record on the authority.
   */
  private void run(Lane lane, List<Sweep> sweeps, Positions nothingToDo) {
    lane.busy = true;
    Runnable idle =
        () -> {
          lane.busy = false;
          changed.run();
        };
    Runnable settle =
        () -> {
          progress = progress.plus(nothingToDo);
          unsaved = unsaved.plus(nothingToDo);
          quarantine = quarantine.minus(nothingToDo);
          settle(sweeps, idle);
        };
    if (sweeps.isEmpty()) {
      settle.run();
    } else {
      new SweepPass(tools, lane.worker, sweeps, () -> progress, settle).start();
    }
  }

  private void settle(List<Sweep> sweeps, Runnable then) {
    sweeps.forEach(sweep -> receipts.removed(sweep.position, sweep.rowsRemoved));
    retryLater(sweeps.stream().filter(sweep -> !sweep.verifiable()).toList());
    List<Sweep> verified = sweeps.stream().filter(Sweep::verifiable).toList();
    if (verified.isEmpty()) {
      then.run();
    } else {
      save(verified, then);
    }
  }

  private void save(List<Sweep> verified, Runnable then) {
    Positions swept = Sweep.positionsOf(verified);
    Positions riders = unsaved;
    unsaved = Positions.NONE;
    savedAt = loop.nanos();
    progress = progress.plus(swept);
    Positions saving = progress;
    tools
        .commitWorker()
        .run(
            () -> tools.engine().commit(saving),
            () -> {
              quarantine = quarantine.minus(swept);
              receipts.verified(swept.plus(riders).minus(held));
              receipts.flush();
              then.run();
            },
            error -> {
              unsaved = unsaved.plus(riders);
              verified.forEach(sweep -> sweep.error = "Progress could not be saved: " + error);
              retryLater(verified);
              then.run();
            });
  }

  /** A huge subject goes to the back of the line, and a failing one backs off as well. */
  private void retryLater(List<Sweep> sweeps) {
    Sweep worthLogging = null;
    for (Sweep sweep : sweeps) {
      sweep.dueAt = loop.nanos();
      if (sweep.error != null) {
        Duration backoff =
            FIRST_BACKOFF.multipliedBy(1L << Math.min(sweep.failures, MAX_DOUBLINGS));
        sweep.dueAt += backoff.toNanos();
        receipts.failed(sweep.position, sweep.error, loop.epochMillis() + backoff.toMillis());
        worthLogging = Integer.bitCount(++sweep.failures) == 1 ? sweep : worthLogging;
      }
      exceptions.add(sweep);
    }
    if (worthLogging != null) {
      LOG.warn(
          "Erasure {} has failed {} times: {}",
          worthLogging.position,
          worthLogging.failures,
          worthLogging.error);
    }
    if (sweeps.stream().anyMatch(sweep -> sweep.error != null)) {
      receipts.flush();
    }
  }
}
