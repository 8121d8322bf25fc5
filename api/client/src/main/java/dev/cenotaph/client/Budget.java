package dev.cenotaph.client;

/**
 * Bounds the writes and bytes in flight to one shard. The last write in may overshoot the bytes.
 */
final class Budget {
  private final ClientOptions limits;
  private int writes;
  private long bytes;

  Budget(ClientOptions limits) {
    this.limits = limits;
  }

  synchronized boolean tryAcquire(int size) {
    if (writes >= limits.maxWritesPerNode() || bytes >= limits.maxBytesPerNode()) {
      return false;
    }
    writes++;
    bytes += size;
    return true;
  }

  synchronized void acquire(int size) throws InterruptedException {
    while (!tryAcquire(size)) {
      wait();
    }
  }

  synchronized void release(int count, long size) {
    writes -= count;
    bytes -= size;
    notifyAll();
  }
}
