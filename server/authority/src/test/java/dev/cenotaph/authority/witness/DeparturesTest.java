package dev.cenotaph.authority.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.MemoryCluster;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Mark;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Five nodes of three stores are the electors, and some of them leave while three are down. Those
 * three would vouch for disks from before that.
 */
class DeparturesTest extends AuthorityFixture {
  private static final List<String> UP = List.of("ledger-0", "pair-0");
  private static final List<String> DOWN = List.of("ledger-1", "pair-1", "search-0");

  @BeforeEach
  void electFive() {
    settled(authority.register("pair", 2, "olga"));
    loop.pass(Duration.ofSeconds(3));
    List.of("pair-0", "pair-1").forEach(node -> start(node, 1, 0));
    for (int round = 0; round < 3; round++) {
      run(UP, 1);
      run(DOWN, 1);
    }
    run(UP, 3);
  }

  @Test
  void aRetirementLetsNoMinorityWitness() {
    settled(authority.retire("search", "olga"));

    assertThatThrownBy(() -> answer(holdWitnessedBy(UP)))
        .hasMessageContainingAll("not confirmed", "hold confirm");
  }

  @Test
  void itCountsOnceAnotherOfTheEarlierNodesHasSeenIt() {
    settled(authority.retire("search", "olga"));
    run(List.of("ledger-0", "pair-0", "pair-1"), 1);

    assertThat(holdWitnessedBy(UP)).isCompleted();
  }

  @Test
  void orTheRetiredNodeItself() {
    settled(authority.retire("search", "olga"));
    run(List.of("ledger-0", "pair-0", "search-0"), 1);

    assertThat(holdWitnessedBy(UP)).isCompleted();
  }

  @Test
  void untilThenThatNodeAlsoVouchesForARestart() {
    settled(authority.retire("pair", "olga"));
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();

    run(List.of("ledger-0", "search-0"), 2);
    assertThat(node(0).notServing()).isPresent();
    run(List.of("pair-0"), 1);
    assertThat(node(0).notServing()).isEmpty();
  }

  @Test
  void theConfirmationThatFoundsAClusterStandsInForNoWitness() {
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();
    run(UP, 2);

    Control.Builder confirm = Control.newBuilder().setConfirmHolds(true);
    CompletableFuture<?> plain = authority.controls().change(confirm, "olga");
    run(UP, 8);

    assertThatThrownBy(() -> answer(plain))
        .hasMessageContaining("hold confirm --without " + String.join(",", DOWN));
    assertThat(node(0).notServing()).isPresent();

    settled(authority.controls().change(confirm.setUnwitnessed(true), "olga"));
    assertThat(node(0).notServing()).isEmpty();
  }

  /** A node that has deleted a copy cannot report that until the authority serves. */
  @Test
  void aNodeVouchesWhateverCopiesItRuns() {
    cluster.members.forEach(member -> member.start(MAP));
    authority = node(0).operations();
    run(UP, 2);
    assertThat(node(0).notServing()).isPresent();

    Mark mark = authority.controls().peek(view -> view.controls().saved().getMark()).orElseThrow();
    cluster.vouch(
        Attestation.newBuilder().setNode("pair-1").setShard(7).setNoCopy(true).setMark(mark));
    run(UP, 1);

    assertThat(node(0).notServing()).isEmpty();
  }

  @Test
  void orAnOperatorHasAnsweredForIt() {
    settled(authority.retire("search", "olga"));
    run(UP, 3);
    Control.Builder confirm = Control.newBuilder().setConfirmHolds(true);
    settled(authority.controls().change(confirm, "olga"));
    assertThat(holdWitnessedBy(UP)).isCompletedExceptionally();
    assertThat(authority.controls().missingWitnesses()).containsExactly("search-0");

    settled(authority.controls().change(confirm.setUnwitnessed(true), "olga"));

    assertThat(holdWitnessedBy(UP)).isCompleted();
  }

  /** Disks from before the second agents were configured would ask only the first ones. */
  @Test
  void secondAgentsWitnessOnlyOnceTheFirstHaveSeenThemJoin() {
    List.of("search", "pair").forEach(store -> settled(authority.retire(store, "olga")));
    List<String> firsts = List.of("ledger-0", "ledger-1");
    run(List.of("ledger-0", "ledger-1", "search-0"), 3);
    List<NodeSpec> seconds =
        firsts.stream()
            .map(NodeSpec::standbyName)
            .map(name -> new NodeSpec(name, "ledger", 0, "", "", List.of(), "", ""))
            .toList();
    for (MemoryCluster.Member member : cluster.members) {
      member.start(new ClusterMap(MAP.id(), MAP.stores(), seconds));
      loop.pass(Duration.ofSeconds(1));
    }
    authority = node(0).operations();
    List<String> agents = seconds.stream().map(NodeSpec::name).toList();

    assertThat(holdWitnessedBy(agents)).isCompletedExceptionally();
    run(firsts, 1);
    assertThat(holdWitnessedBy(agents)).isCompleted();
  }

  private CompletableFuture<?> holdWitnessedBy(List<String> nodes) {
    Controls controls = authority.controls();
    CompletableFuture<?> hold =
        controls
            .change(Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")), "olga")
            .thenCompose(placed -> controls.confirmed(placed, "The hold"));
    run(nodes, 8);
    return hold;
  }

  /** These processes keep showing the newest mark. */
  private void run(List<String> names, int seconds) {
    for (int round = 0; round < seconds * 5; round++) {
      Mark mark =
          authority.controls().peek(view -> view.controls().saved().getMark()).orElseThrow();
      for (String name : names) {
        String node = NodeSpec.identityOf(name);
        cluster.vouch(
            Attestation.newBuilder()
                .setNode(node)
                .setMark(mark)
                .setSecondAgent(!node.equals(name)));
      }
      loop.pass(Duration.ofMillis(200));
    }
  }
}
