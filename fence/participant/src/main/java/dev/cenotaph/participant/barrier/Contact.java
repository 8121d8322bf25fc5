package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.Optional;

/**
 * Notices when the node is cut off from the authority: no barrier has passed for a whole request
 * deadline, and the node holds no lease. It must then refuse every request, whereas a shorter stall
 * only delays them. Gate loop only.
 */
public final class Contact {
  private final Loop loop;
  private final HeldLease lease;
  private final long deadlineNanos;
  private long passed;
  private long passedAt;
  private volatile long heardAt;
  private volatile boolean heard;
  private volatile boolean lost;

  public Contact(Loop loop, HeldLease lease, Duration deadline) {
    this.loop = loop;
    this.lease = lease;
    deadlineNanos = deadline.toNanos();
    passedAt = loop.nanos();
  }

  public void update(long passedRound) {
    loop.checkOnLoop();
    if (passedRound > passed) {
      passed = passedRound;
      passedAt = loop.nanos();
      heard();
    }
    lost = loop.nanos() - passedAt >= deadlineNanos && !lease.covers();
  }

  /** Notes that a majority of the authority has answered. */
  public void heard() {
    loop.checkOnLoop();
    heardAt = loop.nanos();
    heard = true;
  }

  /** How long ago a majority last answered, or empty if none has. Any thread may call. */
  public Optional<Duration> silence() {
    return heard ? Optional.of(Duration.ofNanos(loop.nanos() - heardAt)) : Optional.empty();
  }

  /** Called when a standby takes over, so that only answers to the new incarnation count. */
  public void reset() {
    heard = false;
    passedAt = loop.nanos();
  }

  /** Any thread may call. */
  public boolean lost() {
    return lost;
  }
}
