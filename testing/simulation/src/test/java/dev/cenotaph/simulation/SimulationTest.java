package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.simulation.store.Row;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int SEEDS = Integer.getInteger("simulation.seeds", 2000);
  private static final int SEEDS_WITH_COPIES = Integer.getInteger("simulation.copies.seeds", 500);

  @Test
  void everySeedKeepsEveryPromise() {
    passAndReach(
        Campaign.run(false, 1, SEEDS),
        "erasure reported complete",
        "reopening acknowledged",
        "write refused: ERASED",
        "write refused: STALE_GENERATION",
        "write refused: UNVERIFIED",
        "state: erasure reported during a lapse",
        "state: erasure reported after a lapse",
        "state: erasure reported purged",
        "state: lapse found by PATROL",
        "state: lapse found by RECHECK",
        "state: log trimmed",
        "state: node is QUARANTINED",
        "state: node is SUPERSEDED",
        "state: primary restores its newest backup",
        "state: primary stays out",
        "state: refusal spooled",
        "state: replay refuses records",
        "state: replica has diverged",
        "state: replica seeds itself",
        "state: start-up floor from a majority",
        "state: verifier finds rows",
        "state: write turned away: The node's audit spool is full");
  }

  @Test
  void everySeedWithThreeCopiesKeepsEveryPromise() {
    passAndReach(
        Campaign.run(true, 1, SEEDS_WITH_COPIES),
        "fault: blow at SEAL_ANSWERED",
        "fault: blow at SET_PROPOSED",
        "fault: copy's old disk",
        "fault: power cut during a sync",
        "state: copy is rebuilt from a backup",
        "state: erasure reported purged",
        "state: log trimmed",
        "state: loss accepted",
        "state: store is raised to three copies",
        "state: write turned away: This node has ceased to be the primary",
        "step: HAND_OVER_SENT");
  }

  /** A run that no longer reaches the states would pass for the wrong reason. */
  private static void passAndReach(Campaign campaign, String... states) {
    campaign
        .failure()
        .ifPresent(
            failure -> {
              throw new AssertionError(failure.toString(), failure.cause());
            });
    System.out.println(campaign.report());
    assertThat(states)
        .allSatisfy(state -> assertThat(campaign.seedsWith(state)).as(state).isPositive());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneSeedRunTwiceGivesTheSameTrace(boolean copies) {
    for (long seed = 91; seed <= 100; seed++) {
      assertThat(trace(copies, seed))
          .isEqualTo(trace(copies, seed))
          .isNotEqualTo(trace(copies, seed + 100));
    }
  }

  @Test
  void nineThousandErasuresWaitHalfAnHourForOneStoreAndThenComplete() {
    Simulation run = new Simulation(1, null);
    run.converge();

    new Outage(Duration.ofMinutes(30), 9000).endure(run);
    run.converge();

    assertThat(run.history().erasures()).hasSize(9000);
  }

  @Test
  void aSlowPatrolResumesFromItsBookmarkAfterACrash() {
    Simulation run = new Simulation(1, null);
    run.converge();
    World world = run.world();
    StoreHost node = run.cluster().owners("kim").get(0);
    node.plant(Stream.generate(() -> new Row(world.nextId(), "kim", 1)).limit(2000).toList());
    // Each failed scan holds the patrol up for seconds, so the pass outlasts a report.
    node.ailments().flaky = true;
    world.pass(Duration.ofSeconds(60));
    assertThat(world.counts().count("state: patrol resumes after a restart")).isZero();

    node.crash(Duration.ofMillis(100));
    node.ailments().cure();
    run.converge();
    world.pass(Duration.ofSeconds(5));

    assertThat(world.counts().count("state: patrol resumes after a restart")).isOne();
  }

  private static List<String> trace(boolean copies, long seed) {
    List<String> lines = new ArrayList<>();
    Simulation simulation =
        copies ? Simulation.withCopies(seed, lines::add) : new Simulation(seed, lines::add);
    simulation.run();
    lines.add(simulation.world().steps() + " events, digest " + simulation.world().digest());
    return lines;
  }
}
