package dev.cenotaph.core;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The one budget on which all of a node's background work draws for the disk. Every write waits for
 * a sync of a log, so the budget shrinks when the node's syncs are slow ({@link SpareRate}). Work
 * that cannot be put off for ever says how much it {@link #owe}s.
 *
 * <p>There is one rate for the whole node, set by its largest debt. So urgent work is never held up
 * by gentle work whose lock or thread it needs. Thread-safe.
 */
public final class DiskBudget {
  /** Background work sends this much to the device at a time, which takes about a millisecond. */
  public static final int STEP_BYTES = 512 << 10;

  /** On a disk that is mounted with {@code discard}, syncs also wait while blocks are freed. */
  public static final int FREED_BYTES_PER_BYTE = 4;

  /** A waiting thread notices a new rate or debt within this time. */
  private static final long LONGEST_NAP_NANOS = Duration.ofMillis(20).toNanos();

  /** Work that does not wait can hold up the rest for this long at most. */
  private static final double LONGEST_OVERDRAFT_S = 0.25;

  private static final DiskBudget NODE =
      new DiskBudget(
          System::nanoTime,
          nanos -> Uninterruptibles.sleepUninterruptibly(nanos, TimeUnit.NANOSECONDS));

  private final LongSupplier clock;
  private final LongConsumer sleeper;
  private final Set<Debt> debts = ConcurrentHashMap.newKeySet();

  /** Held by the thread that is next to draw. */
  private final ReentrantLock turn = new ReentrantLock(true);

  // All guarded by this.
  private final SpareRate rate = new SpareRate();
  private boolean enforced;
  private double balanceBytes;
  private long filledAtNanos;
  private long windowStartNanos;
  private long windowBytes;
  private long totalBytes;

  public DiskBudget(LongSupplier clock, LongConsumer sleeper) {
    this.clock = clock;
    this.sleeper = sleeper;
    filledAtNanos = clock.getAsLong();
    windowStartNanos = filledAtNanos;
  }

  /** This process's budget. */
  public static DiskBudget node() {
    return NODE;
  }

  /** Until this call nobody waits, so that offline tools and a node's start go at full speed. */
  public synchronized void enforce() {
    enforced = true;
  }

  /** Runs a sync of so many new bytes, and learns from its time. */
  public void timeSync(long bytes, Io.Action sync) throws IOException {
    long beganNanos = clock.getAsLong();
    sync.run();
    synced(bytes, clock.getAsLong() - beganNanos);
  }

  public synchronized void synced(long bytes, long nanos) {
    rate.synced(bytes, nanos);
    advance();
  }

  /** Waits until these bytes may go to the device. It is not for a thread that callers wait for. */
  public void draw(long bytes) {
    for (long left = bytes; left > 0; left -= STEP_BYTES) {
      turn.lock();
      try {
        for (long nanos; (nanos = takeOrWait(Math.min(left, STEP_BYTES))) > 0; ) {
          sleeper.accept(Math.min(nanos, LONGEST_NAP_NANOS));
        }
      } finally {
        turn.unlock();
      }
    }
  }

  /**
   * For work that can be left out, or left for a later call. It takes them unless syncs have been
   * slow.
   */
  public synchronized boolean spares(long bytes) {
    advance();
    if (enforced && rate.isPatient()) {
      return false;
    }
    take(bytes);
    return true;
  }

  /**
   * For a library that paces itself. It takes the bytes that were written since the last call, and
   * gives the rate until the next.
   */
  public synchronized long settle(long writtenBytes) {
    advance();
    take(writtenBytes);
    return (long) (bytesPerSecond() / (turn.isLocked() ? 2 : 1));
  }

  /**
   * Declares work that may be put off only so far, until the result is closed. From 0 to a half,
   * the node may use ever more of what the disk spares. From there it takes ever more whatever the
   * syncs' times, and from 1 it goes at full speed.
   *
   * @param share how much of its bound the work has used up. It must take no lock.
   */
  public Debt owe(DoubleSupplier share) {
    Debt debt = new Debt(share);
    debts.add(debt);
    return debt;
  }

  /** A debt that grows with time, and reaches its bound after this long. */
  public Debt dueIn(Duration time) {
    long fromNanos = clock.getAsLong();
    return owe(() -> (double) (clock.getAsLong() - fromNanos) / time.toNanos());
  }

  /** Lifts the budget while someone waits for background work. */
  public synchronized Debt hurry() {
    rate.owe(1);
    return owe(() -> 1);
  }

  public synchronized double bytesPerSecond() {
    return enforced ? rate.bytesPerSecond() : SpareRate.FULL_BYTES_PER_S;
  }

  /** The largest debt, from 0 to 1. */
  public synchronized double debt() {
    return rate.debt();
  }

  /** All that has been drawn. */
  public synchronized long totalBytes() {
    return totalBytes;
  }

  /** Takes the bytes and gives 0, or else gives the nanoseconds until it could. */
  private synchronized long takeOrWait(long bytes) {
    advance();
    if (enforced && balanceBytes < 0) {
      return (long) Math.ceil(-balanceBytes * 1e9 / bytesPerSecond());
    }
    take(bytes);
    return 0;
  }

  private void take(long bytes) {
    double lowest = -STEP_BYTES - bytesPerSecond() * LONGEST_OVERDRAFT_S;
    balanceBytes = Math.max(lowest, balanceBytes - bytes);
    windowBytes += bytes;
    totalBytes += bytes;
  }

  private void advance() {
    long now = clock.getAsLong();
    double earnedBytes = bytesPerSecond() * (now - filledAtNanos) / 1e9;
    balanceBytes = Math.min(STEP_BYTES, balanceBytes + earnedBytes);
    filledAtNanos = now;
    if (now - windowStartNanos >= SpareRate.WINDOW.toNanos()) {
      double mostOwed = 0;
      for (Debt debt : debts) {
        mostOwed = Math.max(mostOwed, debt.share.getAsDouble());
      }
      rate.owe(mostOwed);
      rate.endWindow((now - windowStartNanos) / 1e9, windowBytes);
      windowStartNanos = now;
      windowBytes = 0;
    }
  }

  /** See {@link #owe}. */
  public final class Debt implements AutoCloseable {
    private final DoubleSupplier share;

    private Debt(DoubleSupplier share) {
      this.share = share;
    }

    @Override
    public void close() {
      debts.remove(this);
    }
  }
}
