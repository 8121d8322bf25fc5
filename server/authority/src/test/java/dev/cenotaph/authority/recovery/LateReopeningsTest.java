package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.recovery.RebuildTest.Database;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store returns with a reopening of ann, whom the authority has erased. */
class LateReopeningsTest {
  private Timeline now;
  private Survivors found;

  @BeforeEach
  void open(@TempDir Path dir) {
    now = new Timeline(dir).erase("first");
    found = new Survivors(dir);
  }

  @AfterEach
  void close() {
    found.close();
    now.close();
  }

  @Test
  void anErasureThatWasAskedForAgainIsInDoubt() throws IOException {
    returns(now.erase("ann").copy().reopen("ann"), now.recover().eraseAgain("ann"));

    assertInDoubt(found.disk("a", now));
    assertThat(generationAfter(found.disk("a", now).ruling(true))).isEqualTo(4);
  }

  @Test
  void oneFromBeforeAnotherRecoveryIsInDoubt() throws IOException {
    returns(now.copy().erase("ann").reopen("ann"), now.recover().erase("ann").recover());

    assertInDoubt(found.disk("a", now));
  }

  @Test
  void soIsOneThatABackupHas() throws IOException {
    returns(now.copy().erase("ann").reopen("ann"), now.recover().erase("ann"));

    assertInDoubt(found.backup(now));
  }

  @Test
  void soIsOneOnDisksThatAnOperatorVouchedFor() throws IOException {
    found.store("ledger-0", now.copy().erase("ann").reopen("ann"));
    now.control(Control.newBuilder().setConfirmHolds(true).setUnwitnessed(true)).erase("ann");

    assertInDoubt(found.disk("a", now));
  }

  @Test
  void soIsOneOnDisksThatWerePutBackWhileTheStoreWasAway() throws IOException {
    found.store("ledger-0", now.copy().erase("ann").reopen("ann"));

    assertInDoubt(found.disk("a", now.erase("ann")));
  }

  @Test
  void orWithEveryMarkPutBackIfOnlyAnExternalStoreHasTheReopening() throws IOException {
    found.mirrors.add(new Database(now.copy().erase("ann").reopen("ann").view()));
    now.erase("ann");

    assertInDoubt(found.store("ledger-0", now).disk("a", now));
  }

  @Test
  void orIfTheNodeOfAnotherShardHasNothingToConfirm() throws IOException {
    Timeline lost = now.copy().erase("bo").erase("ann").reopen("ann");
    now.apply(Change.newBuilder().setRegister(Register.newBuilder().setStore("two").setShards(2)));
    found.store("two-0", lost).store("two-1", lost);

    assertInDoubt(found.disk("a", now.erase("bo").erase("ann")));
  }

  @Test
  void aRefusedHoldDoesNotHideThatTheErasureWasAskedForAgain() throws IOException {
    found.backup(now.erase("ann").copy().reopen("ann"));
    Change.Builder hold = Change.newBuilder();
    hold.getCallBuilder().setId("hold");
    hold.getControlBuilder().getPlaceBuilder().setSubject("ann");
    now.eraseAgain("ann").apply(hold.setSeenRevision(now.view().revision()));

    assertInDoubt(found.disk("a", now));
  }

  @Test
  void anExternalStoreThatMayContinueTheDisksErasesNobodyUnasked() throws IOException {
    now.recover().erase("ann");
    found.mirrors.add(new Database(now.copy().reopen("ann").view()));

    assertInDoubt(found.store("ledger-0", now).disk("a", now));
  }

  @Test
  void aNodeThatConfirmedTheErasureIsBelievedAboutTheReopening() throws IOException {
    Timeline old = confirmedErasure().copy();

    assertThat(generationAfter(found.backup(old).store("ledger-0", now.reopen("ann"))))
        .isEqualTo(3);
  }

  @Test
  void unlessTheErasureWasAskedForAgainSince() throws IOException {
    found.store("ledger-0", confirmedErasure().copy().reopen("ann"));

    assertInDoubt(found.backup(now.eraseAgain("ann")));
  }

  @Test
  void aDiskThatContinuesABackupKeepsItsReopening() throws IOException {
    found.backup(now.recover().erase("ann").copy()).disk("a", now.reopen("ann"));

    assertThat(generationAfter(found.store("ledger-0", now))).isEqualTo(3);
  }

  @Test
  void anOverruledReopeningLiftsNoErasureThatHashesLikeItsOwn() throws IOException {
    Timeline lost = now.copy().erase("ann").reopen("ann");
    now.erase("ann").erase("bo");

    assertThatThrownBy(() -> found.disk("a", now).backup(lost).recover("backup"))
        .hasMessageContaining("unknown order");
    View view = found.disk("a", now).backup(lost).ruling(true).recover("backup").state().view();

    assertThat(view.subject("ann").getGeneration()).isEqualTo(4);
  }

  @Test
  void norUnaskedOneThatWasRepeatedAfterARecovery() throws IOException {
    returns(now.erase("ann").copy().reopen("ann"), now.recover().eraseAgain("ann").erase("bo"));

    assertThatThrownBy(() -> found.disk("a", now).recover("ledger-0"))
        .hasMessageContaining("ann erased, and another source has reopened them");
  }

  private Timeline confirmedErasure() {
    now.register("ledger").erase("ann");
    now.apply(
        Change.newBuilder().setStart(StartRequest.newBuilder().setNode("ledger-0").setBootId(1)));
    Receipt.Builder receipt =
        Receipt.newBuilder().setSequence(1).setVerified(Positions.range(1, 2).toMessage());
    receipt.getFromBuilder().setNode("ledger-0").setNumber(1);
    return now.apply(Change.newBuilder().setReceipt(receipt.setVerifiedAtMs(1)));
  }

  /** The store keeps its fences, and takes the recovered authority's mark. */
  private void returns(Timeline lost, Timeline recovered) {
    found.stores.add(lost.store("ledger-0"));
    found.marks.add(recovered.mark());
  }

  private static long generationAfter(Survivors sources) {
    return sources.recover().state().view().subject("ann").getGeneration();
  }

  private static void assertInDoubt(Survivors sources) {
    assertThatThrownBy(sources::recover)
        .hasMessageContaining("ann erased, and another source has reopened them");
  }
}
