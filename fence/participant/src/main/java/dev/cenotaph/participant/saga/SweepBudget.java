package dev.cenotaph.participant.saga;

import com.google.common.collect.Comparators;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.Directives;
import java.time.Duration;

/**
 * Decides how fast this node may sweep, so that sweeps do not hurt the store's own traffic. Gate
 * loop only, except for {@link #wrote}.
 *
 * <p>The sweeper rests between batches, and the slower the node's writes are, the longer it rests.
 * An operator can also pause sweeps or limit their rows per second. A quarantined node ignores the
 * operator's settings: it has no traffic to protect, and must sweep before it can serve again.
 */
public final class SweepBudget {
  private static final double NANOS_PER_S = 1e9;

  /** Under an operator's limit, one batch removes the rows that are allowed in this time. */
  private static final Duration STEP = Duration.ofMillis(100);

  /** At this write latency the sweeper rests as long as it works. */
  private static final double EVEN_SPLIT_NANOS = Duration.ofMillis(20).toNanos();

  private static final double MAX_REST_FACTOR = 3;

  /** Every node sweeps a huge subject at the same moment, so each must take less of a machine. */
  private static final double HUGE_EVEN_SPLIT_NANOS = Duration.ofMillis(4).toNanos();

  private static final double HUGE_MAX_REST_FACTOR = 2;

  /** A node that has had no write for this long does not rest. It also caps the work rested for. */
  private static final long MEMORY_NANOS = Duration.ofMillis(200).toNanos();

  private static final int SMOOTHING = 16;

  private final Loop loop;
  private final int shards;
  private Directives directives = Directives.getDefaultInstance();
  private boolean quarantined;
  private boolean halted;
  private long freeAtNanos;

  // These two are updated from several threads without a lock, since a lost sample does not matter.
  private volatile long writeLatencyNanos;
  private volatile long lastWriteAt;

  public SweepBudget(Loop loop, int shards) {
    this.loop = loop;
    this.shards = shards;
    freeAtNanos = loop.nanos();
  }

  /** Takes in the operator's settings. Returns whether they ask for a retry since the last call. */
  boolean obey(Directives now, boolean nowQuarantined) {
    loop.checkOnLoop();
    boolean retry = now.getRetries() != directives.getRetries();
    if (now.getRowsPerS() != directives.getRowsPerS()) {
      freeAtNanos = loop.nanos();
    }
    directives = now;
    quarantined = nowQuarantined;
    return retry;
  }

  /** Lets no further sweep go ahead, because the node is stopping. */
  void halt() {
    halted = true;
  }

  boolean paused() {
    return directives.getPaused();
  }

  /** Zero if the next sweep may go ahead, and otherwise when to ask again. */
  Duration delay() {
    if (halted || (paused() && !quarantined)) {
      return STEP;
    }
    long owed = limited() ? freeAtNanos - loop.nanos() : 0;
    return owed <= 0 ? Duration.ZERO : Comparators.min(Duration.ofNanos(owed), STEP);
  }

  /** How many rows a sweep of these many subjects may remove of each. */
  int rowsEach(int wanted, int subjects) {
    double rows = rowsPerS() * STEP.toNanos() / NANOS_PER_S / subjects;
    return limited() ? (int) Math.max(1, Math.min(wanted, rows)) : wanted;
  }

  void removed(long rows) {
    if (limited()) {
      long now = loop.nanos();
      freeAtNanos = now + Math.max(0, freeAtNanos - now) + (long) (rows * NANOS_PER_S / rowsPerS());
    }
  }

  /** Notes that writes are being admitted, and gives the time to pass to {@link #wrote}. */
  public long admitting() {
    long now = loop.nanos();
    lastWriteAt = now;
    return now;
  }

  /** Notes that writes admitted at {@code admittedAt} have reached the engine. */
  public void wrote(long admittedAt) {
    long now = loop.nanos();
    long smoothed = writeLatencyNanos;
    writeLatencyNanos = smoothed + (now - admittedAt - smoothed) / SMOOTHING;
    lastWriteAt = now;
  }

  /** How long to rest after a batch that finished all its subjects. */
  Duration restAfter(long workNanos) {
    return rest(workNanos, Math.min(writeLatencyNanos / EVEN_SPLIT_NANOS, MAX_REST_FACTOR));
  }

  /** How long to rest after one chunk of a subject that has more rows. */
  Duration restAfterChunk(long workNanos) {
    return rest(
        workNanos, Math.min(writeLatencyNanos / HUGE_EVEN_SPLIT_NANOS, HUGE_MAX_REST_FACTOR));
  }

  /** Whether the node has had no write lately, so that extra work hurts nobody. */
  boolean idle() {
    return loop.nanos() - lastWriteAt > MEMORY_NANOS;
  }

  private Duration rest(long workNanos, double factor) {
    if (idle()) {
      return Duration.ZERO;
    }
    return Duration.ofNanos((long) (Math.min(workNanos, MEMORY_NANOS) * factor));
  }

  private boolean limited() {
    return directives.getRowsPerS() > 0 && !quarantined;
  }

  private double rowsPerS() {
    return (double) directives.getRowsPerS() / shards;
  }
}
