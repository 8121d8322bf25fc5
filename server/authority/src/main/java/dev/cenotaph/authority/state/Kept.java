package dev.cenotaph.authority.state;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.NodeCustody;

/** A node's custody record, with the sets that every look-up needs already decoded. */
record Kept(
    NodeCustody record,
    Positions lapsed,
    Positions doubted,
    Positions everLapsed,
    Positions purged) {
  static Kept of(NodeCustody record) {
    return new Kept(
        record,
        Positions.from(record.getLapsed()),
        Positions.from(record.getDoubted()),
        Positions.from(record.getEverLapsed()),
        Positions.from(record.getPurged()));
  }

  /** Whether the node's store must not be shown as having confirmed a position. */
  boolean withholds(long position) {
    return lapsed.contains(position) || doubted.contains(position);
  }
}
