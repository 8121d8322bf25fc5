package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.StartupGate.Inquiry;
import dev.cenotaph.authority.replication.StartupGate.Poll;
import dev.cenotaph.authority.replication.StartupGate.Report;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StartupGateTest {
  private static final LogPosition OLD = new LogPosition(2, 90);
  private static final LogPosition BEST = new LogPosition(3, 40);
  private static final Report FOLLOWER = new Report(1, 3, OLD, true, false);
  private static final Report LEADER = new Report(2, 3, BEST, true, true);
  private static final Report STARTING = new Report(3, 2, OLD, false, false);

  private final StartupGate gate = new StartupGate(Set.of("b", "c", "d", "e"));

  @Test
  void allTheOthersSufficeWhateverTheirState() {
    List<Report> all = List.of(STARTING, STARTING, STARTING, STARTING);
    assertThat(pollTwice(gate, all, LogPosition.NONE)).contains(new Floor(2, OLD));
    assertThat(pollTwice(gate, all, BEST)).contains(new Floor(2, BEST));
  }

  @Test
  void fewerSufficeOnlyAsACaughtUpMajorityWithTheNewestLeader() {
    assertThat(pollTwice(gate, List.of(FOLLOWER, FOLLOWER, LEADER), OLD))
        .contains(new Floor(3, BEST));

    Report inALaterTerm = new Report(4, 4, OLD, true, false);
    assertThat(pollTwice(gate, List.of(FOLLOWER, LEADER), OLD)).isEmpty();
    assertThat(pollTwice(gate, List.of(FOLLOWER, STARTING, LEADER), OLD)).isEmpty();
    assertThat(pollTwice(gate, List.of(FOLLOWER, FOLLOWER, FOLLOWER), OLD)).isEmpty();
    assertThat(pollTwice(gate, List.of(FOLLOWER, inALaterTerm, LEADER), OLD)).isEmpty();
    assertThat(pollTwice(new StartupGate(Set.of("b", "c")), List.of(LEADER), OLD)).isEmpty();
  }

  /** A stated limit: its disk may be old, and the dead member may alone have what it lost. */
  @Test
  void ofThreeMembersOneThatCrashedWaitsWhileAnotherIsDead() {
    Optional<Floor> floor = pollTwice(new StartupGate(Set.of("b", "c")), List.of(LEADER), BEST);

    assertThat(floor).isEmpty();
  }

  @Test
  void oneThatPartedNeedsOnlyItsHeirAndOwesWhatEitherHas() {
    StartupGate three = new StartupGate(Set.of("b", "c"));
    Report behind = new Report(1, 2, OLD, true, false, new Floor(3, BEST));
    Report ahead = new Report(1, 3, BEST, true, false, new Floor(2, OLD));

    assertThat(pollTwice(three, List.of(behind), LogPosition.NONE)).contains(new Floor(3, BEST));
    assertThat(pollTwice(three, List.of(ahead), LogPosition.NONE)).contains(new Floor(3, BEST));

    three.adopt(new Floor(3, BEST));
    assertThat(pollTwice(three, List.of(behind), LogPosition.NONE)).isEmpty();
    assertThat(pollTwice(three, List.of(behind, STARTING), OLD)).contains(new Floor(2, OLD));
  }

  @Test
  void aPartingGoesToOneBootAndNotIfItArrivesAfterAStart() {
    StartupGate heir = opened(new StartupGate(Set.of("b", "c")));
    Floor parting = new Floor(3, BEST);
    long generation = heir.inquiry().generation();
    heir.parted("b", generation, parting);

    assertThat(heir.sawStart("c", 7)).isNull();
    assertThat(heir.sawStart("b", 1)).isEqualTo(parting);
    assertThat(heir.sawStart("b", 1)).isEqualTo(parting);
    assertThat(heir.sawStart("b", 2)).isNull();
    heir.parted("b", generation, parting);
    assertThat(heir.sawStart("b", 3)).isNull();
  }

  @Test
  void oneThatARecoveryFoundRunningNeitherLeavesNorTakesAParting() {
    StartupGate running = opened(new StartupGate(Set.of("b", "c")));

    running.awaitRecovery();
    running.parted("b", running.inquiry().generation(), new Floor(3, BEST));

    assertThat(running.mayPart()).isFalse();
    assertThat(running.sawStart("b", 1)).isNull();
  }

  @Test
  void onlyAnOpenMemberOfThreeParts() {
    assertThat(new StartupGate(Set.of("b", "c")).mayPart()).isFalse();
    assertThat(opened(gate).mayPart()).isFalse();
  }

  private static StartupGate opened(StartupGate starting) {
    starting.adopt(new Floor(2, OLD));
    assertThat(starting.mayStand(OLD)).isTrue();
    return starting;
  }

  @Test
  void nothingIsAllowedBeforeThePoll() {
    gate.heard(gate.inquiry(), "b", 0);
    assertThat(gate.mayFavour(BEST)).isFalse();
    assertThat(gate.admitVote("b", 9, BEST)).isFalse();
    assertThat(gate.mayStand(BEST)).isFalse();
    assertThat(gate.mayAnswer(BEST)).isFalse();
  }

  @Test
  void theFloorStandsInForTheMembersOwnLogAndTerm() {
    gate.adopt(new Floor(3, BEST));
    gate.heard(gate.inquiry(), "b", 0);

    assertThat(gate.admitVote("b", 4, OLD)).isFalse();
    assertThat(gate.admitVote("b", 3, BEST)).isFalse();
    assertThat(gate.votingTerm()).isZero();
    assertThat(gate.admitVote("b", 4, BEST)).isTrue();
    assertThat(gate.votingTerm()).isEqualTo(4);

    assertThat(gate.mayStand(OLD)).isFalse();
    assertThat(gate.mayStand(BEST)).isTrue();
    assertThat(gate.mayAnswer(OLD)).isFalse();
    assertThat(gate.mayAnswer(BEST)).isTrue();
  }

  @Test
  void aCandidacyThatPredatesAStartGetsNoVote() {
    gate.adopt(new Floor(3, BEST));
    Inquiry before = gate.inquiry();
    gate.heard(before, "b", 3);

    gate.sawStart("c", 77);
    gate.heard(before, "b", 3);
    assertThat(gate.admitVote("b", 4, BEST)).isFalse();

    gate.heard(gate.inquiry(), "b", 4);
    gate.sawStart("c", 77);
    assertThat(gate.admitVote("b", 4, BEST)).isFalse();
    assertThat(gate.admitVote("b", 5, BEST)).isTrue();
  }

  @Test
  void aFloorThatNobodyHoldsAnyMoreIsReplaced() {
    gate.adopt(new Floor(5, BEST));
    gate.heard(gate.inquiry(), "b", 0);
    assertThat(gate.prefers(new Floor(5, new LogPosition(3, 41)))).isFalse();
    assertThat(gate.prefers(new Floor(4, OLD))).isTrue();

    gate.adopt(new Floor(4, OLD));
    assertThat(gate.admitVote("b", 5, OLD)).isFalse();
    assertThat(gate.admitVote("b", 6, OLD)).isTrue();
  }

  @Test
  void aReportCountsOnlyFromABootHeardBeforeThePollWasSent() {
    Report restarted = new Report(9, 3, OLD, true, false);
    List<Report> reports = List.of(FOLLOWER, restarted, LEADER);
    assertThat(pollTwice(gate, List.of(FOLLOWER, LEADER), OLD)).isEmpty();

    Poll poll = gate.beginPoll(OLD);
    assertThat(gate.floorOf(poll, List.of(restarted))).isEmpty();
    assertThat(gate.floorOf(poll, reports)).isEmpty();
    assertThat(gate.floorOf(gate.beginPoll(OLD), reports)).contains(new Floor(3, BEST));
  }

  private static Optional<Floor> pollTwice(
      StartupGate gate, List<Report> reports, LogPosition own) {
    gate.floorOf(gate.beginPoll(own), reports);
    return gate.floorOf(gate.beginPoll(own), reports);
  }
}
