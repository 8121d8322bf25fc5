package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.StartReply;

/** The positions that must be swept before the node may serve. Gate loop only. */
final class Quarantine {
  private final StoreKind kind;
  private Positions positions = Positions.NONE;

  Quarantine(StoreKind kind) {
    this.kind = kind;
  }

  /** What the node's data must have been swept of before it serves. */
  static Positions owed(StartReply record) {
    return Positions.from(record.getConfirmed())
        .plus(Positions.from(record.getExempt()))
        .plus(Positions.range(1, record.getRegisteredAt()));
  }

  Positions positions() {
    return positions;
  }

  void add(Positions unswept) {
    positions = positions.plus(unswept);
  }

  void release(Positions swept) {
    positions = positions.minus(swept);
  }

  /** Only an external store may serve unswept, since its own fence hides the rows. */
  Positions excusable() {
    return kind == StoreKind.EXTERNAL ? positions : Positions.NONE;
  }

  void excuse(Positions withdrawn) {
    release(excusable().intersect(withdrawn));
  }
}
