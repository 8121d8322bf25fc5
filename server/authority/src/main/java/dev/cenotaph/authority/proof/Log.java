package dev.cenotaph.authority.proof;

import dev.cenotaph.authority.audit.v1.Checkpoint;
import java.util.Locale;

/** The four logs that make up the audit trail. Each numbers its entries from 1 with no gaps. */
public enum Log {
  REGISTRY(0),
  FENCES(1),
  REFUSALS(2),
  ACTIONS(3);

  /** Its place in a checkpoint, a cursor and a link of the chain. */
  final int index;

  final String label = name().toLowerCase(Locale.ROOT);

  Log(int index) {
    this.index = index;
  }

  /** The last position that a checkpoint covers. */
  public long sealedBy(Checkpoint checkpoint) {
    return checkpoint.getNumber() == 0 ? 0 : checkpoint.getPositions(index);
  }
}
