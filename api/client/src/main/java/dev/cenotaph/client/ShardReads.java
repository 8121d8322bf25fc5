package dev.cenotaph.client;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.ReadManyReply;
import dev.cenotaph.protocol.v1.ReadManyRequest;
import dev.cenotaph.protocol.v1.ReadManyRequest.Read;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.RowsGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one shard's gets and lists. Each leaves at once, unless a few calls are under way already.
 * Then it waits for one of them to end, or for a millisecond, and shares a call with the others
 * that waited. A call costs the node far more than a read inside one. Thread-safe.
 */
final class ShardReads {
  static final int CALLS_BEFORE_SHARING = 4;
  private static final int READS_PER_CALL = 128;
  private static final Duration LONGEST_WAIT = Duration.ofMillis(1);

  /** A get's answer is a page with its row, or with none. */
  private record Waiting(Read read, CompletableFuture<RowPage> answer) {}

  private final Shard shard;
  private final Duration deadline;
  private final boolean shares;

  // Guarded by this.
  private List<Waiting> waiting = new ArrayList<>();
  private int calls;
  private int unanswered;
  private boolean timerSet;

  /** Only a built-in store {@code shares} a call among reads. */
  ShardReads(Shard shard, Duration deadline, boolean shares) {
    this.shard = shard;
    this.deadline = deadline;
    this.shares = shares;
  }

  CompletableFuture<Optional<Row>> get(GetRequest request) {
    return read(Read.newBuilder().setGet(request).build())
        .thenApply(
            page -> page.getRowsCount() == 0 ? Optional.empty() : Optional.of(page.getRows(0)));
  }

  CompletableFuture<RowPage> list(ListRequest request) {
    return read(Read.newBuilder().setList(request).build());
  }

  private CompletableFuture<RowPage> read(Read read) {
    if (!shares) {
      return alone(read);
    }
    Waiting added = new Waiting(read, new CompletableFuture<>());
    List<Waiting> leaving = List.of();
    synchronized (this) {
      if (unanswered >= Connection.MAX_CALLS) {
        return CompletableFuture.failedFuture(node().tooManyCalls());
      }
      unanswered++;
      waiting.add(added);
      if (calls < CALLS_BEFORE_SHARING || waiting.size() == READS_PER_CALL) {
        leaving = takeWaiting();
      } else if (!timerSet) {
        timerSet = true;
        node().after(LONGEST_WAIT, () -> send(waitedLongEnough()));
      }
    }
    send(leaving);
    return added.answer;
  }

  private Connection node() {
    return shard.route().choice().node;
  }

  private synchronized List<Waiting> waitedLongEnough() {
    timerSet = false;
    return takeWaiting();
  }

  private synchronized List<Waiting> callEnded(int reads) {
    unanswered -= reads;
    return --calls < CALLS_BEFORE_SHARING ? takeWaiting() : List.of();
  }

  private List<Waiting> takeWaiting() {
    if (waiting.isEmpty()) {
      return List.of();
    }
    List<Waiting> taken = waiting;
    waiting = new ArrayList<>(taken.size());
    calls++;
    return taken;
  }

  private void send(List<Waiting> reads) {
    if (reads.size() == 1) {
      sendAlone(reads.get(0)).whenComplete((page, failure) -> send(callEnded(1)));
    } else if (!reads.isEmpty()) {
      ReadManyRequest request =
          ReadManyRequest.newBuilder().addAllReads(Lists.transform(reads, Waiting::read)).build();
      shard
          .call(RowsGrpc.getReadManyMethod(), request, deadline)
          .whenComplete((reply, failure) -> answered(reads, reply, failure));
    }
  }

  private void answered(List<Waiting> reads, ReadManyReply reply, @Nullable Throwable failure) {
    send(callEnded(reads.size()));
    for (int i = 0; i < reads.size(); i++) {
      Waiting read = reads.get(i);
      if (failure == null && i < reply.getAnswersCount() && reply.getAnswers(i).hasPage()) {
        read.answer.complete(reply.getAnswers(i).getPage());
      } else if (failure == null) {
        var unused = sendAlone(read);
      } else {
        read.answer.completeExceptionally(failure);
      }
    }
  }

  private CompletableFuture<RowPage> sendAlone(Waiting read) {
    return alone(read.read)
        .whenComplete(
            (page, failure) -> {
              if (failure == null) {
                read.answer.complete(page);
              } else {
                read.answer.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<RowPage> alone(Read read) {
    return read.hasList()
        ? shard.call(RowsGrpc.getListMethod(), read.getList(), deadline)
        : shard
            .collect(RowsGrpc.getGetMethod(), read.getGet(), deadline, Duration.ZERO)
            .thenApply(ShardReads::join);
  }

  private static RowPage join(List<Row> pieces) {
    if (pieces.isEmpty()) {
      return RowPage.getDefaultInstance();
    }
    ByteString value = ByteString.copyFrom(Lists.transform(pieces, Row::getValue));
    return RowPage.newBuilder().addRows(pieces.get(0).toBuilder().setValue(value)).build();
  }
}
