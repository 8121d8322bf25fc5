package dev.cenotaph.authority.progress;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.NodeCustody;

/**
 * A node's custody record, with the position sets that every look-up needs already decoded.
 *
 * @param doubted withdrawn with no find: by a recovery, a fault or a sweep that keeps failing
 */
public record CustodyState(
    NodeCustody record,
    Positions lapsed,
    Positions doubted,
    Positions everLapsed,
    Positions everWithdrawn,
    Positions purged) {
  static CustodyState of(NodeCustody record) {
    return new CustodyState(
        record,
        Positions.from(record.getLapsed()),
        Positions.from(record.getDoubted()).plus(Positions.from(record.getWithdrawn())),
        Positions.from(record.getEverLapsed()),
        Positions.from(record.getEverWithdrawn()),
        Positions.from(record.getPurged()));
  }

  /** All that it {@link #withholds}. */
  public Positions withheld() {
    return lapsed.plus(doubted);
  }

  /** Whether the node's store must not be shown as having confirmed a position. */
  public boolean withholds(long position) {
    return lapsed.contains(position) || doubted.contains(position);
  }
}
