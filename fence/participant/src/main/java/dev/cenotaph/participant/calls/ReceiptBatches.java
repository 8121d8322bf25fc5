package dev.cenotaph.participant.calls;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;

/**
 * Sends the receipts of a host's guests together. One batch is in flight, and those that arrive
 * meanwhile make up the next. Each guest has one receipt at a time, which bounds the queue. Gate
 * loop only.
 */
public final class ReceiptBatches {
  private static final int BATCH_BYTES = 1 << 20;

  private record Waiting(ClosableLoop guest, Receipt receipt, Consumer<ReceiptReply> answered) {}

  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private boolean inFlight;

  public ReceiptBatches(AuthorityLink link, AuthorityCalls calls) {
    this.link = link;
    this.calls = calls;
  }

  /** The receipt is dropped once the guest's loop is closed. */
  public void send(ClosableLoop guest, Receipt receipt, Consumer<ReceiptReply> answered) {
    waiting.add(new Waiting(guest, receipt, answered));
    flush();
  }

  private void flush() {
    if (inFlight || waiting.isEmpty()) {
      return;
    }
    List<Waiting> batch = new ArrayList<>();
    for (int bytes = 0; bytes < BATCH_BYTES && !waiting.isEmpty(); ) {
      bytes += waiting.element().receipt.getSerializedSize();
      batch.add(waiting.remove());
    }
    inFlight = true;
    calls.call(
        member -> attempt(member, batch),
        handOut -> {
          inFlight = false;
          handOut.run();
          flush();
        });
  }

  /**
   * It leaves out the guests that have ended, for which the authority may refuse the whole batch.
   */
  private CompletionStage<Runnable> attempt(int member, List<Waiting> batch) {
    List<Waiting> sent = batch.stream().filter(one -> !one.guest.closed()).toList();
    ReceiptBatch receipts =
        ReceiptBatch.newBuilder().addAllReceipts(Lists.transform(sent, Waiting::receipt)).build();
    return link.confirmAll(member, receipts).thenApply(replies -> () -> handOut(sent, replies));
  }

  private static void handOut(List<Waiting> sent, ReceiptReplies replies) {
    Streams.forEachPair(
        sent.stream(),
        replies.getRepliesList().stream(),
        (one, reply) -> one.guest.execute(() -> one.answered.accept(reply)));
  }
}
