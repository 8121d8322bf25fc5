package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.PolicyChange;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a recovery keeps of the policy, and of the requests that the brakes delay. */
class RecoveredBrakesTest {
  @TempDir Path dir;
  private Timeline now;
  private Survivors found;

  @BeforeEach
  void open() {
    now = new Timeline(dir);
    found = new Survivors(dir);
  }

  @AfterEach
  void close() {
    found.close();
    now.close();
  }

  @Test
  void aWaitingRequestGoesOnOnlyOnceTheHoldsAreConfirmed() throws IOException {
    Image state =
        found.backup(grace(now, 60).erase("ann").erase("bo").cancel("bo")).recover().state();
    assertThat(policy(state).getGraceS()).isEqualTo(60);
    assertThat(erasedInTheEnd(state)).isEmpty();

    confirm(state);
    assertThat(erasedInTheEnd(state)).containsExactly("ann");
  }

  @Test
  void oneWhoseTombstoneOnlyAStoreHasIsOver() throws IOException {
    Timeline old = grace(now, 60).erase("ann").copy();
    Image state = found.backup(old).store("ledger-0", now.apply(expiry())).recover().state();
    assertThat(state.view().controls().holds().numbers().waiting().isEmpty()).isTrue();

    confirm(state);
    assertThat(erasedInTheEnd(state)).containsExactly("ann");
  }

  @Test
  void oneFromAnotherHistoryNeedsAnApprovalAndTheStrictestPolicyStands() throws IOException {
    Timeline other = grace(now.copy(), 90).erase("ann");
    grace(now.elect(), 60).erase("bo").control(set(PolicyChange.newBuilder().setApproveAbove(7)));
    Image state = found.disk("a", now.proposeKnowingly()).backup(other).recover().state();
    assertThat(policy(state))
        .isEqualTo(BrakePolicy.newBuilder().setGraceS(90).setApproveAbove(7).build());
    confirm(state);
    assertThat(erasedInTheEnd(state)).containsExactly("bo");

    BrakeOrder.Builder approval =
        BrakeOrder.newBuilder()
            .setApproveBatch(state.view().controls().brakes().unapproved().last());
    state.apply(
        Change.newBuilder().setBy("pia").setControl(Control.newBuilder().setBrakes(approval)));
    assertThat(erasedInTheEnd(state)).containsExactly("bo", "ann");
  }

  @Test
  void oneThatRaftMayHaveDiscardedIsKeptAndDoesNotStartByItself() throws IOException {
    Timeline deposed = grace(now.erase("bo").proposeKnowingly().deposed(), 60).erase("ann");
    Image state = found.ofMembers(3).disk("a", deposed).recover().state();
    confirm(state);

    assertThat(policy(state).getGraceS()).isEqualTo(60);
    assertThat(state.view().controls().brakes().unapproved().size()).isOne();
    assertThat(erasedInTheEnd(state)).containsExactly("bo");
  }

  @Test
  void noRequestOfABatchWhoseCancellationIsInDoubtStartsByItself() throws IOException {
    Change.Builder file = Change.newBuilder();
    for (int i = 0; i < 5001; i++) {
      file.getEraseBuilder().addSubjectsBuilder().setSubject("cus-" + i).setExpectedGeneration(1);
    }
    Timeline deposed = grace(now, 60).apply(file).proposeKnowingly().deposed();
    deposed.control(Control.newBuilder().setBrakes(BrakeOrder.newBuilder().setCancelBatch(1)));
    assertThat(deposed.holds().numbers().waiting().size()).isOne();

    Image state = found.ofMembers(3).disk("a", deposed).recover().state();
    confirm(state);

    assertThat(erasedInTheEnd(state)).isEmpty();
  }

  @Test
  void eachOperatorsRequestForOneSubjectIsKept() throws IOException {
    Timeline deposed = grace(now, 60).erase("ann").proposeKnowingly().deposed().erase("ann");

    Image state = found.ofMembers(3).disk("a", deposed).recover().state();

    assertThat(state.view().controls().holds().waitingFor("ann"))
        .map(HeldRequest::getBy)
        .containsExactly("olga", Timeline.GHOST);
  }

  @Test
  void likeHoldsOfOneInstantAreAllKept() throws IOException {
    Change.Builder hold =
        Change.newBuilder()
            .setAgreedAtMs(5)
            .setControl(
                Control.newBuilder()
                    .setPlace(Hold.newBuilder().setSubject("ann").setReason("Case 1")));
    Timeline other = now.copy().apply(hold).apply(hold);

    Image state =
        found.disk("a", now.elect().erase("bo").proposeKnowingly()).backup(other).recover().state();

    assertThat(state.view().controls().holds().activeOn("ann")).hasSize(2);
  }

  @Test
  void anOperatorWhomAnotherHistoryLeftAloneNeedsAnApproval() throws IOException {
    List.of("olga", "pia")
        .forEach(name -> now.control(Control.newBuilder().setCreateToken(operator(name))));
    Timeline other =
        grace(now, 60)
            .erase("ann")
            .copy()
            .control(Control.newBuilder().setRevokeToken(operator("pia")));

    Image state =
        found.disk("a", now.elect().hold("bo").proposeKnowingly()).backup(other).recover().state();
    confirm(state);

    assertThat(erasedInTheEnd(state)).isEmpty();
    assertThat(state.view().controls().brakes().unapproved().size()).isOne();
  }

  private static TokenChange.Builder operator(String name) {
    return TokenChange.newBuilder()
        .setToken(Token.newBuilder().setName(name).setRole("OPERATOR").setSha256(name));
  }

  private static Timeline grace(Timeline history, int seconds) {
    return history.control(set(PolicyChange.newBuilder().setGraceS(seconds)));
  }

  private static Control.Builder set(PolicyChange.Builder change) {
    return Control.newBuilder().setBrakes(BrakeOrder.newBuilder().setSet(change));
  }

  private static BrakePolicy policy(Image state) {
    return state.view().controls().brakes().policy().getInForce();
  }

  private static void confirm(Image state) {
    state.apply(Change.newBuilder().setControl(Control.newBuilder().setConfirmHolds(true)));
  }

  private static Change.Builder expiry() {
    return Change.newBuilder()
        .setAgreedAtMs(Long.MAX_VALUE / 2)
        .setControl(Control.newBuilder().setExpire(true));
  }

  private static List<String> erasedInTheEnd(Image state) {
    state.apply(expiry());
    return state.fences(0, 100).stream().map(Fence::getSubject).toList();
  }
}
