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

class SimulationTest {
  private static final int SEEDS = Integer.getInteger("simulation.seeds", 2000);

  @Test
  void everySeedKeepsEveryPromise() {
    Campaign campaign = Campaign.run(1, SEEDS);

    campaign
        .failure()
        .ifPresent(
            failure -> {
              throw new AssertionError(failure.toString(), failure.cause());
            });
    System.out.println(campaign.report());
    // A run that no longer reaches these states would pass for the wrong reason.
    assertThat(
            List.of(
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
                "state: relay answers with fences",
                "state: replay refuses records",
                "state: replica has diverged",
                "state: replica seeds itself",
                "state: start-up floor from a majority",
                "state: verifier finds rows",
                "state: write turned away: The node's audit spool is full"))
        .allSatisfy(state -> assertThat(campaign.seedsWith(state)).as(state).isPositive());
  }

  @Test
  void oneSeedRunTwiceGivesTheSameTrace() {
    for (long seed = 91; seed <= 100; seed++) {
      assertThat(trace(seed)).isEqualTo(trace(seed)).isNotEqualTo(trace(seed + 100));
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

  private static List<String> trace(long seed) {
    List<String> lines = new ArrayList<>();
    Simulation simulation = new Simulation(seed, lines::add);
    simulation.run();
    lines.add(simulation.world().steps() + " events, digest " + simulation.world().digest());
    return lines;
  }
}
