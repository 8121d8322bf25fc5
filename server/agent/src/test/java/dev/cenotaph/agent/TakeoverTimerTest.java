package dev.cenotaph.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.agent.Agent.Standby;
import dev.cenotaph.protocol.config.Lease;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TakeoverTimerTest {
  private static final Optional<Duration> IN_TOUCH = Optional.of(Duration.ZERO);

  private final TakeoverTimer timer = new TakeoverTimer(new Lease(5), false);

  @Test
  void eachBeatStartsTheWaitAgain() {
    assertThat(due("1", 0)).isFalse();
    assertThat(due("2", 1400)).isFalse();
    assertThat(due("2", 2800)).isFalse();
    assertThat(due("2", 2900)).isTrue();

    timer.restart();
    assertThat(due("2", 9000)).isFalse();
  }

  @Test
  void timeWithoutTheAuthorityDoesNotCount() {
    assertThat(timer.due("1", Optional.empty(), 0)).isFalse();
    assertThat(timer.due("1", Optional.empty(), nanos(30_000))).isFalse();
    assertThat(timer.due("1", Optional.of(Duration.ofSeconds(1)), nanos(60_000))).isFalse();
    assertThat(due("1", 61_400)).isFalse();
    assertThat(due("1", 61_500)).isTrue();
  }

  @Test
  void anAgentDeposedFromAnotherServerWaitsForABeat() {
    due("1", 0);
    timer.holdUntilBeat();
    timer.restart();
    assertThat(due("7", 1000)).isFalse();
    assertThat(due("7", 60_000)).isFalse();

    assertThat(due("8", 61_000)).isFalse();
    assertThat(due("8", 62_500)).isTrue();
  }

  @Test
  void suchAnAgentSaysThatItStandsByOnlyAfterThatBeatAndAsAWitness() {
    timer.holdUntilBeat();
    due("7", 0);
    due("7", 60_000);
    assertThat(Standby.of(timer, /* witness= */ true).words)
        .contains("a different server")
        .doesNotContain("standing by");

    due("8", 61_000);
    assertThat(Standby.of(timer, /* witness= */ false).words).doesNotContain("standing by");
    assertThat(Standby.of(timer, /* witness= */ true).words).isEqualTo("standing by");
  }

  private boolean due(String beat, long atMs) {
    return timer.due(beat, IN_TOUCH, nanos(atMs));
  }

  private static long nanos(long ms) {
    return Duration.ofMillis(ms).toNanos();
  }
}
