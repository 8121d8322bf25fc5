package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard as a queue, in steps of a millisecond. */
class CongestionTest {
  private static final long MS = 1_000_000;

  private final Congestion congestion = new Congestion();
  private final Queue<Long> sentAt = new ArrayDeque<>();
  private int windowWrites = 30_000;

  /**
   * What the node names while the client has an excess. {@code OverloadWindowTest} has its part.
   */
  private int excessWindowWrites = 5000;

  private long leastWaitMs;
  private long now;
  private long accepted;
  private long turnedAway;
  private long lastWaitMs;

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void aBurstGetsAllOfTheCapacityAndSoonLeavesNoBacklog(int leastWaitMs) {
    this.leastWaitMs = leastWaitMs;
    excessWindowWrites += 50 * leastWaitMs;
    run(5000, 10, 50);
    run(2000, 150, 50);
    accepted = 0;
    run(10_000, 150, 50);

    assertThat(accepted).isEqualTo(10_000 * 50);
    assertThat(lastWaitMs).isLessThanOrEqualTo(leastWaitMs + 105);

    turnedAway = 0;
    run(2000, 10, 50);
    assertThat(lastWaitMs).isLessThanOrEqualTo(leastWaitMs + 1);
    assertThat(turnedAway).isZero();
  }

  @Test
  void aBurstGetsAllOfTheCapacityAndLeavesNoBacklog() {
    run(2000, 10, 50);
    accepted = 0;
    run(10_000, 150, 50);

    assertThat(accepted).isEqualTo(10 + 9_999 * 50);
    assertThat(lastWaitMs).isLessThanOrEqualTo(105);

    turnedAway = 0;
    run(200, 10, 50);

    assertThat(sentAt.element()).isEqualTo(now);
    assertThat(turnedAway).isZero();
  }

  @Test
  void aSmallExcessIsFoundToo() {
    run(30_000, 51, 50);

    assertThat(lastWaitMs).isLessThanOrEqualTo(105);
  }

  @Test
  void theUsualRateDoesNotShieldABurstThatTheShardCannotMatch() {
    run(5000, 40, 50);
    run(6000, 100, 50);

    assertThat(lastWaitMs).isLessThanOrEqualTo(105);
  }

  @Test
  void aBurstIsNoticedWithinHalfASecond() {
    run(5000, 10, 50);
    run(500, 150, 50);

    assertThat(turnedAway).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {51, 60})
  void aLastingExcessIsFoundBeforeAnyDeadlinePasses(int sentPerMs) {
    for (int second = 0; second < 300; second++) {
      run(1000, sentPerMs, 50);
      assertThat(lastWaitMs).isLessThan(8000);
    }
    assertThat(lastWaitMs).isLessThanOrEqualTo(105);
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 9000})
  void everyWriteRidesOutAStallAndTheCatchingUp(int stallMs) {
    run(2000, 40, 50);
    run(stallMs, 40, 0);
    run(4 * stallMs + 1000, 40, 50);

    assertThat(sentAt).containsOnly(now);
    assertThat(turnedAway).isZero();
  }

  @Test
  void everyWriteRidesOutANewPrimaryThatIsSlowAtFirst() {
    leastWaitMs = 200;
    run(5000, 40, 50);
    run(1000, 40, 0);
    run(2000, 40, 10);
    run(3000, 40, 30);
    run(20_000, 40, 50);

    assertThat(turnedAway).isZero();
    assertThat(lastWaitMs).isEqualTo(leastWaitMs);
  }

  @Test
  void aShardWhoseEveryAnswerIsSlowIsKeptBusy() {
    leastWaitMs = 1500;
    windowWrites = 100_000;
    excessWindowWrites = windowWrites;
    run(40_000, 100, 50);
    accepted = 0;
    run(10_000, 100, 50);

    assertThat(accepted).isEqualTo(10_000 * 50);
    assertThat(lastWaitMs).isLessThanOrEqualTo(2010);
  }

  @Test
  void aLargeWindowDoesNotLetWaitsPassFiveSeconds() {
    windowWrites = Integer.MAX_VALUE;
    excessWindowWrites = windowWrites;
    run(5000, 10, 50);
    run(30_000, 150, 50);

    assertThat(lastWaitMs).isLessThanOrEqualTo(5010);
  }

  @Test
  void theLimitEndsWithTheOverload() {
    run(20_000, 150, 50);
    run(15_000, 10, 50);
    turnedAway = 0;
    run(3000, 10, 0);
    run(3000, 10, 50);

    assertThat(turnedAway).isZero();
  }

  @Test
  void andWithinTwoSeconds() {
    run(5000, 150, 50);
    run(2000, 10, 50);
    turnedAway = 0;
    run(3000, 10, 0);

    assertThat(turnedAway).isZero();
  }

  private void run(int millis, int sentPerMs, int storedPerMs) {
    for (int step = 0; step < millis; step++) {
      now += MS;
      for (int i = 0; i < storedPerMs && hasWaitedEnough(); i++) {
        lastWaitMs = (now - sentAt.element()) / MS;
        congestion.accepted(1, sentAt.remove(), now);
        accepted++;
      }
      for (int i = 0; i < sentPerMs; i++) {
        int window = congestion.hasExcess(now) ? excessWindowWrites : windowWrites;
        if (congestion.hasRoom(sentAt.size(), sentAt.size() >= window, now)) {
          sentAt.add(now);
        } else {
          turnedAway++;
        }
      }
    }
  }

  private boolean hasWaitedEnough() {
    return !sentAt.isEmpty() && now - sentAt.element() >= leastWaitMs * MS;
  }
}
