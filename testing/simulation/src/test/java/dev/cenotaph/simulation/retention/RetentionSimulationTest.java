package dev.cenotaph.simulation.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.simulation.world.Violation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetentionSimulationTest {
  private static final int SEEDS = Integer.getInteger("retention.seeds", 200);

  /** Runs this seed alone, and prints what happens. */
  private static final long TRACED = Long.getLong("retention.trace", 0);

  @Test
  void everySeedKeepsEveryPromise() {
    Multiset<String> reached = ConcurrentHashMultiset.create();
    (TRACED == 0 ? LongStream.rangeClosed(1, SEEDS) : LongStream.of(TRACED))
        .parallel()
        .forEach(
            seed -> {
              RetentionRun run = new RetentionRun(seed, TRACED == 0 ? null : System.out::println);
              try {
                run.run();
              } catch (Violation broken) {
                throw new AssertionError("Seed " + seed + ": " + broken.getMessage(), broken);
              }
              reached.addAll(run.world.counts().elementSet());
            });

    // A run that no longer reaches these states would pass for the wrong reason.
    assertThat(reached)
        .contains("state: retained", "state: complete", "state: withdrawn", "state: reopened");
  }
}
