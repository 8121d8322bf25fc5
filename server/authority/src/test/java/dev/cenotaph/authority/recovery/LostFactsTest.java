package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.proof.Entry;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Electors;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.SweepControl;
import dev.cenotaph.authority.witness.Witnesses;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a recovery does when no source has a fact. */
class LostFactsTest {
  private Timeline now;
  private Timeline before;
  private Survivors found;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    now = new Timeline(dir).register("ledger");
    before = now.copy();
    found = new Survivors(dir).backup(before);
    now.erase("ann");
  }

  @AfterEach
  void close() {
    found.close();
    now.close();
  }

  @Test
  void afterATotalLossTheStoresStayClosedUntilAnOperatorSaysThatErasuresAreRepeated() {
    Image state = found.recover().state();
    assertThat(state.view().controls().holds().storesClosed()).isPresent();

    confirm(state, true);
    assertThat(state.view().controls().holds().unconfirmed()).isFalse();
    assertThat(state.view().controls().holds().storesClosed()).isPresent();

    confirm(state, false);
    assertThat(state.view().controls().holds().storesClosed()).isEmpty();
  }

  @Test
  void aMarkDoesNotVouchForAFenceLogThatWasPutBack() throws IOException {
    found.images.clear();
    found.backup(now).store("ledger-0", now);
    found.marks.set(0, Witnesses.markOf(now.erase("bo").view()));

    assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
  }

  @Test
  void norDoesOneThatWasGivenOutWhileTheStoresWereClosed() throws IOException {
    Timeline restored = before.copy();
    restored.apply(
        Change.newBuilder()
            .setRecover(Recover.newBuilder().setRevision(1L << 30).setTotalLoss(true)));
    found.store("ledger-0", restored);

    assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
  }

  @Test
  void aSecondRecoveryDoesNotOpenThem() throws IOException {
    found.disk("a", found.recover()).store("ledger-0", now);
    assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
  }

  @Test
  void theyAreClosedTooIfOnlyAStoreThatMissedTheErasureSurvives(@TempDir Path dir) {
    try (Timeline emptied = new Timeline(dir)) {
      found.store("ledger-0", before).store("ledger-1", before).store("notes-0", emptied);
      assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
    }
  }

  @Test
  void marksFromAnAuthorityThatWasStartedEmptyDoNotKeepThemOpen(@TempDir Path dir)
      throws IOException {
    try (Timeline mistake = new Timeline(dir)) {
      found.disk("a", mistake.refuse("bo").register("ledger")).store("ledger-0", mistake);
      assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
    }
  }

  @Test
  void norIfItsDisksHaveBeenWipedAgain(@TempDir Path dir) {
    try (Timeline mistake = new Timeline(dir)) {
      found.store("ledger-0", mistake.refuse("bo").register("ledger"));
      assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
    }
  }

  @Test
  void aLostSecondAgentMayHaveBeenTheOnlyStoresOnlyWitness() {
    found.store("ledger-0", before).configured.add("ledger-0-standby");
    assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false"})
  void theArchivesMayHaveBeenTheOnlyWitnesses(int foldersLeft, boolean closed) throws IOException {
    found.ofMembers(3).store("ledger-0", before).archivists = Set.of("0", "1", "2");
    found.disk(Images.ARCHIVE_OF + "a-removed-member", before);
    for (int member = 0; member < foldersLeft; member++) {
      found.disk(Images.ARCHIVE_OF + member, before);
    }
    assertThat(found.recover().state().view().controls().holds().storesClosed().isPresent())
        .isEqualTo(closed);
  }

  @ParameterizedTest
  @CsvSource({"backup", "archive-of-2"})
  void theArchivesOfAnAuthorityThatWasStartedEmptyWitnessedNothing(String real, @TempDir Path dir)
      throws IOException {
    found.images.clear();
    found.disk(real, before).ofMembers(3).store("ledger-0", before);
    found.archivists = Set.of("0", "1", "2");
    try (Timeline mistake = new Timeline(dir)) {
      mistake.refuse("bo").register("ledger").elect().elect();
      found.disk(Images.ARCHIVE_OF + 0, mistake).disk(Images.ARCHIVE_OF + 1, mistake);

      Image state = found.recover().state();

      assertThat(state.name()).isEqualTo(real);
      assertThat(state.view().controls().holds().storesClosed()).isPresent();
    }
  }

  @Test
  void storesThatJoinedAfterTheBackupMayHaveBeenTheOnlyWitnesses() throws IOException {
    before.apply(
        Change.newBuilder().setStart(StartRequest.newBuilder().setNode("ledger-0").setBootId(1)));
    found.images.clear();
    found.backup(before).store("ledger-0", before.register("notes").register("files"));
    found.configured.addAll(Set.of("notes-0", "files-0"));
    assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
  }

  @Test
  void anElectorThatHasLeftStillCountsAmongTheWitnesses() throws IOException {
    before.apply(
        Change.newBuilder().setStart(StartRequest.newBuilder().setNode("ledger-0").setBootId(1)));
    before
        .register("notes")
        .apply(
            Change.newBuilder()
                .setStart(StartRequest.newBuilder().setNode("notes-0").setBootId(1)));
    var both =
        Electors.newBuilder()
            .addNodes("ledger-0")
            .addNodes("notes-0")
            .addNext("ledger-0")
            .setVersion(1);
    before.control(Control.newBuilder().setElectors(both));
    before.apply(Change.newBuilder().setRetire("notes"));
    found.images.clear();
    found.backup(before).store("ledger-0", before);

    assertThat(found.recover().state().view().controls().holds().storesClosed()).isPresent();
  }

  @Test
  void storesThatKeptTheirFencesAreNotClosed() {
    View restored = found.store("ledger-0", now).recover().state().view();
    assertThat(restored.controls().holds().storesClosed()).isEmpty();
  }

  @Test
  void anErasureThatOnlyAStoreHadIsGivenNoDates() {
    View restored = found.store("ledger-0", now).recover().state().view();

    assertThat(restored.erasure(1).orElseThrow().getRequestedAtMs()).isZero();
    assertThat(RequestTerms.knownDueAtMs(restored.intents(0, 1).get(0))).isZero();
  }

  @Test
  void itsAuditEventIsNotDatedLaterThanItWas() {
    long requestedAtMs = now.view().history("ann").get(0).atMs();
    Act restored = found.store("ledger-0", now).recover().state().view().history("ann").get(0);

    assertThat(restored.atMs()).isLessThanOrEqualTo(requestedAtMs);
    assertThat(Entry.of(restored).json()).containsEntry("at", null).containsKey("recovered_at");
  }

  @Test
  void anOrderToDeleteNewerRowsDoesNotOutliveARecovery() throws IOException {
    SweepControl.Builder order = SweepControl.newBuilder().setStore("ledger").setDeleteNewerRows(1);
    now.control(Control.newBuilder().setSweeps(order));
    assertThat(now.view().directives("ledger-0").hasDeleteNewerRows()).isTrue();

    View restored = found.disk("a", now).recover().state().view();

    assertThat(restored.directives("ledger-0").hasDeleteNewerRows()).isFalse();
  }

  private static void confirm(Image state, boolean holdsOnly) {
    state.apply(
        Change.newBuilder()
            .setControl(Control.newBuilder().setConfirmHolds(true).setHoldsOnly(holdsOnly)));
  }
}
