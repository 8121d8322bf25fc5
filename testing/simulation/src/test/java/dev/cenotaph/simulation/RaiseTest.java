package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.simulation.store.Dam;
import dev.cenotaph.simulation.store.SimShard.Step;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * A shard that only {@code a} has held is raised to three copies, and the claim of {@code a} is
 * late.
 */
class RaiseTest extends ShardScript {
  private StoreSpec single;
  private Dam claim;

  @BeforeEach
  void raise(RepetitionInfo repetition) {
    start(repetition, 1);
    single = a.identity().store();
    claim = dam(a, null);
    new CopiesRun(run).raise();
    await(() -> shard.copies().size() == 3);
    nameFollowers();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void noNewCopyTakesOverThoughItsLogIsAsGood() {
    world.pass(TAKEOVER);
    assertThat(shard.state().getEpoch()).isZero();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void theFirstCopyRejoinsIfItIsReplacedWhileItRollsForward() {
    a.crash(FOR_GOOD);
    await(() -> !shard.state().getStoppedBecause().isEmpty());
    shard.acceptLoss(b);
    awaitStep(Step.SEAL_SENT);
    Dam set = dam(b, null);
    a.start();
    await(() -> a.program().asCopy() != null);
    a.process().loops().stream()
        .filter(loop -> loop.toString().endsWith("log-apply"))
        .forEach(loop -> loop.pause(TAKEOVER));
    world.pass(Duration.ofSeconds(1));
    set.open();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void anEmptiedCopyWhoseConfigurationStillSaysOneAnswersNoRead() {
    claim.open();
    await(() -> run.copies().unwell().isEmpty());
    assertThat(confirms(a)).isTrue();
    a.setStore(single);
    a.replaceLog(false, true, FOR_GOOD);
    await(() -> serves(b) || serves(c));
    a.start();
    var answered = new AtomicBoolean();
    run.apps().read(a, "kim", () -> answered.set(true));
    assertThat(world.runUntil(answered::get, TAKEOVER)).isFalse();
  }
}
