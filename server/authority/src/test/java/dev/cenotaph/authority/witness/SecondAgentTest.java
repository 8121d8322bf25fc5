package dev.cenotaph.authority.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.MemoryCluster;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second agent says that it stands by once it is told that it is not off the roll. */
@SuppressWarnings("NullAway.Init") // Set as each test begins.
class SecondAgentTest {
  private static final String NODE = "cache-0";
  private static final String SECOND = NodeSpec.standbyName(NODE);

  private final ManualLoop loop = new ManualLoop();
  @TempDir Path folder;
  private MemoryCluster cluster;

  @AfterEach
  void close() {
    cluster.close();
  }

  /** The first agent may be the only elector by then, or there may be none yet. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void theFirstMayDieAsSoonAsTheSecondIsNotOffTheRoll(int roundsAlone) {
    found("cache");
    run(roundsAlone, NODE);

    for (int round = 0; isOffRoll(); round++) {
      assertThat(round).isLessThan(40);
      run(1, NODE, SECOND);
    }

    assertThat(holdWitnessedBy(SECOND)).isCompleted();
  }

  @Test
  void itStaysOffTheRollIfTheFirstDiedBeforeItCame() {
    found("cache");
    run(40, NODE);

    assertThat(holdWitnessedBy(SECOND)).isCompletedExceptionally();
    assertThat(isOffRoll()).isTrue();
  }

  @Test
  void itWaitsForNoRollIfAnotherStoreCanWitness() {
    found("cache", "ledger");
    run(40, NODE, "ledger-0");

    assertThat(isOffRoll()).isFalse();
    assertThat(holdWitnessedBy("ledger-0")).isCompleted();
  }

  /** Unlike a second agent, it says that it serves before it is on the roll. */
  @Test
  void aSecondStoreWitnessesOnceItServes() {
    declare("cache", "ledger");
    start("cache");
    run(40, NODE);
    start("ledger");

    CompletableFuture<?> hold = holdWitnessedBy("ledger-0");

    KnownBug.expectedToFail("late-2", () -> assertThat(hold).isCompleted());
    run(40, NODE, "ledger-0");
    assertThat(holdWitnessedBy("ledger-0")).isCompleted();
  }

  private void found(String... stores) {
    declare(stores);
    Stream.of(stores).forEach(this::start);
  }

  private void declare(String... stores) {
    var second = new NodeSpec(SECOND, "cache", 0, "", "", List.of(), "", "");
    var specs = Stream.of(stores).map(name -> AuthorityFixture.store(name, 1)).toList();
    cluster = new MemoryCluster(new ClusterMap("test", specs, List.of(second)), 3, loop, folder);
    cluster.open(NODE);
  }

  private void start(String store) {
    var request = AuthorityFixture.startRequest(store + "-0", 1, 0);
    var started = cluster.members.get(0).node.participants().start(request);
    loop.pass(Duration.ZERO);
    assertThat(started).isCompleted();
  }

  /** Asks as an agent does that has no mark yet. */
  private boolean isOffRoll() {
    Attestation call = word(SECOND, Mark.getDefaultInstance()).setClusterId("test").build();
    CompletableFuture<AttestReply> reply = cluster.members.get(0).node.witnesses().attest(call);
    loop.pass(Duration.ZERO);
    assertThat(reply).isCompleted();
    return reply.join().getOffRoll();
  }

  private CompletableFuture<?> holdWitnessedBy(String process) {
    CompletableFuture<?> hold =
        controls()
            .change(Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")), "olga")
            .thenCompose(placed -> controls().confirmed(placed, "The hold"));
    run(160, process);
    return hold;
  }

  /** These processes show the newest mark every 50 ms. */
  private void run(int rounds, String... processes) {
    for (int round = 0; round < rounds; round++) {
      Mark mark = controls().peek(view -> view.controls().saved().getMark()).orElseThrow();
      Stream.of(processes).forEach(process -> cluster.vouch(word(process, mark)));
      loop.pass(Duration.ofMillis(50));
    }
  }

  private static Attestation.Builder word(String process, Mark mark) {
    String node = NodeSpec.identityOf(process);
    return Attestation.newBuilder()
        .setNode(node)
        .setMark(mark)
        .setSecondAgent(!node.equals(process));
  }

  private Controls controls() {
    return cluster.members.get(0).node.operations().controls();
  }
}
