package dev.cenotaph.authority.replication;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.StartupGate.Inquiry;
import dev.cenotaph.authority.replication.StartupGate.Parting;
import dev.cenotaph.authority.replication.StartupGate.Poll;
import dev.cenotaph.authority.replication.StartupGate.Report;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.MemberList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartupGateTest {
  private static final LogPosition OLD = new LogPosition(2, 90);
  private static final LogPosition BEST = new LogPosition(3, 40);
  private static final Report FOLLOWER = new Report(1, 3, OLD, true, false);
  private static final Report LEADER = new Report(2, 3, BEST, true, true);
  private static final Report STARTING = new Report(3, 2, OLD, false, false);
  private static final Parting PARTING = new Parting(new Floor(3, BEST), Set.of("a"));

  private final StartupGate gate = among("b", "c", "d", "e");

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
    assertThat(pollTwice(among("b", "c"), List.of(LEADER), OLD)).isEmpty();
  }

  /** A stated limit: its disk may be old, and the dead member may alone have what it lost. */
  @Test
  void ofThreeMembersOneThatCrashedWaitsWhileAnotherIsDead() {
    Optional<Floor> floor = pollTwice(among("b", "c"), List.of(LEADER), BEST);

    assertThat(floor).isEmpty();
  }

  @Test
  void oneThatPartedNeedsOnlyItsHeirAndOwesWhatEitherHas() {
    StartupGate three = among("b", "c");
    Report behind = heir(1, 2, OLD, new Parting(new Floor(3, BEST), Set.of("b")));
    Report ahead = heir(1, 3, BEST, new Parting(new Floor(2, OLD), Set.of("b")));

    assertThat(pollTwice(three, List.of(behind), LogPosition.NONE)).contains(new Floor(3, BEST));
    assertThat(pollTwice(three, List.of(ahead), LogPosition.NONE)).contains(new Floor(3, BEST));

    three.adopt(new Floor(3, BEST));
    assertThat(pollTwice(three, List.of(behind), LogPosition.NONE)).isEmpty();
    assertThat(pollTwice(three, List.of(behind, STARTING), OLD)).contains(new Floor(2, OLD));
  }

  @Test
  void aPartingGoesToOneBootAndNotIfItArrivesAfterAStart() {
    StartupGate heir = opened(among("b", "c"));
    Parting parting = PARTING;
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
    StartupGate running = opened(among("b", "c"));

    running.awaitRecovery("c");
    running.parted("b", running.inquiry().generation(), PARTING);

    assertThat(running.mayPart()).isFalse();
    assertThat(running.sawStart("b", 1)).isNull();
  }

  @Test
  void onlyAnOpenMemberParts() {
    assertThat(gate.mayPart()).isFalse();
    assertThat(opened(gate).mayPart()).isTrue();
  }

  @Test
  void aPartingCountsOnlyFromAllItsHeirsAndAMajority() {
    Parting parting = new Parting(new Floor(3, BEST), Set.of("b", "c"));
    Report first = heir(5, 2, OLD, parting);
    Report alone = heir(5, 2, OLD, new Parting(new Floor(3, BEST), Set.of("b")));

    assertThat(pollTwice(gate, List.of(alone), OLD)).isEmpty();
    assertThat(pollTwice(gate, List.of(first, FOLLOWER), OLD)).isEmpty();
    assertThat(pollTwice(gate, List.of(first, heir(6, 4, OLD, parting)), OLD))
        .contains(new Floor(4, BEST));
  }

  @Test
  void twoOfFourSufficeOnceTheyHaveLeftTheirTerm() {
    StartupGate four = among("b", "c", "d");
    Set<String> all = Set.of("a", "b", "c", "d");
    List<Report> beyond = List.of(blocker(1, 4, all), blocker(2, 4, all));

    assertThat(pollTwice(four, List.of(blocker(1, 3, all), blocker(2, 3, all)), OLD)).isEmpty();
    assertThat(four.beginPoll(OLD).spentTerm()).hasValue(3);
    assertThat(pollTwice(four, List.of(blocker(1, 4, all), blocker(2, 3, all)), OLD)).isEmpty();
    assertThat(four.floorOf(four.beginPoll(OLD), named(beyond))).isEmpty();
    assertThat(four.floorOf(four.beginPoll(OLD), named(beyond))).contains(new Floor(4, BEST));

    Report aheadOfTheList = blocker(2, 4, Set.of("a", "c", "d"));
    assertThat(pollTwice(four, List.of(blocker(1, 4, all), aheadOfTheList), OLD)).isEmpty();
  }

  /** The spent term is 3. */
  private static Report blocker(long boot, long term, Set<String> voters) {
    return new Report(boot, term, BEST, true, false, List.of(voters), term > 3, null);
  }

  private static Report heir(long boot, long term, LogPosition last, Parting parting) {
    return new Report(boot, term, last, true, false, List.of(), false, parting);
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
    assertThat(gate.floorOf(poll, Map.of("c", restarted))).isEmpty();
    assertThat(gate.floorOf(poll, named(reports))).isEmpty();
    assertThat(gate.floorOf(gate.beginPoll(OLD), named(reports))).contains(new Floor(3, BEST));
  }

  @Test
  void aPollThatBringsANewerListCountsForNothing() {
    KnownMembers known = new KnownMembers();
    known.learn(list(1, "b", "c").build());
    StartupGate stale = new StartupGate("a", () -> new Membership(known.list()));
    Map<String, Report> formerMembers = named(List.of(FOLLOWER, STARTING));
    stale.floorOf(stale.beginPoll(OLD), formerMembers);

    Poll poll = stale.beginPoll(OLD);
    known.learn(list(9, "d", "e").build());

    assertThat(stale.floorOf(poll, formerMembers)).isEmpty();
    assertThat(stale.floorOf(stale.beginPoll(OLD), formerMembers)).isEmpty();
  }

  @Test
  void aNodeThatIsLeavingMustBeHeardButMakesNoMajority() {
    Membership members = new Membership(list(2, "b", "d").setLeaving(node("c")).build());
    StartupGate three = new StartupGate("a", () -> members);

    assertThat(pollTwice(three, List.of(LEADER, FOLLOWER), OLD)).isEmpty();
    assertThat(pollTwice(three, List.of(STARTING, LEADER, STARTING), OLD))
        .contains(new Floor(3, BEST));
    assertThat(three.floorOf(three.beginPoll(OLD), Map.of("b", STARTING, "d", STARTING))).isEmpty();
  }

  @Test
  void aPartingDoesNotOutliveItsList() {
    KnownMembers known = new KnownMembers();
    known.learn(list(1, "b", "c").build());
    StartupGate heir = opened(new StartupGate("a", () -> new Membership(known.list())));
    heir.parted("b", heir.inquiry().generation(), PARTING);

    known.learn(list(2, "b", "c", "d").build());

    assertThat(heir.sawStart("b", 1)).isNull();
  }

  @Test
  void aPartingIsKeptThoughAnotherNodeStartsMeanwhile() {
    StartupGate heir = opened(among("b", "c"));
    long generation = heir.inquiry().generation();
    assertThat(heir.sawStart("d", 9)).isNull();

    heir.parted("b", generation, PARTING);

    assertThat(heir.sawStart("b", 1)).isEqualTo(PARTING);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void aPartingOutlivesTheAnnouncementOfAJoinerUnlessAListWasMissed(int version, boolean kept) {
    KnownMembers known = new KnownMembers();
    known.learn(list(1, "b", "c").build());
    StartupGate heir = opened(new StartupGate("a", () -> new Membership(known.list())));
    long generation = heir.generation();
    heir.parted("b", generation, PARTING);

    known.learn(list(version, "b", "c").setJoining(node("d")).build());
    heir.parted("c", generation, PARTING);

    assertThat(heir.sawStart("b", 1)).isEqualTo(kept ? PARTING : null);
    assertThat(heir.sawStart("c", 2)).isEqualTo(kept ? PARTING : null);
  }

  @Test
  void aRecoveryIsAwaitedOnlyUntilItsMemberHasReturnedWithoutOne() {
    StartupGate running = opened(among("b", "c"));
    running.sawStart("c", 1);
    running.awaitRecovery("c");

    running.sawCaughtUp("c", 1);
    running.sawStart("b", 2);
    running.sawCaughtUp("b", 2);
    running.sawStart("c", 3);
    running.sawCaughtUp("c", 1);
    assertThat(running.mayPart()).isFalse();

    running.sawCaughtUp("c", 3);
    assertThat(running.mayPart()).isTrue();
  }

  private static Optional<Floor> pollTwice(
      StartupGate gate, List<Report> reports, LogPosition own) {
    gate.floorOf(gate.beginPoll(own), named(reports));
    return gate.floorOf(gate.beginPoll(own), named(reports));
  }

  /** From b, c and so on. */
  private static Map<String, Report> named(List<Report> reports) {
    return IntStream.range(0, reports.size())
        .boxed()
        .collect(toMap(i -> Character.toString('b' + i), reports::get));
  }

  private static StartupGate among(String... others) {
    Membership members = new Membership(list(1, others).build());
    return new StartupGate("a", () -> members);
  }

  /** Of a and these. */
  private static MemberList.Builder list(long version, String... others) {
    MemberList.Builder list = MemberList.newBuilder().setVersion(version).addMembers(node("a"));
    Stream.of(others).forEach(name -> list.addMembers(node(name)));
    return list;
  }

  private static AuthorityMember node(String name) {
    return AuthorityMember.newBuilder().setName(name).build();
  }
}
