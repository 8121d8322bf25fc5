package dev.cenotaph.simulation.authority;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.StartupGate;
import dev.cenotaph.simulation.authority.RaftDisk.Entry;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Stands in for Ratis: elections and log replication, behind the production {@link StartupGate}. It
 * has no pre-vote and no snapshots. Like Ratis, it trusts its own disk, and changes its members by
 * joint consensus.
 */
final class Raft {
  private static final int ENTRIES_PER_APPEND = 16;
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(140).toNanos();

  private record Append(
      String leader, long term, LogPosition previous, List<Entry> entries, int commit) {}

  /** What a leader knows of a follower. */
  private static final class Follower {
    int next;
    int matched = -1;
  }

  private final World world;
  private final RaftGroup group;
  private final String name;
  private final RaftDisk disk;
  private final StartupGate gate;
  private final SimLoop loop;
  private final SimLoop syncLoop;
  private final Runnable onCommit;
  private final Map<String, Follower> followers = new TreeMap<>();
  private final Seats firstSeats;
  private String leader;
  private int commit = -1;
  private long dueAt;

  Raft(
      RaftGroup group,
      RaftDisk disk,
      StartupGate gate,
      Seats firstSeats,
      SimLoop loop,
      Runnable onCommit) {
    this.firstSeats = firstSeats;
    this.group = group;
    this.disk = disk;
    this.gate = gate;
    this.loop = loop;
    this.onCommit = onCommit;
    world = group.world();
    name = loop.process().host();
    syncLoop = loop.process().loop(group.name() + "-sync");
    postponeElection();
  }

  /** The leader of the present term, or null if none is known. */
  String leader() {
    return leader;
  }

  int commit() {
    return commit;
  }

  /** Whether this member leads, and has committed an entry in its term. */
  boolean leads() {
    return name.equals(leader) && disk.positionOf(commit).term() == disk.term;
  }

  void tick(boolean mayStand) {
    if (loop.nanos() - dueAt < 0) {
      return;
    }
    if (name.equals(leader)) {
      broadcast();
    } else if (mayStand && seats().now().contains(name)) {
      stand();
    }
  }

  /** Stands in for a hand-over. */
  void stepDown() {
    observeTerm(disk.term + 1);
    dueAt += Duration.ofSeconds(1).toNanos();
  }

  void observeTerm(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = null;
      if (name.equals(leader)) {
        postponeElection();
      }
      leader = null;
    }
  }

  Seats seats() {
    return disk.log.isEmpty() ? firstSeats : Iterables.getLast(disk.log).seats();
  }

  /**
   * Takes the next step toward these members, and returns whether they are committed. Only for the
   * leader.
   */
  boolean seat(List<String> members) {
    Seats seats = seats();
    if (!seats.stable() || !disk.log.get(commit).seats().equals(seats)) {
      return false;
    }
    if (seats.now().equals(members)) {
      return true;
    }
    Seats joint = new Seats(seats.now(), members);
    leadAll(joint);
    if (members.stream()
        .allMatch(
            one ->
                seats.now().contains(one)
                    || followers.get(one).matched >= Math.max(0, commit - ENTRIES_PER_APPEND))) {
      append(ByteString.EMPTY, joint);
    }
    return false;
  }

  private void leadAll(Seats seats) {
    followers.keySet().retainAll(seats.othersThan(name));
    for (String other : seats.othersThan(name)) {
      if (followers.putIfAbsent(other, new Follower()) == null) {
        followers.get(other).next = disk.log.size();
      }
    }
  }

  /** Only for the leader. Its own sync runs alongside the followers'. */
  LogPosition append(ByteString command) {
    return append(command, seats());
  }

  private LogPosition append(ByteString command, Seats seats) {
    disk.log.add(new Entry(disk.term, command, seats));
    syncLoop.schedule(
        world.between(0.2, 10),
        () -> {
          disk.synced = disk.log.size();
          loop.execute(this::countAcknowledgements);
        });
    broadcast();
    return disk.last();
  }

  private void stand() {
    observeTerm(disk.term + 1);
    disk.votedFor = name;
    postponeElection();
    long term = disk.term;
    LogPosition last = disk.last();
    Set<String> votes = new HashSet<>(Set.of(name));
    for (String other : seats().othersThan(name)) {
      send(other, voter -> voter.vote(this, term, last, votes));
    }
  }

  private void vote(Raft candidate, long term, LogPosition last, Set<String> votes) {
    if (!gate.admitVote(candidate.name, term, last)) {
      world.count("state: start-up gate withholds a vote");
      return;
    }
    observeTerm(term);
    boolean free = disk.votedFor == null || disk.votedFor.equals(candidate.name);
    boolean granted = term == disk.term && free && last.reaches(disk.last());
    if (granted) {
      disk.votedFor = candidate.name;
      postponeElection();
    }
    reply(candidate, term, () -> candidate.countVote(name, granted, votes));
  }

  private void countVote(String voter, boolean granted, Set<String> votes) {
    if (granted
        && votes.add(voter)
        && leader == null
        && seats().agreed(one -> votes.contains(one) ? 1 : 0) == 1) {
      world.note("state: leader elected", group.name(), name, "term", disk.term, disk.last());
      leader = name;
      followers.clear();
      leadAll(seats());
      append(ByteString.EMPTY);
    }
  }

  private void broadcast() {
    dueAt = loop.nanos() + HEARTBEAT_NANOS;
    followers.keySet().forEach(this::replicate);
  }

  private void replicate(String other) {
    int next = followers.get(other).next;
    int end = Math.min(disk.log.size(), next + ENTRIES_PER_APPEND);
    List<Entry> entries = List.copyOf(disk.log.subList(next, end));
    Append append = new Append(name, disk.term, disk.positionOf(next - 1), entries, commit);
    send(other, follower -> follower.receive(this, append));
  }

  private void receive(Raft sender, Append append) {
    if (!gate.polled()) {
      return;
    }
    observeTerm(append.term);
    if (append.term < disk.term) {
      reply(sender, append.term, () -> {});
      return;
    }
    leader = append.leader;
    postponeElection();
    int previous = (int) append.previous.index();
    if (previous >= disk.log.size() || !disk.positionOf(previous).equals(append.previous)) {
      int retryFrom = previous >= disk.log.size() ? disk.log.size() : commit + 1;
      if (previous <= commit) {
        group.lost(name, previous);
      }
      reply(sender, append.term, () -> sender.rejected(name, retryFrom));
      return;
    }
    store(previous + 1, append.entries);
    int matched = previous + append.entries.size();
    commitThrough(Math.min(append.commit, matched));
    reply(sender, append.term, () -> sender.acknowledged(name, matched));
  }

  private void store(int first, List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      int index = first + i;
      if (index < disk.log.size() && disk.log.get(index).term() != entries.get(i).term()) {
        if (index <= commit) {
          group.lost(name, index);
        }
        world.count("state: uncommitted entries overwritten");
        disk.log.subList(index, disk.log.size()).clear();
      }
      if (index == disk.log.size()) {
        disk.log.add(entries.get(i));
      }
    }
    disk.synced = disk.log.size();
  }

  private void rejected(String other, int retryFrom) {
    Follower follower = followers.get(other);
    if (follower != null && retryFrom < follower.next) {
      follower.next = retryFrom;
      follower.matched = Math.min(follower.matched, retryFrom - 1);
      replicate(other);
    }
  }

  private void acknowledged(String other, int matched) {
    Follower follower = followers.get(other);
    if (follower != null && matched > follower.matched) {
      follower.matched = matched;
      follower.next = matched + 1;
      countAcknowledgements();
      if (followers.containsKey(other) && follower.next < disk.log.size()) {
        replicate(other);
      }
    }
  }

  private void countAcknowledgements() {
    if (!name.equals(leader)) {
      return;
    }
    Seats seats = seats();
    int index =
        seats.agreed(one -> one.equals(name) ? disk.synced - 1 : followers.get(one).matched);
    if (index > commit && disk.positionOf(index).term() == disk.term) {
      commitThrough(index);
      if (!seats.stable() && disk.log.get(commit).seats().equals(seats)) {
        leadAll(Seats.of(seats.now()));
        append(ByteString.EMPTY, Seats.of(seats.now()));
      }
      // Otherwise followers learn of it only at the next heartbeat.
      if (world.chance(0.7)) {
        broadcast();
      }
    }
  }

  private void commitThrough(int index) {
    while (commit < index) {
      commit++;
      group.committed(name, commit, disk.log.get(commit));
      onCommit.run();
    }
  }

  private void postponeElection() {
    dueAt = loop.nanos() + world.between(350, 800).toNanos();
  }

  private void send(String other, Consumer<Raft> message) {
    world.network().send(loop, group.address(other), member -> message.accept(member.raft()));
  }

  /** The reply carries this member's term, and counts only in the term of the request. */
  private void reply(Raft asker, long askedIn, Runnable message) {
    long term = disk.term;
    world
        .network()
        .reply(
            loop,
            asker.loop,
            () -> {
              asker.observeTerm(term);
              if (asker.disk.term == askedIn) {
                message.run();
              }
            });
  }
}
