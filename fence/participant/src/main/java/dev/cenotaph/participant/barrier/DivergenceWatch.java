package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.protocol.v1.LogHead;
import java.time.Duration;

/**
 * Notices when the authority has forgotten or changed a fence that this node holds, or anything
 * else that its {@link Witness} or another node's saw. Gate loop only.
 *
 * <p>A node may briefly be ahead of most members, so barrier replies only raise a suspicion. The
 * verdict comes from a leader-confirmed read begun afterwards.
 */
public final class DivergenceWatch {
  private static final long SUSPICION_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final FenceLog fences;
  private final Barrier barrier;
  private final Quorum quorum;
  private final Witness witness;
  private long calmAt;
  private boolean asking;
  private boolean diverged;

  public DivergenceWatch(
      Loop loop,
      AuthorityLink link,
      AuthorityCalls calls,
      FenceLog fences,
      Barrier barrier,
      Witness witness) {
    this.witness = witness;
    this.loop = loop;
    this.link = link;
    this.calls = calls;
    this.fences = fences;
    this.barrier = barrier;
    quorum = barrier.quorum();
    calmAt = loop.nanos();
  }

  public boolean diverged() {
    return diverged || witness.forgotten() || barrier.rolledBack();
  }

  public void tick() {
    if (asking || !(diverged || quorum.fallsShort() || quorum.contradicts())) {
      calmAt = loop.nanos();
    } else if (loop.nanos() - calmAt >= SUSPICION_NANOS) {
      asking = true;
      long held = fences.position();
      calls.call(
          link::head,
          head -> {
            asking = false;
            judge(held, head);
          });
    }
  }

  /** Judges a leader-confirmed head that was asked for when the node held {@code held} fences. */
  public void judge(long held, LogHead head) {
    loop.checkOnLoop();
    diverged =
        head.getPosition() < held
            || (head.getPosition() <= fences.position()
                ? !fences.headAt(head.getPosition()).equals(head)
                : quorum.contradicts());
  }
}
