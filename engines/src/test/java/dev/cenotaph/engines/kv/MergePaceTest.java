package dev.cenotaph.engines.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RateLimiter;

class MergePaceTest {
  private static final long MIB = 1 << 20;

  @Test
  void rateDoublesWithEveryFiveRunsUpToFullSpeed() {
    assertThat(MergePace.bytesPerSecond(0)).isEqualTo(6 * MIB);
    assertThat(MergePace.bytesPerSecond(20)).isEqualTo(24 * MIB);
    assertThat(MergePace.bytesPerSecond(5000)).isEqualTo(1024 * MIB);
  }

  @Test
  void onlyAFollowedTableIsPacedAndNotWhileLifted(@TempDir Path data) throws IOException {
    Rocks.Family rows = new Rocks.Family("rows", Rocks.Layout.STAGED);
    try (Rocks rocks = new Rocks(data, List.of(rows))) {
      MergePace pace = new MergePace();
      try (RateLimiter limiter = pace.limiter) {
        assertThat(limiter.getBytesPerSecond()).isEqualTo(1024 * MIB);
        pace.follow(rocks.table(rows));
        assertThat(limiter.getBytesPerSecond()).isEqualTo(6 * MIB);
        pace.lift(true);
        assertThat(limiter.getBytesPerSecond()).isEqualTo(1024 * MIB);
        pace.lift(false);
        assertThat(limiter.getBytesPerSecond()).isEqualTo(6 * MIB);
      }
    }
  }
}
