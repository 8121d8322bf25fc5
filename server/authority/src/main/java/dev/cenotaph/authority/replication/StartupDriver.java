package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.StartupGate.Inquiry;
import dev.cenotaph.authority.replication.StartupGate.Poll;
import dev.cenotaph.authority.replication.StartupGate.Report;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Does the polling that the {@link StartupGate} needs, and has Ratis act on its decisions. */
final class StartupDriver {
  private static final Logger LOG = LoggerFactory.getLogger(StartupDriver.class);
  private static final int STEPS_PER_POLL = 3;
  private static final int STEPS_PER_WARNING = 400;

  private final MemberConfig memberConfig;
  private final StartupGate gate;
  private final RatisServer server;
  private final Peers peers;
  private final long bootId;
  private final LogPosition lastAtStart;
  private final AtomicReference<Optional<Floor>> found = new AtomicReference<>(Optional.empty());
  private final Set<String> beingAsked = ConcurrentHashMap.newKeySet();
  private long steps;
  private boolean open;
  private boolean retired;

  StartupDriver(
      MemberConfig memberConfig, StartupGate gate, RatisServer server, Peers peers, long bootId) {
    this.bootId = bootId;
    this.memberConfig = memberConfig;
    this.gate = gate;
    this.server = server;
    this.peers = peers;
    lastAtStart = server.last();
  }

  /** Keeps the member from standing for election again. */
  synchronized void retire() throws IOException {
    retired = true;
    if (open) {
      allowStanding(false);
    }
  }

  /** To be called often. A member that the others cannot call does not stand. */
  synchronized void step(boolean deaf) throws IOException {
    askForTerms();
    if (open) {
      allowStanding(deaf);
      return;
    }
    Floor floor = found.getAndSet(Optional.empty()).filter(gate::prefers).orElse(null);
    if (floor != null) {
      server.followFrom(floor.term());
      gate.adopt(floor);
      LOG.info(
          "The {} log ended at {} and must reach {}", memberConfig.group(), lastAtStart, floor);
    }
    if (gate.mayStand(server.last())) {
      allowStanding(deaf);
      open = true;
    } else if (steps++ % STEPS_PER_POLL == 0) {
      poll();
    } else if (steps % STEPS_PER_WARNING == 0) {
      LOG.warn(
          "The {} group is waiting for {}",
          memberConfig.group(),
          gate.polled()
              ? "a leader to bring its log up to date"
              : "all of "
                  + memberConfig.others()
                  + ", or a caught-up majority with a leader, to answer. Start them with \"cenotaph start\","
                  + " on an empty disk if need be. If one is lost with its address, run"
                  + " \"cenotaph recover --lost\"");
    }
  }

  /** A new node that stood before a leader had seated it would be told to shut down. */
  private void allowStanding(boolean deaf) throws IOException {
    MemberList list = memberConfig.members().list();
    boolean isNew =
        (list.hasJoining() ? list.getJoining() : list.getJoined())
            .getName()
            .equals(memberConfig.config().name());
    server.allowStanding(!retired && !deaf, isNew);
  }

  /**
   * Takes a recovery's position in place of a poll's result, for a member that the recovery found
   * waiting at its gate. Any thread may call.
   */
  void admit(LogPosition recovered) {
    found.set(Optional.of(new Floor(recovered.term(), recovered)));
  }

  private void poll() {
    Poll poll = gate.beginPoll(lastAtStart);
    Map<String, Report> reports = new ConcurrentHashMap<>();
    PollRequest.Builder request = PollRequest.newBuilder().setBootId(bootId);
    poll.spentTerm().ifPresent(request::setSpentTerm);
    List<CompletableFuture<Standing>> answers = new ArrayList<>();
    for (String member : poll.members().othersThan(memberConfig.config().name())) {
      answers.add(
          peers
              .poll(member, poll.members(), request)
              .thenApply(
                  standing -> {
                    reports.put(member, report(standing));
                    return standing;
                  }));
    }
    Polls.decide(answers, heard -> gate.floorOf(poll, Map.copyOf(reports)))
        .thenAccept(floor -> floor.ifPresent(any -> found.set(floor)));
  }

  private static Report report(Standing standing) {
    return new Report(
        standing.getBootId(),
        standing.getTerm(),
        new LogPosition(standing.getLastTerm(), standing.getLastIndex()),
        standing.getCaughtUp(),
        standing.getLeads(),
        standing.getVotersList().stream().map(all -> Set.copyOf(all.getNamesList())).toList(),
        standing.getLeftSpentTerm(),
        standing.hasParting() ? ShutdownHandoff.fromMessage(standing.getParting()) : null);
  }

  private void askForTerms() {
    Inquiry inquiry = gate.inquiry();
    for (String member : inquiry.members()) {
      if (beingAsked.add(member)) {
        peers
            .ask(member)
            .thenAccept(answer -> gate.heard(inquiry, member, answer.getTerm()))
            .whenComplete((done, failure) -> beingAsked.remove(member));
      }
    }
  }
}
