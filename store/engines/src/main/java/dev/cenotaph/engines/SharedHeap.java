package dev.cenotaph.engines;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A part of the heap that all the open engines of one kind divide evenly. Thread-safe. */
public final class SharedHeap {
  private final long bytes;
  private final long least;
  private final long most;
  private final Set<Share> open = ConcurrentHashMap.newKeySet();

  /** One part in {@code parts} of the heap, of which each engine gets between these two sizes. */
  public SharedHeap(int parts, long least, long most) {
    bytes = Runtime.getRuntime().maxMemory() / parts;
    this.least = least;
    this.most = most;
  }

  public Share join() {
    var share = new Share();
    open.add(share);
    return share;
  }

  /** What one engine may take. It falls as others open. */
  public final class Share implements AutoCloseable {
    public long bytes() {
      return Math.max(least, Math.min(most, bytes / Math.max(1, open.size())));
    }

    @Override
    public void close() {
      open.remove(this);
    }
  }
}
