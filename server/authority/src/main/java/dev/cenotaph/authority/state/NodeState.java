package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.SavedNode;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.NodeCustody;

/**
 * What the authority knows of one store node.
 *
 * @param sequence of the last receipt applied from this incarnation
 * @param progress all that its incarnations have ever confirmed
 */
record NodeState(
    long incarnation,
    long bootId,
    long sequence,
    long lastReceiptAtMs,
    Positions progress,
    CustodyState kept) {
  static final NodeState NEW =
      new NodeState(0, 0, 0, 0, Positions.NONE, CustodyState.of(NodeCustody.getDefaultInstance()));

  static NodeState from(SavedNode saved) {
    return new NodeState(
        saved.getIncarnation(),
        saved.getBootId(),
        saved.getSequence(),
        saved.getLastReceiptAtMs(),
        Positions.from(saved.getProgress()),
        CustodyState.of(saved.getCustody()));
  }

  SavedNode toMessage() {
    return SavedNode.newBuilder()
        .setIncarnation(incarnation)
        .setBootId(bootId)
        .setSequence(sequence)
        .setLastReceiptAtMs(lastReceiptAtMs)
        .setProgress(progress.toMessage())
        .setCustody(kept.record())
        .build();
  }

  NodeState started(long newBootId) {
    return new NodeState(incarnation + 1, newBootId, 0, lastReceiptAtMs, progress, kept);
  }

  /** Accepts a process that is already running as the newest incarnation. */
  NodeState adopted(long itsIncarnation, long itsBootId) {
    return new NodeState(
        Math.max(incarnation, itsIncarnation), itsBootId, 0, lastReceiptAtMs, progress, kept);
  }

  NodeState confirmed(long newSequence, long atMs, Positions verified) {
    return new NodeState(incarnation, bootId, newSequence, atMs, progress.plus(verified), kept);
  }

  NodeState keeping(NodeCustody.Builder custody) {
    return new NodeState(
        incarnation, bootId, sequence, lastReceiptAtMs, progress, CustodyState.of(custody.build()));
  }

  /** The confirmations that have not been withdrawn. */
  Positions confirmed() {
    return progress.minus(kept.lapsed()).minus(kept.doubted());
  }
}
