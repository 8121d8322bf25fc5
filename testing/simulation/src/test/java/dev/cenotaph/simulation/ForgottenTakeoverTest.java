package dev.cenotaph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.simulation.store.StoreHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** The authority is put back to before a takeover, of which the former primary never heard. */
class ForgottenTakeoverTest extends ShardScript {
  @BeforeEach
  void startWithThreeInSync(RepetitionInfo repetition) {
    start(repetition, 3);
    nameFollowers();
    await(() -> run.copies().unwell().isEmpty());
  }

  @RepeatedTest(ShardScript.SEEDS)
  void copiesThatRestartKeepTheirWritesFromTheFormerPrimary() {
    assertThat(confirms(a)).isTrue();
    world.pass(MOMENT);
    run.cluster().authorities().takeImages();

    Duration frozen = Duration.ofSeconds(10);
    long wakesAt = world.now() + frozen.toNanos();
    a.process().pause(frozen);
    dam(null, a);
    shard.dam(at -> at.to() == a && world.now() < wakesAt);
    await(() -> serves(b) || serves(c));
    world.pass(MOMENT);
    StoreHost successor = serves(b) ? b : c;
    assertThat(confirms(successor)).isTrue();
    long confirmed = endOfLog(successor);

    run.history().expectAlarm();
    run.cluster().authorities().rollBack(MOMENT);
    b.crash(MOMENT);
    c.crash(MOMENT);
    await(() -> world.now() >= wakesAt);
    world.pass(TAKEOVER);

    assertThat(List.of(b, c)).allMatch(copy -> endOfLog(copy) >= confirmed);
  }

  /** Only a recovery would heal it, and none is simulated for three copies. */
  @Override
  void heal() {}

  private static long endOfLog(StoreHost copy) {
    return copy.program().copyLog().log().durableOffset();
  }
}
