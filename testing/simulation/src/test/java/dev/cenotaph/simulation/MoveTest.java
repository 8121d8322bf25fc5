package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.simulation.store.Dam;
import dev.cenotaph.simulation.store.StoreHost;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The rules of a move, one at a time. The shard's first primary is {@code a}. */
class MoveTest extends ShardScript {
  private static final int FEW_SEEDS = 3;

  private SimMoves moves;

  private void begin(RepetitionInfo repetition, int copies) {
    start(repetition, copies);
    if (copies > 1) {
      nameFollowers();
      await(() -> run.copies().unwell().isEmpty());
    }
    moves = new SimMoves(run);
    assertThat(confirms(a)).isTrue();
  }

  @Override
  void converge() {
    new CopiesRun(run).converge(moves::unfinished);
  }

  private Dam keepRowsFrom(String node) {
    return shard.dam(at -> at.from() != null && at.to() != null && at.to().name().equals(node));
  }

  private StoreHost awaitCopy(String node) {
    await(() -> shard.copies().stream().anyMatch(copy -> copy.name().equals(node)));
    return shard.copy(node);
  }

  private long erase(String subject) {
    var id = new AtomicLong();
    run.operator().erase(List.of(subject), 1, ids -> id.set(ids.get(0)));
    await(() -> id.get() > 0);
    return id.get();
  }

  private List<String> nodesAwaitedBy(long erasure) {
    world.pass(TAKEOVER);
    var status = new AtomicReference<Erasure>();
    run.operator().status(erasure, status::set);
    await(() -> status.get() != null);
    return status.get().getPendingNodesList();
  }

  @RepeatedTest(FEW_SEEDS)
  void aNewCopyConfirmsNothingBeforeItsRowsAreIn(RepetitionInfo repetition) {
    begin(repetition, 3);
    String node = moves.drain(c);
    keepRowsFrom(node);
    awaitCopy(node);
    world.pass(TAKEOVER);

    assertThat(nodesAwaitedBy(erase("gone"))).containsExactly(node);
    assertThat(set()).containsExactlyInAnyOrder(a, b, c);
  }

  @RepeatedTest(FEW_SEEDS)
  void aNewCopyJoinsTheSetOnlyOnceItHasSwept(RepetitionInfo repetition) {
    begin(repetition, 3);
    assertThat(nodesAwaitedBy(erase("gone"))).isEmpty();
    String node = moves.drain(c);
    Dam rows = keepRowsFrom(node);
    StoreHost d = awaitCopy(node);
    d.ailments().neverSwept.add("gone");
    rows.open();
    world.pass(TAKEOVER);

    assertThat(set()).containsExactlyInAnyOrder(a, b, c);
    d.ailments().neverSwept.clear();
  }

  @RepeatedTest(FEW_SEEDS)
  void anErasureWaitsForTheOldCopyUntilItsFilesAreGone(RepetitionInfo repetition) {
    begin(repetition, 3);
    c.crash(FOR_GOOD);
    moves.drain(c);
    await(() -> shard.state().getSheddingCount() > 0);

    long erasure = erase("gone");
    assertThat(nodesAwaitedBy(erasure)).containsExactly(c.name());
    c.start();
    await(moves::haveEnded);
    assertThat(nodesAwaitedBy(erasure)).isEmpty();
  }

  @RepeatedTest(FEW_SEEDS)
  void aPrimaryThatIsDrainedHandsOverOnce(RepetitionInfo repetition) {
    begin(repetition, 3);
    long epoch = shard.state().getEpoch();
    StoreHost d = awaitCopy(moves.drain(a));
    await(moves::haveEnded);

    assertThat(set()).containsExactlyInAnyOrder(b, c, d);
    assertThat(shard.state().getEpoch()).isEqualTo(epoch + 1);
  }

  @RepeatedTest(FEW_SEEDS)
  void anAbandonedMoveLeavesTheShardWhereItWas(RepetitionInfo repetition) {
    begin(repetition, 1);
    String node = moves.drain(a);
    keepRowsFrom(node);
    awaitCopy(node);
    world.pass(TAKEOVER);
    moves.abandon();
    await(moves::haveEnded);

    assertThat(shard.copies()).containsExactly(a);
    assertThat(confirms(a)).isTrue();
  }

  @RepeatedTest(FEW_SEEDS)
  void anOnlyCopyGoesOnIfItsSuccessorDiesDuringTheHandOver(RepetitionInfo repetition) {
    begin(repetition, 1);
    StoreHost d = awaitCopy(moves.drain(a));
    await(() -> shard.state().getClaimant().getNode().equals(d.name()));
    d.crash(FOR_GOOD);
    assertThat(set()).containsExactlyInAnyOrder(a, d);

    world.pass(TAKEOVER);
    await(() -> serves(a));

    assertThat(confirms(a)).isTrue();
    d.start();
  }

  @RepeatedTest(FEW_SEEDS)
  void anOnlyCopyThatHasMovedKeepsTheRecordOfItsLog(RepetitionInfo repetition) {
    begin(repetition, 1);
    StoreHost d = awaitCopy(moves.drain(a));
    await(moves::haveEnded);
    assertThat(confirms(d)).isTrue();
    world.pass(TAKEOVER);

    var recorded = new AtomicLong();
    run.operator()
        .ask(
            authority -> authority.controls().read(View::stores),
            stores ->
                recorded.set(
                    stores.stream()
                        .filter(store -> store.name().equals(Cluster.LEDGER))
                        .findAny()
                        .orElseThrow()
                        .nodes()
                        .get(0)
                        .custody()
                        .getLog()
                        .getOffset()));
    await(() -> recorded.get() > 0);
    assertThat(recorded).hasValue(d.program().copyLog().log().durableOffset());
  }

  @RepeatedTest(FEW_SEEDS)
  void aPrimaryHandsOverToTheCopyThatIsAskedFor(RepetitionInfo repetition) {
    begin(repetition, 3);
    long epoch = shard.state().getEpoch();
    var workload = new Workload(run);
    workload.start();
    moves.handOverTo(c);
    await(() -> serves(c));
    workload.stop();

    assertThat(shard.state().getEpoch()).isEqualTo(epoch + 1);
    assertThat(shard.state().getPreferred()).isEmpty();
  }
}
