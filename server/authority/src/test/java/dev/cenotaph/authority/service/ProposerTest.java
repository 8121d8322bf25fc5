package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.StartRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods of erasures, on nodes that share one slow leader. */
class ProposerTest {
  private static final Change THOUSAND_ERASURES = erasures(1000);
  private static final Change START =
      Change.newBuilder().setStart(StartRequest.newBuilder().setNode("ledger-0")).build();

  private final ManualLoop loop = new ManualLoop();
  private final SlowLeader leader = new SlowLeader();
  private CompletableFuture<Boolean> applied = CompletableFuture.completedFuture(true);
  private final List<Proposer> nodes =
      Stream.generate(() -> new Proposer(loop, leader, revision -> applied, () -> Levels.NEWEST))
          .limit(5)
          .toList();

  @Test
  void callsThatAskEveryNodeUntilAnsweredAreAllAnswered() {
    List<CompletableFuture<Outcome>> calls =
        Stream.generate(CompletableFuture<Outcome>::new).limit(260).toList();
    calls.forEach(call -> nodes.forEach(node -> insist(node, call)));

    loop.pass(Duration.ofMinutes(2));

    assertThat(calls).allMatch(CompletableFuture::isDone);
    assertThat(leader.timedOut).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 1000, 3000})
  void aLeaderOfAnySpeedAnswersAFloodAndIsIdleSoonAfter(int subjectsPerSecond) {
    leader.nanosPerSubject = 1_000_000_000 / subjectsPerSecond;
    List<CompletableFuture<Outcome>> calls =
        Stream.generate(CompletableFuture<Outcome>::new).limit(60).toList();
    calls.forEach(call -> nodes.forEach(node -> insist(node, call)));

    // Time for each call to be applied once for each node, and half as much again.
    loop.pass(Duration.ofSeconds(450_000 / subjectsPerSecond));

    assertThat(calls).filteredOn(CompletableFuture::isDone).hasSize(60);
    assertThat(leader.idleAtNanos).isLessThan(loop.nanos());
  }

  @Test
  void aCommandNamesTheLastMarkThatItsProposerSawCommitted() {
    nodes.get(0).propose(START);
    loop.pass(Duration.ofSeconds(1));
    nodes.get(0).propose(START);
    nodes.get(1).propose(START);
    loop.pass(Duration.ofSeconds(1));

    assertThat(leader.vouchedFor).containsExactly(0L, 1L, 0L);
  }

  @Test
  void aSteadyFlowOfReceiptsSharesCommandsAndAStartWaitsForNone() {
    Change receipt = Change.newBuilder().setReceipt(Receipt.getDefaultInstance()).build();
    List<CompletableFuture<Outcome>> calls = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      calls.add(nodes.get(0).propose(receipt));
      loop.pass(Duration.ofMillis(3));
      if (i < 16) {
        assertThat(calls).allMatch(CompletableFuture::isDone);
      }
    }
    assertThat(calls.subList(0, 990)).allMatch(CompletableFuture::isDone);
    assertThat(leader.vouchedFor.size()).isLessThan(140);

    calls.add(nodes.get(0).propose(receipt));
    calls.add(nodes.get(0).propose(START));
    loop.pass(Duration.ofMillis(3));

    assertThat(calls).allMatch(CompletableFuture::isDone);
  }

  @Test
  void aStartPassesAFullQueueOfErasures() {
    Proposer node = nodes.get(0);
    for (Change filler : List.of(THOUSAND_ERASURES, erasures(0))) {
      CompletableFuture<Outcome> last;
      do {
        last = node.propose(filler);
      } while (!last.isCompletedExceptionally());
    }

    CompletableFuture<Outcome> started = node.propose(START);
    loop.pass(Duration.ofSeconds(2));

    assertThat(started).isCompletedWithValueMatching(Outcome::hasStarted);
  }

  @Test
  void aChangeOfAShardIsSentAtOnceWhateverIsInFlight() {
    Proposer node = nodes.get(0);
    Stream.generate(() -> node.propose(THOUSAND_ERASURES)).limit(100).forEach(call -> {});
    loop.pass(Duration.ZERO);
    Change change =
        Change.newBuilder().setChangeShard(ShardChangeRequest.getDefaultInstance()).build();

    CompletableFuture<Outcome> changed = node.propose(change);
    // The leader needs 50 ms for each of the two commands that it already has.
    loop.pass(Duration.ofMillis(100));

    assertThat(changed).isCompleted();
  }

  @Test
  void erasuresWaitForSlowFollowersAndAStartDoesNot() {
    applied = new CompletableFuture<>();
    Proposer node = nodes.get(0);
    List<CompletableFuture<Outcome>> calls =
        Stream.generate(() -> node.propose(THOUSAND_ERASURES)).limit(8).toList();
    CompletableFuture<Outcome> started = node.propose(START);

    loop.pass(Duration.ofSeconds(2));
    assertThat(calls).filteredOn(CompletableFuture::isDone).hasSize(5);
    assertThat(started).isCompleted();

    applied.completeExceptionally(new TimeoutException());
    loop.pass(Duration.ofSeconds(1));
    assertThat(calls).filteredOn(CompletableFuture::isDone).hasSize(5);

    applied = CompletableFuture.completedFuture(true);
    loop.pass(Duration.ofSeconds(1));
    assertThat(calls).allSatisfy(call -> assertThat(call).isCompleted());
  }

  @Test
  void erasuresThatStallAreToldOfWhileOtherChangesPass() {
    applied = new CompletableFuture<>();
    Proposer node = nodes.get(0);
    Stream.generate(CompletableFuture<Outcome>::new).limit(8).forEach(call -> insist(node, call));
    loop.pass(Duration.ofSeconds(4));
    assertThat(node.stalled()).isFalse();

    for (int second = 0; second < 20; second++) {
      node.propose(START);
      loop.pass(Duration.ofSeconds(1));
    }
    assertThat(node.stalled()).isTrue();

    applied.complete(true);
    loop.pass(Duration.ofSeconds(12));
    assertThat(node.stalled()).isFalse();
  }

  @Test
  void aLoopThatRunsNothingIsAStallAndAnIdleOneIsNot() {
    AtomicLong now = new AtomicLong();
    StallWatch watch = new StallWatch(now::get, Duration.ofNanos(5));
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    now.set(100);
    watch.follow(outcome);
    assertThat(watch.stalled()).isFalse();
    now.set(106);
    assertThat(watch.stalled()).isTrue();

    outcome.completeExceptionally(new TimeoutException());
    assertThat(watch.stalled()).isTrue();
    now.set(112);
    assertThat(watch.stalled()).isFalse();
  }

  @Test
  void aCallLargerThanTheRoomInFlightIsSentWhole() {
    CompletableFuture<Outcome> erased = nodes.get(0).propose(erasures(10_000));
    loop.pass(Duration.ofSeconds(1));
    assertThat(erased).isCompleted();
  }

  private void insist(Proposer node, CompletableFuture<Outcome> call) {
    if (!call.isDone()) {
      node.propose(THOUSAND_ERASURES)
          .whenComplete(
              (outcome, failure) -> {
                if (failure == null) {
                  call.complete(outcome);
                } else {
                  loop.schedule(Duration.ofMillis(40), () -> insist(node, call));
                }
              });
    }
  }

  private static Change erasures(int count) {
    Change.Builder change = Change.newBuilder();
    change.getEraseBuilder();
    IntStream.range(0, count)
        .mapToObj(i -> new UUID(0, i).toString())
        .forEach(id -> change.getEraseBuilder().addSubjectsBuilder().setSubject(id));
    return change.build();
  }

  /** Applies 20,000 subjects a second, in order, even after a command's 5 s have run out. */
  private final class SlowLeader implements Group {
    private long nanosPerSubject = 50_000;
    private long idleAtNanos;
    private int timedOut;
    private final List<Long> vouchedFor = new ArrayList<>();

    @Override
    public CompletableFuture<ByteString> submit(ByteString command) {
      idleAtNanos = Math.max(idleAtNanos, loop.nanos());
      Answer.Builder answer = Answer.newBuilder();
      Command parsed = Io.call(() -> Command.parseFrom(command));
      vouchedFor.add(parsed.getCommittedMark());
      for (Change change : parsed.getChangesList()) {
        idleAtNanos += change.getErase().getSubjectsCount() * nanosPerSubject;
        Outcome.Builder outcome = answer.addOutcomesBuilder().setMark(vouchedFor.size());
        if (change.hasStart()) {
          outcome.getStartedBuilder();
        }
      }
      CompletableFuture<ByteString> applied = new CompletableFuture<>();
      loop.schedule(
          Duration.ofNanos(idleAtNanos - loop.nanos()),
          () -> applied.complete(answer.build().toByteString()));
      loop.schedule(
          Duration.ofSeconds(5),
          () -> timedOut += applied.completeExceptionally(new TimeoutException()) ? 1 : 0);
      return applied;
    }

    @Override
    public CompletableFuture<Void> catchUp() {
      CompletableFuture<Void> done = new CompletableFuture<>();
      loop.schedule(
          Duration.ofNanos(Math.max(0, idleAtNanos - loop.nanos())), () -> done.complete(null));
      loop.schedule(
          Duration.ofSeconds(5), () -> done.completeExceptionally(new TimeoutException()));
      return done;
    }

    @Override
    public boolean caughtUp() {
      return true;
    }

    @Override
    public boolean leads() {
      return false;
    }
  }
}
