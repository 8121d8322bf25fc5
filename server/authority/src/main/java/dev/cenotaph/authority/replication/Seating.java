package dev.cenotaph.authority.replication;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.base.Throwables;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's part in changing who is in its group. The member list decides, and Ratis's own
 * configuration follows it. A node catches up as a listener, and votes only once the list counts
 * it. Ratis needs majorities of both the old and the new voters until a change is committed.
 */
final class Seating {
  private static final Logger LOG = LoggerFactory.getLogger(Seating.class);
  private static final Duration HAND_OVER = Duration.ofSeconds(1);

  private final MemberConfig memberConfig;
  private final String self;
  private final RatisServer server;
  private final Peers peers;
  private final ReadIndex readIndex;
  private final Executor blocking;
  private final LeaderPace pace = new LeaderPace();
  private CompletableFuture<Void> handing = CompletableFuture.completedFuture(null);

  Seating(
      MemberConfig memberConfig,
      RatisServer server,
      Peers peers,
      ReadIndex readIndex,
      Executor blocking) {
    this.memberConfig = memberConfig;
    this.server = server;
    this.peers = peers;
    this.readIndex = readIndex;
    this.blocking = blocking;
    self = memberConfig.config().name();
  }

  /**
   * Makes a list's members the group's voters. The request may be a late one, so a majority must
   * first show that it knows no newer list and no later leader.
   */
  CompletableFuture<Void> seat(MemberList list) {
    memberConfig.grants().authority().learn(list);
    long term = server.term();
    return joiner(list, Standing::getPolled, "started")
        .thenCompose(up -> readIndex.find())
        .thenComposeAsync(confirmed -> configure(new Membership(list), term), blocking)
        .thenCompose(done -> joiner(list, Standing::getCaughtUp, "caught up"));
  }

  private CompletableFuture<Void> configure(Membership list, long term) {
    if (list.version() != memberConfig.members().version()
        || term != server.term()
        || !list.names().contains(self)) {
      throw Deadlines.unavailable(
          "The " + memberConfig.group() + " group has a newer list or leader");
    }
    List<String> seated = List.copyOf(server.voters().get(0));
    if (server.listeners().stream().anyMatch(list.names()::contains)) {
      // Ratis never notes that a promoted listener has caught up, so it leaves and is added afresh.
      return configure(list, seated, List.of())
          .thenComposeAsync(left -> configure(list, term), blocking);
    }
    // A leader of release 0.4.0 gives a joining node its vote at once.
    Map<Boolean, List<String>> votes =
        list.intended().stream()
            .collect(partitioningBy(node -> list.names().contains(node) || seated.contains(node)));
    return configure(list, requireNonNull(votes.get(true)), requireNonNull(votes.get(false)));
  }

  private CompletableFuture<Void> configure(
      Membership list, List<String> voters, List<String> listeners) {
    return Io.call(
        () ->
            server.configure(
                memberConfig.raftPeers(list, voters), memberConfig.raftPeers(list, listeners)));
  }

  private CompletableFuture<Void> joiner(MemberList list, Predicate<Standing> test, String what) {
    if (!list.hasJoining()) {
      return CompletableFuture.completedFuture(null);
    }
    String name = list.getJoining().getName();
    return peers
        .ask(name)
        .handle(
            (standing, failure) -> {
              if (failure != null || !test.test(standing)) {
                throw Deadlines.unavailable(name + " has not " + what);
              }
              return null;
            });
  }

  /**
   * A node that is joining or leaving can win an election, but the store nodes do not call it. A
   * {@linkplain Contact#deaf deaf} one gets no commands from the other members, and one with a
   * {@linkplain LeaderPace slow disk} delays them all. To be called at each tick.
   */
  void handOverIfUnfit(boolean deaf) {
    if (!server.leads()) {
      pace.forget();
      return;
    }
    boolean slow =
        pace.tick(server.last().index(), server.log().getFlushIndex(), server.syncedByOthers());
    if (slow) {
      LOG.warn(
          "This node's disk is slower than the others', so it stops leading the {} group",
          memberConfig.group());
      pace.forget();
    }
    if (slow || deaf || !memberConfig.members().names().contains(self)) {
      var unused = handOver();
    }
  }

  /**
   * Passes the lead to the first caught-up member that answers. It ends within two seconds, and
   * never fails.
   */
  synchronized CompletableFuture<Void> handOver() {
    if (handing.isDone() && server.leads()) {
      handing =
          heir()
              .thenComposeAsync(this::handOverTo, blocking)
              .orTimeout(2 * HAND_OVER.toMillis(), TimeUnit.MILLISECONDS)
              .exceptionally(
                  failure -> {
                    LOG.info(
                        "No member took over the {} group: {}",
                        memberConfig.group(),
                        Throwables.getRootCause(failure).toString());
                    return null;
                  });
    }
    return handing;
  }

  private CompletableFuture<Void> handOverTo(String heir) {
    return Io.call(() -> server.handOver(heir, HAND_OVER))
        .thenRun(() -> LOG.info("Handed the {} group over to {}", memberConfig.group(), heir));
  }

  private CompletableFuture<String> heir() {
    CompletableFuture<String> first = new CompletableFuture<>();
    CompletableFuture.allOf(
            memberConfig.members().names().stream()
                .filter(name -> !name.equals(self))
                .map(
                    name ->
                        peers
                            .ask(name)
                            .thenApply(
                                standing ->
                                    standing.getCaughtUp()
                                        && standing.getStands()
                                        && first.complete(name)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (all, failure) ->
                first.completeExceptionally(Deadlines.unavailable("None is ready to lead")));
    return first;
  }
}
