package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
                "state: node is QUARANTINED",
                "state: node is SUPERSEDED",
                "state: patrol resumes after a restart",
                "state: refusal spooled",
                "state: replay refuses records",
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

  private static List<String> trace(long seed) {
    List<String> lines = new ArrayList<>();
    Simulation simulation = new Simulation(seed, lines::add);
    simulation.run();
    lines.add(simulation.world().steps() + " events, digest " + simulation.world().digest());
    return lines;
  }
}
