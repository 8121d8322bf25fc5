package dev.cenotaph.engines.kv;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.rocksdb.Cache;
import org.rocksdb.LRUCache;
import org.rocksdb.WriteBufferManager;

/** One database's part in the memory outside the heap that all of a process's share. */
final class RocksMemory implements AutoCloseable {
  private static final long CACHE_BYTES = 128 << 20;

  /** Further databases share these caches. RocksDB's Java API cannot resize one. */
  private static final int MOST_CACHES = 8;

  /** Near this sum, a database flushes at its next write. One alone never gets there. */
  private static final long ALL_MEMTABLES_BYTES = 1 << 30;

  /** The API insists on a cache to charge the memtables to. This one holds nothing else. */
  static final WriteBufferManager MEMTABLES =
      new WriteBufferManager(ALL_MEMTABLES_BYTES, new LRUCache(2 * ALL_MEMTABLES_BYTES, 0));

  /** Each cache with the number of its databases. It is its own lock. */
  private static final Map<Cache, Integer> CACHES = new LinkedHashMap<>();

  final Cache cache;

  RocksMemory() {
    synchronized (CACHES) {
      if (CACHES.size() < MOST_CACHES) {
        CACHES.put(new LRUCache(CACHE_BYTES, 4), 0);
      }
      cache = Collections.min(CACHES.entrySet(), Map.Entry.comparingByValue()).getKey();
      CACHES.merge(cache, 1, Integer::sum);
    }
  }

  @Override
  public void close() {
    synchronized (CACHES) {
      if (CACHES.merge(cache, -1, Integer::sum) == 0) {
        CACHES.remove(cache);
        cache.close();
      }
    }
  }
}
