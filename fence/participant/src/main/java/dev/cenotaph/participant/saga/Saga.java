package dev.cenotaph.participant.saga;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.StoreFaults;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.CleanStop;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StoreFault;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part of every erasure. Its copy of the fence log is the work queue, and it takes work
 * only when it has room. Gate loop only.
 *
 * <p>Three lanes run a {@link SweepPass} each, side by side: one for the newest erasures, one for a
 * backlog, and one for {@link Exceptions}, which are the subjects that are huge or keep failing. A
 * position enters the {@link Progress} only once it is verified, and a receipt only once that
 * progress is durable.
 */
public final class Saga {
  public static final int BACKLOG_BATCH = 16_384;

  private static final Logger LOG = LoggerFactory.getLogger(Saga.class);

  private static final Duration BEAT = Duration.ofMillis(100);

  /** More are a burst, through which passes follow each other without a break anyway. */
  private static final int MOST_AWAITING_BEAT = 64;

  private static final Duration WHILE_STOPPING = Duration.ofMillis(5);

  /**
   * Taking up new fences costs a sync of the fence log, so those for other shards' subjects are
   * taken up only this often.
   */
  private static final long GATHER_NANOS = Duration.ofSeconds(2).toNanos();

  private final Loop loop;
  private final Identity identity;
  private final FenceLog fences;
  private final SweepPass.Tools tools;
  private final Receipts receipts;
  private final Runnable changed;
  private final Inspections inspections;
  private final Lane newest;
  private final Lane backlog;
  private final Lane exceptional;
  private final Progress progress;
  private final Quarantine quarantine;
  private final Exceptions exceptions;

  /** Positions that are confirmed or in hand. Everything else in the fence log is still to do. */
  private Positions taken = Positions.NONE;

  private LongSupplier horizon;
  private Batches batches = new Batches.Free();
  private long incarnation;
  private boolean faulty;
  private boolean hosted;
  private boolean halted;
  private long takenAt;
  private long stalledBy;
  private boolean beganEmpty;
  private boolean awaitsBeat;
  private boolean beatHasCome;

  /**
   * Every fence after this position is for a subject that another shard owns, so it is not urgent.
   */
  private long ownThrough;

  /** {@code changed} is run on the gate's loop whenever a lane falls idle. */
  public Saga(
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
    horizon = fences::position;
    loop = tools.engineWorker().home();
    inspections = new Inspections(tools, fences, receipts);
    progress = new Progress(tools, receipts, identity.store().shards());
    quarantine = new Quarantine(identity.store().kind());
    exceptions =
        new Exceptions(
            loop,
            receipts,
            tools.counts(),
            quarantine,
            stuck -> quarantine.excuse(halted ? Positions.NONE : stuck));
    newest = Lane.prompt(new Worker(loops.apply("verify-newest"), loop), Batches.NEWEST);
    backlog = Lane.patient(new Worker(loops.apply("verify-backlog"), loop));
    exceptional = Lane.patient(new Worker(loops.apply("verify-exceptions"), loop));
  }

  /** Compares the progress that came with the data to the authority's record of this node. */
  public void resume(Positions own, StartReply record) {
    Positions confirmed = Positions.from(record.getConfirmed());
    incarnation = record.getIncarnation();
    tools
        .counts()
        .resume(
            record, ProgressMark.OWNER.in(own) == ProgressMark.leftBy(identity, incarnation - 1));
    progress.resume(own);
    if (identity.store().kind() == StoreKind.EXTERNAL) {
      watchForLoss(own, record);
    }
    noteEra(record);
    taken = own.intersect(confirmed);
    Positions unfinished = Positions.from(record.getCustody().getRestoring().getRewound());
    quarantine.add(Quarantine.owed(record).plus(unfinished).minus(own));
    ownThrough = fences.position();
    takenAt = loop.nanos();
    if (quarantined()) {
      LOG.warn(
          "This node's data predates {} fences; it sweeps before it serves", quarantine().size());
    }
  }

  /**
   * An external store has no log to show that writes are missing. Data that went back shows it, and
   * so does data with no mark at all, since every first start leaves one.
   */
  private void watchForLoss(Positions own, StartReply record) {
    Runnable mark =
        () -> {
          if (own.isEmpty() && ProgressMark.OWNER.in(progress.positions()) == 0) {
            progress.markOwner(ProgressMark.leftBy(identity, 0), () -> {});
          }
        };
    if (record.getCustody().hasRestoring()
        || (own.isEmpty() && incarnation > 1)
        || tools.engine().asRemote().filter(RemoteEngine::mayHaveLostRows).isPresent()) {
      receipts.observe(Observation.newBuilder().setLossAccepted(true), mark);
    } else {
      mark.run();
    }
  }

  /** Takes only the fences up to a position. */
  public void limit(LongSupplier position) {
    horizon = position;
  }

  /** The same, and only in turn with other sagas. */
  public void limit(LongSupplier position, PassPace shared, long joinedAt) {
    hosted = true;
    horizon = position;
    batches = new Batches.InTurn(shared, joinedAt, changed);
  }

  /** Says that a scan found no row at all in the store, before the gate had admitted anything. */
  public void beganEmpty() {
    beganEmpty = true;
  }

  /** Verifies again what a recovered authority has forgotten, as a restart would. */
  public void rejoin(StartReply record, Incarnation self) {
    Positions confirmed = Positions.from(record.getConfirmed());
    taken = taken.minus(progress.positions().minus(confirmed));
    progress.keepThrough(fences.position());
    quarantine.add(Quarantine.owed(record).minus(progress.positions()));
    incarnation = self.getNumber();
    receipts.speakAs(self, confirmed);
    inspections.rejoin();
    noteEra(record);
  }

  private void noteEra(StartReply record) {
    if (inspections.reminders().supported()) {
      progress.noteEra(record);
    }
  }

  /**
   * Keeps these lapsed erasures from being confirmed until {@link #redo}. If a restore has also
   * undone the sweep of one, it is still swept before the node serves.
   */
  public void hold(Positions positions) {
    loop.checkOnLoop();
    progress.hold(positions);
    quarantine.add(positions.minus(progress.positions()));
    taken = taken.plus(positions.minus(quarantine()));
  }

  /** Sweeps, verifies and confirms again erasures whose confirmation was withdrawn. */
  public void redo(Positions positions) {
    loop.checkOnLoop();
    progress.release(positions);
    taken = taken.minus(positions);
    ownThrough = fences.position();
  }

  /** Begins no pass while a fault stops sweeps. What a fault has failed is retried when it ends. */
  public void noteFaults(List<StoreFault> faults) {
    boolean wasFaulty = faulty;
    faulty = !StoreFaults.stopping(faults).isEmpty();
    halted = !StoreFaults.stoppingSweeps(faults).isEmpty();
    if (wasFaulty && !faulty) {
      exceptions.hurry();
    }
  }

  /**
   * Forgets that these positions were ever verified, on disk too, so that a later backup does not
   * claim them. Run the result once the authority has committed the withdrawal. They are swept
   * again after that, when the lanes are idle.
   */
  public Runnable distrust(Positions positions) {
    loop.checkOnLoop();
    return positions.isEmpty() ? () -> {} : progress.distrust(positions);
  }

  /**
   * Puts the distrusted erasures back in the work queue once that is safe. Returns false while some
   * must still wait.
   */
  private boolean retake() {
    if (!progress.trusted()
        && !progress.withdrawing()
        && !exceptions.withdrawing()
        && !newest.busy
        && !backlog.busy
        && !exceptional.busy) {
      Positions distrusted = progress.trustAgain();
      Positions inHand = exceptions.positions().plus(progress.held().minus(quarantine()));
      taken = taken.minus(distrusted.minus(inHand));
      ownThrough = fences.position();
    }
    return progress.trusted();
  }

  /**
   * Lets an external store leave quarantine without these sweeps, since its own fence hides their
   * rows. Their confirmations must have been withdrawn first. It does nothing for a built-in store,
   * which can be reseeded instead.
   */
  public void excuse(Positions positions) {
    quarantine.excuse(positions);
  }

  /** Says whether a repair is new to this data. If so, the caller must distrust everything. */
  public boolean noteRepair(long atMs) {
    return progress.noteRepair(atMs);
  }

  public Positions quarantine() {
    return quarantine.positions();
  }

  /** Every position that is confirmed, or that a pass under way could confirm. */
  public Positions everTaken() {
    return taken.plus(ProgressMark.withoutAny(progress.positions())).plus(receipts.confirmed());
  }

  public Inspections inspections() {
    return inspections;
  }

  /** Looks at fences that have just been appended. */
  public void fetched(List<Fence> fresh) {
    if (fresh.stream().anyMatch(fence -> identity.owns(fence.getSubject()))) {
      ownThrough = fences.position();
    }
  }

  public boolean quarantined() {
    return !quarantine().isEmpty();
  }

  /** Fence log entries that this node has yet to deal with. */
  public long backlog() {
    return Positions.range(1, fences.position()).minus(progress.positions()).size();
  }

  public int exceptions() {
    return exceptions.size();
  }

  /** Gives each idle lane whatever is due. */
  public void advance(Directives directives) {
    loop.checkOnLoop();
    long stalledBefore = stalledBy;
    stalledBy = tools.surveyor().stalledBy();
    if (tools.budget().obey(directives, quarantined()) || stalledBy != stalledBefore) {
      exceptions.hurry();
    }
    inspections.obey(directives);
    tools.newerRows().obey(directives);
    receipts.flushProgress();
    progress.markEra();
    boolean waits = tools.budget().paused() || tools.counts().awaitsOpening();
    if (halted || !retake() || receipts.congested() || (waits && !quarantined())) {
      return;
    }
    if (beganEmpty) {
      beganEmpty = false;
      takeWhatNoRowPredates();
    }
    boolean takeAll = hosted || quarantined() || loop.nanos() - takenAt >= GATHER_NANOS;
    if (taken.watermark() < (takeAll ? fences.position() : ownThrough)) {
      if (!newest.busy && isTimeForNewest()) {
        takeIfIdle(newest, () -> batches.forNewest(todo(), taken));
      }
      takeIfIdle(backlog, () -> batches.forBacklog(todo(), inspections::batch));
    }
    if (!exceptional.busy) {
      retryExceptions();
    }
    if (progress.ridersDue()) {
      save(List.of(), Inspections.Result.NONE, () -> {});
    }
  }

  /**
   * Sweeps no more, and runs {@code then} once the authority has every count, so that the next
   * incarnation can go on from them if it starts on the same data.
   */
  public void stop(Runnable then) {
    loop.checkOnLoop();
    tools.budget().halt();
    if (!tools.counts().allReported() || !receipts.fitsOneReceipt()) {
      receipts.flush();
      loop.schedule(WHILE_STOPPING, () -> stop(then));
      return;
    }
    CleanStop stop = CleanStop.newBuilder().setCountedFrom(tools.counts().countedFrom()).build();
    progress.markOwner(
        ProgressMark.leftBy(identity, incarnation),
        () -> receipts.observe(Observation.newBuilder().setStopped(stop), then));
  }

  /**
   * The positions that no lane has taken yet. While sweeps are paused, only those that the
   * quarantine waits for.
   */
  private Positions todo() {
    Positions todo = Positions.range(1, horizon.getAsLong()).minus(taken);
    return tools.budget().paused() ? todo.intersect(quarantine()) : todo;
  }

  /**
   * Confirms without a sweep the fences that the node held before it admitted anything. The store
   * began empty, so each of its rows was judged by those fences.
   */
  private void takeWhatNoRowPredates() {
    long through = Math.min(fences.position(), tools.drain().leastPosition());
    take(backlog, todo().intersect(Positions.range(1, through)), Positions.NONE);
    progress.hurryRiders();
  }

  /**
   * All nodes hear of an erasure at once, and their syncs together would hold up every write on a
   * disk that they share. So a node that takes writes waits for its own beat.
   */
  private boolean isTimeForNewest() {
    boolean many = fences.position() - taken.watermark() > MOST_AWAITING_BEAT;
    if (hosted || many || beatHasCome || quarantined() || tools.budget().idle()) {
      beatHasCome = false;
      return true;
    }
    if (!awaitsBeat) {
      awaitsBeat = true;
      loop.onNextBeat(
          BEAT,
          () -> {
            awaitsBeat = false;
            beatHasCome = true;
            changed.run();
          });
    }
    return false;
  }

  private void takeIfIdle(Lane lane, Supplier<Positions> batch) {
    Positions next = lane.busy ? Positions.NONE : batch.get();
    if (!next.isEmpty()) {
      take(lane, next);
    }
  }

  private void retryExceptions() {
    Positions parked = exceptions.takeParked();
    if (!parked.isEmpty()) {
      read(exceptional, parked, due -> run(exceptional, Exceptions.unparked(due), Positions.NONE));
    } else if (exceptions.anyDue()) {
      run(exceptional, exceptions.takeDue(), Positions.NONE);
    }
  }

  private void take(Lane lane, Positions positions) {
    take(lane, positions, positions);
  }

  private void take(Lane lane, Positions positions, Positions toSweep) {
    taken = taken.plus(positions);
    takenAt = taken.watermark() < fences.position() ? takenAt : loop.nanos();
    read(lane, toSweep, sweeps -> run(lane, sweeps, positions.minus(Sweep.positionsOf(sweeps))));
  }

  private void read(Lane lane, Positions positions, Consumer<List<Sweep>> then) {
    lane.busy = true;
    lane.worker.call(
        () -> ownErasures(positions),
        then,
        error -> {
          throw new IllegalStateException("Cannot read or sync the fence log", error);
        });
  }

  /**
   * Finds this node's erasures among the positions. It syncs the node's fence log first, so that a
   * tombstone that was acted on survives even the loss of the authority.
   */
  private List<Sweep> ownErasures(Positions positions) {
    fences.syncThrough(fences.position());
    return Sweep.owedBy(identity, fences, positions);
  }

  /**
   * Runs a pass on a lane. The positions that need no sweep join the progress only when the pass
   * ends, with the sweeps that lie between them. Alone they would make thousands of ranges, each a
   * record on the authority.
   */
  private void run(Lane lane, List<Sweep> sweeps, Positions nothingToDo) {
    lane.busy = true;
    Runnable idle =
        () -> {
          lane.busy = false;
          if (lane.equals(backlog)) {
            batches.backlogIdle();
          } else if (lane.equals(newest)) {
            batches.newestIdle();
          }
          changed.run();
        };
    Consumer<Inspections.Result> settle =
        found -> {
          progress.addRiders(nothingToDo);
          quarantine.release(nothingToDo);
          settle(sweeps, found, idle);
        };
    if (sweeps.isEmpty()) {
      settle.accept(Inspections.Result.NONE);
    } else {
      Runnable inspect =
          () -> inspections.inspect(sweeps, lane.worker, progress.positions(), settle);
      new SweepPass(tools, receipts, lane.worker, sweeps, progress::positions, inspect)
          .start(lane.patience);
    }
  }

  private void settle(List<Sweep> sweeps, Inspections.Result found, Runnable then) {
    loop.checkOnLoop();
    exceptions.retryLater(sweeps.stream().filter(sweep -> !sweep.verifiable()).toList());
    List<Sweep> verified = sweeps.stream().filter(Sweep::verifiable).toList();
    if (verified.isEmpty()) {
      found.report(then);
    } else {
      save(verified, found, then);
    }
  }

  private void save(List<Sweep> verified, Inspections.Result found, Runnable then) {
    Positions swept = Sweep.positionsOf(verified);
    progress.save(
        swept,
        () ->
            found.report(
                () -> {
                  // The quarantine ends only after the report, since the restore may have brought
                  // back kept rows that the authority must hear of.
                  quarantine.release(swept);
                  receipts.flush();
                  then.run();
                }),
        error -> {
          verified.forEach(sweep -> sweep.error = "Progress could not be saved: " + error);
          exceptions.retryLater(verified);
          then.run();
        });
  }
}
