package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.simulation.store.Dam;
import dev.cenotaph.simulation.store.SimShard.Step;
import dev.cenotaph.simulation.store.StoreHost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Takeovers that need more coincidences than random seeds bring. At first {@code a} leads, with all
 * three in sync.
 */
class TakeoverTest extends ShardScript {
  @BeforeEach
  void startWithThreeInSync(RepetitionInfo repetition) {
    start(repetition, 3);
    nameFollowers();
    await(() -> run.copies().unwell().isEmpty());
    assertThat(confirms(a)).isTrue();
    world.pass(MOMENT);
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aSealedFollowerConfirmsNothingForTheOldPrimary() {
    dam(null, b);
    sealBehindThePrimarysBack().open();
    assertThat(confirms(a)).isFalse();
  }

  /** An idle follower asks seldom, so it often seems to be in touch. */
  @RepeatedTest(ShardScript.SEEDS)
  void anAuthorityThatIsSlowForAllMovesNoShard() {
    long epoch = shard.state().getEpoch();
    partFromAuthority(a, FOR_GOOD);

    for (int spell = 0; spell < 8; spell++) {
      List.of(b, c).forEach(follower -> partFromAuthority(follower, Duration.ofSeconds(1)));
      world.pass(Duration.ofSeconds(2));
    }

    assertThat(shard.state().getEpoch()).isEqualTo(epoch);
    world.network().heal();
  }

  private void partFromAuthority(StoreHost copy, Duration time) {
    run.cluster()
        .authorities()
        .hosts()
        .forEach(member -> world.network().separate(copy.name(), member.name(), time));
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aSealedFollowerThatRestartsConfirmsNothingEither() {
    Dam toB = sealBehindThePrimarysBack();
    b.crash(Duration.ZERO);
    toB.burst();
    world.pass(MOMENT.multipliedBy(3));
    assertThat(confirms(a)).isFalse();
  }

  @RepeatedTest(ShardScript.SEEDS)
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

  @RepeatedTest(ShardScript.SEEDS)
  void aPrimaryWhoseLinkKeepsStallingIsReplacedThoughItIsHeard() {
    Duration stall = Duration.ofMillis(550);
    for (int stalls = 0; stalls < 40 && !serves(b) && !serves(c); stalls++) {
      for (var other : run.cluster().hosts()) {
        world.network().separate(a.name(), other.name(), stall);
      }
      run.apps().write(a, "kim", List.of(1L), verdict -> {});
      world.pass(stall);
      world.pass(MOMENT.multipliedBy(2));
    }
    await(() -> serves(b) || serves(c));
  }

  /** A timer takes the look, since the test itself runs only while no task waits for a disk. */
  @RepeatedTest(ShardScript.SEEDS)
  void aPrimaryWhoseDiskIsSlowIsReplacedWithinTwoSeconds() {
    a.ailments().slowLog = true;
    writeForTenSeconds();
    AtomicBoolean replaced = new AtomicBoolean();
    world.after(Duration.ofSeconds(2), () -> replaced.set(serves(b) || serves(c)));

    world.pass(TAKEOVER);

    assertThat(replaced).isTrue();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aClaimantIsNotInterruptedWhileItWaitsForItsDisk() {
    long epoch = shard.state().getEpoch();
    shard.copies().forEach(copy -> copy.ailments().slowLog = true);
    a.program().copyLog().giveWay("the test asks for it");

    await(() -> serves(b) || serves(c));

    assertThat(shard.state().getEpoch()).isEqualTo(epoch + 1);
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aClaimantKeepsWritesWaitingUntilItServes() {
    List<Dam> noClaims = List.of(dam(b, null), dam(c, null));
    a.program().copyLog().giveWay("the test asks for it");
    await(() -> isTakingOver(b) || isTakingOver(c));
    StoreHost claimant = isTakingOver(b) ? b : c;
    var served = claimant.program().copyLog().takeoverEnded().thenApply(ended -> serves(claimant));

    noClaims.forEach(Dam::open);
    await(served::isDone);

    assertThat(served).isCompletedWithValue(true);
  }

  private static boolean isTakingOver(StoreHost copy) {
    return !copy.program().copyLog().takeoverEnded().isDone();
  }

  /** The first few syncs may by chance make a follower look quick. */
  @RepeatedTest(ShardScript.SEEDS)
  void aShardDoesNotKeepMovingIfEveryDiskIsSlow() {
    long epoch = shard.state().getEpoch();
    shard.copies().forEach(copy -> copy.ailments().slowLog = true);
    writeForTenSeconds();

    world.pass(Duration.ofSeconds(10));

    assertThat(shard.state().getEpoch()).isLessThanOrEqualTo(epoch + 1);
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aQuarantinedPrimaryHandsItsShardToAFollowerThatServes() {
    a.backUp();
    run.operator().erase(List.of("lee"), 1, ids -> {});
    world.pass(TAKEOVER);
    a.ailments().sweepFails.add("lee");
    List<Dam> noClaims = List.of(dam(b, null), dam(c, null));
    a.restoreBackup(MOMENT);
    await(() -> !a.process().alive());
    await(
        () -> a.process().alive() && a.program().condition() == Condition.QUARANTINED && serves(a));
    noClaims.forEach(Dam::open);

    await(() -> serves(b) || serves(c));

    assertThat(a.program().condition()).isEqualTo(Condition.QUARANTINED);
    a.ailments().cure();
  }

  private void writeForTenSeconds() {
    for (int ms = 0; ms < 10_000; ms += 20) {
      world.after(Duration.ofMillis(ms), this::writeToPrimary);
    }
  }

  private void writeToPrimary() {
    StoreHost primary = shard.copies().stream().filter(ShardScript::serves).findFirst().orElse(a);
    run.apps().write(primary, "kim", List.of(1L), verdict -> {});
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aSoundPrimaryKeepsItsShardThoughItsLastFollowerKeepsStalling() {
    c.crash(FOR_GOOD);
    world.pass(Duration.ofSeconds(6));
    long epoch = shard.state().getEpoch();
    for (int stalls = 0; stalls < 20; stalls++) {
      Dam fromB = dam(b, a);
      world.pass(Duration.ofMillis(800));
      fromB.burst();
      world.pass(Duration.ofSeconds(1));
    }
    assertThat(shard.state().getEpoch()).isEqualTo(epoch);
    assertThat(serves(a)).isTrue();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aJoinerConfirmsNothingUntilTheAuthorityHasAcceptedIt() {
    Dam toC = dam(a, c);
    await(() -> set().equals(List.of(a, b)));
    dam(a, null);
    toC.burst();
    awaitStep(Step.SET_PROPOSED);
    dam(a, b);
    assertThat(confirms(a)).isFalse();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aLeaverConfirmsNothingOnceItsRemovalIsProposed() {
    dam(null, a);
    a.program().copyLog().disconnected(b.name());
    await(() -> set().equals(List.of(a, c)));
    dam(a, c);
    assertThat(confirms(a)).isFalse();
  }

  @RepeatedTest(ShardScript.SEEDS)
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

  @RepeatedTest(ShardScript.SEEDS)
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

  @RepeatedTest(ShardScript.SEEDS)
  void aWinnerConfirmsNothingUntilTheAuthorityHasAcceptedItsSet() {
    dam(c, null);
    shard.dam(at -> at.from() == a && at.to() != null);
    awaitStep(Step.SEAL_SENT);
    dam(b, null);
    awaitStep(Step.SET_PROPOSED);
    world.pass(MOMENT);
    assertThat(confirms(b)).isFalse();
  }

  @RepeatedTest(ShardScript.SEEDS)
  void followersWithNoLogAreRebuiltFromAPrimaryWithNoRows() {
    await(() -> b.disks().marker().logId() != 0 && c.disks().marker().logId() != 0);
    a.replaceLog(false, true, Duration.ZERO);
    b.replaceLog(false, false, Duration.ZERO);
    c.replaceLog(false, false, Duration.ZERO);
    await(() -> !shard.state().getStoppedBecause().isEmpty());
  }

  @RepeatedTest(ShardScript.SEEDS)
  void aWinnerWhoseOnlyFollowerWasAwayToBeRebuiltLeadsWithoutTheThird() {
    rebuildTheWinnersOnlyFollower();
    world.pass(Duration.ofSeconds(2));
    assertThat(c.program().copyLog().primary()).isNull();
    shard.openDams();
    await(() -> serves(c));
  }

  @RepeatedTest(ShardScript.SEEDS)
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
}
