package dev.cenotaph.authority.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.Hashing;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Starts an election as soon as a majority has no leader. Ratis's own timers take 300 to 1,200 ms,
 * even if the leader's port is closed or the group has only just started. They still decide when
 * this fails. It only chooses when a member stands, so no promise of safety rests on it.
 */
final class SnapElection {
  private static final Duration LEADER_SILENT_AFTER = Duration.ofMillis(500);
  private static final long ANSWERS_WITHIN_MS = 50;

  private final MemberConfig memberConfig;
  private final RatisServer server;
  private final Peers peers;
  private final String self;
  private final Map<String, Standing> answers = new ConcurrentHashMap<>();
  private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();

  SnapElection(MemberConfig memberConfig, RatisServer server, Peers peers) {
    this.memberConfig = memberConfig;
    this.server = server;
    this.peers = peers;
    self = memberConfig.config().name();
  }

  boolean lacksLeader() {
    return server
        .leader()
        .map(
            leader ->
                !leader.equals(self)
                    && (peers.cannotConnect(leader)
                        || server.leaderSilence().compareTo(LEADER_SILENT_AFTER) >= 0))
        .orElse(true);
  }

  /** To be called often, by one thread at a time. It may block briefly. */
  void step() {
    if (!lacksLeader() || !server.canStandAtOnce()) {
      return;
    }
    answers.clear();
    CompletableFuture.allOf(
            memberConfig.others().stream()
                .filter(beingAsked::add)
                .map(this::canvass)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, ANSWERS_WITHIN_MS, MILLISECONDS)
        .join();
    Canvass canvass = new Canvass(memberConfig.group(), server.term(), Map.copyOf(answers));
    if (lacksLeader() && canvass.favours(self, server.last(), server.voters())) {
      server.standAtOnce();
    }
  }

  private CompletableFuture<?> canvass(String member) {
    return peers
        .poll(member, memberConfig.members(), PollRequest.newBuilder().setCanvass(true))
        .thenAccept(answer -> answers.put(member, answer))
        .handle((answered, failure) -> beingAsked.remove(member));
  }

  /** What the other members have said, to one that is in this term. */
  record Canvass(String group, long term, Map<String, Standing> answers) {
    /** Whether a majority lacks a leader, and no member that could stand has a better claim. */
    boolean favours(String self, LogPosition last, List<Set<String>> voters) {
      Set<String> willing = new HashSet<>(Set.of(self));
      Claim own = claim(self, last);
      for (Map.Entry<String, Standing> each : answers.entrySet()) {
        Standing answer = each.getValue();
        var end = new LogPosition(answer.getLastTerm(), answer.getLastIndex());
        if (answer.getTerm() > term
            || (answer.getStands()
                && !answer.getLeads()
                && Claim.ORDER.compare(claim(each.getKey(), end), own) > 0)) {
          return false;
        }
        if (answer.getLacksLeader() && answer.getPolled() && last.reaches(end)) {
          willing.add(each.getKey());
        }
      }
      return StartupGate.mostOfEach(voters.stream(), willing);
    }

    /** Equal logs are told apart by a lot that every member draws alike. */
    private Claim claim(String member, LogPosition last) {
      String ticket = group + "/" + term + "/" + member;
      return new Claim(last, Hashing.farmHashFingerprint64().hashString(ticket, UTF_8).asLong());
    }
  }

  private record Claim(LogPosition last, long lot) {
    static final Comparator<Claim> ORDER =
        Comparator.comparing(Claim::last).thenComparingLong(Claim::lot);
  }
}
