package dev.cenotaph.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.v1.Alert;
import dev.cenotaph.authority.state.v1.Declaration;
import dev.cenotaph.protocol.v1.StoreFault.Kind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FaultyStoreTest extends Scenario {
  @Test
  void anUnclassifiedTableStopsSweepsAndPatrolsButLeavesCompleteErasuresAlone() {
    long old = bank.erase("old");
    pass(10);
    books.add("ann", 1, 0);
    bank.addFault(Kind.UNCLASSIFIED_TABLE, false);
    long patrolledAtMs = aftermath(old).getCleanPatrol().getEndedAtMs();
    long id = bank.erase("ann");
    pass(60);

    assertThat(stage(old)).isEqualTo(Stage.COMPLETE);
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
    assertThat(books.data.rows.values()).hasSize(1);
    assertThat(aftermath(old).getCleanPatrol().getEndedAtMs())
        .isEqualTo(patrolledAtMs)
        .isPositive();
    assertThat(alerts()).extracting(alert -> alert.getFault().getName()).containsExactly("notes");

    books.data.faults.clear();
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(alerts()).isEmpty();
  }

  @Test
  void aFaultThatLetsSweepsGoOnWithholdsOnlyTheConfirmation() {
    books.add("ann", 1, 0);
    bank.addFault(Kind.UNCLASSIFIED_TABLE, false);
    books.data.faults.replaceAll(fault -> fault.toBuilder().setSweepsGoOn(true).build());
    pass(3);
    long id = bank.erase("ann");
    pass(60);

    assertThat(books.data.rows.values()).isEmpty();
    assertThat(stage(id)).isEqualTo(Stage.PENDING);

    books.data.faults.clear();
    pass(4);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
  }

  /** A fault withdraws only when it begins, so one that seems to go on would withdraw nothing. */
  @Test
  void aStoreWithNothingToInspectConfirmsNothingUntilItsFaultIsSeenToEnd() {
    books.hasFindings = false;
    long id = bank.erase("ann");
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);

    bank.addFault(Kind.UNCLASSIFIED_TABLE, true);
    books.data.faults.replaceAll(fault -> fault.toBuilder().setSweepsGoOn(true).build());
    pass(60);
    assertThat(stage(id)).isEqualTo(Stage.PENDING);

    books.data.faults.clear();
    pass(4);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
  }

  @Test
  void aStoreThatSweepsLateIsToldWhenTheSubjectWasErased() {
    books.keepsForMs = 100_000;
    bank.addFault(Kind.COPY, false);
    pass(3);
    long id = bank.erase("ann");
    pass(80);
    books.add("ann", 1, inSeconds(100));
    books.data.faults.clear();

    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
    pass(20);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
  }

  @Test
  void rowsWhoseOwnerCannotBeNamedRaiseAnAlertAndStopNoErasure() {
    books.add("ann", 1, 0);
    bank.addFault(Kind.UNNAMEABLE_OWNER, false);
    pass(3);
    long id = bank.erase("ann");
    pass(10);

    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(alerts()).extracting(alert -> alert.getFault().getName()).containsExactly("notes");
  }

  @Test
  void aFaultThatMayHoldRowsMakesCompleteErasuresPartialUntilTheyAreSweptAgain() {
    long id = bank.erase("ann");
    pass(10);
    bank.addFault(Kind.BROKEN_FENCE, true);
    books.add("ann", 1, 0);
    pass(3);
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
    assertThat(aftermath(id).getPurgedAtMs()).isZero();

    bank.crash(Duration.ofSeconds(1));
    pass(20);
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
    assertThat(bank.serving()).isTrue();

    books.data.faults.clear();
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(books.data.rows.values()).isEmpty();
    assertThat(aftermath(id).getRestoresList()).isEmpty();
    assertThat(account(id).getLeftovers().getWithdrawalsList())
        .singleElement()
        .satisfies(withdrawal -> assertThat(withdrawal.getWhy()).contains("broken fence notes"));
  }

  @Test
  void aRepairThatNoAgentSawHasEveryErasureVerifiedAgain() {
    long id = bank.erase("ann");
    pass(10);
    bank.crash(Duration.ofSeconds(1));
    books.add("ann", 1, inSeconds(35));
    books.data.repairedAtMs = books.nowMs();
    Books.Data backup = books.data.copy();
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.RETAINED);
    bank.crash(Duration.ofSeconds(1));
    pass(20);
    assertThat(account(id).getLeftovers().getWithdrawalsList()).hasSize(1);
    pass(10);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);

    bank.restore(backup);
    pass(10);
    assertThat(books.data.rows.values()).isEmpty();
  }

  @Test
  void anErasureThatCannotBeSweptAfterARestoreTurnsPartialAndShutsNobodyOut() {
    books.add("stuck", 1, 0);
    books.add("ann", 1, 0);
    Books.Data backup = books.data.copy();
    long stuck = bank.erase("stuck");
    long other = bank.erase("ann");
    pass(10);
    books.blocked.add("stuck");
    bank.restore(backup);

    assertThat(world.runUntil(bank::serving, Duration.ofSeconds(10))).isTrue();
    assertThat(stage(stuck)).isEqualTo(Stage.PENDING);
    assertThat(stage(other)).isEqualTo(Stage.COMPLETE);
    pass(30);
    assertThat(lastError(stuck)).contains("A foreign key forbids it");
    assertThat(alerts()).extracting(Alert::getErasureId).containsExactly(stuck);
    assertThat(aftermath(stuck).getRestoresList()).isEmpty();

    books.blocked.clear();
    pass(30);
    assertThat(stage(stuck)).isEqualTo(Stage.COMPLETE);
    assertThat(alerts()).isEmpty();
    assertThat(books.data.rows.values()).isEmpty();
  }

  @Test
  void aRestoredStoreWithAFaultServesOnlyIfItsFenceIsWhole() {
    books.add("ann", 1, 0);
    Books.Data backup = books.data.copy();
    long id = bank.erase("ann");
    pass(10);
    bank.restore(backup);
    bank.addFault(Kind.BROKEN_FENCE, false);
    pass(10);
    bank.crash(Duration.ofSeconds(1));
    pass(10);
    assertThat(bank.serving()).isFalse();
    assertThat(stage(id)).isEqualTo(Stage.PENDING);

    books.data.faults.clear();
    bank.addFault(Kind.UNCLASSIFIED_TABLE, false);
    pass(5);
    assertThat(bank.serving()).isTrue();
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
  }

  @Test
  void anotherSpellingIsNeitherDeletedNorSignedUntilItIsErasedToo() {
    books.add("42", 1, 0);
    long id = bank.erase("0042");
    pass(30);
    assertThat(stage(id)).isEqualTo(Stage.PENDING);
    assertThat(account(id).getLeftovers().getStoredAsList()).containsExactly("42");
    assertThat(books.data.rows.values()).hasSize(1);

    bank.erase("42");
    pass(30);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(account(id).getLeftovers().getStoredAsList()).isEmpty();
  }

  @Test
  void aSpellingThatIsDeclaredAnotherSubjectStaysSoThroughARestore() {
    books.add("42", 1, 0);
    Books.Data backup = books.data.copy();
    long id = bank.erase("0042");
    pass(5);
    Declaration word =
        Declaration.newBuilder().setErasureId(id).setStore(Bank.STORE).setStoredAs("42").build();
    bank.await(
        authority ->
            authority
                .custodian()
                .declare(word, Requester.named("operator"))
                .thenApply(done -> true));
    pass(5);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);

    bank.restore(backup);
    pass(30);
    assertThat(stage(id)).isEqualTo(Stage.COMPLETE);
    assertThat(books.data.rows.values()).hasSize(1);
    assertThat(account(id).getLeftovers().getOtherSubjects(0).getBy()).isEqualTo("operator");
    assertThat(bank.read(view -> view.directives("bank-0")).getOtherSubjectsList()).isEmpty();
  }
}
