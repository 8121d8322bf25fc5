package dev.cenotaph.engines.kv;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.engines.ScratchCopy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.ReadOptions;
import org.rocksdb.WriteOptions;

/**
 * One database's RocksDB options. Its memory is its part of the {@link RocksMemory}, and the Bloom
 * filters: under two bytes for each subject in each file, so at most that for each row. They stay
 * out of the cache, where finding them doubled the cost of looking up an absent subject.
 */
final class Tuning implements AutoCloseable {
  private static final long MIB = 1 << 20;

  /** Small, because an insert costs what its walk through the skip list misses in the cache. */
  private static final long MEMTABLE_BYTES = 16 * MIB;

  private static final int MEMTABLES = 12;

  /**
   * This can be large because sorted inserts do not slow down with size. It holds all the rows
   * between two checkpoints.
   */
  private static final long STAGED_MEMTABLE_BYTES = 240 * MIB;

  /** With only two memtables, a checkpoint or a backup just after a flush would stall writes. */
  private static final int STAGED_MEMTABLES = 3;

  /**
   * LZ4 then gives up sooner on bytes that do not compress. RocksDB takes it as a negative level.
   */
  private static final int LZ4_ACCELERATION = 8;

  /** Merging starts at this many runs, and takes this many at a time. */
  static final int MERGED_RUNS = 10;

  /** RocksDB slows writes at this many runs. */
  static final int MOST_RUNS = 64;

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final RocksMemory memory = new RocksMemory();

  final RocksBudget pace = own(new RocksBudget());
  final Compactor compactor = own(new Compactor());

  final FailedMerges failedMerges = own(new FailedMerges());

  final DBOptions database =
      own(withFreshManifests())
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setRateLimiter(RocksBudget.LIMITER)
          // The usual default, which a limiter's rate would otherwise replace.
          .setDelayedWriteRate(16 * MIB)
          .setSstFileManager(pace.trash)
          .setWriteBufferManager(RocksMemory.MEMTABLES)
          .setAtomicFlush(true)
          .setAvoidFlushDuringShutdown(true)
          .setAllowConcurrentMemtableWrite(false)
          // A read that waits its turn to write out staged rows would spin meanwhile.
          .setEnableWriteThreadAdaptiveYield(false)
          .setMaxBackgroundJobs(8)
          // A steady trickle, so that the write log's syncs never queue behind a whole table file.
          .setBytesPerSync(DiskBudget.STEP_BYTES)
          .setWritableFileMaxBufferSize(DiskBudget.STEP_BYTES)
          // Otherwise each step is only queued, and on a slow disk they pile up.
          .setStrictBytesPerSync(true)
          .setAllowFAllocate(false)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setStatsDumpPeriodSec(0)
          .setMaxLogFileSize(4 * MIB)
          .setKeepLogFileNum(2);

  final WriteOptions write = own(new WriteOptions()).setDisableWAL(true);
  final ReadOptions oneSubject = own(reading(true));
  final ReadOptions wholeTable = own(reading(false));
  final ReadOptions boundedOneSubject =
      own(reading(true)).setMaxSkippableInternalKeys(IdWalk.MOST_SKIPPED);
  final ReadOptions boundedWholeTable =
      own(reading(false)).setMaxSkippableInternalKeys(IdWalk.MOST_SKIPPED);

  Tuning(Path folder) {
    // With these checks, a merge that meets a bad block fails every later write. Without them a
    // failed
    // flush is tried again for ever, but outside a scratch copy FailedWrites ends the process
    // first.
    database.setParanoidChecks(ScratchCopy.holds(folder));
    database.setListeners(
        List.of(
            pace, compactor, failedMerges, own(new FailedWrites()), own(new LinkWatch(folder))));
  }

  /** The caller closes them. */
  static ReadOptions reading(boolean oneSubject) {
    return oneSubject
        ? new ReadOptions().setPrefixSameAsStart(true)
        : new ReadOptions().setTotalOrderSeek(true).setFillCache(false);
  }

  /** RocksDB stops writes once this many are full. */
  static int memtables(Rocks.Layout layout) {
    return layout == Rocks.Layout.STAGED ? STAGED_MEMTABLES : MEMTABLES;
  }

  ColumnFamilyOptions table(Rocks.Layout layout) {
    ColumnFamilyOptions options =
        own(withInsertHints())
            .setWriteBufferSize(MEMTABLE_BYTES)
            .setMaxWriteBufferNumber(memtables(layout))
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setLevel0SlowdownWritesTrigger(MOST_RUNS)
            .setLevel0StopWritesTrigger(96);
    BlockBasedTableConfig blocks =
        new BlockBasedTableConfig()
            .setBlockSize(8 << 10)
            .setBlockCache(memory.cache)
            .setIndexType(IndexType.kTwoLevelIndexSearch);
    if (layout == Rocks.Layout.STAGED) {
      options.setWriteBufferSize(STAGED_MEMTABLE_BYTES);
      options.setCompactionOptionsUniversal(wideMerges());
      options.setLevel0FileNumCompactionTrigger(MERGED_RUNS);
    }
    if (layout == Rocks.Layout.BY_SUBJECT) {
      options.setMemtablePrefixBloomSizeRatio(0.02);
      options.setCompactionOptionsUniversal(merges().setMinMergeWidth(4));
      options.setLevel0FileNumCompactionTrigger(12);
    }
    if (layout != Rocks.Layout.IN_ORDER) {
      blocks.setFilterPolicy(own(new BloomFilter(14))).setWholeKeyFiltering(false);
      options.useFixedLengthPrefixExtractor(RowKeys.HASH_BYTES);
      tiered(options);
    }
    return options.setTableFormatConfig(blocks);
  }

  /** Keys arrive at random, so levelled compaction would rewrite each row many more times. */
  private void tiered(ColumnFamilyOptions options) {
    options
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setNumLevels(48)
        .setCompressionOptions(own(new CompressionOptions()).setLevel(-LZ4_ACCELERATION))
        .setTargetFileSizeBase(32 * MIB);
  }

  /** A run is merged only with newer ones that together are as large. */
  private CompactionOptionsUniversal merges() {
    return own(new CompactionOptionsUniversal())
        .setSizeRatio(1)
        .setMaxSizeAmplificationPercent(400);
  }

  /** A row is rewritten about once each time that the table grows tenfold. */
  private CompactionOptionsUniversal wideMerges() {
    return merges().setMinMergeWidth(MERGED_RUNS).setMaxMergeWidth(MERGED_RUNS);
  }

  /**
   * Starts a new manifest at every flush and compaction. An old one holds the first and last keys
   * of files that are gone, and RocksDB has no call that replaces it on demand.
   */
  private static DBOptions withFreshManifests() {
    Properties properties = new Properties();
    properties.setProperty("max_manifest_file_size", "1");
    properties.setProperty("max_manifest_space_amp_pct", "0");
    return Objects.requireNonNull(DBOptions.getDBOptionsFromProps(properties));
  }

  /**
   * Starts each insert from the one before it. Otherwise all but the very next key start afresh.
   */
  private static ColumnFamilyOptions withInsertHints() {
    Properties properties = new Properties();
    properties.setProperty("memtable_insert_with_hint_prefix_extractor", "fixed:1");
    return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties));
  }

  private <T extends AbstractNativeReference> T own(T object) {
    owned.push(object);
    return object;
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
    memory.close();
  }
}
