package dev.cenotaph.store.copies;

import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.store.v1.Echo;
import dev.cenotaph.store.v1.Progress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What a primary knows of one follower's process. Guarded by the {@link Leader}'s lock. */
final class FollowerState {
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A member that is further behind leaves the set, and another joins only when it is this close.
   */
  private static final long STAYS_WITHIN_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long JOINS_WITHIN_NANOS = Duration.ofMillis(500).toNanos();

  private static final long HEARTBEAT_NANOS = 2 * CopyRole.TICK.toNanos();

  private @Nullable CopyProcess process;
  private long synced = -1;
  private long round = -1;
  private boolean ready;
  private boolean quarantined;
  private boolean full;
  private boolean damaged;
  private long syncNanos;
  private long progressedNanos;
  private boolean connected;
  private long roundToEcho = -1;
  private long heardNanos;
  private long lastWithoutAuthorityNanos;

  // It held, by `caughtUpAsOfNanos`, all that was committed then. The mark is the next such point.
  private long caughtUpAsOfNanos;
  private long markOffset;
  private long markNanos;

  FollowerState(long nowNanos) {
    heardNanos = nowNanos;
    lastWithoutAuthorityNanos = nowNanos;
    caughtUpAsOfNanos = nowNanos;
    markNanos = nowNanos;
  }

  @Nullable CopyProcess process() {
    return process;
  }

  boolean is(CopyProcess other) {
    return Objects.equals(process, other);
  }

  /** How far this very process has synced the log, or -1 if it has not entered the epoch. */
  long synced(CopyProcess member) {
    return is(member) ? synced : -1;
  }

  /** Whether it is this node's, and has synced the log this far. */
  boolean hasSynced(String node, long offset) {
    return process != null && process.getNode().equals(node) && synced >= offset;
  }

  /** The last round of heartbeats that this very process has echoed, or -1. */
  long round(CopyProcess member) {
    return is(member) ? round : -1;
  }

  void progressed(CopyProcess from, Progress progress, long nowNanos) {
    if (!is(from)) {
      roundToEcho = -1;
      process = from;
      synced = -1;
      round = -1;
    }
    if (progress.getEntered()) {
      synced = Math.max(synced, progress.getEnd());
    }
    ready = progress.getReady();
    quarantined = progress.getQuarantined();
    full = progress.getFull();
    damaged = progress.getDamaged();
    syncNanos = TimeUnit.MICROSECONDS.toNanos(progress.getSyncMicros());
    progressedNanos = nowNanos;
    heard(nowNanos);
  }

  void echoed(CopyProcess from, Echo echo, long nowNanos) {
    if (is(from)) {
      round = Math.max(round, echo.getRound());
    }
    if (!echo.getReachesAuthority()) {
      lastWithoutAuthorityNanos = nowNanos;
    }
    heard(nowNanos);
  }

  /** Another process may be the one that answers, so nothing that this one said stands. */
  void restarted() {
    process = null;
    synced = -1;
    round = -1;
  }

  private void heard(long nowNanos) {
    heardNanos = nowNanos;
    connected = round >= roundToEcho;
  }

  boolean isConnected() {
    return connected;
  }

  /** Its last answers may yet come by another connection, so only one to this round counts. */
  void disconnected(long nextRound) {
    connected = false;
    roundToEcho = nextRound;
  }

  /** Does not count a time in which the primary itself stood still. */
  void excuse(long nanos) {
    heardNanos += nanos;
    caughtUpAsOfNanos += nanos;
    markNanos += nanos;
    lastWithoutAuthorityNanos += nanos;
  }

  void measureLag(long committed, long nowNanos) {
    if (synced >= markOffset) {
      caughtUpAsOfNanos = synced >= committed ? nowNanos : markNanos;
      markOffset = committed;
      markNanos = nowNanos;
    }
  }

  long silenceNanos(long nowNanos) {
    return nowNanos - heardNanos;
  }

  long nanosWithAuthority(long nowNanos) {
    return nowNanos - lastWithoutAuthorityNanos;
  }

  boolean isReady() {
    return ready;
  }

  boolean isDamaged() {
    return damaged;
  }

  boolean isFull() {
    return full;
  }

  boolean isQuarantined() {
    return quarantined;
  }

  /** How long its syncs take. Its log's thread answers every heartbeat, unless a sync holds it. */
  long syncNanos(long nowNanos) {
    return Math.max(syncNanos, nowNanos - progressedNanos - HEARTBEAT_NANOS);
  }

  /** Whether nothing about it needs watching. */
  boolean isAtEase(long nowNanos) {
    return !quarantined && !full && silenceNanos(nowNanos) < SILENCE_NANOS / 4;
  }

  boolean keepsUp(boolean member, long nowNanos) {
    return connected
        && synced >= 0
        && silenceNanos(nowNanos) < SILENCE_NANOS
        && nowNanos - caughtUpAsOfNanos < (member ? STAYS_WITHIN_NANOS : JOINS_WITHIN_NANOS);
  }
}
