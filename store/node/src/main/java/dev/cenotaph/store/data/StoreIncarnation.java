package dev.cenotaph.store.data;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.log.JobIds;
import dev.cenotaph.store.replication.Applier;
import dev.cenotaph.store.replication.OpenData;
import dev.cenotaph.store.replication.Replayer;
import dev.cenotaph.store.split.Portion;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One opening of the data folder: its engine, and the incarnation that answers for it. Replacing
 * the data takes a new incarnation, because the authority must hear that its progress was rewound.
 */
public final class StoreIncarnation implements OpenData, Closeable {
  private static final long JOURNAL_BYTES = 32 << 20;

  /** A checkpoint takes over ten syncs, so on a crowded node one of so few records waits longer. */
  private static final long FEW_RECORDS = 10_000;

  private static final int INTERVALS_FOR_FEW = 4;
  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(20);

  /** The disk's budget is lifted once records have waited this long for the engine. */
  private static final Duration LONGEST_STANDSTILL = Duration.ofMillis(400);

  /** And once a start would replay the records of this many checkpoints. */
  private static final int MOST_CHECKPOINTS_OWED = 3;

  private final DiskBudget disk = DiskBudget.node();
  private final DiskBudget.Debt debt;
  private final CopyContext context;
  private final JournaledEngine engine;
  private final ThreadLoop engineLoop = new ThreadLoop("engine");
  private final Readers readers = new Readers();
  private final Map<Long, CompletableFuture<?>> reading = new ConcurrentHashMap<>();
  private final AtomicLong readCount = new AtomicLong();
  private final @Nullable JobDispatch jobs;
  private final Applier applier;
  private final Fencing fencing;
  private final Replayer replayer;
  private final IncarnationPurger purger;
  private final InboundFiles inbound;

  private volatile int heldModulus;
  private volatile long epochId;
  private volatile boolean opened;
  private volatile boolean closed;
  private volatile long checkpointNanos = System.nanoTime();
  private volatile double dueShare = drawDueShare();

  public StoreIncarnation(CopyContext context, InboundFiles inbound) throws IOException {
    this.context = context;
    this.inbound = inbound;
    engine = context.openEngine();
    engine.onFailedSweep(context.damage()::suspect);
    RowEngine rows = engine.rows();
    LogMarker marker = engine.marker();
    epochId = marker.logId();

    heldModulus = context.heldModulus();
    jobs = rows instanceof JobQueue queue ? new JobDispatch(queue, engineLoop, this::gated) : null;
    applier =
        new Applier(
            engine::apply, engineLoop, marker.offset(), jobs == null ? () -> {} : jobs::offer);
    Layout layout = context.layout();
    purger = new IncarnationPurger(this, engine, inbound, context);
    var custody = new Custody(engine.rawScan(), purger, context.backups(), context::alerts);
    fencing =
        context
            .fencing()
            .start(
                context.holding(heldModulus),
                new LiveParticipant.Store(
                    engine,
                    rows.verifier(),
                    engineLoop,
                    new NodeFences(context.config()).folder(),
                    layout.auditSpool(),
                    custody,
                    DiskId.of(layout)));
    fencing.authorityTime().thenAccept(context.backups()::heardTime);
    replayer = new Replayer(fencing.gate(), applier, context.counts(), marker.offset());
    debt = disk.owe(() -> (double) applier.standstill().toNanos() / LONGEST_STANDSTILL.toNanos());
    disk.enforce();
  }

  private double replayOwed() {
    double checkpoints =
        (double) (applier.offset() - checkpointOffset()) / context.tuning().checkpointRecords();
    return (checkpoints - 1) / (MOST_CHECKPOINTS_OWED - 1);
  }

  public Fencing fencing() {
    return fencing;
  }

  /** See {@link dev.cenotaph.participant.Identity#heldModulus}. */
  public int heldModulus() {
    return heldModulus;
  }

  /** Rids the data and the log of other shards' rows. It blocks, perhaps for hours. */
  public void keepOnly(Portion portion, Throttle pace) throws IOException {
    purger.dropOthers(portion, engineLoop, pace);
    heldModulus = portion.modulus();
  }

  /**
   * Fills a new data folder with the rows, and gives it this marker. A split's writes or a repair
   * wait for that, and so for any checkpoint or backup that is under way.
   */
  public void snapshot(Path folder, LogMarker marker) throws IOException {
    try (var unused = disk.hurry()) {
      synchronized (this) {
        if (closed) {
          throw new CancellationException("The node is closing its data");
        }
        engine.snapshot(folder, marker);
      }
    }
  }

  /** See {@link JobQueue#subjectsOf}. */
  public CompletableFuture<Map<Long, String>> subjectsOfJobs(List<Long> offsets) {
    JobQueue queue = (JobQueue) engine.rows();
    return untilClosed(
        CompletableFuture.supplyAsync(() -> Io.call(() -> queue.subjectsOf(offsets)), engineLoop));
  }

  public Applier applier() {
    return applier;
  }

  @Override
  public Replayer replayer() {
    return replayer;
  }

  @Override
  public void open() {
    opened = true;
    fencing.open();
  }

  @Override
  public boolean opened() {
    return opened;
  }

  @Override
  public void requireRoom() throws IOException {
    Path full = context.room().full(context.layout());
    if (full != null) {
      throw new IOException("The disk of " + full + " is nearly full. Free some space");
    }
  }

  /** Why the gate is shut, or null if the node serves. */
  public @Nullable String notServing() {
    if (closed) {
      return "It is replacing its data";
    }
    Condition condition = fencing.condition();
    return switch (condition) {
      case SERVING -> fencing.cutOff() ? StoreStatus.CUT_OFF : null;
      case STARTING -> opened ? StoreStatus.AWAITING_AUTHORITY : "Its data is catching up";
      case MISCONFIGURED -> fencing.misconfiguration();
      default -> "It is " + Ascii.toLowerCase(condition.name());
    };
  }

  /**
   * The query runs once both the gate and {@code leads} allow it. It has left the gate by then, so
   * no sweep waits for it. None needs to, since it adds no row, and its filter hides each subject
   * from the moment that the node learns of the erasure.
   */
  public <T> CompletableFuture<T> read(
      CompletableFuture<Void> leads, Store.Query<T> query, BooleanSupplier wanted) {
    return untilClosed(
        pass(leads)
            .thenCompose(
                filter ->
                    applier
                        .caughtUp()
                        .thenCompose(
                            ready ->
                                readers.submit(budget -> run(query, filter, budget), wanted))));
  }

  private <T> T run(Store.Query<T> query, ReadFilter filter, WorkBudget budget) throws IOException {
    try {
      return query.run(engine.rows(), narrow(filter), budget);
    } catch (IOException | UncheckedIOException e) {
      context.damage().suspect();
      throw e;
    }
  }

  /** Reads all the rows if something has hinted at damage. On the upkeep thread. */
  public void checkIfDue() throws IOException {
    if (engine.rows().metDamage()) {
      context.damage().suspect();
    }
    if (context.damage().readingIsDue()) {
      damage();
    }
  }

  /** Completes once both the gate and {@code leads} allow a call. It waits for no reader. */
  public CompletableFuture<ReadFilter> pass(CompletableFuture<Void> leads) {
    return behindGate(leads, CompletableFuture::completedFuture)
        .thenCompose(filter -> leads.thenApply(confirmed -> filter));
  }

  /** {@code leads} is asked afresh before each hand-out. */
  public CompletableFuture<List<StoredRow>> take(
      Supplier<CompletableFuture<Void>> leads,
      int max,
      Duration visibility,
      Duration wait,
      BooleanSupplier hasRoom) {
    return jobs == null
        ? CompletableFuture.failedFuture(new IllegalArgumentException("This store is no queue"))
        : jobs.take(leads, max, visibility, wait, hasRoom);
  }

  /** Runs work on the engine loop, inside the gate, so that a sweep waits for it. */
  private <T> CompletableFuture<T> gated(
      CompletableFuture<Void> leads, Function<ReadFilter, T> work) {
    return untilClosed(
        behindGate(
            leads,
            filter ->
                leads
                    .thenCompose(confirmed -> applier.caughtUp())
                    .thenApplyAsync(ready -> work.apply(narrow(filter)), engineLoop)));
  }

  private ReadFilter narrow(ReadFilter filter) {
    return context.ownership().portion().narrow(filter);
  }

  private <T> CompletableFuture<T> behindGate(
      CompletableFuture<Void> leads, Function<ReadFilter, CompletionStage<T>> work) {
    return leads.isCompletedExceptionally()
        ? leads.thenCompose(never -> new CompletableFuture<>())
        : fencing.gate().read(work);
  }

  /** Makes sure that a call ends, even if the thread that was to run it has stopped. */
  private <T> CompletableFuture<T> untilClosed(CompletableFuture<T> result) {
    long id = readCount.incrementAndGet();
    reading.put(id, result);
    result.whenComplete((value, error) -> reading.remove(id));
    if (closed) {
      abandon(result);
    }
    return result;
  }

  private static void abandon(CompletableFuture<?> read) {
    read.completeExceptionally(Readers.closing());
  }

  @Override
  public long epochId() {
    return epochId;
  }

  /** How much of which log the engine holds. */
  public LogMarker applied() {
    return new LogMarker(epochId, applier.offset());
  }

  /** A copy of what the engine remembers of the writes that it has applied. */
  public StoredWrites storedWrites() {
    return engine.storedWrites();
  }

  /** Has a queue hand out its jobs afresh, under these ids, each time the copy begins to lead. */
  public void handOutJobs(JobIds ids, DeadLetterLog deadLetters) {
    if (jobs != null) {
      jobs.lead(ids::idOf, deadLetters);
    }
  }

  @Override
  public void follow(long nextEpochId) {
    try (var unused = nextEpochId == epochId ? null : disk.hurry()) {
      takeEpoch(nextEpochId);
    }
  }

  private synchronized void takeEpoch(long nextEpochId) {
    if (nextEpochId != epochId) {
      epochId = nextEpochId;
      checkpoint();
    }
  }

  @Override
  public void followOn(long nextEpochId) {
    try {
      epochId = nextEpochId;
      engine.relabel(nextEpochId);
    } catch (IOException e) {
      Fatal.halt("Cannot record the log's epoch", e);
    }
  }

  @Override
  public long checkpointOffset() {
    return engine.marker().offset();
  }

  /** Copies that start together, or count the same records, would otherwise all flush at once. */
  private static double drawDueShare() {
    return ThreadLocalRandom.current().nextDouble(0.7, 1);
  }

  /** Takes a checkpoint if a restart would otherwise have much to redo. */
  public void checkpointIfDue() {
    Tuning tuning = context.tuning();
    long records = applier.offset() - checkpointOffset();
    int intervals = records < FEW_RECORDS && fencing.crowded() ? INTERVALS_FOR_FEW : 1;
    boolean old =
        System.nanoTime() - checkpointNanos
            >= dueShare * intervals * tuning.checkpointInterval().toNanos();
    if (records >= dueShare * tuning.checkpointRecords()
        || engine.journalBytes() >= JOURNAL_BYTES
        || (old && (records > 0 || engine.hasSweepsToRedo()))) {
      checkpoint();
    }
  }

  @Override
  public synchronized void checkpoint() {
    try (var unused = disk.dueIn(Backups.LONGEST_FLUSH);
        var unusedToo = disk.owe(this::replayOwed)) {
      engine.checkpoint(applier.offset(), this::epochId);
      checkpointNanos = System.nanoTime();
      dueShare = drawDueShare();
    } catch (IOException e) {
      Fatal.halt("Cannot take a checkpoint", e);
    }
  }

  /** On the upkeep thread. Data that has not caught up must not displace a good backup. */
  public Backup backup() throws IOException {
    if (!opened) {
      throw new GateClosedException(
          GateClosedException.Kind.QUARANTINED, "The node's data has not caught up");
    }
    return backupAsItIs();
  }

  /** Waits until the engine has another copy's log up to here, or throws if that takes long. */
  public void awaitApplied(long offset) {
    long deadline = System.nanoTime() + CATCH_UP_PATIENCE.toNanos();
    while (opened && applier.offset() < offset) {
      if (System.nanoTime() - deadline > 0) {
        throw new GateClosedException(
            GateClosedException.Kind.OVERLOADED,
            "This copy is far behind its primary. Ask again, or back up the primary");
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** On the upkeep thread, for data that is known to be worth keeping though it may not serve. */
  public Backup backupAsItIs() throws IOException {
    requireOpen();
    // A backup holds every write that was acknowledged before it was asked for.
    applier.caughtUp().join();
    // Until a split's cutting ends, a child can be filled from its parent again.
    boolean mendable =
        inbound.holdEveryRow() || context.ownership().portion().split() == SplitPhase.CUTTING;
    return context.backUp(engine, this::applied, mendable);
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("The node is replacing its data");
    }
  }

  /** Reads all the rows, and says how they are damaged, if they are. On the upkeep thread. */
  public @Nullable String damage() throws IOException {
    requireOpen();
    return context.damage().read(engine.rows());
  }

  /** As {@link #damage}, for another thread. Damage that was just found needs no new reading. */
  public @Nullable String awaitDamage() {
    if (!context.damage().isFresh()) {
      CompletableFuture.runAsync(() -> Io.run(this::damage), context.upkeep()).join();
    }
    return context.damage().found();
  }

  /** On the upkeep thread, for data that is about to be given up. */
  public Backup setAside() throws IOException {
    applier.caughtUp().join();
    return context.backups().takeAside(engine, applied());
  }

  /** Checkpoints every acknowledged write. Whatever feeds the replayer must have stopped. */
  @Override
  public void close() throws IOException {
    try (debt;
        var unused = disk.hurry()) {
      stop();
    }
  }

  private void stop() throws IOException {
    closed = true;
    fencing.close();
    purger.stop();
    applier.caughtUp().join();
    engineLoop.close();
    readers.close();
    reading.values().forEach(StoreIncarnation::abandon);
    if (jobs != null) {
      jobs.abandon(StoreIncarnation::abandon);
    }
    checkpoint();
    engine.close();
  }
}
