package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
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

  @Test
  void aStallOfASharedDiskMovesNoShardOnceItIsOver() {
    long stallNanos = Duration.ofMillis(1600).toNanos();
    long tickNanos = CopyRole.TICK.toNanos();
    for (long waited = tickNanos; waited <= stallNanos; waited += tickNanos) {
      assertThat(handsOverAtTick(true, waited)).isFalse();
    }

    // Both disks are quick again. The follower's time fades at each sync, as in LogReceiver.
    long followerNanos = stallNanos;
    boolean handsOver = false;
    for (int tick = 0; tick < 40; tick++) {
      for (int sync = 0; sync < 5; sync++) {
        followerNanos = followerNanos * 7 / 8;
      }
      handsOver |= handsOverAtTick(false, followerNanos);
    }

    boolean moved = handsOver;
    KnownBug.expectedToFail("limits-3", () -> assertThat(moved).isFalse());
  }

  private boolean handsOverAtTick(boolean slow, long followerNanos) {
    return followerNanos < pace.tick(slow, nanos -> followerNanos < nanos);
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
