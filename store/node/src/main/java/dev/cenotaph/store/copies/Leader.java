package dev.cenotaph.store.copies;

import com.google.common.collect.Maps;
import dev.cenotaph.core.Alarm;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.log.ChangeSink;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.NotPrimaryException;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A copy's lead of one epoch: it feeds the followers, counts their answers, and says which in-sync
 * set it wants. Thread-safe, because frames leave from the log's thread and answers are counted on
 * the network's, so that a write crosses no other.
 */
final class Leader {
  private static final long TOGETHER_NANOS = Duration.ofSeconds(1).toNanos();

  private record Follower(Feed feed, FollowerState state) {}

  private final Messenger peers;
  private final WriteLog log;
  private final Loop clock;
  private final GroupCommit writer;
  private final long opening;
  private final Feed.Source source;
  private final Map<String, Follower> followers = new TreeMap<>();
  private final FirstFollower first = new FirstFollower();
  private final ReadRounds reads = new ReadRounds(first);

  private final Alarm firstIsLate;
  private CommitRule rule;
  private boolean proposalSent;
  private boolean active;
  private boolean resigned;

  /**
   * Followers that count have synced this far, and it is committed as soon as this copy has too.
   */
  private long replicated;

  /** Starts the epoch in the log, on the writer's loop. */
  Leader(Messenger peers, Election.Win win, WriteLog log, ChangeSink sink, CopyLoops loops) {
    long epoch = win.epoch();
    this.peers = peers;
    this.log = log;
    clock = loops.control();
    firstIsLate = new Alarm(clock, this::sendGathered);
    opening = log.durableOffset();
    replicated = opening;
    rule = new CommitRule(List.of(), null);
    source =
        new Feed.Source(this, peers, epoch, log, new RecentFrames(opening), loops.feed(), clock);
    writer = log.lead(epoch, win.vouched(), this::publish, sink, loops.log());
  }

  /** The log's end when the epoch began. */
  long opening() {
    return opening;
  }

  /** It must be given no record until the leader is {@link #isActive active}. */
  GroupCommit writer() {
    return writer;
  }

  /** Whether the authority has accepted a set of this epoch. */
  synchronized boolean isActive() {
    return active;
  }

  private void publish(Frame frame) {
    boolean hasSideFiles = log.valueFiles().newest() > frame.after();
    long sideBytes = hasSideFiles ? log.valueFiles().bytesAfter(frame.after()) : 0;
    long reached;
    synchronized (this) {
      source.recent().add(frame, log.durableOffset());
      long now = clock.nanos();
      reads.sending(frame.last(), now);
      first.sending(frame.last(), now);
      followers.forEach(
          (node, each) ->
              each.feed().offer(frame, hasSideFiles, sideBytes, first.coversFor(node, now)));
      passReads();
      reached = count();
      if (reached < frame.last()) {
        firstIsLate.ringBy(now + first.patienceNanos());
      }
    }
    writer.replicated(reached);
  }

  /** Takes a follower's message of this epoch. Returns whether it may change the wanted set. */
  boolean receive(CopyMessage message) {
    long reached;
    boolean news = false;
    synchronized (this) {
      CopyProcess from = message.getFrom();
      Follower follower = followers.get(from.getNode());
      if (follower == null || resigned) {
        return false;
      }
      FollowerState state = follower.state();
      if (message.hasEcho()) {
        state.echoed(from, message.getEcho(), clock.nanos());
        passReads();
      } else if (!message.hasProgress()) {
        if (follower.feed().lost(message.getLostStream()) && !state.is(from)) {
          state.restarted();
        }
      } else if (follower.feed().progressed(message.getProgress())) {
        news = state.synced(from) < 0;
        state.progressed(from, message.getProgress(), clock.nanos());
      }
      long before = replicated;
      reached = count();
      if (reached > before) {
        first.answered(from.getNode(), reached, clock.nanos());
        follower.feed().sendGathered();
        if (reached < source.recent().end()) {
          firstIsLate.set(clock.nanos() + first.patienceNanos());
        } else {
          firstIsLate.clear();
        }
      }
    }
    writer.replicated(reached);
    return news;
  }

  private long count() {
    if (active && !resigned) {
      long reached = Math.min(source.recent().end(), rule.reached(this::synced));
      replicated = Math.max(replicated, reached);
      reads.replicated(replicated);
    }
    return replicated;
  }

  private long synced(CopyProcess member) {
    Follower follower = followers.get(member.getNode());
    return follower == null ? -1 : follower.state().synced(member);
  }

  private long round(CopyProcess member) {
    Follower follower = followers.get(member.getNode());
    return follower == null ? -1 : follower.state().round(member);
  }

  /** See {@link ReadRounds}. */
  synchronized CompletableFuture<Void> confirm() {
    if (resigned) {
      return CompletableFuture.failedFuture(new NotPrimaryException());
    }
    CompletableFuture<Void> confirmed = reads.join();
    passReads();
    return confirmed;
  }

  /**
   * Lets through the reads that are confirmed, and asks for those that no frame has taken along.
   */
  synchronized void passReads() {
    if (resigned) {
      return;
    }
    reads.echoed(rule.reached(this::round));
    if (reads.begin(clock.nanos())) {
      beat(true);
      reads.echoed(rule.reached(this::round));
    }
  }

  synchronized void beat(boolean echoOnly) {
    var heartbeat =
        Heartbeat.newBuilder().setRound(reads.sent()).setEchoOnly(echoOnly).setActive(active);
    followers.values().forEach(each -> each.feed().beat(heartbeat));
  }

  /**
   * Takes the authority's state of this epoch.
   *
   * @param decided whether it shows the outcome of the last proposal
   */
  void heard(ShardState state, boolean decided) {
    long reached;
    synchronized (this) {
      List<String> others = peers.others(state);
      others.forEach(node -> followers.computeIfAbsent(node, this::follower));
      Map<String, Follower> gone = Maps.filterKeys(followers, node -> !others.contains(node));
      gone.values().forEach(each -> each.feed().stop());
      gone.clear();
      if (decided || !proposalSent) {
        active |= state.getPrimary().equals(peers.self().getNode());
        rule = new CommitRule(state.getInSyncList(), decided ? null : rule.proposed());
        proposalSent = false;
      }
      passReads();
      reached = count();
    }
    writer.replicated(reached);
  }

  private Follower follower(String node) {
    var state = new FollowerState(clock.nanos());
    var feed =
        new Feed(
            source,
            node,
            () -> isSpare(node),
            state::isFull,
            () -> followersRoom() == FollowersRoom.SOME);
    return new Follower(feed, state);
  }

  /** Whether writes go on without a follower, which may then be rebuilt at a gentle pace. */
  private boolean isSpare(String node) {
    return active
        && rule.accepted().stream().noneMatch(member -> member.getNode().equals(node))
        && (rule.accepted().size() == 1 || !keepingUp(each -> true).isEmpty());
  }

  /**
   * Works out the set that the authority should have. From now on it counts beside the accepted
   * one. It is returned, to be proposed, once a follower in it holds all that is committed.
   */
  synchronized @Nullable List<CopyProcess> propose(ShardState state) {
    followers.values().forEach(each -> each.state().measureLag(replicated, clock.nanos()));
    if (proposalSent || resigned) {
      return null;
    }
    List<CopyProcess> wanted = wanted(state);
    boolean needed =
        wanted != null && (!wanted.equals(rule.accepted()) || state.getPrimary().isEmpty());
    rule = new CommitRule(rule.accepted(), needed ? wanted : null);
    proposalSent =
        wanted != null && needed && CommitRule.reachedIn(wanted, this::synced) >= replicated;
    return proposalSent ? wanted : null;
  }

  /** A follower whose data is far behind would be slow to take over, so it joins only in need. */
  private @Nullable List<CopyProcess> wanted(ShardState state) {
    List<CopyProcess> chosen =
        keepingUp(
            follower ->
                !Messenger.isWrittenOff(state, follower.getNode())
                    && (isMember(follower) || stateOf(follower).isReady()));
    Swap swap = new Swap(state, peers.self().getNode());
    boolean sole =
        peers.isOnly(rule.accepted()) || swap.leavesPrimaryAlone() || swap.canStandAlone();
    if (chosen.isEmpty() && !sole) {
      chosen = keepingUp(follower -> !Messenger.isWrittenOff(state, follower.getNode()));
    }
    if (chosen.isEmpty() && !sole) {
      // A disk that is written off is wiped only once it has left the set, so one must do.
      chosen =
          keepingUp(follower -> true).stream()
              .sorted(Comparator.comparing(follower -> !isMember(follower)))
              .limit(1)
              .toList();
    }
    if (chosen.isEmpty() && !sole) {
      return null;
    }
    List<CopyProcess> set = new ArrayList<>(List.of(peers.self()));
    set.addAll(swap.choose(chosen, follower -> !stateOf(follower).isQuarantined()));
    return set;
  }

  private FollowerState stateOf(CopyProcess follower) {
    return Objects.requireNonNull(followers.get(follower.getNode())).state();
  }

  private boolean isMember(CopyProcess follower) {
    return rule.accepted().contains(follower);
  }

  private List<CopyProcess> keepingUp(Predicate<CopyProcess> also) {
    List<CopyProcess> found = new ArrayList<>();
    for (Follower follower : followers.values()) {
      CopyProcess process = follower.state().process();
      if (process != null
          && follower.state().keepsUp(active && isMember(process), clock.nanos())
          && also.test(process)) {
        found.add(process);
      }
    }
    return found;
  }

  /** The best of the fit members that could take over at once. One that serves comes first. */
  synchronized @Nullable String successor(ShardState state, Predicate<FollowerState> fit) {
    Comparator<CopyProcess> better =
        Comparator.<CopyProcess, Boolean>comparing(member -> !stateOf(member).isQuarantined())
            .thenComparingLong(this::synced);
    CopyProcess best = null;
    for (CopyProcess member : keepingUp(this::isMember)) {
      FollowerState follower = stateOf(member);
      if (follower.isReady()
          && fit.test(follower)
          && !Messenger.isWrittenOff(state, member.getNode())
          && (best == null || better.compare(member, best) > 0)) {
        best = member;
      }
    }
    return best == null ? null : best.getNode();
  }

  synchronized FollowersRoom followersRoom() {
    List<CopyProcess> members = keepingUp(this::isMember);
    if (members.isEmpty()) {
      return FollowersRoom.NO_FOLLOWER;
    }
    return members.stream().allMatch(member -> stateOf(member).isFull())
        ? FollowersRoom.ALL_FULL
        : FollowersRoom.SOME;
  }

  /** For how long no follower has said that it is waiting for the authority. */
  synchronized long nanosSinceAFollowerWasLate() {
    return followers.values().stream()
        .mapToLong(each -> each.state().nanosWithAuthority(clock.nanos()))
        .min()
        .orElse(0);
  }

  /**
   * For how long two followers have been silent together, if one is needed. When the last one that
   * was in touch falls silent, nothing says that the fault is the primary's, and this is 0.
   */
  synchronized long aloneNanos() {
    long[] silences =
        followers.values().stream()
            .mapToLong(each -> each.state().silenceNanos(clock.nanos()))
            .sorted()
            .toArray();
    boolean together = silences.length > 1 && silences[1] - silences[0] < TOGETHER_NANOS;
    return together && !peers.isOnly(rule.accepted()) ? silences[0] : 0;
  }

  /** Whether no other follower has synced more. One that is behind would lose its claim. */
  synchronized boolean isInFront(FollowerState follower) {
    CopyProcess process = follower.process();
    return process != null && follower.synced(process) >= replicated;
  }

  /** Feeds a successor first for a while, since it can take over only with the best log. */
  synchronized void favour(String node) {
    first.favour(node, clock.nanos());
    sendGathered();
  }

  private synchronized void sendGathered() {
    followers.values().forEach(each -> each.feed().sendGathered());
  }

  synchronized void disconnected(String node) {
    Follower follower = followers.get(node);
    if (follower != null && follower.state().isConnected()) {
      follower.state().disconnected(reads.renumber());
      beat(true);
    }
  }

  synchronized void excuse(long nanos) {
    followers.values().forEach(each -> each.state().excuse(nanos));
  }

  /** Ends the lead, and returns the end of what it has given to the engine. */
  long resign() {
    synchronized (this) {
      resigned = true;
      firstIsLate.clear();
      followers.values().forEach(each -> each.feed().stop());
      reads.fail();
    }
    return writer.abandon();
  }
}
