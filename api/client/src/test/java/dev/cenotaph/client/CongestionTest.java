package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** One shard as a queue, in steps of a millisecond. */
class CongestionTest {
  private static final long MS = 1_000_000;

  private final Congestion congestion = new Congestion(0);
  private final Queue<Long> sentAt = new ArrayDeque<>();
  private long now;
  private long accepted;
  private long turnedAway;
  private long lastWaitMs;

  @Test
  void aBurstGetsAllOfTheCapacityAndLeavesNoBacklog() {
    run(2000, 10, 50);
    accepted = 0;
    run(10_000, 150, 50);

    assertThat(accepted).isEqualTo(10 + 9_999 * 50);
    assertThat(lastWaitMs).isLessThanOrEqualTo(105);

    turnedAway = 0;
    run(200, 10, 50);
    assertThat(sentAt).containsOnly(now);
    assertThat(turnedAway).isZero();
  }

  @Test
  void aSmallExcessIsFoundToo() {
    run(30_000, 51, 50);

    assertThat(lastWaitMs).isLessThanOrEqualTo(105);
  }

  @Test
  void everyWriteRidesOutAStallAndTheCatchingUp() {
    run(2000, 40, 50);
    run(3000, 40, 0);
    run(13_000, 40, 50);

    assertThat(sentAt).containsOnly(now);
    assertThat(turnedAway).isZero();
  }

  @Test
  void theLimitEndsWithTheOverload() {
    run(5000, 150, 50);
    run(2000, 10, 50);
    turnedAway = 0;
    run(3000, 10, 0);

    assertThat(turnedAway).isZero();
  }

  private void run(int millis, int sentPerMs, int storedPerMs) {
    for (int step = 0; step < millis; step++) {
      now += MS;
      for (int i = 0; i < storedPerMs && !sentAt.isEmpty(); i++) {
        long waited = now - sentAt.remove();
        congestion.accepted(1, waited, now);
        lastWaitMs = waited / MS;
        accepted++;
      }
      for (int i = 0; i < sentPerMs; i++) {
        if (congestion.hasRoom(sentAt.size(), now)) {
          sentAt.add(now);
        } else {
          turnedAway++;
        }
      }
    }
  }
}
