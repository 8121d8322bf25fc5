package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.WriteBatch;
import dev.cenotaph.protocol.v1.WriteReply;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Batches the writes to one node onto one stream, which it opens again whenever it breaks.
 *
 * <p>A message costs far more than a write inside one. So a write leaves at once if the last batch
 * has been answered. Otherwise it waits, with those that follow it, for that answer, for a batch
 * worth sending, or for the {@link FlushSchedule}, whichever is first. To a node that says it is
 * crowded, a client whose writes overlap sends only at the scheduled times. Workers' results always
 * wait for those times, because no person is waiting for them.
 *
 * <p>A write is handed to gRPC only when the stream is ready, and never twice. That is what makes
 * the writes still queued here safe to retry. Callbacks run with no lock held.
 */
final class WriteStream {
  private static final int WORTHWHILE_WRITES = 64;
  private static final int WORTHWHILE_BYTES = 64 << 10;
  private static final int WORTHWHILE_WHEN_CROWDED = 512;
  private static final long OVERLAP_MEMORY_NANOS = 1_000_000_000;

  /**
   * A batch of only refused writes gets no reply until they are audited, so a few unanswered
   * batches do not stop the scheduled flushes.
   */
  private static final int SILENT_BATCHES_WHEN_SCHEDULED = 4;

  /** Over a real network, even a healthy node has this many unanswered batches besides the last. */
  private static final int SILENT_BATCHES_WHEN_HEALTHY = 2;

  private static final int MAX_LINGERS = 8;
  private static final int MAX_BATCH_WRITES = 2048;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final Connection connection;
  private final Budget budget;
  private final FlushSchedule schedule;
  private final Ticker ticker;
  private final long lingerNanos;
  private final long deadlineNanos;
  private final Outcome timedOut;
  private final Deque<PendingWrite> queue = new ArrayDeque<>();
  private long queuedBytes;
  private int queuedUrgent;
  private @Nullable Call call;
  private long reopenAtNanos = System.nanoTime();
  private Outcome unsent;
  private boolean crowded;
  private long overlapUntilNanos = System.nanoTime();
  private boolean closed;

  WriteStream(Connection connection, Budget budget, ClientOptions options) {
    this.connection = connection;
    this.budget = budget;
    schedule = new FlushSchedule(connection.node(), options.linger());
    ticker = new Ticker(connection, schedule, this::tick);
    lingerNanos = options.linger().toNanos();
    deadlineNanos = options.deadline().toNanos();
    timedOut = new Outcome.Unknown(connection.node() + " did not answer in time");
    unsent = new Outcome.Unreachable(connection.node() + " is not taking writes");
  }

  /** Queues a write whose room in the budget has been acquired. */
  void send(PendingWrite pending) {
    if (!enqueue(pending)) {
      PendingWrite.deliver(List.of(pending.ending(Outcomes.CLOSED)), budget);
    }
  }

  /** Ends overdue writes and sends lingering ones. Returns whether any write is left. */
  private boolean tick() {
    List<PendingWrite> ended = new ArrayList<>();
    boolean busy;
    Call opening;
    synchronized (this) {
      long now = System.nanoTime();
      expireQueued(now - deadlineNanos, unsent, ended);
      if (call != null) {
        call.sent.expire(now - deadlineNanos, timedOut, ended);
      }
      opening = advance(now, /* scheduled= */ true);
      busy = busy();
    }
    open(opening);
    PendingWrite.deliver(ended, budget);
    return busy;
  }

  /** Ends the queued writes. Those already sent end when the connection is closed. */
  void close() {
    List<PendingWrite> ended = new ArrayList<>();
    synchronized (this) {
      closed = true;
      expireQueued(System.nanoTime(), Outcomes.CLOSED, ended);
    }
    PendingWrite.deliver(ended, budget);
  }

  private boolean enqueue(PendingWrite pending) {
    Call opening;
    synchronized (this) {
      if (closed) {
        return false;
      }
      if (busy()) {
        overlapUntilNanos = pending.queuedAtNanos + OVERLAP_MEMORY_NANOS;
      }
      queue.add(pending);
      queuedBytes += pending.bytes;
      queuedUrgent += pending.urgent ? 1 : 0;
      opening = advance(pending.queuedAtNanos, /* scheduled= */ false);
    }
    open(opening);
    ticker.wake();
    return true;
  }

  private boolean busy() {
    return !queue.isEmpty() || (call != null && !call.sent.isEmpty());
  }

  /** Sends what is due, or returns a new call for the caller to open outside the lock. */
  private @Nullable Call advance(long nowNanos, boolean scheduled) {
    if (call != null) {
      flush(call, nowNanos, scheduled);
      return null;
    }
    if (queue.isEmpty() || nowNanos - reopenAtNanos < 0) {
      return null;
    }
    call = new Call();
    return call;
  }

  private void open(@Nullable Call opening) {
    if (opening == null) {
      return;
    }
    connection.redial();
    opening.rpc.start(opening, new Metadata());
    opening.rpc.request(Integer.MAX_VALUE);
    synchronized (this) {
      opening.started = true;
      flush(opening);
    }
  }

  private void flush(Call on) {
    flush(on, System.nanoTime(), /* scheduled= */ false);
  }

  private void flush(Call on, long nowNanos, boolean scheduled) {
    while (on.equals(call) && on.started && due(on, nowNanos, scheduled) && on.rpc.isReady()) {
      List<PendingWrite> writes = new ArrayList<>(Math.min(queue.size(), MAX_BATCH_WRITES));
      WriteBatch.Builder batch = WriteBatch.newBuilder();
      int bytes = 0;
      while (!queue.isEmpty() && writes.size() < MAX_BATCH_WRITES && bytes < MAX_BATCH_BYTES) {
        PendingWrite pending = dequeue();
        writes.add(pending);
        batch.addWrites(pending.write.toMessage());
        bytes += pending.bytes;
      }
      batch.setFirstId(on.sent.add(writes.toArray(PendingWrite[]::new), nowNanos));
      on.rpc.sendMessage(batch.build());
    }
  }

  private boolean due(Call on, long nowNanos, boolean scheduled) {
    if (queue.isEmpty()) {
      return false;
    }
    if (scheduled && on.sent.silentBatches(MAX_LINGERS) < SILENT_BATCHES_WHEN_SCHEDULED) {
      return true;
    }
    if ((crowded || queuedUrgent == 0) && nowNanos - overlapUntilNanos < 0) {
      return queue.size() >= WORTHWHILE_WHEN_CROWDED
          || (scheduled && lingered(on, nowNanos - queue.element().queuedAtNanos));
    }
    return !on.sent.awaitsReply()
        || queue.size() >= WORTHWHILE_WRITES
        || queuedBytes >= WORTHWHILE_BYTES
        || lingered(on, nowNanos - queue.element().queuedAtNanos);
  }

  /** The linger grows with each silent batch, so that a node short of CPU gets fewer messages. */
  private boolean lingered(Call on, long waitedNanos) {
    if (waitedNanos < lingerNanos) {
      return false;
    }
    int silent = on.sent.silentBatches(MAX_LINGERS + SILENT_BATCHES_WHEN_HEALTHY);
    return waitedNanos >= lingerNanos * (silent - SILENT_BATCHES_WHEN_HEALTHY);
  }

  private void expireQueued(long queuedByNanos, Outcome outcome, List<PendingWrite> ended) {
    while (!queue.isEmpty() && queue.element().queuedAtNanos - queuedByNanos <= 0) {
      ended.add(dequeue().ending(outcome));
    }
  }

  private PendingWrite dequeue() {
    PendingWrite pending = queue.remove();
    queuedBytes -= pending.bytes;
    queuedUrgent -= pending.urgent ? 1 : 0;
    return pending;
  }

  /** One gRPC call that carries the stream, from its opening until it breaks. */
  private final class Call extends ClientCall.Listener<WriteReply> {
    private final ClientCall<WriteBatch, WriteReply> rpc =
        connection.channel().newCall(RowsGrpc.getWriteMethod(), CallOptions.DEFAULT);
    private final SentWrites sent = new SentWrites();
    private boolean started;

    @Override
    public void onReady() {
      synchronized (WriteStream.this) {
        flush(this);
      }
    }

    @Override
    public void onMessage(WriteReply reply) {
      List<PendingWrite> ended = new ArrayList<>();
      synchronized (WriteStream.this) {
        crowded = reply.getCrowded();
        if (reply.getAcceptedCount() > 0) {
          schedule.answered(sent.ageNanos(reply.getAccepted(0), System.nanoTime()), crowded);
        }
        for (int i = 0; i + 1 < reply.getAcceptedCount(); i += 2) {
          sent.answer(reply.getAccepted(i), reply.getAccepted(i + 1), Outcomes.ACCEPTED, ended);
        }
        for (Rejection rejection : reply.getRejectionsList()) {
          sent.answer(rejection.getId(), 1, Outcomes.of(connection.node(), rejection), ended);
        }
        flush(this);
      }
      PendingWrite.deliver(ended, budget);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      String detail = Outcomes.describe(connection.node(), status);
      List<PendingWrite> ended = new ArrayList<>();
      synchronized (WriteStream.this) {
        long now = System.nanoTime();
        call = null;
        reopenAtNanos = now + Connection.RECONNECT_GAP.toNanos();
        if (Outcomes.barred(status) && !sent.everAnswered()) {
          sent.expire(now, new Outcome.Invalid(detail), ended);
          expireQueued(now, new Outcome.Invalid(detail), ended);
        } else {
          sent.expire(now, new Outcome.Unknown(detail), ended);
          unsent = new Outcome.Unreachable(detail);
        }
      }
      PendingWrite.deliver(ended, budget);
    }
  }
}
