package dev.cenotaph.engines.appendlog;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * How much heap one log's unsealed index may take. A process's logs share an eighth of the heap,
 * since each may also be sealing one index and rebuilding another for a purge. Thread-safe.
 */
final class HeapShare implements AutoCloseable {
  private static final long OF_ALL_LOGS = Runtime.getRuntime().maxMemory() / 8;

  /** Very small segments would use up the process's files. */
  private static final long LEAST = 4 << 20;

  private static final Set<HeapShare> OPEN = ConcurrentHashMap.newKeySet();

  HeapShare() {
    OPEN.add(this);
  }

  long bytes() {
    return Math.max(LEAST, OF_ALL_LOGS / Math.max(1, OPEN.size()));
  }

  @Override
  public void close() {
    OPEN.remove(this);
  }
}
