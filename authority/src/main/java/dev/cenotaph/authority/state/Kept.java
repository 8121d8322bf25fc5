package dev.cenotaph.authority.state;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.NodeCustody;

/** A node's custody record, with the sets that every look-up needs already decoded. */
record Kept(NodeCustody record, Positions lapsed, Positions everLapsed, Positions purged) {
  static Kept of(NodeCustody record) {
    return new Kept(
        record,
        Positions.from(record.getLapsed()),
        Positions.from(record.getEverLapsed()),
        Positions.from(record.getPurged()));
  }
}
