package dev.cenotaph.store.data;

import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells a client that its writes were not stored, and removes the values that they had staged. */
public record Answers(Outcomes outcomes) {
  public void refuse(Write write, Refused refused) {
    discard(write);
    outcomes.refused(write, refused);
  }

  public void turnAway(List<Write> writes, TurnedAway.Cause cause, String detail) {
    turnAway(writes, TurnedAway.newBuilder().setCause(cause).setDetail(detail).build());
  }

  public void turnAway(List<Write> writes, TurnedAway why) {
    for (int i = 0; i < writes.size(); i++) {
      discard(writes instanceof Batch batch ? batch.object(i) : writes.get(i));
    }
    outcomes.turnedAway(writes, why);
  }

  public void notPrimary(List<Write> writes) {
    turnAway(writes, TurnedAway.Cause.NOT_PRIMARY, "This node is not the shard's primary");
  }

  /** Removes the value that a write has staged, if the log is not to take it. */
  public void discard(@Nullable Write write) {
    if (write != null && write.value() instanceof Value.InFile staged) {
      // The caller may be the gate's loop, which must not wait for the disk.
      CompletableFuture.runAsync(() -> Staging.discard(staged.file()));
    }
  }
}
