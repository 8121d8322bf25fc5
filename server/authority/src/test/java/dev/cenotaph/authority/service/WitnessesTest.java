package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.state.Seals;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the authority makes of the marks that store nodes show it. */
class WitnessesTest extends AuthorityFixture {
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "search-0");
  private static final Mark NONE = Mark.getDefaultInstance();
  private static final Mark MADE_UP = Mark.newBuilder().setNumber(1000).setId(7).build();
  private static final Seals FOUNDING = new Seals(MacKey.newSecret());

  @Test
  void aHoldWaitsForAMajorityOfTheStoreNodesAndAnErasureForNone() {
    NODES.forEach(node -> greet(node, NONE));
    CompletableFuture<?> hold = settled(hold());
    erase("bo");

    Mark mark = greet("ledger-0", NONE).getNewest();
    greet("ledger-0", mark);
    assertThat(hold).isNotDone();
    greet("search-0", mark);
    assertThat(hold).isCompleted();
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
    cluster.members.forEach(member -> member.start(MAP));
    loop.pass(Duration.ofSeconds(1));
    CompletableFuture<?> erasure = node(0).operations().erase(List.of(change("bo", 0)), "ann");

    NODES.forEach(node -> answer(attest(node, NONE, oldChallenge)));
    long challenge = greet("ledger-0", NONE).getChallenge();
    CompletableFuture<?> first = attest("ledger-0", NONE, challenge);
    assertThat(List.of(erasure, first)).noneMatch(CompletableFuture::isDone);
    CompletableFuture<?> second = attest("search-0", NONE, challenge);

    assertThat(erasure).isCompleted();
    assertThat(second).isNotDone();
  }

  @Test
  void afterAFullRestartAnErasureWaitsForNoStore() {
    cluster.members.forEach(member -> member.start(MAP));
    loop.pass(Duration.ofSeconds(1));
    CompletableFuture<?> erasure = node(0).operations().erase(List.of(change("bo", 0)), "ann");
    loop.pass(Duration.ofSeconds(3));

    KnownBug.expectedToFail("known-24", () -> assertThat(erasure).isCompleted());
    assertThat(erasure).isNotDone();
    enrol();
    assertThat(erasure).isCompleted();
  }

  @Test
  void aMarkFromAnotherHistoryStopsErasuresOnEveryMemberAndCannotBeConfirmedAway() {
    Mark mine = greet("ledger-0", NONE).getNewest();

    assertThat(greet("ledger-0", mine.toBuilder().setId(2).build()).getForgotten()).isTrue();

    Control.Builder confirm = Control.newBuilder().setConfirmHolds(true);
    for (CompletableFuture<?> refused :
        List.of(
            node(1).operations().erase(List.of(change("bo", 0)), "ann"),
            authority.controls().change(confirm, "ann"))) {
      assertThatThrownBy(() -> answer(refused))
          .hasCauseInstanceOf(ConflictException.class)
          .hasMessageContainingAll("ledger-0", "cenotaph recover");
    }
  }

  @Test
  void aMarkThatNoAuthorityIssuedStopsNoErasure() {
    Mark real = enrol();

    for (Mark madeUp : List.of(MADE_UP, real.toBuilder().setNumber(1000).build())) {
      assertThat(greet("ledger-0", madeUp).getForgotten()).isTrue();
      assertThat(greet("ledger-1", madeUp).getForgotten()).isTrue();
    }

    assertThat(erasure()).isCompleted();
  }

  @Test
  void norDoesOneFromNodesThatHaveNeverBeenInTouch(@TempDir Path folder) {
    found(folder);

    NODES.forEach(node -> assertThat(greet(node, MADE_UP).getForgotten()).isTrue());

    assertThat(erasure()).isCompleted();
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
  void norInAClusterThatAnEarlierReleaseCreated() {
    greet("ledger-0", MADE_UP);

    CompletableFuture<?> erasure = erasure();

    assertThat(erasure).isDone();
    KnownBug.expectedToFail("known-25", () -> assertThat(erasure).isCompleted());
    assertThatThrownBy(() -> answer(erasure)).hasMessageContaining("cenotaph recover");
  }

  @Test
  void oneNodeWithATrueMarkStillExposesOldDisks(@TempDir Path folder) {
    enrol();
    List<ByteString> snapshot = List.copyOf(cluster.committed);
    settled(hold());
    Mark lost = greet("search-0", NONE).getNewest();
    putBack(snapshot, folder);
    enrol();
    assertThat(erasure()).isCompleted();

    greet("search-0", lost);

    assertThatThrownBy(() -> answer(erasure())).hasMessageContaining("cenotaph recover");
  }

  @Test
  void mostStoresAreBelievedUnderAKeyThatTheDisksLack() {
    enrol();
    Mark foreign = new Seals(MacKey.newSecret()).sealed(MADE_UP);

    greet("ledger-0", foreign);
    greet("search-0", foreign);

    assertThatThrownBy(() -> answer(erasure())).hasMessageContaining("cenotaph recover");
  }

  @Test
  void aRetiredNodeIsNotBelievedAndLearnsOfNoErasure() {
    answer(authority.retire("search", "ann"));
    Mark madeUp = Mark.newBuilder().setNumber(1000).build();

    assertThat(attest("search-0", madeUp, 0)).isCompletedExceptionally();

    erase("bo");
    BarrierRequest.Builder barrier = BarrierRequest.newBuilder().setRound(1).setMaxFences(10);
    BarrierReply reply =
        node(0)
            .barriers()
            .answer(barrier.setFrom(incarnation("search-0", 1)).build())
            .orElseThrow();
    assertThat(reply.getFencesList()).isEmpty();
  }

  /** Has every node call as a running one does, and gives the newest mark. */
  private Mark enrol() {
    NODES.forEach(node -> attest(node, NONE, greet(node, NONE).getChallenge()));
    return greet("ledger-0", NONE).getNewest();
  }

  /** Starts on empty disks, with a seal key in the configuration. */
  private void found(Path folder) {
    cluster.close();
    cluster = new MemoryCluster(MAP, 3, loop, folder);
    cluster.founding = FOUNDING;
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();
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

  private CompletableFuture<?> hold() {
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
