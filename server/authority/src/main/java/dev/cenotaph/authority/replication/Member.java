package dev.cenotaph.authority.replication;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.wire.PartRequest;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Group} on Ratis. */
final class Member implements Group, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final int TICK_MS = 25;
  private static final int REDIAL_S = 2;
  private static final int WARNING_S = 10;

  /** While neither has changed, no majority can have gone on without a leader and been put back. */
  private record Reign(long term, long startsSeen) {}

  private final MemberConfig memberConfig;
  private final Clearance clearance;
  private final Machine machine;
  private final Peers peers;
  private final StartupGate gate;
  private final Contact contact = new Contact(System::nanoTime);
  private final long bootId = new SecureRandom().nextLong();
  private final AppliedIndex applied = new AppliedIndex();
  private final CommandBudget appends = new CommandBudget();
  private final Submissions submissions = new Submissions(this::leader, this::commitAt);
  private final ReadIndex readIndex = new ReadIndex(() -> pollEveryMember(any -> true));
  private final ReadIndex clearedIndex =
      new ReadIndex(() -> pollEveryMember(standing -> !standing.getUncleared()));

  /** Makes the calls into Ratis that can block. */
  private final ExecutorService appender;

  /** This has three threads, because redialling and a canvass can each block one. */
  private final ScheduledExecutorService timer;

  private volatile @Nullable RatisServer server;
  private volatile @Nullable StartupDriver startup;
  private volatile @Nullable Seating seating;
  private volatile @Nullable SnapElection snap;
  private volatile @Nullable Reign clearedReign;
  private volatile boolean caughtUp;
  private volatile boolean leaderSeen;
  private volatile boolean closing;

  Member(MemberConfig memberConfig, Machine machine, Clearance clearance) {
    this.clearance = clearance;
    this.memberConfig = memberConfig;
    this.machine = machine;
    peers = new Peers(memberConfig);
    gate = new StartupGate(memberConfig.config().name(), memberConfig::members);
    appender = Executors.newSingleThreadExecutor(threads(memberConfig.group() + "-append"));
    timer = Executors.newScheduledThreadPool(3, threads(memberConfig.group() + "-timer-%d"));
  }

  void start() throws IOException {
    RatisServer started = RatisServer.start(memberConfig, machine, gate, applied);
    server = started;
    StartupDriver polling = new StartupDriver(memberConfig, gate, started, peers, bootId);
    Seating seats = new Seating(memberConfig, started, peers, readIndex, appender);
    seating = seats;
    SnapElection election = new SnapElection(memberConfig, started, peers);
    snap = election;
    startup = polling;
    every(TICK_MS, () -> tick(started, polling));
    every(TICK_MS, election::step);
    every(TICK_MS, () -> seats.handOverIfUnfit(contact.deaf(members())));
    every(Contact.BETWEEN_CALLS.toMillis(), this::callOthers);
    every(Contact.BETWEEN_CALLS.toMillis(), clearance::refresh);
    every(SECONDS.toMillis(WARNING_S), this::warnIfOutOfTouch);
    every(SECONDS.toMillis(REDIAL_S), () -> redialIfLeaderless(started));
  }

  @Override
  public CompletableFuture<ByteString> submit(ByteString command) {
    return submissions.submit(command);
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    return (clearance.serves() ? clearedIndex : readIndex).find().thenCompose(applied::reach);
  }

  @Override
  public boolean caughtUp() {
    if (!caughtUp && gate.mayAnswer(applied.position())) {
      caughtUp = true;
    }
    return caughtUp;
  }

  @Override
  public boolean leads() {
    RatisServer running = server;
    return running != null && running.leads();
  }

  /** Whether this member has lately led, or been in touch with a leader. */
  boolean led() {
    return contact.led();
  }

  Membership members() {
    return memberConfig.members();
  }

  CompletableFuture<Void> seat(MemberList list) {
    return leader()
        .filter(name -> !name.equals(memberConfig.config().name()))
        .map(name -> peers.seat(name, list))
        .orElseGet(() -> seatHere(list));
  }

  CompletableFuture<Void> seatHere(MemberList list) {
    Seating running = seating;
    return running == null ? notRunning() : running.seat(list);
  }

  /** Stands no more, and hands over the lead. It never fails. */
  CompletableFuture<Void> retire() {
    Io.run(requireNonNull(startup)::retire);
    return requireNonNull(seating).handOver();
  }

  boolean started() {
    return startup != null;
  }

  boolean polled() {
    return gate.polled();
  }

  void admit(LogPosition recovered) {
    requireNonNull(startup).admit(recovered);
  }

  CommittedLog log() {
    return new RatisLog(requireNonNull(server).log(), applied);
  }

  <T> T betweenCommands(Supplier<T> reader) {
    return requireNonNull(server).betweenCommands(reader);
  }

  void saveTo(Path raft) throws IOException {
    requireNonNull(server).saveTo(raft.resolve(memberConfig.group()));
  }

  /** {@code cleared} says that the command comes from a node with a {@link Clearance}. */
  CompletableFuture<ByteString> commitHere(ByteString command, boolean cleared) {
    return appends.spend(command, () -> append(command, cleared));
  }

  private CompletableFuture<ByteString> append(ByteString command, boolean cleared) {
    return onAppender(
        running -> {
          Reign reign = new Reign(running.term(), gate.generation());
          if (!cleared || reign.equals(clearedReign)) {
            return Io.call(() -> running.append(command));
          }
          return clearedIndex
              .find()
              .thenCompose(
                  confirmed -> {
                    clearedReign = reign;
                    return append(command, true);
                  });
        });
  }

  /** Answers the poll of a member that is starting. */
  CompletableFuture<Standing> report(String starting, PollRequest request) {
    StartupGate.Parting parting = gate.sawStart(starting, request.getBootId());
    return onAppender(
        running -> {
          boolean left = request.hasSpentTerm() && running.leave(request.getSpentTerm());
          Standing.Builder standing = describe(running).setLeftSpentTerm(left);
          if (parting != null) {
            standing.setParting(ShutdownHandoff.toMessage(parting));
          }
          LogPosition last = running.last();
          running.voters().forEach(all -> standing.addVotersBuilder().addAllNames(all));
          return CompletableFuture.completedFuture(
              standing.setLastTerm(last.term()).setLastIndex(last.index()).build());
        });
  }

  void awaitRecovery(String recovering) {
    gate.awaitRecovery(recovering);
  }

  void parted(String member, PartRequest request) {
    if (request.getBootId() == bootId) {
      gate.parted(
          member, request.getStartsSeen(), ShutdownHandoff.fromMessage(request.getParting()));
    }
  }

  /** Answers another member's regular call. */
  CompletableFuture<Standing> greet(String caller) {
    RatisServer running = server;
    return running == null
        ? notRunning()
        : CompletableFuture.completedFuture(
            describe(running).setCannotReachCaller(!contact.reaches(caller)).build());
  }

  /** Answers a member that has no leader. See {@link SnapElection}. */
  CompletableFuture<Standing> answerCanvass() {
    SnapElection election = snap;
    return onAppender(
        running -> {
          LogPosition last = running.last();
          return CompletableFuture.completedFuture(
              describe(running)
                  .setLacksLeader(election != null && election.lacksLeader())
                  .setLastTerm(last.term())
                  .setLastIndex(last.index())
                  .build());
        });
  }

  /** Answers any other poll. */
  CompletableFuture<Standing> standing() {
    RatisServer running = server;
    if (running == null) {
      return notRunning();
    }
    Standing.Builder standing = describe(running);
    if (!standing.getLeads()) {
      return CompletableFuture.completedFuture(standing.build());
    }
    // The commit index itself may name one of Ratis's own entries, which no read needs.
    return applied
        .reach(running.commitIndex())
        .thenApply(reached -> standing.setReadIndex(applied.commandIndex()).build());
  }

  private Standing.Builder describe(RatisServer running) {
    boolean polled = gate.polled();
    long termBefore = running.term();
    boolean leads = running.leads();
    long term = Math.max(gate.leastTerm(), running.term());
    return Standing.newBuilder()
        .setTerm(term)
        .setLeads(leads && term == termBefore)
        .setBootId(bootId)
        .setStartsSeen(gate.generation())
        .setUncleared(!clearance.cleared())
        .setPolled(polled)
        .setStands(running.stands())
        .setCaughtUp(caughtUp());
  }

  /**
   * A node that is joining or leaving may lead, but supports nobody. Nor does one with a newer
   * list.
   */
  private ReadIndex.Round pollEveryMember(Predicate<Standing> maySupport) {
    Membership list = members();
    List<String> counted = list.names();
    List<CompletableFuture<Standing>> answers = new ArrayList<>();
    for (String node : list.allNames()) {
      CompletableFuture<Standing> answer =
          node.equals(memberConfig.config().name())
              ? standing()
              : peers.poll(node, list, PollRequest.newBuilder());
      answers.add(
          answer.thenApply(
              heard ->
                  counted.contains(node) && !heard.hasMembers() && maySupport.test(heard)
                      ? heard
                      : heard.toBuilder().clearPolled().build()));
    }
    return new ReadIndex.Round(answers, counted.size());
  }

  private Optional<String> leader() {
    return Optional.ofNullable(server).flatMap(RatisServer::leader);
  }

  private CompletableFuture<ByteString> commitAt(String leader, ByteString command) {
    return leader.equals(memberConfig.config().name())
        ? commitHere(command, clearance.cleared())
        : peers.commit(leader, command, clearance.cleared());
  }

  private void tick(RatisServer running, StartupDriver startup) throws IOException {
    if (!running.alive()) {
      if (!members().intended().contains(memberConfig.config().name())) {
        // Ratis closes a server that finds itself removed.
        return;
      }
      throw new IOException("Ratis closed its server or its log");
    }
    peers.redial();
    startup.step(contact.deaf(members()));
    if (!outnumbered()) {
      contact.observe(running.leads(), running.hearsLeader());
    }
    submissions.retry();
    readIndex.retry();
    clearedIndex.retry();
    applied.forgetExpired();
    if (running.leader().isPresent()) {
      leaderSeen = true;
    }
  }

  private void callOthers() {
    for (String other : memberConfig.others()) {
      var unused =
          peers
              .poll(other, members(), PollRequest.newBuilder().setBrief(true))
              .thenAccept(
                  answer -> {
                    contact.answered(other, answer);
                    if (answer.getCaughtUp()) {
                      gate.sawCaughtUp(other, answer.getBootId());
                    }
                  });
    }
  }

  private boolean outnumbered() {
    return clearance.serves() && !members().isMajority(contact.maybeCleared(members().names()));
  }

  private void warnIfOutOfTouch() {
    if (contact.deaf(members())) {
      LOG.warn(
          "Most members cannot call this node, so it does not lead the {} group. Check its firewall",
          memberConfig.group());
    } else if (outnumbered() && !led()) {
      LOG.warn(
          "Too many members have restarted, and cannot yet tell that their disks are not old. This"
              + " node serves nothing until they do. Ask one of them why it waits");
    } else if (caughtUp() && !led()) {
      LOG.warn(
          "This node is in touch with no leader of the {} group. Start {}, and open their gRPC and"
              + " Raft ports. If the members have changed, copy the new bundle here, with no restart",
          memberConfig.group(),
          memberConfig.others());
    }
  }

  private void redialIfLeaderless(RatisServer running) {
    if (!leaderSeen) {
      running.redial();
    }
    leaderSeen = false;
  }

  private void every(long periodMs, Io.Action step) {
    timer.scheduleWithFixedDelay(
        () -> {
          try {
            step.run();
          } catch (IOException | RuntimeException | Error e) {
            if (!closing) {
              Fatal.halt("The " + memberConfig.group() + " group has failed", e);
            }
          }
        },
        periodMs,
        periodMs,
        MILLISECONDS);
  }

  private <T> CompletableFuture<T> onAppender(Function<RatisServer, CompletableFuture<T>> call) {
    RatisServer running = server;
    if (running == null) {
      return notRunning();
    }
    try {
      return CompletableFuture.completedFuture(running).thenComposeAsync(call, appender);
    } catch (RejectedExecutionException closed) {
      return notRunning();
    }
  }

  private static <T> CompletableFuture<T> notRunning() {
    return CompletableFuture.failedFuture(Deadlines.unavailable("This member is not running"));
  }

  private static ThreadFactory threads(String name) {
    return new ThreadFactoryBuilder().setNameFormat(name).setDaemon(true).build();
  }

  @Override
  public void close() {
    closing = true;
    RatisServer running = server;
    server = null;
    MoreExecutors.shutdownAndAwaitTermination(timer, Deadlines.CALL_S, SECONDS);
    MoreExecutors.shutdownAndAwaitTermination(appender, Deadlines.CALL_S, SECONDS);
    try (peers) {
      if (running != null) {
        Io.run(running::close);
        if (gate.mayPart()) {
          part(running);
        }
      }
    }
  }

  private void part(RatisServer closed) {
    try {
      long term = Math.max(gate.leastTerm(), closed.term());
      LogPosition end = closed.boundOfLog(memberConfig.folder());
      ShutdownHandoff.leave(memberConfig, peers, new Floor(term, end), closed.voters());
    } catch (IOException e) {
      LOG.error(
          "Cannot read the {} log, so the next start counts as one after a crash",
          memberConfig.group(),
          e);
    }
  }
}
