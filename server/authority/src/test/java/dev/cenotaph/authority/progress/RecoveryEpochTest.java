package dev.cenotaph.authority.progress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Fences;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recovered state whose last known process of a node has since been replaced. */
class RecoveryEpochTest {
  private static final String NODE = "ledger-0";
  private static final long OLD_BOOT = 11;
  private static final long RUNNING_BOOT = 22;
  private static final Incarnation RUNNING =
      Incarnation.newBuilder().setNode(NODE).setNumber(5).build();

  private FenceMachine machine;

  @BeforeEach
  void recover(@TempDir Path dir) throws IOException {
    machine = new FenceMachine(dir.resolve("work"), "test");
    machine.reset();
    apply(Change.newBuilder().setRegister(Register.newBuilder().setStore("ledger").setShards(1)));
    start(OLD_BOOT, 0);
    Fence tombstone = Fence.newBuilder().setSubject("ann").setGeneration(2).build();
    apply(Change.newBuilder().setRecovered(Fences.newBuilder().addFences(tombstone)));
    apply(
        Change.newBuilder()
            .setRecover(
                Recover.newBuilder()
                    .setRevision(1000)
                    .putLeasesMs(NODE, 5500)
                    .addRunning(
                        FenceCopyReply.newBuilder().setFrom(RUNNING).setBootId(RUNNING_BOOT))));
    Path snapshot = Files.createDirectory(dir.resolve("snapshot"));
    machine.snapshot(snapshot);
    machine.restore(snapshot);
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @Test
  void onlyTheSurveyedProcessGoesOnAndItsWordCountsOnlyOnceItHasRejoined() throws IOException {
    assertThat(view().standing(RUNNING)).isEqualTo(Standing.RECOVERED);
    assertThat(confirm(RUNNING)).isEqualTo(Standing.RECOVERED);
    assertThat(view().awaitsNoStore(1, "ann")).isFalse();
    assertThat(start(OLD_BOOT, -1).getStanding()).isEqualTo(Standing.SUPERSEDED);

    StartReply record = start(RUNNING_BOOT, -1);
    assertThat(record.getIncarnation()).isEqualTo(5);
    assertThat(confirm(RUNNING.toBuilder().setEra(record.getEra()).build()))
        .isEqualTo(Standing.CURRENT);
    assertThat(view().awaitsNoStore(1, "ann")).isTrue();
  }

  @Test
  void aLaterProcessOwesEveryRecoveredFenceAndKnowsOfForgottenLeases() throws IOException {
    StartReply record = start(33, 5);
    assertThat(record.getIncarnation()).isEqualTo(6);
    assertThat(record.getRegisteredAt()).isEqualTo(1);
    assertThat(record.getEarlierLeaseMs()).isEqualTo(5500);
    assertThat(view().longestLeasesMs()).containsEntry(NODE, 5500);
  }

  @Test
  void aConfirmationFromBeforeARecoveryCountsOnlyOnceItIsMadeAgain() throws IOException {
    confirm(RUNNING.toBuilder().setEra(start(RUNNING_BOOT, -1).getEra()).build());
    assertThat(view().awaitsNoStore(1, "ann")).isTrue();

    apply(Change.newBuilder().setRecover(Recover.newBuilder().setRevision(2000)));

    assertThat(view().awaitsNoStore(1, "ann")).isFalse();
    StartReply record = start(33, 5);
    assertThat(Positions.from(record.getCustody().getDoubted())).isEqualTo(Positions.of(1));
    confirm(RUNNING.toBuilder().setNumber(6).setEra(record.getEra()).build());
    assertThat(view().awaitsNoStore(1, "ann")).isTrue();
  }

  @Test
  void anEmptyLogPassesForAStoresFirstOnlyIfNoStartCanHaveBeenLost() throws IOException {
    Recover.Builder recover = Recover.newBuilder().setRevision(2000).setBehind(true);
    register("wiped");
    register("kept");
    FenceCopyReply.Builder kept = recover.addRunningBuilder();
    kept.getFromBuilder().setNode("kept-0");
    kept.getHeadBuilder().setPosition(1);
    apply(Change.newBuilder().setRecover(recover));
    register("new");
    apply(Change.newBuilder().setRecover(Recover.newBuilder().setRevision(3000)));

    assertThat(anyLogPasses("wiped-0")).isFalse();
    assertThat(anyLogPasses("kept-0")).isTrue();
    assertThat(anyLogPasses("new-0")).isTrue();
    assertThat(view().controls().events(Positions.range(1, view().controls().saved().getEvents())))
        .filteredOn(event -> event.getType().equals("disk_written_off"))
        .map(event -> event.getDetailsOrThrow("node"))
        .containsExactly("wiped-0");
  }

  private void register(String store) throws IOException {
    apply(Change.newBuilder().setRegister(Register.newBuilder().setStore(store).setShards(1)));
  }

  private boolean anyLogPasses(String node) throws IOException {
    var request = StartRequest.newBuilder().setNode(node).setBootId(7).setShards(1).setDiskId(9);
    return apply(Change.newBuilder().setStart(request)).getStarted().getCustody().hasLog();
  }

  @Test
  void nobodyIsErasedUntilTheHoldsAreConfirmed() throws IOException {
    Change.Builder erase = Change.newBuilder();
    erase.getEraseBuilder().addSubjectsBuilder().setSubject("bo").setExpectedGeneration(1);
    assertThat(apply(erase).getConflict()).contains("hold confirm");
    assertThat(view().position()).isEqualTo(1);

    apply(Change.newBuilder().setControl(Control.newBuilder().setConfirmHolds(true)));

    assertThat(apply(erase).getErased().getResults(0).getErasureId()).isEqualTo(2);
  }

  private View view() {
    return machine.read(view -> view).orElseThrow();
  }

  private StartReply start(long bootId, long replaces) throws IOException {
    var request = StartRequest.newBuilder().setNode(NODE).setBootId(bootId).setReplaces(replaces);
    return apply(Change.newBuilder().setStart(request)).getStarted();
  }

  private Standing confirm(Incarnation from) throws IOException {
    var receipt =
        Receipt.newBuilder().setFrom(from).setSequence(9).setVerified(Positions.of(1).toMessage());
    return apply(Change.newBuilder().setReceipt(receipt)).getConfirmed().getStanding();
  }

  private Outcome apply(Change.Builder change) throws IOException {
    Command command = Command.newBuilder().setFormat(FenceState.FORMAT).addChanges(change).build();
    return Answer.parseFrom(machine.apply(0, command.toByteString())).getOutcomes(0);
  }
}
