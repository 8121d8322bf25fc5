package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The log gains one entry at each tick, and a sync takes so many ticks. */
class LeaderPaceTest {
  private final LeaderPace pace = new LeaderPace();
  private long end = 1000;

  @Test
  void aLeaderThatIsOutpacedHandsOverWithinHalfASecond() {
    assertThat(handsOver(100, 1, 1)).isFalse();
    assertThat(handsOver(20, 10, 1)).isTrue();
  }

  @Test
  void oneHungSyncOfAQuietGroupIsEnough() {
    assertThat(handsOver(100, 0, 0)).isFalse();
    boolean slow = false;
    for (int tick = 0; tick < 20; tick++) {
      slow |= pace.tick(end + 1, end, end + 1);
    }

    assertThat(slow).isTrue();
  }

  @Test
  void itStaysIfTheOthersAreSlowToo() {
    assertThat(handsOver(1000, 30, 5)).isFalse();
  }

  @Test
  void itStaysThroughBriefStalls() {
    for (int second = 0; second < 100; second++) {
      assertThat(handsOver(34, 1, 1) || handsOver(6, 10, 1)).isFalse();
    }
  }

  private boolean handsOver(int ticks, int ownTicks, int othersTicks) {
    boolean slow = false;
    for (int tick = 0; tick < ticks; tick++) {
      end++;
      slow |= pace.tick(end, end - ownTicks, end - othersTicks);
    }
    return slow;
  }
}
