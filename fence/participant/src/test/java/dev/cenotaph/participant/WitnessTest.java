package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Mark;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The one mark that a node's copies show. */
class WitnessTest {
  private static final StoreSpec STORE = new StoreSpec("ledger", StoreKind.KEY_VALUE, 8, null);
  private static final Mark WITNESSED = Mark.newBuilder().setNumber(41).setId(7).build();

  @TempDir Path folder;
  private FolderDisk spool;
  private ScriptedAuthority authority;
  private ManualLoop loop = new ManualLoop();

  @BeforeEach
  void prepare() {
    spool = new FolderDisk(folder.resolve("spool"));
    authority = new ScriptedAuthority(new FenceLog(new FolderDisk(folder.resolve("a")), "test"));
  }

  /** Old disks do not know the copy that has just joined, and ask only the other. */
  @Test
  void aMarkThatOnlyANewCopyWasGivenIsShownByTheOldOneAfterACrash() {
    runAlone(5);
    give(WITNESSED);

    runAlone(0);

    assertThat(asked()).isNotEmpty().allMatch(call -> call.getMark().equals(WITNESSED));
  }

  @Test
  void theNewestMarkOfAnyCopyOfTheLastReleaseBecomesTheNodes() throws IOException {
    leave("mark-0", Mark.newBuilder().setNumber(39).build());
    leave("mark-shard-5-1", WITNESSED);
    leave("mark-shard-6-0", Mark.newBuilder().setNumber(40).build());

    shared(0, 6);
    assertThat(asked()).isNotEmpty().allMatch(call -> call.getMark().equals(WITNESSED));

    Mark later = Mark.newBuilder().setNumber(42).build();
    give(later);
    assertThat(spool.list()).containsExactly("mark-0", "mark-1");
    assertThat(Witness.savedIn(spool)).isEqualTo(later);
  }

  @Test
  void oneCallToEachMemberSpeaksForEveryCopy() {
    Witness witness = shared(0, 5, 6);
    assertThat(asked()).hasSize(3).allMatch(call -> shards(call).equals(List.of(0, 5, 6)));

    authority.attestations.clear();
    witness.seat(copy(7), 7, () -> Condition.STARTING);
    witness.seat(copy(5), 55, () -> Condition.STARTING).leave();
    pass();
    assertThat(asked()).hasSize(3).allMatch(call -> shards(call).equals(List.of(0, 6, 7)));
  }

  /** A member answers a node's open call when another comes, so two would chase each other. */
  @Test
  void aMemberListThatIsLearntWhileTheCallsAreMadeLeavesOneToEachMember() {
    authority.heardVersion = 7;

    shared(0);

    assertThat(asked()).hasSize(3);
  }

  @Test
  void aNodeGoesOnWitnessingAfterItsLastCopyHasLeft() {
    Witness witness = shared();
    witness.speakFor("test", "ledger-0", 9);
    Witness.Seat only = witness.seat(copy(5), 5, () -> Condition.SERVING);
    pass();
    assertThat(asked()).hasSize(3).noneMatch(Attestation::getNoCopy);

    authority.attestations.clear();
    only.leave();
    pass();
    give(WITNESSED);

    assertThat(asked())
        .hasSize(3)
        .allMatch(call -> call.getNoCopy() && call.getMark().equals(WITNESSED));
  }

  @Test
  void itsMarkCountsFromTheFirstAnswerThatSaysSo() {
    Witness witness = shared(0);
    assertThat(witness.counts()).isFalse();

    answer(AttestReply.newBuilder().setOffRoll(true));
    assertThat(witness.counts()).isFalse();

    answer(AttestReply.newBuilder());
    assertThat(witness.counts()).isTrue();

    answer(AttestReply.newBuilder().setOffRoll(true));
    assertThat(witness.counts()).as("after an answer from a member that lags").isTrue();
  }

  /** Starts the node afresh with one copy, whose participant makes its own witness. */
  private void runAlone(int shard) {
    loop = new ManualLoop();
    authority.attestations.clear();
    var fences = new FolderDisk(folder.resolve("fences-" + shard));
    var metrics = new SimpleMeterRegistry();
    var env = new Environment(name -> loop, loop, fences, spool, authority, new Random(1), metrics);
    NoRows none = new NoRows();
    Participant.start(copy(shard), Settings.DEFAULT, env, none, none);
    pass();
  }

  private Witness shared(int... shards) {
    var witness = new Witness(new Worker(loop, loop), spool, authority);
    for (int shard : shards) {
      witness.seat(copy(shard), shard, () -> Condition.SERVING);
    }
    pass();
    return witness;
  }

  private void give(Mark mark) {
    answer(AttestReply.newBuilder().setNewest(mark));
  }

  private void answer(AttestReply.Builder reply) {
    var open = List.copyOf(authority.attestations);
    authority.attestations.clear();
    open.forEach(call -> call.reply().complete(reply.build()));
    pass();
  }

  private void leave(String file, Mark mark) {
    spool.replace(file, RecordFile.ofOne("witnessed mark", 1, mark.toByteArray()));
  }

  private void pass() {
    loop.pass(Duration.ofMillis(100));
  }

  private List<Attestation> asked() {
    return authority.attestations.stream().map(ScriptedAuthority.Attesting::request).toList();
  }

  private static List<Integer> shards(Attestation call) {
    return Stream.concat(
            Stream.of(call.getShard()),
            call.getOtherCopiesList().stream().map(Attestation.OtherCopy::getShard))
        .toList();
  }

  private static Identity copy(int shard) {
    return new Identity("test", STORE, shard, "ledger-0");
  }
}
