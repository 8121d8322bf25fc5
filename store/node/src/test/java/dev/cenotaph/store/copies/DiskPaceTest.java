package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DiskPaceTest {
  private static final long FOLLOWERS_SYNC_NANOS = Duration.ofMillis(100).toNanos();

  private final DiskPace pace = new DiskPace();

  @Test
  void oneLongSyncDoesNotMoveAShardAmongEquallySlowDisks() {
    assertThat(handsOverDuringSync(2500)).isFalse();
    for (int i = 0; i < 100; i++) {
      assertThat(handsOverDuringSync(100)).isFalse();
    }
  }

  @Test
  void aSyncThatHangsDoes() {
    assertThat(handsOverDuringSync(4500)).isTrue();
  }

  private boolean handsOverDuringSync(long ms) {
    boolean handsOver = false;
    for (long left = ms / CopyRole.TICK.toMillis(); left > 0; left--) {
      handsOver |=
          FOLLOWERS_SYNC_NANOS < pace.tick(left > 1, nanos -> FOLLOWERS_SYNC_NANOS < nanos);
    }
    return handsOver;
  }
}
