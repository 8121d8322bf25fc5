package dev.cenotaph.store.primary;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.WriteLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A client's writes on their way through the gate and into the log. */
public record ClientBatch(List<Write> writes, Answers answers, WriteLog log)
    implements Writes<Write> {
  /** A staged value is charged too, which bounds how many of them can wait. */
  @Override
  public long bytes() {
    long bytes = 0;
    for (Write write : writes) {
      Value value = write.value();
      bytes += write.subject().length() + write.key().length();
      bytes += value == null ? 0 : Math.min(value.size(), Limits.VALUE_BYTES);
    }
    return bytes;
  }

  @Override
  public CompletionStage<?> admit(List<Write> admitted, long fencePosition) {
    var append = new Admitted(admitted, fencePosition, answers, new CompletableFuture<>());
    log.append(append);
    return append.stored();
  }

  @Override
  public void refuse(Write write, Refused refused) {
    answers.refuse(write, refused);
  }

  @Override
  public void turnAway(List<Write> unjudged, String why) {
    answers.turnAway(unjudged, TurnedAway.Cause.OVERLOADED, why);
  }

  private record Admitted(
      List<Write> writes, long fencePosition, Answers answers, CompletableFuture<Void> stored)
      implements Append {
    @Override
    public int size() {
      return writes.size();
    }

    @Override
    public Change record(int index, long offset) {
      Write write = writes.get(index);
      Value value = write.value();
      return value == null
          ? new Change.Delete(offset, write.subject(), write.generation(), write.key())
          : new Change.Put(offset, write.subject(), write.generation(), write.key(), value);
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      answers.outcomes().accepted(writes);
      applied.thenRun(() -> stored.complete(null));
    }

    @Override
    public void abandoned(boolean logged) {
      if (logged) {
        answers.turnAway(
            writes, TurnedAway.Cause.OUTCOME_UNKNOWN, "This node has ceased to be the primary");
      } else {
        answers.notPrimary(writes);
      }
      stored.complete(null);
    }
  }
}
