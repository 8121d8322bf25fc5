package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.SavedNode;
import dev.cenotaph.core.Positions;

/**
 * What the authority knows of one store node.
 *
 * @param sequence of the last receipt applied from this incarnation
 * @param progress all that its incarnations have confirmed
 */
record NodeState(
    long incarnation, long bootId, long sequence, long lastReceiptAtMs, Positions progress) {
  static final NodeState NEW = new NodeState(0, 0, 0, 0, Positions.NONE);

  static NodeState from(SavedNode saved) {
    return new NodeState(
        saved.getIncarnation(),
        saved.getBootId(),
        saved.getSequence(),
        saved.getLastReceiptAtMs(),
        Positions.from(saved.getProgress()));
  }

  SavedNode toMessage() {
    return SavedNode.newBuilder()
        .setIncarnation(incarnation)
        .setBootId(bootId)
        .setSequence(sequence)
        .setLastReceiptAtMs(lastReceiptAtMs)
        .setProgress(progress.toMessage())
        .build();
  }

  NodeState started(long newBootId) {
    return new NodeState(incarnation + 1, newBootId, 0, lastReceiptAtMs, progress);
  }

  NodeState confirmed(long newSequence, long atMs, Positions verified) {
    return new NodeState(incarnation, bootId, newSequence, atMs, progress.plus(verified));
  }
}
