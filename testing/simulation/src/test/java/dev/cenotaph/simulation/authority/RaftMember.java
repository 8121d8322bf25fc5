package dev.cenotaph.simulation.authority;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.StartupGate;
import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.StartupGate.Inquiry;
import dev.cenotaph.authority.replication.StartupGate.Report;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.simulation.world.Endpoint;
import dev.cenotaph.simulation.world.Network;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A {@link Group} on the stand-in {@link Raft}. It polls and reads as the real member does. */
final class RaftMember implements Group, Endpoint {
  private static final Duration TICK = Duration.ofMillis(70);
  private static final Duration RETRY = Duration.ofMillis(400);
  private static final Duration DEADLINE = Duration.ofSeconds(5);

  private record Answer(
      Report report, boolean polled, boolean stands, int commit, MemberList members) {}

  private final World world;
  private final RaftGroup group;
  private final String name;
  private final RaftDisk disk;
  private final UnaryOperator<ByteString> machine;
  private final SimLoop loop;
  private final SimLoop applyLoop;
  private final StartupGate gate;
  private final Raft raft;
  private final SavedList known;
  private final long bootId;
  private final LogPosition lastAtStart;
  private final Map<LogPosition, CompletableFuture<ByteString>> appended = new HashMap<>();
  private final NavigableMap<Long, CompletableFuture<Void>> readers = new TreeMap<>();
  private LogPosition applied = LogPosition.NONE;
  private boolean standing;
  private boolean caughtUp;

  RaftMember(
      RaftGroup group,
      SimProcess process,
      RaftDisk disk,
      SavedList known,
      UnaryOperator<ByteString> machine) {
    this.known = known;
    this.group = group;
    this.disk = disk;
    this.machine = machine;
    world = group.world();
    name = process.host();
    bootId = world.nextId();
    lastAtStart = disk.last();
    loop = process.loop(group.name() + "-raft");
    applyLoop = process.loop(group.name() + "-apply");
    gate = new StartupGate(name, known::members);
    raft =
        new Raft(
            group,
            disk,
            gate,
            Seats.of(known.members().names()),
            loop,
            () -> applyLoop.execute(this::applyNext));
    group.listen(name, this);
    loop.every(TICK, this::tick);
  }

  SimLoop applyLoop() {
    return applyLoop;
  }

  Raft raft() {
    return raft;
  }

  @Override
  public SimLoop inbox() {
    return loop;
  }

  @Override
  public boolean caughtUp() {
    caughtUp = caughtUp || gate.mayAnswer(applied);
    return caughtUp;
  }

  @Override
  public boolean leads() {
    return raft.leads();
  }

  @Override
  public CompletableFuture<ByteString> submit(ByteString command) {
    return persist(
        answer -> {
          if (raft.leader() != null) {
            world
                .network()
                .call(loop, group.address(raft.leader()), DEADLINE, to -> to.commitHere(command))
                .thenAccept(answer::complete);
          }
        });
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return persist(answer -> confirmLeader(index -> reach(index).thenAccept(answer::complete)));
  }

  /** As {@code Seating} does it. */
  CompletableFuture<Void> seat(MemberList list) {
    return persist(
        answer -> {
          if (raft.leader() != null) {
            world
                .network()
                .call(loop, group.address(raft.leader()), DEADLINE, to -> to.seatHere(list))
                .thenAccept(answer::complete);
          }
        });
  }

  private CompletableFuture<Void> seatHere(MemberList list) {
    CompletableFuture<Void> seated = new CompletableFuture<>();
    known.learn(list);
    long term = disk.term;
    confirmLeader(
        index -> {
          boolean current =
              raft.leads() && term == disk.term && known.members().version() == list.getVersion();
          if (!current || !raft.seat(new Membership(list).intended())) {
            return;
          }
          if (!list.hasJoining()) {
            seated.complete(null);
            return;
          }
          ask(
              list.getJoining().getName(),
              false,
              joiner -> {
                if (joiner.stands && joiner.report.caughtUp()) {
                  seated.complete(null);
                }
              });
        });
    return seated;
  }

  private void confirmLeader(Consumer<Integer> then) {
    Membership members = known.members();
    poll(members.allNames(), false, heard -> readIndex(members, heard).ifPresent(then));
  }

  private <T> CompletableFuture<T> persist(Consumer<CompletableFuture<T>> attempt) {
    CompletableFuture<T> answer = Network.withDeadline(loop, DEADLINE);
    loop.execute(() -> repeat(attempt, answer));
    return answer;
  }

  private <T> void repeat(Consumer<CompletableFuture<T>> attempt, CompletableFuture<T> answer) {
    if (!answer.isDone()) {
      attempt.accept(answer);
      loop.schedule(RETRY, () -> repeat(attempt, answer));
    }
  }

  private CompletableFuture<ByteString> commitHere(ByteString command) {
    CompletableFuture<ByteString> answer = new CompletableFuture<>();
    if (name.equals(raft.leader())) {
      appended.put(raft.append(command), answer);
    }
    return answer;
  }

  private void applyNext() {
    int index = (int) applied.index() + 1;
    ByteString command = disk.log.get(index).command();
    ByteString result = command.isEmpty() ? command : machine.apply(command);
    applied = disk.positionOf(index);
    Optional.ofNullable(appended.remove(applied)).ifPresent(answer -> answer.complete(result));
    Optional.ofNullable(readers.remove(applied.index())).ifPresent(wait -> wait.complete(null));
  }

  private CompletableFuture<Void> reach(long index) {
    return index <= applied.index()
        ? CompletableFuture.completedFuture(null)
        : readers.computeIfAbsent(index, absent -> new CompletableFuture<>());
  }

  /** A leader's commit index, once a majority knows of no later term. */
  private Optional<Integer> readIndex(Membership members, Map<String, Answer> heard) {
    return heard.values().stream()
        .filter(leader -> leader.report.leads())
        .filter(
            leader ->
                members.isMajority(
                    Maps.filterValues(
                            heard,
                            one ->
                                one.polled
                                    && one.members.getVersion() <= members.version()
                                    && one.report.term() <= leader.report.term())
                        .keySet()))
        .map(Answer::commit)
        .findFirst();
  }

  private void tick() {
    Inquiry inquiry = gate.inquiry();
    for (String other : new TreeSet<>(inquiry.members())) {
      ask(other, false, answer -> gate.heard(inquiry, other, answer.report.term()));
    }
    standing = standing || gate.mayStand(disk.last());
    if (!standing) {
      StartupGate.Poll poll = gate.beginPoll(lastAtStart);
      poll(poll.members().othersThan(name), true, heard -> considerFloor(poll, heard));
    }
    if (raft.leads() && !known.members().names().contains(name)) {
      raft.stepDown();
    }
    raft.tick(standing);
  }

  private void considerFloor(StartupGate.Poll poll, Map<String, Answer> heard) {
    Optional<Floor> found = gate.floorOf(poll, Maps.transformValues(heard, Answer::report));
    if (!standing && found.isPresent() && gate.prefers(found.get())) {
      Floor floor = found.get();
      String how =
          heard.size() == poll.members().allNames().size() - 1 ? "all others" : "a majority";
      world.note("state: start-up floor from " + how, loop, floor, "own", lastAtStart);
      raft.observeTerm(floor.term());
      gate.adopt(floor);
    }
  }

  /** Shows the answers so far each time that another member answers. */
  private void poll(
      Collection<String> hosts, boolean starting, Consumer<Map<String, Answer>> rule) {
    Map<String, Answer> heard = new TreeMap<>();
    for (String host : hosts) {
      ask(
          host,
          starting,
          answer -> {
            if (heard.putIfAbsent(host, answer) == null) {
              rule.accept(heard);
            }
          });
    }
  }

  private void ask(String host, boolean starting, Consumer<Answer> then) {
    Network network = world.network();
    network.send(
        loop,
        group.address(host),
        other -> {
          if (!host.equals(name) && !other.known.members().allNames().contains(name)) {
            return;
          }
          if (starting) {
            other.gate.sawStart(name, bootId);
          }
          Answer answer = other.describe();
          network.reply(
              other.loop,
              loop,
              () -> {
                known.learn(answer.members);
                then.accept(answer);
              });
        });
  }

  private Answer describe() {
    long term = Math.max(gate.votingTerm(), disk.term);
    Report report = new Report(bootId, term, disk.last(), caughtUp(), leads() && term == disk.term);
    return new Answer(
        report,
        gate.polled(),
        standing && raft.seats().now().contains(name),
        raft.commit(),
        known.members().list());
  }
}
