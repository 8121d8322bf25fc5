package dev.cenotaph.authority.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.archive.ArchiveWitness;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.MemoryCluster;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the authority makes of the marks that store nodes show it. */
class WitnessesTest extends AuthorityFixture {
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "search-0");
  private static final Mark NONE = Mark.getDefaultInstance();
  private static final Mark MADE_UP = Mark.newBuilder().setNumber(1000).setId(7).build();

  @Test
  void theArchiveOfANewClusterNeedsNoStoreNodeToBeUp() {
    assertThat(node(0).witnesses().witnessStart()).isCompleted();
  }

  @Test
  void aHoldAndAnErasureWaitForHalfOfTheStoreNodes() {
    NODES.forEach(node -> greet(node, NONE));
    List<CompletableFuture<?>> changes = List.of(settled(hold()), erasure());
    Mark mark = greet("ledger-0", NONE).getNewest();

    greet("ledger-0", mark);
    assertThat(changes).noneMatch(CompletableFuture::isDone);
    greet("search-0", mark);
    changes.forEach(change -> assertThat(change).isCompleted());
  }

  @Test
  void aNewArchiveWaitsUntilHalfOfThemHoldANewMark() {
    Mark old = greet("ledger-0", NONE).getNewest();
    NODES.forEach(node -> greet(node, old));
    CompletableFuture<?> witnessed = node(0).witnesses().witnessNewMark();
    loop.pass(Duration.ofSeconds(10));
    NODES.forEach(node -> greet(node, old));
    loop.pass(Duration.ofSeconds(1));
    assertThat(witnessed).isNotDone();

    List.of("ledger-0", "search-0").forEach(node -> greet(node, greet(node, old).getNewest()));
    loop.pass(Duration.ofSeconds(1));
    assertThat(witnessed).isCompleted();
  }

  @Test
  void soDoesAReopening() {
    complete(erase("bo"), "bo");
    NODES.forEach(node -> greet(node, NONE));
    CompletableFuture<?> reopening = settled(authority.reopen(change("bo", 2), "ann"));
    assertThat(reopening).isNotDone();
    attend();
    assertThat(reopening).isCompleted();
  }

  @Test
  void oneDeadNodeOfThreeDelaysNoErasure() {
    NODES.forEach(node -> greet(node, NONE));
    CompletableFuture<?> erasure = erasure();
    List.of("ledger-0", "search-0").forEach(node -> greet(node, greet(node, NONE).getNewest()));
    assertThat(erasure).isCompleted();
  }

  @Test
  void afterAFullRestartNothingIsServedUntilMostNodesVouch() {
    Mark mark = restartWithElectors();
    List<CompletableFuture<?>> calls =
        List.of(
            authority.subject("bo"),
            authority.stores(),
            node(0).checkCurrent(),
            node(0).participants().start(startRequest("search-0", 2, 1)),
            hold());
    cluster.vouch(mark, "ledger-0");
    loop.pass(Duration.ofSeconds(1));
    assertThat(calls).noneMatch(CompletableFuture::isDone);
    assertThat(barrier("ledger-0")).isEmpty();
    assertThat(greet("ledger-1", NONE).getNewest()).isEqualTo(NONE);

    cluster.vouch(mark, "search-0");
    loop.pass(Duration.ofSeconds(3));
    calls.forEach(call -> assertThat(call).isCompleted());
    assertThat(barrier("ledger-0").orElseThrow().getStanding()).isEqualTo(Standing.CURRENT);
  }

  /** That member may have fallen behind, and the dead store be the only witness. */
  @Test
  void oneStoreIsTooFewEvenBesideARunningMember() {
    Mark mark = attend();
    loop.pass(Duration.ofSeconds(1));
    cluster.members.get(2).dead = true;
    cluster.members.get(0).start(MAP);
    loop.pass(Duration.ofSeconds(1));
    cluster.vouch(mark, "ledger-0", "ledger-1");
    loop.pass(Duration.ofSeconds(1));
    assertThat(node(0).notServing()).isPresent();

    cluster.vouch(mark, "search-0");
    loop.pass(Duration.ofSeconds(1));
    assertThat(node(0).notServing()).isEmpty();
  }

  @Test
  void aMemberThatFellBehindGivesAnEmptiedNodeNoMark() {
    attend();
    loop.pass(Duration.ofSeconds(1));
    cluster.members.get(2).holdBack();
    CompletableFuture<?> erasure = erasure();
    Mark witnessed = attend();
    assertThat(erasure).isCompleted();

    Attestation.Builder emptied = Attestation.newBuilder().setClusterId(MAP.id());
    CompletableFuture<AttestReply> reply =
        settled(node(2).witnesses().attest(emptied.setNode("ledger-0").build()));
    cluster.members.get(2).release();

    assertThat(answer(reply).getNewest().getNumber()).isGreaterThanOrEqualTo(witnessed.getNumber());
  }

  /** The others may have erased somebody and been put back between the two vouches. */
  @Test
  void aMemberThatCountedAnOldVouchClearsNoOther() {
    Mark mark = restartWithElectors();
    MemoryCluster.Member cutOff = cluster.members.get(2);
    cluster.vouchAt(cutOff, Attestation.newBuilder().setNode("ledger-0").setMark(mark));
    loop.pass(Duration.ofSeconds(1));
    cluster.members.subList(0, 2).forEach(member -> member.start(MAP));
    loop.pass(Duration.ofSeconds(1));

    cluster.vouch(mark, "search-0");
    loop.pass(Duration.ofSeconds(1));

    assertThat(node(2).witnesses().cleared()).isTrue();
    assertThat(node(0).notServing()).isPresent();
    assertThat(node(1).notServing()).isPresent();
  }

  @Test
  void aNodeThatHasLostItsMarkDoesNotVouch() {
    Mark mark = restartWithElectors();
    cluster.vouch(mark, "ledger-0");
    cluster.vouch(NONE, "ledger-1", "search-0");
    CompletableFuture<?> lookUp = authority.subject("bo");
    loop.pass(Duration.ofSeconds(6));
    assertThatThrownBy(() -> answer(lookUp)).hasMessageContaining("cenotaph hold confirm");
  }

  @Test
  void emptyDisksWaitForAStoreNodeHoweverLong(@TempDir Path folder) {
    startEmpty(folder);
    loop.pass(Duration.ofMinutes(1));
    CompletableFuture<?> lookUp = settled(authority.subject("bo"));
    assertThat(lookUp).isNotDone();
    cluster.vouch(NONE, "search-0");
    assertThat(settled(lookUp)).isCompleted();
  }

  @Test
  void oldDisksDoNotForgetAnErasureThatOneNodeOfThreeWitnessed(@TempDir Path folder) {
    enrol();
    Mark old = attend();
    loop.pass(Duration.ofSeconds(5));
    List<ByteString> snapshot = List.copyOf(cluster.committed);
    CompletableFuture<?> erasure = erasure();
    greet("search-0", greet("search-0", NONE).getNewest());
    assertThat(erasure).isCompleted();

    putBack(snapshot, folder);
    cluster.vouch(old, "ledger-0", "ledger-1");
    loop.pass(Duration.ofSeconds(1));

    assertThat(node(0).notServing()).isPresent();
  }

  @Test
  void noErasureIsAcknowledgedWhileTheOnlyStoreIsDown() {
    answer(authority.retire("search", "ann"));
    cluster.vouch(greet("ledger-0", NONE).getNewest(), "ledger-0", "ledger-1");
    loop.pass(Duration.ofSeconds(5));
    assertUnconfirmed(erasureBy(remote()), "store nodes are silent");
    assertThat(answer(authority.erasure(1)).orElseThrow().getPendingStoresList())
        .containsExactly("ledger");

    CompletableFuture<?> again = erasureBy(remote());
    cluster.vouch(greet("ledger-0", NONE).getNewest(), "ledger-0");
    loop.pass(Duration.ofMillis(200));
    assertThat(again).isCompleted();
  }

  @Test
  void theOnlyStoresSecondAgentsAreWitnessesAndSoMustVouch() {
    answer(authority.retire("search", "ann"));
    Mark old = greet("ledger-0", NONE).getNewest();
    List<String> firsts = List.of("ledger-0", "ledger-1");
    List<NodeSpec> seconds =
        firsts.stream()
            .map(
                node ->
                    new NodeSpec(
                        NodeSpec.standbyName(node), "ledger", 0, "", "", List.of(), "", ""))
            .toList();
    cluster.members.forEach(
        member -> member.start(new ClusterMap(MAP.id(), MAP.stores(), seconds)));
    authority = node(0).operations();
    loop.pass(Duration.ofSeconds(1));
    cluster.vouch(old, "ledger-0", "ledger-1");
    loop.pass(Duration.ofSeconds(5));
    assertThat(node(0).notServing()).isPresent();

    firsts.forEach(node -> vouchAsSecondAgent(node, old));
    loop.pass(Duration.ofSeconds(5));
    CompletableFuture<?> erasure = erasureBy(remote());
    assertThat(erasure).isNotDone();
    firsts.forEach(node -> vouchAsSecondAgent(node, newest()));
    loop.pass(Duration.ofMillis(200));
    assertThat(erasure).isCompleted();
  }

  private void vouchAsSecondAgent(String node, Mark mark) {
    cluster.vouch(Attestation.newBuilder().setNode(node).setMark(mark).setSecondAgent(true));
  }

  @Test
  void aChangeThatEveryNodeHasWitnessedIsNotConfirmedUntilAnArchiveHasIt() {
    Mark late = attend();
    archivesHold(late, NONE, MADE_UP);
    CompletableFuture<?> erasure = erasureBy(remote());
    CompletableFuture<?> hold =
        settled(hold().thenCompose(placed -> authority.controls().confirmed(placed, "The hold")));
    attend();
    assertUnconfirmed(erasure, "No archive has it");
    assertUnconfirmed(hold, "No archive has it");

    CompletableFuture<?> again = erasureBy(remote());
    archivesHold(late, NONE, attend());
    assertThat(again).isCompleted();
  }

  @Test
  void aSilentMemberDoesNotHideThatAnotherArchiveHasCaughtUp() {
    var answers = List.of(CompletableFuture.completedFuture(NONE), new CompletableFuture<Mark>());
    node(0)
        .witnesses()
        .archiveTo(new ArchiveWitness(ArchiveLink.NONE::flush, () -> answers, mark -> true));
    CompletableFuture<?> erasure = erasureBy(remote());
    Mark mark = attend();
    assertThat(erasure).isNotDone();
    archivesHold(mark, NONE, NONE);
    assertThat(erasure).isCompleted();
  }

  private void assertUnconfirmed(CompletableFuture<?> change, String why) {
    loop.pass(Duration.ofSeconds(6));
    assertThatThrownBy(() -> answer(change))
        .hasMessageContainingAll("in force, but not confirmed", why);
  }

  private Mark newest() {
    return authority.controls().peek(view -> view.controls().saved().getMark()).orElseThrow();
  }

  @Test
  void anErasureThatARestartCouldMissIsInForceButNotAcknowledged() {
    letElectorsFallSilent();
    Requester remote = remote();

    CompletableFuture<?> first = erasureBy(remote);
    greet("ledger-0", greet("ledger-0", NONE).getNewest());
    loop.pass(Duration.ofSeconds(6));

    assertThatThrownBy(() -> answer(first)).hasMessageContaining("in force, but not confirmed");
    assertThat(answer(authority.subject("bo")).getErased()).isTrue();

    CompletableFuture<?> again = erasureBy(remote);
    assertThat(again).isNotDone();
    attend();
    loop.pass(Duration.ofMillis(200));
    assertThat(again).isCompleted();
  }

  @Test
  void norIsARequestThatWaitsCalledSaved() {
    letElectorsFallSilent();
    settled(hold());
    CompletableFuture<?> request =
        settled(authority.erase(List.of(change("ann", 0)), remote(), RequestTerms.NONE));
    loop.pass(Duration.ofSeconds(6));
    assertThatThrownBy(() -> answer(request))
        .hasMessageContainingAll("must wait for a hold", "but not confirmed")
        .hasMessageNotContaining("in force");
  }

  @Test
  void anErasureIsAcknowledgedWhileTheStoreWithMostNodesIsDown() {
    letElectorsFallSilent();
    CompletableFuture<?> erasure = erasureBy(remote());
    greet("search-0", greet("search-0", NONE).getNewest());
    loop.pass(Duration.ofMillis(200));
    assertThat(erasure).isCompleted();
  }

  @Test
  void mostArchivesWitnessAnErasureWhileEveryStoreIsDown() {
    letElectorsFallSilent();
    CompletableFuture<?> erasure = erasureBy(remote());
    Mark mark = newest();

    archivesHold(mark, NONE, MADE_UP);
    assertThat(erasure).isNotDone();
    archivesHold(mark, mark, NONE);
    assertThat(erasure).isCompleted();
  }

  @Test
  void anErasureThatEveryNodeHasWitnessedStillWaitsForTheArchive() {
    CompletableFuture<Void> shipped = new CompletableFuture<>();
    node(0).witnesses().archiveTo(new ArchiveWitness(() -> shipped, List::of, mark -> true));
    CompletableFuture<?> erasure = erasure();
    attend();
    assertThat(erasure).isNotDone();

    shipped.complete(null);

    assertThat(settled(erasure)).isCompleted();
  }

  private void archivesHold(Mark... marks) {
    var answers = Stream.of(marks).map(CompletableFuture::completedFuture).toList();
    node(0)
        .witnesses()
        .archiveTo(
            new ArchiveWitness(
                ArchiveLink.NONE::flush, () -> answers, mark -> !mark.equals(MADE_UP)));
    loop.pass(Duration.ofMillis(500));
  }

  private void letElectorsFallSilent() {
    attend();
    loop.pass(Duration.ofSeconds(5));
  }

  private CompletableFuture<?> erasureBy(Requester caller) {
    return settled(authority.erase(List.of(change("bo", 0)), caller, RequestTerms.NONE));
  }

  private static Requester remote() {
    return Requester.of(
        Grant.of("ann", Role.OPERATOR, "ann's"), null, OptionalLong.empty(), () -> {});
  }

  @Test
  void aHoldDoesNotWaitForNodesThatAreDown() {
    greet("ledger-0", NONE);
    CompletableFuture<?> hold = settled(hold());
    assertThat(hold).isNotDone();

    greet("ledger-0", greet("ledger-0", NONE).getNewest());

    assertThat(hold).isCompleted();
  }

  @Test
  void afterAFullRestartOnlyRequestsMadeSinceThenVouch() {
    long oldChallenge = greet("ledger-0", NONE).getChallenge();
    Mark mark = restartWithElectors();
    CompletableFuture<?> lookUp = authority.subject("bo");

    NODES.forEach(node -> answer(attest(node, mark, oldChallenge)));
    cluster.vouch(mark, "ledger-0");
    assertThat(settled(lookUp)).isNotDone();
    cluster.vouch(mark, "search-0");
    assertThat(settled(lookUp)).isCompleted();
  }

  @Test
  void anOperatorCanStandInForStoreNodesThatAreDown() {
    restartWithElectors();
    CompletableFuture<?> erasure = erasure();
    loop.pass(Duration.ofSeconds(3));
    assertThat(erasure).isNotDone();
    answer(
        authority
            .controls()
            .change(Control.newBuilder().setConfirmHolds(true).setUnwitnessed(true), "olga"));
    assertThat(erasure).isCompleted();
    loop.pass(Duration.ofSeconds(1));
    assertThat(node(1).notServing()).isEmpty();
  }

  @Test
  void aMarkFromAnotherHistoryStopsErasuresOnEveryMemberAndCannotBeConfirmedAway() {
    Mark mine = greet("ledger-0", NONE).getNewest();

    assertThat(
            greet("ledger-0", cluster.configuredKey.sealed(mine.toBuilder().setId(2).build()))
                .getForgotten())
        .isTrue();

    Control.Builder confirm = Control.newBuilder().setConfirmHolds(true);
    for (CompletableFuture<?> refused :
        List.of(
            node(1).operations().erase(List.of(change("bo", 0)), "ann"),
            authority.controls().change(confirm, "ann"))) {
      assertThatThrownBy(() -> answer(refused))
          .hasCauseInstanceOf(ConflictException.class)
          .hasMessageContainingAll("ledger-0", "cenotaph recover");
    }
    for (CompletableFuture<?> read :
        List.of(node(1).operations().stores(), node(2).checkCurrent())) {
      assertThatThrownBy(() -> answer(read)).hasMessageContaining("cenotaph recover");
    }
    assertThat(greet("search-0", NONE).getForgotten()).isTrue();
  }

  @Test
  void aCallThatBeginsWithACopyWhichTheseDisksDoNotKnowCountsForTheOthers() {
    Mark mark = restartWithElectors();
    CompletableFuture<?> read = authority.stores();
    cluster.vouch(mark, "search-0");
    cluster.vouch(besideUnknownCopy(mark));
    loop.pass(Duration.ofSeconds(3));
    assertThat(read).isCompleted();

    cluster.vouch(besideUnknownCopy(cluster.configuredKey.sealed(MADE_UP)));
    loop.pass(Duration.ofSeconds(1));
    assertThat(greet("search-0", mark).getForgotten()).isTrue();
  }

  private static Attestation.Builder besideUnknownCopy(Mark mark) {
    return Attestation.newBuilder()
        .setNode("ledger-1")
        .setShard(0)
        .addOtherCopies(Attestation.OtherCopy.newBuilder().setShard(1))
        .setMark(mark);
  }

  @Test
  void aMarkThatNoAuthorityIssuedStopsNoErasure() {
    Mark real = enrol();

    for (Mark madeUp : List.of(MADE_UP, real.toBuilder().setNumber(1000).build())) {
      assertThat(greet("ledger-0", madeUp).getForgotten()).isTrue();
      assertThat(greet("ledger-1", madeUp).getForgotten()).isTrue();
    }

    assertThat(laterErasure()).isCompleted();
  }

  @Test
  void norDoesOneFromNodesThatHaveNeverBeenInTouch(@TempDir Path folder) {
    found(folder);

    NODES.forEach(node -> assertThat(greet(node, MADE_UP).getForgotten()).isTrue());

    assertThat(laterErasure()).isCompleted();
  }

  @Test
  void yetOneTrueMarkExposesDisksThatWereWiped(@TempDir Path folder) {
    found(folder.resolve("first"));
    erase("ann");
    Mark lost = greet("search-0", NONE).getNewest();
    found(folder.resolve("wiped"));

    greet("search-0", lost);

    assertThatThrownBy(() -> answer(erasure())).hasMessageContaining("cenotaph recover");
  }

  @Test
  void emptyDisksServeNobodyWhileANodeShowsAMarkWithNoSeal(@TempDir Path folder) {
    startEmpty(folder);
    loop.pass(Duration.ofMillis(100));
    cluster.vouch(MADE_UP, "ledger-0");
    loop.pass(Duration.ZERO);
    cluster.vouch(NONE, "search-0");
    CompletableFuture<?> lookUp = authority.subject("bo");
    loop.pass(Duration.ofSeconds(3));

    assertThat(lookUp).isNotDone();
  }

  @Test
  void aNewKeyReplacesTheStatesAndSealsItsRevocations() {
    Token leaver = Token.newBuilder().setName("leaver").setRole("WRITER").setSha256("ab").build();
    TokenChange.Builder change = TokenChange.newBuilder().setToken(leaver);
    answer(authority.controls().change(Control.newBuilder().setCreateToken(change), "olga"));
    answer(authority.controls().change(Control.newBuilder().setRevokeToken(change), "olga"));
    TokenList before = tokenList();

    cluster.configuredKey = new SealKey(MacKey.newSecret());
    restartWithElectors();

    assertThat(tokenList().getTokensList()).singleElement().matches(cluster.configuredKey::revoked);
    assertThat(tokenList().getVersion()).isGreaterThan(before.getVersion());
  }

  private TokenList tokenList() {
    return authority.controls().peek(view -> view.controls().saved().getTokenList()).orElseThrow();
  }

  @Test
  void aSecondAgentThatWasDownDoesNotVouchInTheFirstOnesPlace(@TempDir Path folder) {
    enrol();
    Mark old = attend();
    loop.pass(Duration.ofSeconds(1));
    List<ByteString> snapshot = List.copyOf(cluster.committed);
    CompletableFuture<?> hold = settled(hold());
    cluster.vouch(greet("ledger-0", NONE).getNewest(), "ledger-0", "ledger-1");
    assertThat(settled(hold)).isCompleted();
    putBack(snapshot, folder);
    CompletableFuture<?> lookUp = authority.subject("bo");
    cluster.vouch(old, "search-0");
    assertThat(settled(lookUp)).isNotDone();

    // Both agents of a store speak under its node's name.
    cluster.vouch(Attestation.newBuilder().setNode("ledger-0").setMark(old).setSecondAgent(true));

    assertThat(settled(lookUp)).isNotDone();
  }

  @Test
  void norDoesItWitnessInTheFirstOnesPlace() {
    enrol();
    attend();
    loop.pass(Duration.ofSeconds(1));
    CompletableFuture<?> hold = settled(hold());
    Mark newest = greet("ledger-0", NONE).getNewest();

    cluster.vouch(newest, "ledger-1");
    cluster.vouch(
        Attestation.newBuilder().setNode("ledger-0").setMark(newest).setSecondAgent(true));
    assertThat(settled(hold)).isNotDone();

    cluster.vouch(newest, "ledger-0");
    assertThat(settled(hold)).isCompleted();
  }

  @Test
  void oneNodeWithATrueMarkStillExposesOldDisks(@TempDir Path folder) {
    enrol();
    List<ByteString> snapshot = List.copyOf(cluster.committed);
    settled(hold());
    Mark lost = greet("search-0", NONE).getNewest();
    putBack(snapshot, folder);
    enrol();
    assertThat(laterErasure()).isCompleted();

    greet("search-0", lost);

    assertThatThrownBy(() -> answer(erasure())).hasMessageContaining("cenotaph recover");
  }

  @Test
  void storeNodesThatAreAsOldDoNotOutvoteTheArchive(@TempDir Path folder) {
    enrol();
    List<ByteString> snapshot = List.copyOf(cluster.committed);
    settled(hold());
    Mark lost = greet("search-0", NONE).getNewest();

    putBack(snapshot, folder);
    restartWith(CompletableFuture.completedFuture(lost));
    enrol();
    loop.pass(Duration.ofSeconds(6));

    assertThat(cluster.members.get(0).node.notServing().orElseThrow()).contains("its archive");
  }

  @Test
  void aStartWaitsUntilTheArchiveHasBeenRead() {
    Mark mark = enrol();
    restartWith(new CompletableFuture<>());
    enrol();
    loop.pass(Duration.ofSeconds(1));
    assertThat(cluster.members.get(0).node.notServing()).isPresent();

    cluster.archived.complete(mark);
    loop.pass(Duration.ofSeconds(1));

    assertThat(cluster.members.get(0).node.notServing()).isEmpty();
  }

  @Test
  void marksUnderAnotherKeyVouchForNothing() {
    Mark mark = restartWithElectors();
    Mark foreign = new SealKey(MacKey.newSecret()).sealed(MADE_UP);
    cluster.vouch(mark, "ledger-1");
    cluster.vouch(foreign, "ledger-0", "search-0");
    CompletableFuture<?> erasure = erasure();
    loop.pass(Duration.ofSeconds(6));

    assertThatThrownBy(() -> answer(erasure))
        .hasMessageContaining("more than half of the store nodes");
  }

  @Test
  void aRetiredNodeIsNotBelievedAndLearnsOfNoErasure() {
    answer(authority.retire("search", "ann"));
    Mark madeUp = Mark.newBuilder().setNumber(1000).build();

    assertThat(attest("search-0", madeUp, 0)).isCompletedExceptionally();

    erase("bo");
    assertThat(barrier("search-0").orElseThrow().getFencesList()).isEmpty();
  }

  /** Has every node call as a running one does, and gives the newest mark. */
  private Mark enrol() {
    NODES.forEach(node -> attest(node, NONE, greet(node, NONE).getChallenge()));
    return greet("ledger-0", NONE).getNewest();
  }

  /** Has every node take the newest mark and show it. */
  private Mark attend() {
    Mark mark = greet("ledger-0", NONE).getNewest();
    cluster.vouch(mark, NODES.toArray(String[]::new));
    loop.pass(Duration.ZERO);
    return mark;
  }

  /** Restarts every member once all three nodes are electors, and gives the mark that they hold. */
  private Mark restartWithElectors() {
    Mark mark = attend();
    loop.pass(Duration.ofSeconds(1));
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();
    loop.pass(Duration.ofSeconds(1));
    return mark;
  }

  private Optional<BarrierReply> barrier(String node) {
    BarrierRequest.Builder barrier = BarrierRequest.newBuilder().setRound(1).setMaxFences(10);
    return node(0).barriers().answer(barrier.setFrom(incarnation(node, 1)).build());
  }

  private void found(Path folder) {
    startEmpty(folder);
    cluster.open("search-0");
  }

  /** Starts on empty disks. */
  private void startEmpty(Path folder) {
    cluster.close();
    cluster = new MemoryCluster(MAP, 3, loop, folder);

    authority = node(0).operations();
    loop.pass(Duration.ofSeconds(1));
  }

  private void restartWith(CompletableFuture<Mark> archived) {
    cluster.archived = archived;
    cluster.members.forEach(member -> member.start(MAP));
    loop.pass(Duration.ofSeconds(1));
  }

  private void putBack(List<ByteString> snapshot, Path folder) {
    cluster.close();
    cluster = new MemoryCluster(MAP, 3, loop, folder);
    snapshot.forEach(cluster::commit);
    authority = node(0).operations();
    loop.pass(Duration.ofSeconds(1));
  }

  private CompletableFuture<?> erasure() {
    return settled(authority.erase(List.of(change("bo", 0)), "ann"));
  }

  /** An erasure's outcome once the store nodes have fallen silent. */
  private CompletableFuture<?> laterErasure() {
    loop.pass(Duration.ofSeconds(3));
    return erasure();
  }

  private CompletableFuture<Outcome> hold() {
    Hold.Builder hold = Hold.newBuilder().setSubject("ann");
    return authority.controls().change(Control.newBuilder().setPlace(hold), "olga");
  }

  /** A request with no challenge is answered at once. */
  private AttestReply greet(String node, Mark mark) {
    return answer(attest(node, mark, 0));
  }

  private CompletableFuture<AttestReply> attest(String node, Mark mark, long challenge) {
    Attestation.Builder request = Attestation.newBuilder().setClusterId(MAP.id()).setNode(node);
    return settled(
        node(0).witnesses().attest(request.setMark(mark).setChallenge(challenge).build()));
  }
}
