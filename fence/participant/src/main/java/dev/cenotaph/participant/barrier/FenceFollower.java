package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.LeaseClaim;
import dev.cenotaph.protocol.v1.Standing;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a standby's copy of the fence log current, so that it has little to fetch when it takes
 * over. It has no incarnation and claims no lease, so it holds up no acknowledgement, and nothing
 * is served on its answers. Gate loop only.
 */
public final class FenceFollower {
  private static final Duration POLL = Duration.ofMillis(150);

  private final Loop loop;
  private final AuthorityLink link;
  private final FenceLog fences;
  private final Incarnation nobody;
  private final Runnable inTouch;
  private final Set<Integer> agreeing = new HashSet<>();

  /**
   * Rounds are negative here, so that the {@link Barrier} ignores a late answer after a takeover.
   */
  private long round;

  private boolean stopped;

  /** {@code inTouch} is run each time that a majority has shown the node's copy to be current. */
  public FenceFollower(
      Loop loop, AuthorityLink link, FenceLog fences, Identity identity, Runnable inTouch) {
    this.loop = loop;
    this.link = link;
    this.fences = fences;
    nobody = identity.incarnation().build();
    this.inTouch = inTouch;
  }

  public void start() {
    link.listen((reply, member) -> loop.execute(() -> receive(member, reply)));
    poll();
  }

  public void stop() {
    stopped = true;
  }

  private void poll() {
    loop.checkOnLoop();
    if (!stopped) {
      loop.schedule(POLL, this::poll);
      for (int member = 0; member < link.members(); member++) {
        ask(member, MemberRoute.FEW_FENCES);
      }
    }
  }

  private void ask(int member, int maxFences) {
    link.barrier(
        member,
        BarrierRequest.newBuilder()
            .setRound(--round)
            .setFrom(nobody)
            .setPosition(fences.position())
            .setMaxFences(maxFences)
            .setMembersVersion(link.membersVersion())
            .setDirectivesVersion(Long.MAX_VALUE)
            .setShardVersion(Long.MAX_VALUE)
            // The authority must not take a standby's position for that of the store.
            .setLease(LeaseClaim.newBuilder().setEarlierMayHold(true))
            .build());
  }

  private void receive(int member, BarrierReply reply) {
    loop.checkOnLoop();
    if (stopped || reply.getRound() == 0 || reply.getStanding() == Standing.UNREGISTERED) {
      return;
    }
    if (reply.hasMembers() || member >= link.members()) {
      link.follow(reply.getMembers());
      agreeing.clear();
      return;
    }
    long held = fences.position();
    if (!Barrier.absorb(fences, reply, fresh -> {})) {
      return;
    }
    if (reply.getApplied() <= fences.position()) {
      agreeing.add(member);
      if (agreeing.size() > link.members() / 2) {
        agreeing.clear();
        inTouch.run();
      }
    } else if (fences.position() > held) {
      ask(member, MemberRoute.MANY_FENCES);
    }
  }
}
