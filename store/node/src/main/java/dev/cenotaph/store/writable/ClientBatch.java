package dev.cenotaph.store.writable;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.FrameBuilder;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.split.SenderNames;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's writes on their way through the gate and into the log.
 *
 * @param leading confirms that no other copy has taken over
 */
public record ClientBatch(
    Batch writes,
    Answers answers,
    GroupCommit log,
    Repeats repeats,
    LoggedRefusals refusals,
    Supplier<CompletableFuture<Void>> leading)
    implements Writes<Write> {
  @Override
  public long bytes() {
    return writes.heldBytes();
  }

  @Override
  public Duration timeout() {
    return writes.timeoutMs() == 0 ? Writes.super.timeout() : Duration.ofMillis(writes.timeoutMs());
  }

  @Override
  public boolean passesAsItLies(int index, Fences fences) {
    return writes.object(index) == null
        && fences.isFirst(
            writes.generation(index),
            writes.bytes(),
            writes.subjectAt(index),
            writes.subjectLength(index))
        && !refusals.anyBefore(writes.sender(index), writes.id(index));
  }

  @Override
  public List<Write> without(BitSet gone) {
    return writes.without(gone);
  }

  @Override
  public CompletionStage<?> admit(List<Write> admitted, long fencePosition) {
    return admit(admitted, fencePosition, () -> {});
  }

  @Override
  public CompletionStage<?> admit(List<Write> admitted, long fencePosition, Runnable answered) {
    if (!answers.outcomes().permitted()) {
      answers.turnAway(admitted, TurnedAway.Cause.INVALID, "The token was revoked");
      return CompletableFuture.completedFuture(null);
    }
    return repeats
        .ownership()
        .appending(portion -> append(repeats.sort(admitted), fencePosition, answered));
  }

  private CompletionStage<?> append(Repeats.Sorted sorted, long fencePosition, Runnable answered) {
    sorted.turnedAway().forEach((why, those) -> answers.turnAway(those, why));
    if (sorted.writes().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    BitSet repeated = sorted.repeated();
    for (int i = repeated.nextSetBit(0); i >= 0; i = repeated.nextSetBit(i + 1)) {
      answers.discard(sorted.writes().object(i));
    }
    var append =
        new Admitted(
            sorted, fencePosition, answers, new SenderNames(), answered, new CompletableFuture<>());
    log.append(append);
    return append.stored();
  }

  @Override
  public void refuse(Write write, Refused refused) {
    answers.refuse(write, refusals.answer(write, refused));
  }

  @Override
  public void turnAway(List<Write> unjudged, String why) {
    answers.turnAway(unjudged, TurnedAway.Cause.OVERLOADED, why);
  }

  @Override
  public CompletionStage<?> confirmInCharge() {
    return log.isClosed()
        ? CompletableFuture.failedFuture(new NotPrimaryException())
        : leading.get();
  }

  @Override
  public @Nullable Refused refusedBefore(Write write, @Nullable Reason now) {
    return refusals.before(write, now);
  }

  @Override
  public boolean dismiss(Write write, Reason now) {
    TurnedAway why = refusals.insteadOfRefusing(write, now);
    if (why != null) {
      answers.turnAway(List.of(write), why);
    }
    return why != null;
  }

  /** A commit shows that this copy still leads. */
  @Override
  public CompletionStage<?> prepareRefusals(List<Write> refused, List<Refused> events) {
    CompletableFuture<Void> committed = refusals.commit(refused, events);
    return committed == null ? confirmInCharge() : committed;
  }

  @Override
  public void misdirected(List<Write> unjudged) {
    answers.notPrimary(unjudged);
  }

  private record Admitted(
      Repeats.Sorted sorted,
      long fencePosition,
      Answers answers,
      SenderNames names,
      Runnable answered,
      CompletableFuture<Void> stored)
      implements Append {
    @Override
    public int size() {
      return sorted.writes().size();
    }

    @Override
    public void encode(int index, FrameBuilder frame) throws IOException {
      Batch writes = sorted.writes();
      Write write = writes.object(index);
      Sender given = writes.sender(index);
      Sender sender = given == null ? null : names.of(given, sorted.portion()).get(0);
      long id = sender == null ? 0 : writes.id(index);
      boolean continues = writes.continues(index, index - 1);
      if (sorted.repeated().get(index)) {
        // A blank record belongs to no subject, so no purge would find an idempotency key in it.
        frame.add(new Change.Blank(frame.nextOffset(), new Stamp(sender, id, continues, null)));
      } else if (write == null) {
        frame.addPacked(
            writes.bytes(), writes.start(index), writes.end(index), sender, id, continues);
      } else {
        frame.add(
            toChange(write, frame.nextOffset(), new Stamp(sender, id, continues, write.keyHash())));
      }
    }

    private static Change toChange(Write write, long offset, Stamp stamp) {
      Value value = write.value();
      return value == null
          ? new Change.Delete(offset, write.subject(), write.generation(), write.key(), stamp)
          : new Change.Put(offset, write.subject(), write.generation(), write.key(), value, stamp);
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      answers.outcomes().accepted(sorted.writes());
      answered.run();
      applied.thenRun(() -> stored.complete(null));
    }

    @Override
    public void abandoned(boolean logged) {
      if (logged) {
        answers.turnAway(
            sorted.writes(),
            TurnedAway.Cause.OUTCOME_UNKNOWN,
            "This node has ceased to be the primary");
      } else {
        answers.notPrimary(sorted.writes());
      }
      stored.complete(null);
    }
  }
}
