package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.simulation.store.Dam;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.SimShard.Step;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Takeovers that need more coincidences than random seeds bring. At first {@code a} leads, with all
 * three in sync. Afterwards every fault heals, and no confirmed write may be missing from any copy.
 */
class TakeoverTest {
  private static final Duration MOMENT = Duration.ofMillis(150);
  private static final Duration TAKEOVER = Duration.ofSeconds(3);
  private static final Duration FOR_GOOD = Duration.ofHours(1);

  private final Simulation run =
      LongStream.iterate(1, seed -> seed + 1)
          .mapToObj(seed -> Simulation.withCopies(seed, null))
          .filter(drawn -> drawn.cluster().shard().orElseThrow().copies().size() == 3)
          .findFirst()
          .orElseThrow();
  private final World world = run.world();
  private final SimShard shard = run.cluster().shard().orElseThrow();
  private final StoreHost a = shard.copies().get(0);
  private final StoreHost b = shard.copies().get(1);
  private final StoreHost c = shard.copies().get(2);

  @BeforeEach
  void start() {
    await(() -> run.copies().unwell().isEmpty());
    world.pass(Duration.ofSeconds(1));
    assertThat(confirms(a)).isTrue();
    world.pass(MOMENT);
  }

  @AfterEach
  void heal() {
    shard.openDams();
    shard.copies().forEach(StoreHost::start);
    new CopiesRun(run).converge();
  }

  @Test
  void aSealedFollowerConfirmsNothingForTheOldPrimary() {
    dam(null, b);
    sealBehindThePrimarysBack().open();
    assertThat(confirms(a)).isFalse();
  }

  @Test
  void aSealedFollowerThatRestartsConfirmsNothingEither() {
    Dam toB = sealBehindThePrimarysBack();
    b.crash(Duration.ZERO);
    toB.burst();
    world.pass(MOMENT.multipliedBy(2));
    assertThat(confirms(a)).isFalse();
  }

  @Test
  void aPrimaryThatWasReplacedUnawaresAnswersNoRead() {
    sealBehindThePrimarysBack();
    var answered = new AtomicBoolean();
    // The first read gets a round of heartbeats, and the second goes by the write's frame.
    for (int i = 0; i < 2; i++) {
      run.apps().read(a, "kim", () -> answered.set(true));
      world.pass(Duration.ofMillis(20));
    }
    assertThat(confirms(a)).isFalse();
    assertThat(answered).isFalse();
  }

  @Test
  void aJoinerConfirmsNothingUntilTheAuthorityHasAcceptedIt() {
    Dam toC = dam(a, c);
    await(() -> set().equals(List.of(a, b)));
    dam(a, null);
    toC.burst();
    awaitStep(Step.SET_PROPOSED);
    dam(a, b);
    assertThat(confirms(a)).isFalse();
  }

  @Test
  void aLeaverConfirmsNothingOnceItsRemovalIsProposed() {
    dam(null, a);
    a.program().copyLog().disconnected(b.name());
    await(() -> set().equals(List.of(a, c)));
    dam(a, c);
    assertThat(confirms(a)).isFalse();
  }

  @Test
  void aMemberStaysUntilAnotherHasAllThatItConfirmed() {
    dam(a, c);
    assertThat(confirms(a)).isTrue();
    dam(b, a);
    a.program().copyLog().disconnected(b.name());
    world.pass(MOMENT);
    a.crash(FOR_GOOD);
    dam(b, null);
    world.pass(TAKEOVER);
  }

  @Test
  void aLongerLogOfAnEarlierEpochLoses() {
    Dam toB = dam(a, b);
    Dam toC = dam(a, c);
    run.apps().write(a, "kim", Collections.nCopies(5, 1L), verdict -> {});
    world.pass(MOMENT);
    a.crash(FOR_GOOD);
    toB.burst();
    toC.burst();
    dam(c, null);
    await(() -> serves(b));
    assertThat(confirms(b)).isTrue();
    c.crash(FOR_GOOD);
    dam(b, null);
    world.pass(TAKEOVER);
    a.start();
    world.pass(TAKEOVER);
  }

  @Test
  void aWinnerConfirmsNothingUntilTheAuthorityHasAcceptedItsSet() {
    dam(c, null);
    shard.dam(at -> at.from() == a && at.to() != null);
    awaitStep(Step.SEAL_SENT);
    dam(b, null);
    awaitStep(Step.SET_PROPOSED);
    world.pass(MOMENT);
    assertThat(confirms(b)).isFalse();
  }

  @Test
  void followersWithNoLogAreRebuiltFromAPrimaryWithNoRows() {
    a.replaceLog(false, true, Duration.ZERO);
    b.replaceLog(false, false, Duration.ZERO);
    c.replaceLog(false, false, Duration.ZERO);
    await(() -> !shard.state().getStoppedBecause().isEmpty());
  }

  @Test
  void aWinnerWhoseOnlyFollowerWasAwayToBeRebuiltLeadsWithoutTheThird() {
    rebuildTheWinnersOnlyFollower();
    world.pass(Duration.ofSeconds(2));
    assertThat(c.program().copyLog().primary()).isNull();
    shard.openDams();
    await(() -> serves(c));
  }

  @Test
  void aMemberThatWasRebuiltIsNoLostDisk() {
    rebuildTheWinnersOnlyFollower();
    c.crash(Duration.ZERO);
  }

  /** Has {@code c} seal {@code b} and win, and gives the dam between {@code a} and {@code b}. */
  private Dam sealBehindThePrimarysBack() {
    dam(null, a);
    dam(a, null);
    dam(b, null);
    dam(a, c);
    dam(c, a);
    Dam toB = dam(a, b);
    world.pass(Duration.ofMillis(20));
    b.program().copyLog().disconnected(a.name());
    c.program().copyLog().disconnected(a.name());
    awaitStep(Step.SEAL_ANSWERED);
    dam(c, b);
    return toB;
  }

  /**
   * Leaves {@code b} in the set, though behind the start of the log of {@code c}, which takes over.
   * Once {@code b} has been rebuilt, {@code c} does not hear it.
   */
  private void rebuildTheWinnersOnlyFollower() {
    Dam toB = shard.dam(at -> at.from() == a && at.to() == b && at.message().hasDelivery());
    assertThat(confirms(a)).isTrue();
    c.replaceLog(false, false, Duration.ZERO);
    c.start();
    await(() -> run.copies().unwell().isEmpty());
    a.crash(FOR_GOOD);
    toB.burst();
    var before = b.process();
    await(() -> !before.alive());
    dam(b, c);
    assertThat(set()).containsExactly(a, b, c);
  }

  /** Null stands for the authority. */
  private Dam dam(StoreHost from, StoreHost to) {
    return shard.dam(at -> at.from() == from && at.to() == to);
  }

  private List<StoreHost> set() {
    return shard.state().getInSyncList().stream()
        .map(CopyProcess::getNode)
        .map(shard::copy)
        .toList();
  }

  private static boolean serves(StoreHost copy) {
    return copy.program().copyLog().writer() != null;
  }

  private boolean confirms(StoreHost copy) {
    var accepted = new AtomicBoolean();
    run.apps()
        .write(
            copy, "kim", List.of(1L), verdict -> accepted.set(verdict instanceof Verdict.Accepted));
    return world.runUntil(accepted::get, MOMENT);
  }

  private void awaitStep(Step step) {
    var taken = new AtomicBoolean();
    shard.at(step, by -> taken.set(true));
    await(taken::get);
  }

  private void await(BooleanSupplier goal) {
    assertThat(world.runUntil(goal, Duration.ofSeconds(20))).as("%s", shard.state()).isTrue();
  }
}
