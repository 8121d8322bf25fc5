package dev.cenotaph.engines.kv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

class RocksRateLimiterTest {
  private static final long MIB = 1 << 20;

  @Test
  void rateDoublesWithEveryFiveRunsUpToFullSpeed() {
    assertThat(RocksRateLimiter.mergeBytesPerSecond(0)).isEqualTo(6 * MIB);
    assertThat(RocksRateLimiter.mergeBytesPerSecond(20)).isEqualTo(24 * MIB);
    assertThat(RocksRateLimiter.mergeBytesPerSecond(5000)).isEqualTo(1024 * MIB);
  }

  @Test
  void aFlushIsAsFastAsTheWritesDemand() {
    assertThat(RocksRateLimiter.flushBytesPerSecond(240 * MIB, Duration.ofHours(1)))
        .isEqualTo(48 * MIB);
    assertThat(RocksRateLimiter.flushBytesPerSecond(240 * MIB, Duration.ofSeconds(2)))
        .isEqualTo(240 * MIB);
    assertThat(RocksRateLimiter.flushBytesPerSecond(MIB, Duration.ofMillis(50)))
        .isEqualTo(48 * MIB);
    assertThat(RocksRateLimiter.flushBytesPerSecond(MIB, Duration.ZERO)).isEqualTo(1024 * MIB);
  }

  @Test
  void aFlushHasItsAllowanceOnlyWhileItRuns(@TempDir Path data) throws Exception {
    RocksDB.loadLibrary();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Tuning tuning = new Tuning();
        FlushOptions wait = new FlushOptions();
        RocksDB db = RocksDB.open(tuning.database, data.toString(), staged(tuning), handles)) {
      tuning.pace.follow(new Table(db, handles.get(0), tuning));
      tuning.pace.flushBegan();
      db.put(tuning.write, new byte[16], new byte[100]);
      db.flush(wait);
      assertThat(tuning.pace.limiter.getBytesPerSecond()).isGreaterThanOrEqualTo(60 * MIB);

      tuning.pace.flushEnded();
      assertThat(tuning.pace.limiter.getBytesPerSecond()).isEqualTo(12 * MIB);
      assertThat(tuning.pace.limiter.getTotalBytesThrough()).isPositive();
      tuning.pace.follow(null);
    }
  }

  private static List<ColumnFamilyDescriptor> staged(Tuning tuning) {
    return List.of(
        new ColumnFamilyDescriptor(
            RocksDB.DEFAULT_COLUMN_FAMILY, tuning.table(Rocks.Layout.STAGED)));
  }

  @Test
  void onlyAFollowedTableIsPacedAndARewriteAddsItsRate(@TempDir Path data) throws IOException {
    Rocks.Family rows = new Rocks.Family("rows", Rocks.Layout.STAGED);
    try (Rocks rocks = new Rocks(data, List.of(rows))) {
      try (RocksRateLimiter pace = new RocksRateLimiter();
          RateLimiter limiter = pace.limiter) {
        assertThat(limiter.getBytesPerSecond()).isEqualTo(1024 * MIB);
        pace.follow(rocks.table(rows));
        assertThat(limiter.getBytesPerSecond()).isEqualTo(12 * MIB);
        pace.allowRewrite(50 * MIB);
        assertThat(limiter.getBytesPerSecond()).isEqualTo(112 * MIB);
        pace.flushBegan();
        assertThat(limiter.getBytesPerSecond()).isEqualTo(112 * MIB);
        pace.flushEnded();
        pace.allowRewrite(Long.MAX_VALUE);
        assertThat(limiter.getBytesPerSecond()).isEqualTo(2048 * MIB);
        pace.allowRewrite(0);
        assertThat(limiter.getBytesPerSecond()).isEqualTo(12 * MIB);
      }
    }
  }
}
