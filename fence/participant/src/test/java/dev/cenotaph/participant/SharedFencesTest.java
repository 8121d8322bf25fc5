package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.barrier.FetchTurn;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.gate.GateMemory;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Directives;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose copies fetch into one fence log. */
class SharedFencesTest {
  private static final int COPIES = 8;
  private static final int BURST = 20_000;
  private static final long GATES_BYTES = 8 << 20;

  @TempDir Path folder;
  private final ManualLoop loop = new ManualLoop();
  private final List<ScriptedAuthority> links = new ArrayList<>();
  private final List<Participant> copies = new ArrayList<>();
  private FenceLog original;

  @BeforeEach
  void start() {
    start(folder, NoRows::new);
  }

  private void start(Path folder, Supplier<Engine> engines) {
    links.clear();
    copies.clear();
    original = new FenceLog(new FolderDisk(folder.resolve("a")), "test");
    var disk = new FolderDisk(folder.resolve("fences"));
    var fences = new FenceLog(disk, "test");
    var fetches = new FetchTurn();
    var memory = new GateMemory(GATES_BYTES);
    var store = new StoreSpec("ledger", StoreKind.KEY_VALUE, COPIES, null);
    var marks = new FolderDisk(folder.resolve("marks"));
    var witness = new Witness(new Worker(loop, loop), marks, new ScriptedAuthority(original));
    var orders = new OrderMemory(loop, new Identity("test", store, 0), marks, loop);
    for (int shard = 0; shard < COPIES; shard++) {
      var link = new ScriptedAuthority(original);
      var env =
          new Environment(
              name -> loop,
              loop,
              disk,
              new FolderDisk(folder.resolve("spool-" + shard)),
              link,
              new Random(shard),
              new SimpleMeterRegistry(),
              null,
              new NodeParts(
                  witness, fences.view(() -> {}), fetches, memory, orders, loop, () -> true));
      var copy = new Identity("test", store, shard, "ledger-0");
      copies.add(Participant.start(copy, Settings.DEFAULT, env, engines.get(), new NoRows()));
      links.add(link);
    }
    copies.forEach(Participant::open);
    loop.pass(Duration.ofMillis(100));
  }

  @Test
  void aBurstIsFetchedOnceAndEveryCopyJudgesByAllOfIt() {
    eraseBurst();
    List<CompletableFuture<Long>> reads = copies.stream().map(this::readLast).toList();

    loop.pass(Duration.ofMillis(20));

    assertThat(reads).allMatch(read -> read.getNow(0L) == Long.MAX_VALUE);
    assertThat(links.stream().mapToLong(link -> link.fencesSent).sum()).isLessThan(2 * BURST);
  }

  @Test
  void theOthersGoOnIfTheCopyThatFetchesHearsNoMore() {
    eraseBurst();
    ScriptedAuthority first = links.get(0);
    first.holdsReplies = true;
    var unused = readLast(copies.get(0));
    loop.pass(Duration.ofMillis(1));
    List.copyOf(first.heldReplies).forEach(Runnable::run);
    loop.pass(Duration.ofMillis(1));

    CompletableFuture<Long> read = readLast(copies.get(1));
    loop.pass(Duration.ofMillis(20));
    assertThat(read).isNotDone();
    loop.pass(Duration.ofSeconds(1));

    assertThat(read).isCompletedWithValue(Long.MAX_VALUE);
  }

  @Test
  void anIdleCopyOnACrowdedNodeAsksSeldomAndIsStillAsPromptForACaller() {
    loop.pass(Duration.ofSeconds(5));
    ScriptedAuthority link = links.get(0);
    link.barriersToMembers = 0;
    loop.pass(Duration.ofSeconds(20));
    assertThat(link.barriersToMembers / link.members()).isBetween(8, 10);
    assertThat(copies.get(0).cutOff()).isFalse();

    link.fence("s" + BURST);
    CompletableFuture<Long> read = readLast(copies.get(0));
    loop.pass(Duration.ofMillis(1));
    assertThat(read).isCompletedWithValue(Long.MAX_VALUE);
  }

  @Test
  void aCallerOfARestingCopyHasALostRoundRepeatedSoon() {
    loop.pass(Duration.ofMillis(5050));
    ScriptedAuthority link = links.get(0);
    Arrays.fill(link.silent, true);
    CompletableFuture<Long> read = readLast(copies.get(0));
    loop.pass(Duration.ofMillis(30));

    Arrays.fill(link.silent, false);
    loop.pass(Duration.ofMillis(100));

    assertThat(read).isCompleted();
  }

  @Test
  void gatesThatFillInAnOutageStayWithinTheNodesMemoryAndEachKeepsAShare() {
    links.forEach(link -> Arrays.fill(link.silent, true));

    for (Participant copy : copies) {
      for (int reads = 0; reads < 1000; reads++) {
        var unused = readLast(copy);
      }
    }

    assertThat(copies.stream().mapToLong(Participant::heldBytes).sum())
        .isLessThanOrEqualTo(GATES_BYTES);
    assertThat(copies).allMatch(copy -> copy.heldBytes() >= GATES_BYTES / 2 / COPIES);
  }

  /** A copy takes the fences that another has fetched, but not the orders that came with them. */
  @Test
  void noCopySweepsAnErasureThatFollowsAPause() {
    start(folder.resolve("sweeping"), EmptyEngine::new);
    Directives pause = Directives.newBuilder().setVersion(1).setPaused(true).build();
    links.forEach(link -> link.directives = pause);
    ScriptedAuthority late = links.get(1);
    late.holdsReplies = true;
    for (int i = 1; i <= 100; i++) {
      late.fence("s" + i);
    }
    links.forEach(link -> Arrays.fill(link.applied, original.position()));

    loop.pass(Duration.ofSeconds(2));

    assertThat(copies).allMatch(copy -> copy.status().fencePosition() == 100);
    assertThat(links).allMatch(link -> link.equals(late) || link.confirmed.isEmpty());
    assertThat(late.confirmed).isEqualTo(Positions.NONE);
  }

  /** Unlike {@link NoRows}, it gives its copy a saga. */
  private static final class EmptyEngine implements Engine {
    @Override
    public long[] sweep(List<Target> targets, int limit) {
      return new long[targets.size()];
    }

    @Override
    public void commit(Positions progress) {}

    @Override
    public Positions progress() {
      return Positions.NONE;
    }
  }

  private void eraseBurst() {
    for (int i = 1; i <= BURST; i++) {
      links.get(0).fence("s" + i);
    }
    links.forEach(link -> Arrays.fill(link.applied, original.position()));
  }

  private CompletableFuture<Long> readLast(Participant copy) {
    return copy.gate()
        .read(filter -> CompletableFuture.completedFuture(filter.deadThrough("s" + BURST)));
  }
}
