package dev.cenotaph.protocol.capacity;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A connection that a node has accepted: whose it is, and whether its other end keeps up. */
public final class ClientConnection {
  /** A caller that keeps the node waiting this long for {@link #PROGRESS_BYTES} has stalled. */
  private static final long STALL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int PROGRESS_BYTES = 64 << 10;

  private final ConnectionTable table;
  private final CompletableFuture<Void> cut = new CompletableFuture<>();
  private volatile boolean doomed;
  private volatile boolean trusted;
  private volatile @Nullable String holder;
  private volatile long activeNanos = System.nanoTime();

  // Guarded by this.
  private int waits;
  private long waitingSinceNanos;
  private long waitedNanos;
  private long movedBytes;

  ClientConnection(ConnectionTable table) {
    this.table = table;
  }

  /** Says how to close the socket at once, without blocking. It may be needed already. */
  public void closeWith(Runnable close) {
    cut.thenRun(close);
  }

  /** Records that a valid token with this name was presented on the connection. */
  public void identify(String tokenName) {
    if (holder == null) {
      holder = tokenName;
      table.identified(this, tokenName);
    }
  }

  /** Notes that the other end is one of the cluster's nodes, which is never cut to make room. */
  public void trust() {
    if (!trusted) {
      trusted = true;
      table.trusted(this);
    }
  }

  /** Counts bytes that the caller has sent or taken. */
  public synchronized void moved(long bytes) {
    activeNanos = System.nanoTime();
    movedBytes += bytes;
    if (movedBytes >= PROGRESS_BYTES) {
      caughtUp();
    }
  }

  /** Forgets the waiting so far, because the caller has done all that it had to. */
  public synchronized void caughtUp() {
    activeNanos = System.nanoTime();
    movedBytes = 0;
    waitedNanos = 0;
    waitingSinceNanos = activeNanos;
  }

  public void cut() {
    cutOn(Runnable::run);
  }

  /**
   * Closes the connection on the given executor. A thread that holds a lock must use this, since
   * closing a socket may end its calls on the closing thread.
   */
  void cutOn(Executor closer) {
    doomed = true;
    closer.execute(() -> cut.complete(null));
  }

  /** The socket has closed, for whatever reason. */
  public void closed() {
    table.closed(this);
  }

  public boolean isTrusted() {
    return trusted;
  }

  boolean mayBeCut() {
    return !trusted && !doomed;
  }

  long activeNanos() {
    return activeNanos;
  }

  /** Each of several calls says when it starts and stops waiting for the caller. */
  synchronized void waiting(boolean starts) {
    if (starts && waits++ == 0) {
      waitingSinceNanos = System.nanoTime();
    } else if (!starts && --waits == 0) {
      waitedNanos += System.nanoTime() - waitingSinceNanos;
    }
  }

  /** Waits are added up, so that a byte now and then does not pass for progress. */
  synchronized boolean hasStalled() {
    return waits > 0 && waitedNanos + System.nanoTime() - waitingSinceNanos >= STALL_NANOS;
  }
}
