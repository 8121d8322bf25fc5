package dev.cenotaph.participant;

import com.google.common.collect.Comparators;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.Directives;
import java.time.Duration;

/**
 * An operator's pause of this node's sweeps, and limit on them. Gate loop only.
 *
 * <p>Both are there to protect the store's own traffic. A quarantined node has none, so neither may
 * keep it from sweeping what it needs to serve again.
 */
final class Brakes {
  private static final double NANOS_PER_S = 1e9;

  /** A limited sweep removes about this long's worth of rows at a time. */
  private static final Duration STEP = Duration.ofMillis(100);

  private final Loop loop;
  private final int shards;
  private Directives directives = Directives.getDefaultInstance();
  private boolean quarantined;
  private boolean halted;
  private long freeAtNanos;

  Brakes(Loop loop, int shards) {
    this.loop = loop;
    this.shards = shards;
    freeAtNanos = loop.nanos();
  }

  /** Returns whether the operator has asked for a retry since the last call. */
  boolean obey(Directives now, boolean nowQuarantined) {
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

  private boolean limited() {
    return directives.getRowsPerS() > 0 && !quarantined;
  }

  private double rowsPerS() {
    return (double) directives.getRowsPerS() / shards;
  }
}
