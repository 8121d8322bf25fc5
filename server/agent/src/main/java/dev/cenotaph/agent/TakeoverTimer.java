package dev.cenotaph.agent;

import dev.cenotaph.protocol.config.Lease;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a standby takes over: once the heartbeat has stood still for a while, during all of
 * which the standby itself could hear the authority. A wrong decision costs only a takeover.
 */
final class TakeoverTimer {
  /**
   * The share of the lease for which the heartbeat must stand still. The rest is left for the
   * takeover, and for the active agent to fall silent.
   */
  private static final double SHARE_OF_LEASE = 0.3;

  private static final Duration LEAST_PATIENCE = Duration.ofMillis(600);
  private static final Duration WITHOUT_LEASE = Duration.ofMillis(1500);

  /** So that two agents that start together seldom take the store from each other. */
  private static final Duration HEAD_START = Duration.ofMillis(250);

  private static final Duration OUT_OF_TOUCH = Duration.ofMillis(500);

  private final long patienceNanos;
  private @Nullable String lastBeat;
  private long stillSince;
  private boolean needsBeat;

  TakeoverTimer(@Nullable Lease lease, boolean secondAgent) {
    long nanos =
        lease == null
            ? WITHOUT_LEASE.toNanos()
            : (long) (Duration.ofSeconds(lease.seconds()).toNanos() * SHARE_OF_LEASE);
    patienceNanos =
        Math.max(nanos, LEAST_PATIENCE.toNanos()) + (secondAgent ? HEAD_START.toNanos() : 0);
  }

  /** Starts timing afresh, for a store that has just been opened. */
  void restart() {
    lastBeat = null;
  }

  /**
   * Takes over no more until a heartbeat has been seen. The other agent works on another server, so
   * each would find the other silent, and they would depose each other for ever.
   */
  void holdUntilBeat() {
    needsBeat = true;
  }

  /** Whether it is still waiting for that heartbeat. */
  boolean held() {
    return needsBeat;
  }

  /** {@code silence} is how long ago this agent heard the authority, if it has. */
  boolean due(String beat, Optional<Duration> silence, long nowNanos) {
    boolean moved = !beat.equals(lastBeat);
    needsBeat &= !moved || lastBeat == null;
    lastBeat = beat;
    if (moved || silence.filter(time -> time.compareTo(OUT_OF_TOUCH) < 0).isEmpty()) {
      stillSince = nowNanos;
    }
    return !needsBeat && nowNanos - stillSince >= patienceNanos;
  }
}
