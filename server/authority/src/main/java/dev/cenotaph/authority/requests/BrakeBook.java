package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.SavedBatches;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.authority.state.v1.SavedPolicy;
import dev.cenotaph.core.Positions;
import java.util.Optional;

/** The policy and the batches of one view. A batch's own record may be newer than the view. */
public final class BrakeBook {
  private final ControlRecords records;
  private final SavedPolicy policy;
  private final SavedBatches batches;
  private final long nextDueMs;

  BrakeBook(ControlRecords records, SavedPolicy policy, SavedBatches batches, long nextDueMs) {
    this.records = records;
    this.policy = policy;
    this.batches = batches;
    this.nextDueMs = nextDueMs;
  }

  public static String batchId(long number) {
    return "b" + number;
  }

  public static String proposalId(long number) {
    return "p" + number;
  }

  public static boolean lacksApproval(RequestBatch batch) {
    return batch.getNeedsApproval() && batch.getApprovedBy().isEmpty();
  }

  public static boolean isCancelled(RequestBatch batch) {
    return batch.getCancelledAtMs() != 0;
  }

  static String whoCancelled(RequestBatch batch) {
    return "Batch " + batchId(batch.getNumber()) + " was cancelled by " + batch.getCancelledBy();
  }

  public SavedPolicy policy() {
    return policy;
  }

  public Optional<RequestBatch> batch(long number) {
    return number > batches.getBatches() ? Optional.empty() : records.batch(number);
  }

  /** The batches that still keep requests waiting. */
  public Positions open() {
    return Positions.from(batches.getOpen());
  }

  /** Those of them that lack an approval. */
  public Positions unapproved() {
    return Positions.from(batches.getUnapproved());
  }

  /** The requests that wait in a batch. The other waiting ones wait only for holds. */
  public Positions braked() {
    return Positions.from(batches.getBraked());
  }

  /** When the leader next has work to do for a batch, or 0 if it has none. */
  public long nextDueMs() {
    return nextDueMs;
  }

  public SavedHolds addTo(SavedHolds saved) {
    return saved.toBuilder().setPolicy(policy).setBatches(batches).build();
  }
}
