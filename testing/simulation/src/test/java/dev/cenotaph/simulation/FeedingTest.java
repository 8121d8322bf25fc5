package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Feeding one follower in groups must strand no write, and cost no follower its place. */
class FeedingTest extends ShardScript {
  private final List<Verdict> verdicts = new ArrayList<>();
  private int writes;

  @BeforeEach
  void startWithThreeInSync(RepetitionInfo repetition) {
    start(repetition, 3);
    nameFollowers();
    await(() -> run.copies().unwell().isEmpty());
  }

  @RepeatedTest(ShardScript.SEEDS)
  void theLastWritesCommitWhicheverFollowerFallsSilent() {
    long version = shard.state().getVersion();
    for (StoreHost silent : List.of(b, c)) {
      write(20);
      world.pass(Duration.ofMillis(6));
      var held = dam(silent, a);
      write(1);
      world.pass(MOMENT);

      assertThat(verdicts).hasSize(writes).hasOnlyElementsOfType(Verdict.Accepted.class);
      held.open();
      world.pass(MOMENT);
    }
    assertThat(shard.state().getVersion()).isEqualTo(version);
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      writes++;
      run.apps().write(a, "kim", List.of(1L), verdicts::add);
      world.pass(Duration.ofMillis(4));
    }
  }
}
