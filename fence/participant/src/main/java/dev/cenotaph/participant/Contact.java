package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import java.time.Duration;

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
    }
    lost = loop.nanos() - passedAt >= deadlineNanos && !lease.covers();
  }

  /** Any thread may call. */
  boolean lost() {
    return lost;
  }
}
