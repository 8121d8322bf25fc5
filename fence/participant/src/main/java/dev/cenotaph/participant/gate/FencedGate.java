package dev.cenotaph.participant.gate;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.GateClosedException.Kind;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.participant.audit.AuditShipper;
import dev.cenotaph.participant.barrier.Barrier;
import dev.cenotaph.participant.barrier.BarrierPacer;
import dev.cenotaph.participant.barrier.HeldLease;
import dev.cenotaph.protocol.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The gate's waiting room. It holds each request, within a memory budget, until a barrier sent
 * after its arrival has passed or a lease covers it, and then gives it to {@link Admission}.
 *
 * <p>While the {@link Backlog} is full, writes are held back in order after their barrier. Reads
 * and replays pass them. Nothing is judged or logged for a write that cannot wait so long.
 */
public final class FencedGate implements Gate {
  /** Roughly what the objects around a read occupy. */
  private static final long READ_BYTES = 16 << 10;

  // Heartbeats share the gate's thread, so a long queue passes in turns of a few milliseconds.
  private static final long BYTES_PER_TURN = 4 << 20;
  private static final int REQUESTS_PER_TURN = 1024;

  private static final Duration LOOK_FOR_ROOM = Duration.ofMillis(4);

  private static final String OVERLOADED =
      "Writes are arriving faster than the store can take them";
  private static final String TOO_LATE = "The caller's deadline passed while the write waited";
  private static final String STOPPED = "The node is stopping or opening its store again";

  /** What the gate needs of the node around it. */
  public interface Node {
    /** Any thread may ask. */
    Condition condition();

    /** Any thread may ask. */
    boolean spoolFull();

    Barrier barrier();

    HeldLease lease();

    GateMemory memory();
  }

  private abstract static class Request {
    final long bytes;
    long round;
    long arrivedAt;

    Request(long bytes) {
      this.bytes = bytes;
    }

    abstract void pass();

    /** The deadline has run out. */
    abstract void expire();

    /** The gate has closed, so it will never be judged. */
    abstract void drop();
  }

  private record Replay(long round, long fencePosition, Runnable pass) {}

  private final Loop loop;
  private final Settings settings;
  private final Admission admission;
  private final Node node;
  private final BarrierPacer pacer;
  private final GateMemory memory;
  private final AtomicLong heldBytes;
  private final Queue<Request> arrivals = new ConcurrentLinkedQueue<>();

  // Each flag is set by the first write or read to arrive, and cleared when the next round leaves.
  // That wakes the loop once a round, and not once a request.
  private final AtomicBoolean writeAsked = new AtomicBoolean();
  private final AtomicBoolean readAsked = new AtomicBoolean();

  private final Deque<Request> waiting = new ArrayDeque<>();
  private final Deque<Replay> replays = new ArrayDeque<>();
  private final Backlog backlog;
  private final Deque<WriteRequest<?>> heldBack = new ArrayDeque<>();
  private boolean looksForRoom;
  private boolean releasesNextTurn;
  private volatile boolean stopped;

  public FencedGate(
      Loop loop, Settings settings, Admission admission, BarrierPacer pacer, Node node) {
    this.loop = loop;
    this.settings = settings;
    this.admission = admission;
    this.node = node;
    this.pacer = pacer;
    memory = node.memory();
    heldBytes = memory.join();
    backlog = new Backlog(settings.memoryBytes(), loop.nanos());
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  /** A way in to this same waiting room for another store, whose writes are judged apart. */
  public Consumer<Writes<?>> judgedBy(Judge judge, AuditShipper audit) {
    Admission other = admission.with(judge, audit);
    return batch -> write(batch, other, other::flush);
  }

  @Override
  public <W extends Claim> void write(Writes<W> batch) {
    write(batch, admission, () -> {});
  }

  /** {@code judged} is run once the batch has its verdicts. */
  private <W extends Claim> void write(Writes<W> batch, Admission by, Runnable judged) {
    long bytes = batch.bytes() + (long) Limits.WRITE_OVERHEAD_BYTES * batch.writes().size();
    if (node.spoolFull()) {
      batch.turnAway(batch.writes(), "The node's audit spool is full");
    } else if (!reserve(bytes)) {
      batch.turnAway(batch.writes(), "The node has too many requests waiting");
    } else {
      arrive(new WriteRequest<>(batch, bytes, by, judged));
    }
  }

  @Override
  public <T> CompletableFuture<T> read(Function<ReadFilter, CompletionStage<T>> work) {
    Condition condition = node.condition();
    if (condition != Condition.SERVING && condition != Condition.STARTING) {
      Kind kind = condition == Condition.QUARANTINED ? Kind.QUARANTINED : Kind.UNVERIFIED;
      return closed(kind, "The node does not serve: it is " + condition);
    }
    if (!reserve(READ_BYTES)) {
      return closed(Kind.OVERLOADED, "The node has too many requests waiting");
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    arrive(new ReadRequest<>(work, result));
    return result;
  }

  @Override
  public <W extends Claim> CompletableFuture<Void> replay(
      List<W> records, long fencePosition, Function<List<W>, CompletionStage<?>> apply) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable pass = () -> forward(admission.replay(records, apply).thenRun(() -> {}), result);
    loop.execute(
        () -> {
          replays.add(new Replay(node.barrier().nextRound(), fencePosition, pass));
          seekPassage(loop.nanos());
        });
    return result;
  }

  /** Assigns all that has arrived to the round that is about to be sent, and counts it. */
  public int roundStarting() {
    writeAsked.set(false);
    readAsked.set(false);
    int before = waiting.size();
    pacer.roundStarting(collect());
    return waiting.size() - before;
  }

  /** Lets through whatever the barrier, the lease and the node's condition now allow. */
  public void release() {
    release(node.lease().covers());
  }

  private void seekPassage(long wantedAt) {
    if (node.condition() == Condition.SERVING && node.lease().covers()) {
      roundStarting();
      // The lease is checked again, because the first check does not cover requests that arrived
      // after it.
      if (node.lease().covers()) {
        release(true);
        return;
      }
    }
    node.barrier().requestAt(wantedAt);
  }

  private void release(boolean onLease) {
    loop.checkOnLoop();
    long passed = onLease ? Long.MAX_VALUE : node.barrier().passed();
    Condition condition = node.condition();
    long turnBytes = 0;
    while (condition == Condition.SERVING && !waiting.isEmpty() && waiting.peek().round <= passed) {
      if (turnBytes >= BYTES_PER_TURN) {
        releaseInNextTurn();
        break;
      }
      turnBytes += Math.max(waiting.element().bytes, BYTES_PER_TURN / REQUESTS_PER_TURN);
      waiting.remove().pass();
    }
    // A replayed record also waits for the fences that it was first judged by. A primary may have
    // seen a reopening before a majority had, and without that fence its replica would drop the
    // subject's new rows.
    while (condition != Condition.DIVERGED
        && !replays.isEmpty()
        && replays.peek().round <= passed
        && replays.peek().fencePosition <= admission.position()) {
      replays.remove().pass.run();
    }
    admission.flush();
  }

  /** A timer lets the thread read its sockets first, which a plain task would not. */
  private void releaseInNextTurn() {
    if (!releasesNextTurn) {
      releasesNextTurn = true;
      loop.schedule(
          Duration.ZERO,
          () -> {
            releasesNextTurn = false;
            release();
          });
    }
  }

  public void expireTimedOut() {
    backlog.followPace(loop.nanos());
    collect();
    long cutoff = loop.nanos() - settings.deadline().toNanos();
    while (!waiting.isEmpty() && waiting.peek().arrivedAt - cutoff <= 0) {
      waiting.remove().expire();
    }
    while (!heldBack.isEmpty() && heldBack.peek().arrivedAt - cutoff <= 0) {
      heldBack.remove().turnAway(OVERLOADED);
    }
    admission.flush();
  }

  /**
   * Turns away every write and read that has no answer, and all that come later. Call it only once
   * the loop has stopped.
   */
  public void stop() {
    stopped = true;
    memory.leave(heldBytes);
    dropAll(heldBack);
    dropAll(waiting);
    dropAll(arrivals);
    admission.dropUnrecorded();
  }

  private static void dropAll(Queue<? extends Request> requests) {
    for (Request request; (request = requests.poll()) != null; ) {
      request.drop();
    }
  }

  /** Returns how many of the arrivals were batches of writes. */
  private int collect() {
    loop.checkOnLoop();
    int writes = 0;
    for (Request request; (request = arrivals.poll()) != null; ) {
      request.round = node.barrier().nextRound();
      waiting.add(request);
      writes += request instanceof WriteRequest ? 1 : 0;
    }
    return writes;
  }

  /**
   * Takes memory from the budget. An empty gate accepts a request of any size, which could
   * otherwise never pass.
   */
  private boolean reserve(long bytes) {
    long before = heldBytes.getAndAdd(bytes);
    if (before > 0 && (before + bytes > settings.memoryBytes() || !memory.allows(before + bytes))) {
      heldBytes.addAndGet(-bytes);
      return false;
    }
    return true;
  }

  private void arrive(Request request) {
    boolean write = request instanceof WriteRequest;
    request.arrivedAt = loop.nanos();
    arrivals.add(request);
    if (stopped) {
      dropAll(arrivals);
      return;
    }
    AtomicBoolean asked = write ? writeAsked : readAsked;
    // A read shares any round that a write has already asked for.
    if (!writeAsked.get() && !asked.get() && asked.compareAndSet(false, true)) {
      loop.execute(() -> seekPassage(pacer.wantedAt(write)));
    }
  }

  private void lookForRoomSoon() {
    if (!looksForRoom && !heldBack.isEmpty()) {
      looksForRoom = true;
      loop.schedule(LOOK_FOR_ROOM, this::lookForRoom);
    }
  }

  private void lookForRoom() {
    looksForRoom = false;
    while (!heldBack.isEmpty() && backlog.hasRoom() && node.condition() == Condition.SERVING) {
      heldBack.remove().judge();
    }
    admission.flush();
    lookForRoomSoon();
  }

  private final class WriteRequest<W extends Claim> extends Request {
    private final Writes<W> batch;
    private final Admission by;
    private final Runnable judged;
    private volatile boolean isAnswered;

    WriteRequest(Writes<W> batch, long bytes, Admission by, Runnable judged) {
      super(bytes);
      this.batch = batch;
      this.by = by;
      this.judged = judged;
    }

    @Override
    void pass() {
      if (heldBack.isEmpty() && backlog.hasRoom()) {
        judge();
      } else {
        heldBack.add(this);
        lookForRoomSoon();
      }
    }

    void judge() {
      if (isGivenUp()) {
        turnAway(TOO_LATE);
        return;
      }
      backlog.admitted(bytes);
      Admission.Judged verdicts = by.write(batch, this::answered);
      judged.run();
      verdicts
          .stored()
          .whenComplete(
              (ignored, error) -> {
                answered();
                backlog.settled(bytes);
                releaseAfter(verdicts.refused(), bytes);
              });
    }

    @Override
    void expire() {
      if (isGivenUp()) {
        turnAway(TOO_LATE);
      } else {
        releaseAfter(by.refuseUnverified(batch), bytes);
        judged.run();
      }
    }

    @Override
    void drop() {
      turnAway(STOPPED);
    }

    private void answered() {
      if (!isAnswered) {
        isAnswered = true;
        backlog.answered(bytes);
      }
    }

    private boolean isGivenUp() {
      return loop.nanos() - arrivedAt > batch.timeout().toNanos();
    }

    private void turnAway(String why) {
      heldBytes.addAndGet(-bytes);
      batch.turnAway(batch.writes(), why);
    }
  }

  private final class ReadRequest<T> extends Request {
    private final Function<ReadFilter, CompletionStage<T>> work;
    private final CompletableFuture<T> result;

    ReadRequest(Function<ReadFilter, CompletionStage<T>> work, CompletableFuture<T> result) {
      super(READ_BYTES);
      this.work = work;
      this.result = result;
    }

    @Override
    void pass() {
      answer(admission.read(work));
    }

    @Override
    void expire() {
      answer(closed(Kind.UNVERIFIED, "The node could not verify its fences"));
    }

    @Override
    void drop() {
      answer(closed(Kind.UNVERIFIED, STOPPED));
    }

    private void answer(CompletableFuture<T> outcome) {
      releaseAfter(forward(outcome, result), bytes);
    }
  }

  private void releaseAfter(CompletableFuture<?> settled, long bytes) {
    settled.whenComplete((ignored, error) -> heldBytes.addAndGet(-bytes));
  }

  private static <T> CompletableFuture<T> closed(Kind kind, String why) {
    return CompletableFuture.failedFuture(new GateClosedException(kind, why));
  }

  private static <T> CompletableFuture<T> forward(
      CompletableFuture<T> from, CompletableFuture<T> to) {
    return from.whenComplete(
        (value, error) -> {
          if (error == null) {
            to.complete(value);
          } else {
            to.completeExceptionally(error);
          }
        });
  }
}
