package dev.cenotaph.client;

import dev.cenotaph.protocol.Limits;

/**
 * Bounds the writes and bytes in flight to one shard, more tightly under {@link Congestion}. The
 * last write in may overshoot the bytes.
 */
final class Budget {
  private final ClientOptions limits;
  private final Congestion congestion = new Congestion();
  private int writes;
  private long bytes;
  private volatile long windowBytes = Long.MAX_VALUE;

  Budget(ClientOptions limits) {
    this.limits = limits;
  }

  synchronized boolean tryAcquire(int size) {
    if (writes >= limits.maxWritesPerNode()
        || bytes >= limits.maxBytesPerNode()
        || (writes >= Congestion.LEAST_LIMIT
            && !congestion.hasRoom(writes, fillsWindow(), System.nanoTime()))) {
      return false;
    }
    writes++;
    bytes += size;
    return true;
  }

  private boolean fillsWindow() {
    return bytes + (long) writes * Limits.WRITE_OVERHEAD_BYTES >= windowBytes;
  }

  /** See {@link Congestion#hasExcess}. */
  synchronized boolean hasExcess(long nowNanos) {
    return congestion.hasExcess(nowNanos);
  }

  /** Takes a node's word on how much it wants to have unanswered. */
  void window(long newBytes) {
    windowBytes = newBytes;
  }

  synchronized void acquire(int size) throws InterruptedException {
    while (!tryAcquire(size)) {
      wait();
    }
  }

  /** Notes accepted writes, and when the newest of them was queued. */
  synchronized void accepted(int count, long queuedAtNanos, long nowNanos) {
    congestion.accepted(count, queuedAtNanos, nowNanos);
  }

  /** Moves a write's room to another shard's budget, however full that is. */
  void passOn(PendingWrite pending, Budget to) {
    release(1, pending.bytes);
    synchronized (to) {
      to.writes++;
      to.bytes += pending.bytes;
    }
  }

  synchronized void release(int count, long size) {
    writes -= count;
    bytes -= size;
    notifyAll();
  }
}
