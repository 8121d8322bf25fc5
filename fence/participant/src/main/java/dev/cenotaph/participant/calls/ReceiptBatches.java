package dev.cenotaph.participant.calls;

import com.google.common.collect.Streams;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * Sends the receipts of a host's guests together, so that the authority stores a pass over hundreds
 * of stores as one record. A batch leaves once receipts have stopped coming, and one is in flight.
 * Each guest has one receipt at a time, which bounds the queue. Only for the sagas' loop.
 */
public final class ReceiptBatches {
  private static final int BATCH_BYTES = 1 << 20;
  private static final Duration LULL = Duration.ofMillis(10);
  private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(200).toNanos();

  /** A batch's verifications this close to its latest are all given that one's time. */
  private static final long SAME_TIME_MS = 1000;

  private record Waiting(ClosableLoop guest, Receipt receipt, Consumer<ReceiptReply> answered) {}

  private final Loop loop;
  private final Loop gate;
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final IntSupplier guests;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private long firstCameAt;
  private long arrivals;
  private boolean due;
  private boolean inFlight;

  /** The link and the calls belong to the {@code gate}'s loop. */
  public ReceiptBatches(
      Loop loop, Loop gate, AuthorityLink link, AuthorityCalls calls, IntSupplier guests) {
    this.loop = loop;
    this.gate = gate;
    this.link = link;
    this.calls = calls;
    this.guests = guests;
  }

  /** The receipt is dropped once the guest's loop is closed. */
  public void send(ClosableLoop guest, Receipt receipt, Consumer<ReceiptReply> answered) {
    if (waiting.isEmpty()) {
      firstCameAt = loop.nanos();
    }
    waiting.add(new Waiting(guest, receipt, answered));
    long arrival = ++arrivals;
    // A call to a store waits for the answer to its announcement.
    if (waiting.size() >= guests.getAsInt()
        || loop.nanos() - firstCameAt >= LONGEST_WAIT_NANOS
        || receipt.getObservationsList().stream().anyMatch(Observation::hasCalls)) {
      release();
    } else {
      loop.schedule(
          LULL,
          () -> {
            if (arrival == arrivals) {
              release();
            }
          });
    }
  }

  private void release() {
    due = !waiting.isEmpty();
    flush();
  }

  private void flush() {
    if (inFlight || !due) {
      return;
    }
    List<Waiting> batch = new ArrayList<>();
    int bytes = 0;
    do {
      bytes += waiting.element().receipt.getSerializedSize();
      batch.add(waiting.remove());
      due = !waiting.isEmpty();
    } while (due && bytes + waiting.element().receipt.getSerializedSize() <= BATCH_BYTES);
    inFlight = true;
    gate.execute(
        () ->
            calls.call(
                member -> attempt(member, batch), handOut -> loop.execute(() -> ended(handOut))));
  }

  private void ended(Runnable handOut) {
    inFlight = false;
    handOut.run();
    flush();
  }

  /**
   * It leaves out the guests that have ended, for which the authority may refuse the whole batch.
   */
  private CompletionStage<Runnable> attempt(int member, List<Waiting> batch) {
    List<Waiting> sent = batch.stream().filter(one -> !one.guest.closed()).toList();
    long latestMs = sent.stream().mapToLong(one -> one.receipt.getVerifiedAtMs()).max().orElse(0);
    ReceiptBatch.Builder receipts = ReceiptBatch.newBuilder();
    for (Waiting one : sent) {
      boolean close = latestMs - one.receipt.getVerifiedAtMs() <= SAME_TIME_MS;
      receipts.addReceipts(
          close ? one.receipt.toBuilder().setVerifiedAtMs(latestMs).build() : one.receipt);
    }
    return link.confirmAll(member, receipts.build())
        .thenApply(replies -> () -> handOut(sent, replies));
  }

  private static void handOut(List<Waiting> sent, ReceiptReplies replies) {
    Streams.forEachPair(
        sent.stream(),
        replies.getRepliesList().stream(),
        (one, reply) -> one.guest.execute(() -> one.answered.accept(reply)));
  }
}
