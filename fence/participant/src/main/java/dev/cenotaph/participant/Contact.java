package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.Optional;

/**
 * Notices that the node can only refuse: no barrier has passed for as long as a request waits for
 * one, and no lease stands in. A shorter stall only delays requests. Gate loop only.
 */
final class Contact {
  private final Loop loop;
  private final HeldLease lease;
  private final long deadlineNanos;
  private long passed;
  private long passedAt;
  private volatile long heardAt;
  private volatile boolean heard;
  private volatile boolean lost;

  Contact(Loop loop, HeldLease lease, Duration deadline) {
    this.loop = loop;
    this.lease = lease;
    deadlineNanos = deadline.toNanos();
    passedAt = loop.nanos();
  }

  void update(long passedRound) {
    if (passedRound > passed) {
      passed = passedRound;
      passedAt = loop.nanos();
      heard();
    }
    lost = loop.nanos() - passedAt >= deadlineNanos && !lease.covers();
  }

  /** Notes that a majority of the authority has answered. */
  void heard() {
    heardAt = loop.nanos();
    heard = true;
  }

  /** Empty until a majority has answered. Any thread may call. */
  Optional<Duration> silence() {
    return heard ? Optional.of(Duration.ofNanos(loop.nanos() - heardAt)) : Optional.empty();
  }

  /** Forgets what a standby heard, so that its silence is that of its incarnation. */
  void reset() {
    heard = false;
    passedAt = loop.nanos();
  }

  /** Any thread may call. */
  boolean lost() {
    return lost;
  }
}
