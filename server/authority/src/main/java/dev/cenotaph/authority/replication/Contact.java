package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.members.Membership;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * What a member's regular calls to the others have shown. It decides only what the member reports
 * and whether it stands, so no promise of safety rests on its clock. Any thread may call.
 */
final class Contact {
  static final Duration BETWEEN_CALLS = Duration.ofMillis(500);
  private static final Duration SILENT_AFTER = Duration.ofSeconds(2);
  private static final Duration DEAF_AFTER = Duration.ofSeconds(3);

  /** Well above an election. */
  private static final Duration LEADERLESS_AFTER = Duration.ofSeconds(5);

  private final LongSupplier nanos;
  private final Map<String, Long> answeredAt = new HashMap<>();
  private final Map<String, Long> complainingSince = new HashMap<>();
  private final Set<String> uncleared = new HashSet<>();
  private long leaderAnsweredAt;
  private long ledAt;

  Contact(LongSupplier nanos) {
    this.nanos = nanos;
    // To have caught up shows no leader, since a member's own snapshot can be enough for that.
    leaderAnsweredAt = nanos.getAsLong() - LEADERLESS_AFTER.toNanos();
    ledAt = leaderAnsweredAt;
  }

  synchronized void answered(String member, Standing answer) {
    long now = nanos.getAsLong();
    answeredAt.put(member, now);
    if (answer.getLeads()) {
      leaderAnsweredAt = now;
    }
    if (answer.getUncleared()) {
      uncleared.add(member);
    } else {
      uncleared.remove(member);
    }
    if (answer.getCannotReachCaller()) {
      complainingSince.putIfAbsent(member, now);
    } else {
      complainingSince.remove(member);
    }
  }

  /** Leaves out those who last said that they have no {@link Clearance}. */
  synchronized List<String> maybeCleared(List<String> members) {
    return members.stream().filter(member -> !uncleared.contains(member)).toList();
  }

  synchronized boolean reaches(String member) {
    Long at = answeredAt.get(member);
    return at != null && within(SILENT_AFTER, at);
  }

  /**
   * Whether a majority keeps saying that it cannot call this member. Raft does not notice that of a
   * leader, since its heartbeats and their answers use the leader's own connections.
   */
  synchronized boolean deaf(Membership members) {
    complainingSince.keySet().removeIf(member -> !reaches(member));
    return members.isMajority(
        complainingSince.entrySet().stream()
            .filter(complaint -> !within(DEAF_AFTER, complaint.getValue()))
            .map(Map.Entry::getKey)
            .toList());
  }

  /** To be called often. A follower needs both its leader's appends and its answers. */
  synchronized void observe(boolean leads, boolean getsAppends) {
    if (leads || (getsAppends && within(SILENT_AFTER, leaderAnsweredAt))) {
      ledAt = nanos.getAsLong();
    }
  }

  /** Whether the member has lately led, or been in touch with a leader. */
  synchronized boolean led() {
    return within(LEADERLESS_AFTER, ledAt);
  }

  private boolean within(Duration span, long at) {
    return nanos.getAsLong() - at < span.toNanos();
  }
}
