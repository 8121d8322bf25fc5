package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.lang.Integer.toUnsignedLong;

import dev.cenotaph.participant.Settings;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import dev.cenotaph.protocol.rpc.CallCosts;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.protocol.v1.WriteBatch;
import dev.cenotaph.protocol.v1.WriteReply;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.ShardWriter;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.Write;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One stream of writes.
 *
 * <p>Outcomes are only noted by the thread that reports them. The sender thread ships all that have
 * gathered as one reply, so a group commit costs about one message a stream.
 *
 * <p>The gate bounds the writes in flight, and this class the replies that wait for a slow reader:
 * with more than one message's worth waiting, it takes no further batch. They are charged to the
 * caller, and a stream that may add many ends if there is no room for them.
 */
final class WriteCall implements StreamObserver<WriteBatch>, Outcomes {

  /** Rejections and numbers of accepted runs; at most about 1 MiB. */
  private static final int REPLY_ENTRIES = 4096;

  /** Roughly what a rejection occupies until it is sent. */
  private static final int ENTRY_BYTES = 256;

  /** The replies to a batch of up to this size are not charged while the caller keeps up. */
  private static final int UNCHARGED_ENTRIES = 256;

  /** With this many streams, messages cost the node more than the writes inside them. */
  private static final int CROWD_STREAMS = 24;

  /** One stream must not fill the gate. A client with the default options stays below this. */
  private static final long MAX_UNANSWERED_BYTES = Settings.DEFAULT.memoryBytes() * 5 / 8;

  private static final TurnedAway TOO_MUCH_IN_FLIGHT =
      Messages.turnedAway(
          TurnedAway.Cause.OVERLOADED, "This stream or its token has too many writes in flight");

  private static final TurnedAway NO_SUCH_SHARD =
      Messages.turnedAway(TurnedAway.Cause.WRONG_SHARD, "The store has no such shard");

  private final Requests requests;
  private final ServerCallStreamObserver<WriteReply> client;
  private final Executor sender;
  private final AtomicInteger openStreams;
  private final IntFunction<WriteShares.Share> shares;
  private final Claim memory = CallCosts.claimForUnsent();
  private final BooleanSupplier tokenStands = Callers.standing();

  /** By shard. The stream keeps each from its first write, so that none passes one sent again. */
  private final Map<Integer, ShardWriter> writers = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Deque<WriteReply.Builder> unsent = new ArrayDeque<>();
  private final Map<Integer, WriteShares.Share> shareByShard = new HashMap<>();
  private long unanswered;
  private long unansweredBytes;
  private long chargedUnits;
  private boolean sending;
  private boolean paused;
  private boolean finishing;
  private boolean ended;
  private volatile boolean greeted;
  private volatile @Nullable Throwable closingError;
  private volatile @Nullable Store sendersCopy;

  WriteCall(
      Requests requests,
      ServerCallStreamObserver<WriteReply> client,
      Executor sender,
      AtomicInteger openStreams,
      IntFunction<WriteShares.Share> shares) {
    this.shares = shares;
    this.openStreams = openStreams;
    openStreams.incrementAndGet();
    this.requests = requests;
    this.client = client;
    this.sender = sender;
    client.disableAutoRequest();
    client.setOnReadyHandler(this::wakeSender);
    client.setOnCloseHandler(this::closed);
    client.setOnCancelHandler(this::closed);
    client.request(1);
  }

  @Override
  public void onNext(WriteBatch batch) {
    if (closingError != null) {
      return;
    }
    if (batch.getGreeting()) {
      greeted = true;
      client.request(1);
      return;
    }
    Batch writes;
    try {
      checkArgument(batch.hasSender(), Messages.NO_SENDER);
      writes = Batch.of(batch);
    } catch (IllegalArgumentException malformed) {
      // The stream ends once the earlier batches are answered.
      finish(Failure.INVALID.status(String.valueOf(malformed.getMessage())));
      return;
    }
    if ((writes.size() > UNCHARGED_ENTRIES || !client.isReady())
        && !memory.tryHold(0, Size.SMALL)) {
      finish(Failure.OVERLOADED.status("The node has no room for this batch's replies"));
      return;
    }
    synchronized (this) {
      unanswered += writes.size();
    }
    if (!writes.isEmpty()) {
      route(writes, batch);
    }
    if (greeted) {
      greeted = false;
      replyNow();
    }
    if (!pauseIfBehind()) {
      client.request(1);
    }
  }

  private void route(Batch writes, WriteBatch batch) {
    ShardMap map = requests.router().shardMap();
    if (!requests.router().mayHave(toUnsignedLong(batch.getShard()))) {
      reject(writes, NO_SUCH_SHARD);
    } else {
      // A sender writes to one shard, whose copy turns away any write that is not its own.
      int shard = batch.hasShard() ? batch.getShard() : writes.shard(0, map);
      noteSender(shard, batch);
      submit(shard, writes, batch.getExcess());
    }
  }

  private void noteSender(int shard, WriteBatch batch) {
    Store copy = requests.router().node().copy(shard);
    sendersCopy = copy;
    if (copy != null && batch.hasConfirmed()) {
      copy.recall(batch.getConfirmed());
    }
  }

  @Override
  public void onError(Throwable cancelled) {
    end();
  }

  @Override
  public void onCompleted() {
    finish(null);
  }

  @Override
  public boolean permitted() {
    return tokenStands.getAsBoolean();
  }

  @Override
  public synchronized void accepted(List<Write> durable) {
    Batch writes = Batch.of(durable);
    for (int i = 0, run; i < writes.size(); i += run) {
      run = runFrom(writes, i);
      addRun(writes.id(i), run);
    }
    answered(writes.size());
  }

  /** How many writes from this one on have consecutive ids. */
  private static int runFrom(Batch writes, int first) {
    int next = first + 1;
    while (next < writes.size() && writes.id(next) == writes.id(next - 1) + 1) {
      next++;
    }
    return next - first;
  }

  @Override
  public synchronized void refused(Write write, Refused refused) {
    reply().addRejections(Rejection.newBuilder().setId(write.id()).setRefused(refused));
    answered(1);
  }

  @Override
  public synchronized void turnedAway(List<Write> unjudged, TurnedAway why) {
    Batch writes = Batch.of(unjudged);
    requests.countTurnedAway(why, writes.size());
    if (!writes.isEmpty()) {
      TurnedAway told = requests.router().explain(why, writes.subject(0));
      if (told.getCause() != why.getCause()) {
        // The client sends nothing again for such a cause, so the stream may go on afresh.
        writers.clear();
      }
      for (int i = 0, run; i < writes.size(); i += run) {
        run = runFrom(writes, i);
        reply()
            .addRejections(
                Rejection.newBuilder().setId(writes.id(i)).setMore(run - 1).setTurnedAway(told));
      }
    }
    answered(writes.size());
  }

  private void submit(int shard, Batch writes, boolean excess) {
    long bytes = ChargedOutcomes.bytes(writes);
    WriteShares.Share share;
    synchronized (this) {
      share = shareByShard.computeIfAbsent(shard, shares::apply);
      share.excess(excess);
      if (unansweredBytes >= MAX_UNANSWERED_BYTES || !share.take(bytes)) {
        reject(writes, TOO_MUCH_IN_FLIGHT);
        return;
      }
      unansweredBytes += bytes;
    }
    writers
        .computeIfAbsent(shard, requests.router()::writer)
        .write(writes, new ChargedOutcomes(share, this));
  }

  /** Answers writes that were never submitted, and so hold no bytes. */
  private synchronized void reject(List<Write> writes, TurnedAway why) {
    long others = unansweredBytes;
    unansweredBytes = 0;
    turnedAway(writes, why);
    unansweredBytes = unanswered == 0 ? 0 : others;
  }

  private void addRun(long firstId, long count) {
    WriteReply.Builder reply = reply();
    int last = reply.getAcceptedCount() - 1;
    if (last > 0 && reply.getAccepted(last - 1) + reply.getAccepted(last) == firstId) {
      reply.setAccepted(last, reply.getAccepted(last) + count);
    } else {
      reply.addAccepted(firstId).addAccepted(count);
    }
  }

  /** The reply to which the next outcome is added. */
  private WriteReply.Builder reply() {
    WriteReply.Builder last = unsent.peekLast();
    if (last == null || last.getAcceptedCount() + last.getRejectionsCount() >= REPLY_ENTRIES) {
      last = WriteReply.newBuilder();
      unsent.add(last);
    }
    return last;
  }

  /** The writes are taken to be of average size, which saves keeping each one's. */
  private void answered(int writes) {
    unansweredBytes -= unansweredBytes * writes / Math.max(1, unanswered);
    unanswered -= writes;
    charge();
    wakeSender();
  }

  private void charge() {
    WriteReply.Builder last = unsent.peekLast();
    long entries =
        last == null ? 0 : (unsent.size() - 1L) * REPLY_ENTRIES + last.getRejectionsCount();
    long units = entries / UNCHARGED_ENTRIES;
    if (units != chargedUnits) {
      chargedUnits = units;
      memory.buffer(units * UNCHARGED_ENTRIES * ENTRY_BYTES);
    }
  }

  private synchronized void replyNow() {
    reply();
    wakeSender();
  }

  private synchronized boolean pauseIfBehind() {
    paused = unsent.size() > 1;
    return paused;
  }

  private synchronized void wakeSender() {
    if (ended) {
      unsent.clear();
    } else if (!sending && (!unsent.isEmpty() || finishing)) {
      sending = true;
      sender.execute(this::send);
    }
  }

  /** gRPC is called with no lock held, so that the log's thread never waits for it. */
  private void send() {
    synchronized (this) {
      sending = false;
    }
    WriteReply.Builder reply = client.isReady() ? takeReply() : null;
    if (reply != null) {
      Store copy = sendersCopy;
      if (copy != null && reply.getAcceptedCount() > 0) {
        reply.setConfirmed(copy.confirmed());
      }
      reply.setWindowBytes(windowBytes());
      client.onNext(reply.setCrowded(openStreams.get() >= CROWD_STREAMS).build());
    }
    boolean resume;
    boolean close;
    synchronized (this) {
      resume = paused && unsent.size() <= 1;
      paused &= !resume;
      close = !ended && finishing && unanswered == 0 && unsent.isEmpty();
      ended |= close;
      if (reply != null && !unsent.isEmpty()) {
        wakeSender();
      }
    }
    if (close && closingError != null) {
      client.onError(closingError);
    } else if (close) {
      client.onCompleted();
    } else if (resume) {
      client.request(1);
    }
  }

  /** A stream that has yet to reach a shard has no limit, which is 0. */
  private synchronized long windowBytes() {
    long sum = 0;
    for (WriteShares.Share share : shareByShard.values()) {
      sum += share.windowBytes();
    }
    return sum;
  }

  private synchronized WriteReply.@Nullable Builder takeReply() {
    WriteReply.Builder reply = ended ? null : unsent.poll();
    charge();
    return reply;
  }

  /** Takes no more batches, and closes the call when all that it took are answered. */
  private synchronized void finish(@Nullable Throwable error) {
    finishing = true;
    closingError = closingError == null ? error : closingError;
    wakeSender();
  }

  private void closed() {
    openStreams.decrementAndGet();
    end();
    memory.close();
  }

  private synchronized void end() {
    shareByShard.values().forEach(share -> share.release(Long.MAX_VALUE));
    ended = true;
    unsent.clear();
  }
}
