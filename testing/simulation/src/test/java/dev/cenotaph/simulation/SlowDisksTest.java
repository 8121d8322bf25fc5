package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One of {@link TakeoverTest}'s cases, on enough seeds to meet its rare failure. */
class SlowDisksTest {
  @Test
  void aShardTakesAtMostOneEpochIfEveryDiskIsSlow() {

    assertThat(LongStream.rangeClosed(1, 40).filter(seed -> epochsTaken(seed) > 1)).isEmpty();
  }

  private static long epochsTaken(long seed) {
    Simulation run = Simulation.withCopies(seed, null);
    var world = run.world();
    var shard = run.cluster().shard().orElseThrow();
    if (shard.copies().size() == 1) {
      return 0;
    }
    world.pass(Duration.ofSeconds(5));
    assertThat(world.runUntil(() -> run.copies().unwell().isEmpty(), Duration.ofMinutes(1)))
        .isTrue();
    long epoch = shard.state().getEpoch();
    shard.copies().forEach(copy -> copy.ailments().slowLog = true);
    for (int ms = 0; ms < 10_000; ms += 20) {
      shard.copies().stream()
          .filter(ShardScript::serves)
          .forEach(primary -> run.apps().write(primary, "kim", List.of(1L), verdict -> {}));
      world.pass(Duration.ofMillis(20));
    }
    world.pass(Duration.ofSeconds(10));
    return shard.state().getEpoch() - epoch;
  }
}
