package dev.cenotaph.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.protocol.v1.WriteBatch;
import dev.cenotaph.protocol.v1.WriteReply;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Batches one shard's writes onto one stream to its primary.
 *
 * <p>When the stream breaks or the primary changes, a new stream first carries the unanswered
 * writes again, in order and with their ids, by which the shard stores each once. A node that does
 * not say that it will is sent nothing again. Only so many are unanswered at a time, so that a node
 * that is not ready, or has just taken over, is not flooded. None is waited for by itself, since it
 * may be a refusal whose audit is slow.
 *
 * <p>A write is handed to gRPC only when the stream is ready, so one that is still queued here is
 * known not to be stored. Callbacks run with no lock held.
 */
final class WriteStream {
  private static final int MAX_RESENT_WRITES = 8192;

  /** The first few after a failure only find out whether the node takes writes. */
  private static final int PROBE_WRITES = 16;

  private static final WriteBatch GREETING = WriteBatch.newBuilder().setGreeting(true).build();

  /** A shard that was split off this one, and its subjects. */
  private record Child(WriteStream writes, Predicate<String> serves) {}

  private final Route route;
  private final Budget budget;
  private final Consumer<Write> resending;
  private final FlushSchedule schedule;
  private final Ticker ticker;
  private final long deadlineNanos;
  private final PrimarySearch search;
  private final SentWrites sent = new SentWrites();
  private final WriteQueue queue;
  private final List<Child> children = new ArrayList<>(0);

  private Sender sender = Sendings.newSender();

  /** How far the shard said that its log went, with the last writes that it accepted. */
  private @Nullable LogMark confirmed;

  private @Nullable Call call;
  private long reopenAtNanos = System.nanoTime();
  private boolean probing;

  /** Once a node could not take a resend, each write that it accepts earns one more. */
  private int resendLimit = MAX_RESENT_WRITES;

  /** What went wrong last, for the writes that reach their deadline. */
  private @Nullable String trouble;

  private boolean crowded;
  private boolean closed;

  WriteStream(Route route, Budget budget, ClientOptions options, Consumer<Write> resending) {
    this.resending = resending;
    this.route = route;
    this.budget = budget;
    search = new PrimarySearch(route);
    schedule = new FlushSchedule(options.linger());
    ticker = new Ticker(search.node(), schedule, this::tick);
    queue = new WriteQueue(sent, options.linger());
    deadlineNanos = options.deadline().toNanos();
    route.listen(this::routeChanged);
  }

  /** Queues one subject's writes whose room in the budget has been acquired, to go in one batch. */
  void send(List<PendingWrite> together) {
    if (enqueue(together)) {
      return;
    }
    WriteStream child = childFor(together.get(0));
    if (child != null) {
      together.forEach(pending -> budget.passOn(pending, child.budget));
      child.send(together);
    } else {
      together.forEach(pending -> pending.ending(Outcomes.CLOSED));
      PendingWrite.deliver(together, budget);
    }
  }

  /**
   * Hands a new shard's writes to its stream, which has had none. Those that were sent keep their
   * sender and ids, because the new shard remembers what this one had stored.
   */
  void splitOff(WriteStream child, Predicate<String> serves) {
    Predicate<PendingWrite> taken =
        pending -> {
          boolean moves = serves.test(pending.write.subject());
          if (moves) {
            budget.passOn(pending, child.budget);
          }
          return moves;
        };
    synchronized (this) {
      drop();
      synchronized (child) {
        child.sender = sender;
        sent.splitOff(child.sent, taken);
        queue.splitOff(child.queue, taken);
      }
      children.add(new Child(child, serves));
    }
    resume();
    child.resume();
    child.ticker.wake();
  }

  /** A caller may have chosen this shard just before it was split. */
  private synchronized @Nullable WriteStream childFor(PendingWrite pending) {
    for (int i = 0; i < children.size(); i++) {
      if (children.get(i).serves.test(pending.write.subject())) {
        return children.get(i).writes;
      }
    }
    return null;
  }

  /** Ends overdue writes and sends lingering ones. Returns whether any write is left. */
  private boolean tick() {
    List<PendingWrite> ended = new ArrayList<>();
    boolean busy;
    Call opening;
    synchronized (this) {
      long now = System.nanoTime();
      long overdue = now - deadlineNanos;
      queue.expire(overdue, () -> new Outcome.Unreachable(why("is not taking writes")), ended);
      sent.expire(overdue, this::timedOut, ended);
      if (call != null && call.silentNanos(now) > Math.min(search.patienceNanos(), deadlineNanos)) {
        retryAfter(search.failed(Status.DEADLINE_EXCEEDED));
      }
      opening = advance(now, /* scheduled= */ true);
      busy = busy();
    }
    open(opening);
    PendingWrite.deliver(ended, budget);
    return busy;
  }

  /** Ends every write. */
  void close() {
    List<PendingWrite> ended = new ArrayList<>();
    synchronized (this) {
      closed = true;
      endAll(Outcomes.CLOSED, ended);
    }
    PendingWrite.deliver(ended, budget);
  }

  private void endAll(Outcome notStored, List<PendingWrite> ended) {
    long now = System.nanoTime();
    sent.expire(now, pending -> pending.givenUp(notStored), ended);
    queue.expire(now, () -> notStored, ended);
  }

  /** For a node that has taken no notice of the present stream's writes, and never will. */
  private void endAllAsInvalid(String why, List<PendingWrite> ended) {
    sent.forEach(Sendings::notReceived);
    endAll(new Outcome.Invalid(why), ended);
  }

  private Outcome timedOut(PendingWrite pending) {
    String detail = why("did not answer in time");
    return pending.maybeStored() ? new Outcome.Unknown(detail) : new Outcome.Unreachable(detail);
  }

  private String why(String ifNothingFailed) {
    return route.explain(trouble != null ? trouble : search.node().node() + " " + ifNothingFailed);
  }

  /** A frozen primary says nothing, so its answers are not waited for once another is chosen. */
  private void routeChanged() {
    synchronized (this) {
      if (search.catchUp()) {
        drop();
        probing = false;
      }
      reopenAtNanos = System.nanoTime();
    }
    resume();
  }

  private void resume() {
    Call opening;
    synchronized (this) {
      opening = advance(System.nanoTime(), /* scheduled= */ false);
    }
    open(opening);
  }

  /** Ends the stream, and has another opened after the pause. */
  private void retryAfter(Duration pause) {
    drop();
    probing = true;
    reopenAtNanos = System.nanoTime() + pause.toNanos();
    search.node().after(pause, this::resume);
  }

  private void drop() {
    Call over = call;
    call = null;
    if (over != null) {
      sent.rewind();
      // The call may tell its listener at once, which must not happen under the lock.
      over.node.after(Duration.ZERO, over::cancel);
    }
  }

  private boolean enqueue(List<PendingWrite> together) {
    Call opening;
    synchronized (this) {
      if (closed || (!children.isEmpty() && childFor(together.get(0)) != null)) {
        return false;
      }
      for (int i = 0; i < together.size(); i++) {
        PendingWrite pending = together.get(i);
        pending.joins = i > 0;
        queue.add(pending, pending.joins);
      }
      opening = advance(together.get(0).queuedAtNanos, /* scheduled= */ false);
    }
    open(opening);
    ticker.wake();
    return true;
  }

  private boolean busy() {
    return !queue.isEmpty() || !sent.isEmpty();
  }

  /** Sends what is due, or returns a new call for the caller to open outside the lock. */
  private @Nullable Call advance(long nowNanos, boolean scheduled) {
    if (call != null) {
      flush(call, nowNanos, scheduled);
      return null;
    }
    if (!busy() || nowNanos - reopenAtNanos < 0) {
      return null;
    }
    search.catchUp();
    ticker.follow(search.node());
    call = new Call(search.node());
    return call;
  }

  private void open(@Nullable Call opening) {
    if (opening == null) {
      return;
    }
    opening.node.redial();
    opening.rpc.start(opening, new Metadata());
    opening.rpc.request(Integer.MAX_VALUE);
    opening.rpc.sendMessage(GREETING);
    boolean probed;
    synchronized (this) {
      opening.started = true;
      probed = probing;
      if (!opening.equals(call)) {
        opening.node.after(Duration.ZERO, opening::cancel);
      }
      flush(opening);
    }
    if (!probed) {
      // A takeover then needs no new connection, nor its TLS handshake.
      route.copies().forEach(copy -> Channels.connect(copy.channel()));
    }
  }

  private void flush(Call on) {
    flush(on, System.nanoTime(), /* scheduled= */ false);
  }

  private void flush(Call on, long nowNanos, boolean scheduled) {
    Rejection asked = on.restartAsked;
    if (asked != null) {
      // A restart vouches that the shard has none of the writes that are sent again.
      if (on.equals(call) && !sent.anyMaybeStored()) {
        sender = Sendings.restarted(sender, asked);
        retryAfter(Duration.ZERO);
      }
      return;
    }
    if (!on.equals(call) || !on.started || (!on.caughtUp && !resend(on, nowNanos))) {
      return;
    }
    while (on.equals(call)
        && queue.due(nowNanos, scheduled, crowded)
        && !queue.windowIsFull()
        && on.rpc.isReady()) {
      PackedBatch batch = queue.takeBatch();
      PendingWrite[] writes = batch.writes();
      transmit(on, sent.add(writes, nowNanos), writes, batch.packed(), nowNanos);
    }
  }

  /** Sends the next of the earlier streams' writes. Returns whether new writes may now follow. */
  private boolean resend(Call on, long nowNanos) {
    int limit = probing ? PROBE_WRITES : resendLimit;
    while (!on.caughtUp && on.unansweredResends < limit && on.rpc.isReady()) {
      SentWrites.Run run =
          sent.nextResend(limit - on.unansweredResends, WriteQueue.MAX_BATCH_BYTES);
      on.caughtUp = run == null;
      if (run != null) {
        on.unansweredResends += run.writes().size();
        PackedBatch batch = new PackedBatch(0);
        run.writes().forEach(batch::add);
        transmit(on, run.firstId(), batch.writes(), batch.packed(), nowNanos);
      }
    }
    return on.caughtUp;
  }

  private void transmit(
      Call on, long firstId, PendingWrite[] writes, ByteString packed, long nowNanos) {
    long leftNanos =
        deadlineNanos - (on.caughtUp ? 0 : sent.ageNanos(firstId + writes.length - 1, nowNanos));
    WriteBatch.Builder batch =
        WriteBatch.newBuilder()
            .setFirstId(firstId)
            .setShard(route.scope().shard())
            .setPacked(packed)
            .setExcess(budget.hasExcess(nowNanos))
            .setTimeoutMs(Ints.saturatedCast(Math.max(0, NANOSECONDS.toMillis(leftNanos)) + 1))
            .setSender(
                sender.toBuilder().setSettledBelow(sent.settledBelow()).setResent(!on.caughtUp));
    if (confirmed != null && !on.confirms) {
      batch.setConfirmed(confirmed);
    }
    for (PendingWrite pending : writes) {
      if (pending.sent()) {
        resending.accept(pending.write);
      }
    }
    on.expect(nowNanos);
    on.rpc.sendMessage(batch.build());
  }

  /** One gRPC call that carries the stream. Once it has been dropped, what it says is ignored. */
  private final class Call extends ClientCall.Listener<WriteReply> {
    private final Connection node;
    private final ClientCall<WriteBatch, WriteReply> rpc;
    private boolean started;
    private boolean everAnswered;
    private boolean confirms;
    private boolean expecting = true;
    private long expectingSinceNanos = System.nanoTime();

    /** Whether all of the earlier streams' writes have been sent again. */
    private boolean caughtUp;

    private int unansweredResends;

    /** Set once the node has forgotten the sender. The stream then only waits for its answers. */
    private @Nullable Rejection restartAsked;

    Call(Connection node) {
      this.node = node;
      rpc = node.channel().newCall(RowsGrpc.getWriteMethod(), CallOptions.DEFAULT);
    }

    void expect(long nowNanos) {
      if (!expecting) {
        expecting = true;
        expectingSinceNanos = nowNanos;
      }
    }

    long silentNanos(long nowNanos) {
      return expecting && busy() ? nowNanos - expectingSinceNanos : 0;
    }

    void cancel() {
      synchronized (WriteStream.this) {
        if (!started) {
          return;
        }
      }
      rpc.cancel("The stream has been replaced", null);
    }

    @Override
    public void onReady() {
      synchronized (WriteStream.this) {
        flush(this);
      }
    }

    @Override
    public void onMessage(WriteReply reply) {
      List<PendingWrite> ended = new ArrayList<>();
      Route.Choice choice;
      synchronized (WriteStream.this) {
        if (!equals(call)) {
          return;
        }
        choice = search.choice();
        everAnswered = true;
        crowded = reply.getCrowded();
        if (reply.getWindowBytes() > 0) {
          queue.window(reply.getWindowBytes());
          budget.window(reply.getWindowBytes());
        }
        if (reply.getAcceptedCount() == 0 && reply.getRejectionsCount() == 0) {
          // It answers the greeting. A new primary's first commit is slow, and is not waited for.
          probing = false;
          flush(this);
          return;
        }
        expecting = false;
        accept(reply, ended);
        Rejection passing = reject(reply, ended);
        if (passing != null) {
          if (passing.hasRefused()
              || passing.getTurnedAway().getCause() == TurnedAway.Cause.OVERLOADED) {
            resendLimit = PROBE_WRITES;
          }
          trouble = Outcomes.describe(node.node(), passing);
          retryAfter(search.failed(passing));
        } else {
          trouble = null;
          probing = false;
          search.succeeded();
          flush(this);
        }
      }
      if (reply.getAcceptedCount() > 0) {
        route.answered(node, choice);
      }
      PendingWrite.deliver(ended, budget);
    }

    private void accept(WriteReply reply, List<PendingWrite> ended) {
      if (reply.hasConfirmed()) {
        confirmed = reply.getConfirmed();
        confirms = true;
      }
      long now = System.nanoTime();
      if (reply.getAcceptedCount() > 0) {
        schedule.answered(sent.ageNanos(reply.getAccepted(0), now), crowded);
      }
      for (int i = 0; i + 1 < reply.getAcceptedCount(); i += 2) {
        answer(reply.getAccepted(i), reply.getAccepted(i + 1), Outcomes.ACCEPTED, ended);
      }
      if (!ended.isEmpty()) {
        budget.accepted(ended.size(), ended.get(ended.size() - 1).queuedAtNanos, now);
        resendLimit = Math.min(MAX_RESENT_WRITES, resendLimit + ended.size());
      }
    }

    /** Returns the last rejection whose write must be sent again, if there is one. */
    private @Nullable Rejection reject(WriteReply reply, List<PendingWrite> ended) {
      Rejection passing = null;
      for (Rejection rejection : reply.getRejectionsList()) {
        for (int i = 0; i <= rejection.getMore(); i++) {
          if (!settle(rejection.getId() + i, rejection, ended)) {
            passing = rejection;
          }
        }
      }
      return passing;
    }

    /** Returns false if the write must be sent again on another stream. */
    private boolean settle(long id, Rejection rejection, List<PendingWrite> ended) {
      PendingWrite pending = sent.get(id);
      if (Sendings.asksForRestart(rejection)) {
        restartAsked = rejection;
        if (pending != null) {
          pending.notReceived();
        }
        return true;
      }
      // A write that has passed its deadline is gone, but its answer still shows progress.
      Outcome outcome =
          pending == null ? Outcomes.CLOSED : pending.rejected(node.node(), rejection);
      if (outcome == null || Sendings.notPrimary(rejection)) {
        return false;
      }
      answer(id, 1, outcome, ended);
      return true;
    }

    private void answer(long firstId, long count, Outcome outcome, List<PendingWrite> ended) {
      sent.answer(firstId, count, outcome, ended);
      unansweredResends = (int) Math.max(0, unansweredResends - count);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      List<PendingWrite> ended = new ArrayList<>();
      synchronized (WriteStream.this) {
        if (!equals(call) || closed) {
          return;
        }
        trouble = Outcomes.describe(node.node(), status);
        if (Outcomes.barred(status) && !everAnswered) {
          endAllAsInvalid(trouble, ended);
        }
        retryAfter(search.failed(status));
      }
      PendingWrite.deliver(ended, budget);
    }
  }
}
