package dev.cenotaph.simulation.store;

import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.simulation.world.World;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.writable.ClientBatch;
import dev.cenotaph.store.writable.LoggedRefusals;
import dev.cenotaph.store.writable.Repeats;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A client's writes on their way through the gate into the production log, and their verdicts. */
final class SimWrites implements Writes<Write>, Outcomes {
  private final World world;
  private final StoreProcess process;
  private final Batch writes;
  private final ClientBatch batch;
  private final Runnable admitting;
  private final List<Verdict> verdicts = new ArrayList<>();
  private final CompletableFuture<List<Verdict>> answer = new CompletableFuture<>();

  SimWrites(
      World world,
      StoreProcess process,
      List<Write> writes,
      GroupCommit log,
      Repeats repeats,
      Runnable admitting) {
    this.world = world;
    this.process = process;
    this.admitting = admitting;
    this.writes = Batch.of(writes);
    var refusals = new LoggedRefusals(log, repeats, process.data()::opened);
    batch =
        new ClientBatch(
            this.writes,
            new Answers(this),
            log,
            repeats,
            refusals,
            () -> CompletableFuture.completedFuture(null));
  }

  CompletableFuture<List<Verdict>> answer() {
    return answer;
  }

  @Override
  public List<Write> writes() {
    return writes;
  }

  @Override
  public long bytes() {
    return 100L * writes.size();
  }

  @Override
  public boolean passesAsItLies(int index, Fences fences) {
    return batch.passesAsItLies(index, fences);
  }

  @Override
  public List<Write> without(BitSet gone) {
    return batch.without(gone);
  }

  @Override
  public CompletionStage<?> admit(List<Write> admitted, long fencePosition) {
    admitting.run();

    return batch.admit(admitted, fencePosition);
  }

  @Override
  public Refused refusedBefore(Write write, Reason now) {
    return batch.refusedBefore(write, now);
  }

  @Override
  public boolean dismiss(Write write, Reason now) {
    return batch.dismiss(write, now);
  }

  @Override
  public CompletionStage<?> prepareRefusals(List<Write> refused, List<Refused> events) {
    return batch.prepareRefusals(refused, events);
  }

  @Override
  public void refuse(Write write, Refused refused) {
    batch.refuse(write, refused);
  }

  @Override
  public void turnAway(List<Write> unjudged, String why) {
    turnedAway(unjudged, TurnedAway.newBuilder().setDetail(why).build());
  }

  @Override
  public void accepted(List<Write> durable) {
    for (Write write : durable) {
      Row row = SimValues.row(write);
      process.host().shard().ifPresent(shard -> shard.observer().confirmed(row));
      give(new Verdict.Accepted(row, !process.abandoned() || process.host().shard().isPresent()));
    }
  }

  @Override
  public void refused(Write write, Refused refused) {
    give(new Verdict.Declined(SimValues.row(write), refused, process));
  }

  @Override
  public void turnedAway(List<Write> unjudged, TurnedAway why) {
    world.count("state: write turned away: " + why.getDetail());
    boolean unknown = why.getCause() == TurnedAway.Cause.OUTCOME_UNKNOWN;
    unjudged.stream()
        .map(SimValues::row)
        .forEach(row -> give(unknown ? new Verdict.Unknown(row) : new Verdict.TurnedAway(row)));
  }

  private void give(Verdict verdict) {
    verdicts.add(verdict);
    if (verdicts.size() == writes.size()) {
      answer.complete(verdicts);
    }
  }
}
