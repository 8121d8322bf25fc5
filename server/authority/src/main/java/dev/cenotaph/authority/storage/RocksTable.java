package dev.cenotaph.authority.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** A {@link Table} in RocksDB, with no write-ahead log. No read may overlap {@link #close}. */
public final class RocksTable implements Table, AutoCloseable {
  private static final long CACHE_BYTES = 64 << 20;
  private static final int CACHE_SHARD_BITS = 2;
  private static final long WRITE_BUFFER_BYTES = 32 << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;

  static {
    RocksDB.loadLibrary();
  }

  private final LRUCache cache = new LRUCache(CACHE_BYTES, CACHE_SHARD_BITS);
  private final BloomFilter filter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setCompressionType(CompressionType.LZ4_COMPRESSION)
          .setWriteBufferSize(WRITE_BUFFER_BYTES)
          .setAvoidFlushDuringShutdown(true)
          .setAllowFAllocate(false)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setTableFormatConfig(
              new BlockBasedTableConfig()
                  .setBlockCache(cache)
                  .setFilterPolicy(filter)
                  // A large file's whole filter would not fit in one shard of the cache, and every
                  // get would then read it from the file again.
                  .setIndexType(IndexType.kTwoLevelIndexSearch)
                  .setPartitionFilters(true)
                  .setCacheIndexAndFilterBlocks(true));
  private final RocksDB db;

  private RocksTable(Path folder) {
    try {
      db = RocksDB.open(options, folder.toString());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Opens an empty table, discarding whatever the folder held. */
  public static RocksTable empty(Path folder) throws IOException {
    Folders.empty(folder);
    return new RocksTable(folder);
  }

  /** Opens a copy of a {@link #snapshot}, discarding whatever the folder held. */
  public static RocksTable restored(Path snapshot, Path folder) throws IOException {
    Folders.empty(folder);
    Folders.duplicate(snapshot, folder, name -> name.endsWith(".sst"));
    // A snapshot that lost its files must not open as a new, empty table.
    if (!folder.resolve("CURRENT").toFile().exists()) {
      throw new IOException("The snapshot in " + snapshot + " is incomplete");
    }
    return new RocksTable(folder);
  }

  /** Creates a folder, which must not exist, that holds the table as it is now. */
  public void snapshot(Path folder) {
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true);
        Checkpoint checkpoint = Checkpoint.create(db)) {
      db.flush(flush);
      checkpoint.createCheckpoint(folder.toString());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Rewrites the files that hold keys under a prefix, so that none keeps a replaced value. */
  public void dropReplaced(byte prefix) {
    try (CompactRangeOptions all =
            new CompactRangeOptions()
                .setBottommostLevelCompaction(
                    CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
        FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      db.flush(flush);
      db.compactRange(
          db.getDefaultColumnFamily(), new byte[] {prefix}, new byte[] {(byte) (prefix + 1)}, all);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    try {
      db.put(unlogged, key, value);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void delete(byte[] key) {
    try {
      db.delete(unlogged, key);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void scan(byte[] first, BiPredicate<byte[], byte[]> visitor) {
    try (RocksIterator rows = db.newIterator()) {
      rows.seek(first);
      while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  @Override
  public void close() {
    db.close();
    options.close();
    unlogged.close();
    filter.close();
    cache.close();
  }

  private static UncheckedIOException failure(RocksDBException e) {
    return new UncheckedIOException(new IOException(e));
  }
}
