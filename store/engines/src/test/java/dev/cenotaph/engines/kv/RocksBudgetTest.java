package dev.cenotaph.engines.kv;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.DiskBudget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.RateLimiter;
import org.rocksdb.RocksDB;

class RocksBudgetTest {
  @Test
  @Timeout(60)
  void flushesAreDrawnFromTheBudgetAndUnmergedRunsAreOwed(@TempDir Path data) throws Exception {
    RocksDB.loadLibrary();
    byte[] noise = new byte[64 << 10];
    new Random(1).nextBytes(noise);
    long drawnBytes = DiskBudget.node().totalBytes();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Tuning tuning = new Tuning(data);
        FlushOptions wait = new FlushOptions();
        RocksDB db = RocksDB.open(tuning.database, data.toString(), unmerged(tuning), handles)) {
      tuning.pace.follow(List.of(new Table(db, handles.get(0), Rocks.Layout.STAGED, tuning)));
      assertThat(tuning.pace.owed()).isNegative();

      for (int run = 0; run < 29; run++) {
        db.put(tuning.write, new byte[16], noise);
        db.flush(wait);
      }
      while (tuning.pace.owed() != 0.5
          || DiskBudget.node().totalBytes() - drawnBytes < 29L * noise.length) {
        Thread.sleep(10);
      }

      tuning.pace.follow(List.of());
      assertThat(tuning.pace.owed()).isZero();
    }
  }

  @Test
  void slowSyncsCutTheLimiterUnlessAFlushFallsBehindTheWrites(@TempDir Path data) throws Exception {
    RocksDB.loadLibrary();
    var nanos = new AtomicLong();
    var budget = new DiskBudget(nanos::get, nanos::addAndGet);
    budget.enforce();
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (Tuning tuning = new Tuning(data);
        RateLimiter limiter = new RateLimiter(1 << 20);
        FlushOptions noWait = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true);
        RocksDB db = RocksDB.open(tuning.database, data.toString(), unmerged(tuning), handles);
        var unused = budget.owe(tuning.pace::owed)) {
      LongUnaryOperator mibPerSAfterSyncsOfMs =
          ms -> {
            for (int window = 0; window < 5; window++) {
              nanos.addAndGet(100_000_000);
              budget.synced(0, ms * 1_000_000);
            }
            RocksBudget.settle(budget, limiter, 0);
            return limiter.getBytesPerSecond() >> 20;
          };
      assertThat(mibPerSAfterSyncsOfMs.applyAsLong(1)).isEqualTo(32);
      assertThat(mibPerSAfterSyncsOfMs.applyAsLong(20)).isEqualTo(1);

      db.pauseBackgroundWork();
      for (int memtable = 0; memtable < 2; memtable++) {
        db.put(tuning.write, new byte[16], new byte[100]);
        db.flush(noWait);
      }
      tuning.pace.follow(List.of(new Table(db, handles.get(0), Rocks.Layout.STAGED, tuning)));
      long whileBehind = mibPerSAfterSyncsOfMs.applyAsLong(20);
      tuning.pace.follow(List.of());
      db.continueBackgroundWork();

      assertThat(whileBehind).isEqualTo(1024);
    }
  }

  private static List<ColumnFamilyDescriptor> unmerged(Tuning tuning) {
    return List.of(
        new ColumnFamilyDescriptor(
            RocksDB.DEFAULT_COLUMN_FAMILY,
            tuning.table(Rocks.Layout.STAGED).setDisableAutoCompactions(true)));
  }
}
