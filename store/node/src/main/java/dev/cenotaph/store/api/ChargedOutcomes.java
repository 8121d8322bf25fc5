package dev.cenotaph.store.api;

import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import java.util.List;

/** Passes on the outcomes of writes that hold part of a share, and gives that back. */
record ChargedOutcomes(WriteShares.Share share, Outcomes told) implements Outcomes {
  static long bytes(List<Write> writes) {
    return Batch.of(writes).heldBytes() + (long) Limits.WRITE_OVERHEAD_BYTES * writes.size();
  }

  @Override
  public boolean permitted() {
    return told.permitted();
  }

  @Override
  public void accepted(List<Write> writes) {
    share.accepted(bytes(writes));
    told.accepted(writes);
  }

  @Override
  public void refused(Write write, Refused refused) {
    share.release(bytes(List.of(write)));
    told.refused(write, refused);
  }

  @Override
  public void turnedAway(List<Write> writes, TurnedAway why) {
    share.release(bytes(writes));
    told.turnedAway(writes, why);
  }
}
