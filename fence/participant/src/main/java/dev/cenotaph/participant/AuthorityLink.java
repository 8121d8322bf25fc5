package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.ActiveHolds;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.GuardReport;
import dev.cenotaph.protocol.v1.HoldsAsked;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.RecordReply;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.ObjIntConsumer;

/**
 * The network between one incarnation and the authority's members, numbered from 0. It is called on
 * the gate's loop and never blocks. Any message may be lost, late or doubled, and a stage may never
 * end. Answers may come on any thread.
 */
public interface AuthorityLink {
  int members();

  /** The version of the member list by which they are numbered. It is 0 for a configuration's. */
  default long membersVersion() {
    return 0;
  }

  /**
   * Numbers the members by this list, or by a newer one that the process has heard of, unless they
   * already are. Nothing else changes their numbers. A late answer may come under either number. No
   * caller may be in the middle of counting an answer.
   */
  default void follow(MemberList heard) {}

  /** Sets where barrier replies and notices go, with their member. Called before any barrier. */
  void listen(ObjIntConsumer<BarrierReply> listener);

  void barrier(int member, BarrierRequest request);

  CompletionStage<StartReply> start(int member, StartRequest request);

  CompletionStage<ReceiptReply> confirm(int member, Receipt receipt);

  /** The same as {@link #confirm} for each, which a link may do in one message. */
  default CompletionStage<ReceiptReplies> confirmAll(int member, ReceiptBatch batch) {
    CompletionStage<ReceiptReplies.Builder> all =
        CompletableFuture.completedFuture(ReceiptReplies.newBuilder());
    for (Receipt receipt : batch.getReceiptsList()) {
      all = all.thenCombine(confirm(member, receipt), ReceiptReplies.Builder::addReplies);
    }
    return all.thenApply(ReceiptReplies.Builder::build);
  }

  /** Only a hub's link need have it. */
  default CompletionStage<RecordReply> reportGuards(int member, GuardReport report) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("This is no hub"));
  }

  /** Only a hub's link need have it. */
  default CompletionStage<ActiveHolds> activeHolds(int member, HoldsAsked asked) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("This is no hub"));
  }

  CompletionStage<ShardChangeReply> changeShard(int member, ShardChangeRequest request);

  CompletionStage<LogHead> head(int member);

  CompletionStage<AttestReply> attest(int member, Attestation request);

  CompletionStage<RecordReply> record(int member, RefusalBatch batch);
}
