package dev.cenotaph.authority.replication;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.authority.replication.MemberConfig.SnapshotInterval;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.ratis.grpc.util.StreamObserverWithTimeout;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.thirdparty.io.grpc.Context;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot stalls on its way to an emptied member. */
class SlowTransferTest {
  private static final String CHUNK_ARRIVES = "RaftServerImpl.installSnapshot";
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(24);
  private static final int COMMANDS_A_BURST = 8;

  /** On a busy machine the leader may need a new term, in which it starts a new transfer. */
  private final SetMultimap<Long, Long> offeredByTerm =
      Multimaps.synchronizedSetMultimap(HashMultimap.create());

  /** When a leader offered a second snapshot, counted from just before the member's start. */
  private final List<Duration> secondOffers = new CopyOnWriteArrayList<>();

  private volatile CompletableFuture<Boolean> stalled = new CompletableFuture<>();
  private volatile CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final Map<Long, Stopwatch> failedByTerm = new ConcurrentHashMap<>();
  private final CompletableFuture<Duration> untilSecondTransfer = new CompletableFuture<>();
  private int commands;

  @Test
  void theMemberNeedsNoSecondSnapshotAndTheLeaderThenFreesItsDisk(@TempDir Path root)
      throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      int leader = start(cluster);
      // Every transfer must pass, but one that times out or outlasts its term shows nothing.
      for (int turn = 0; turn < 5 && offeredByTerm.size() != 1; turn++) {
        leader = cluster.leader();
        transferBesideABurst(cluster, leader);
      }
      assertThat(offeredByTerm.asMap().values())
          .as("the last turn's snapshots, since a transfer that always times out has no excuse")
          .allSatisfy(indexes -> assertThat(indexes).hasSize(1));
      long sent = Collections.min(offeredByTerm.values());

      burst(cluster, leader);
      File group = cluster.disk(leader).resolve("raft/fence").toFile();
      Cluster.await("two snapshots", () -> new File(group, "snapshots").list().length == 2);
      Cluster.await("a purge", () -> firstEntry(group) > sent);
    }
  }

  /** So it looks to the leader when the member's machine dies while it syncs the snapshot. */
  @Test
  void aTransferWhoseLastChunkIsNeverAnsweredStartsAgain(@TempDir Path root) throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      int leader = start(cluster);
      int emptied = emptyFollowerOf(cluster, leader);

      CodeInjectionForTesting.put(
          CHUNK_ARRIVES, (local, remote, request) -> loseLastChunkOnce(request[0]));
      try {
        cluster.start(emptied);
        Cluster.await("the last chunk", stalled::isDone);
        Cluster.await("the leader to hang up", released::isDone);
        assertThat(cluster.read(emptied)).hasSize(commands);
      } finally {
        released.complete(true);
        CodeInjectionForTesting.remove(CHUNK_ARRIVES);
      }
    }
  }

  /** Ratis's own sender would wait for room to send more, until its first chunk times out. */
  @Test
  void aTransferThatFailsEarlyStartsAgainBeforeAnyChunkTimesOut(@TempDir Path root)
      throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      int leader = start(cluster);
      int emptied = emptyFollowerOf(cluster, leader);
      CodeInjectionForTesting.put(
          CHUNK_ARRIVES, (local, remote, request) -> failEachTermsFirstTransfer(request[0]));
      try {
        cluster.start(emptied);
        Cluster.await("one leader's second transfer", untilSecondTransfer::isDone);
        assertThat(untilSecondTransfer.join()).isLessThan(CHUNK_TIMEOUT.minusSeconds(9));
        assertThat(cluster.read(emptied)).hasSize(commands);
      } finally {
        CodeInjectionForTesting.remove(CHUNK_ARRIVES);
      }
    }
  }

  private void transferBesideABurst(Cluster cluster, int leader) throws Exception {
    offeredByTerm.clear();
    stalled = new CompletableFuture<>();
    released = new CompletableFuture<>();
    int emptied = emptyFollowerOf(cluster, leader);

    Stopwatch sinceStart = Stopwatch.createStarted();
    CodeInjectionForTesting.put(
        CHUNK_ARRIVES, (local, remote, request) -> arrives(request[0], sinceStart));
    try {
      cluster.start(emptied);
      Cluster.await("the transfer to begin", stalled::isDone);
      burst(cluster, leader);
      released.complete(true);
      assertThat(cluster.read(emptied)).hasSize(commands).isEqualTo(cluster.read(leader));
    } finally {
      released.complete(true);
      CodeInjectionForTesting.remove(CHUNK_ARRIVES);
    }
    assertThat(secondOffers)
        .as("second snapshots, which only a burst that outlasts a chunk's timeout excuses")
        .allSatisfy(time -> assertThat(time).isGreaterThanOrEqualTo(CHUNK_TIMEOUT));
  }

  /**
   * A leader that is replaced never hangs up, and a chunk that waits for that would block for ever.
   */
  private static int start(Cluster cluster) throws Exception {
    cluster.snapshots = new SnapshotInterval(1000, 8 << 20);
    return cluster.startAll().lastingLeader();
  }

  /** Returns a member that is stopped, and will need a snapshot. */
  private int emptyFollowerOf(Cluster cluster, int leader) throws Exception {
    int emptied = (leader + 1) % 3;
    cluster.stop(emptied);
    cluster.wipe(emptied);
    burst(cluster, leader);
    return emptied;
  }

  private boolean loseLastChunkOnce(Object request) {
    boolean last = ((InstallSnapshotRequestProto) request).getSnapshotChunk().getDone();
    if (last && stalled.complete(true)) {
      Context.current().addListener(cancelled -> released.complete(true), Runnable::run);
      released.join();
      throw new IllegalStateException("The chunk is lost");
    }
    return true;
  }

  /**
   * Ratis notices a failure that comes while it still has room, and a new leader starts a transfer
   * of its own. Neither would show anything.
   */
  private boolean failEachTermsFirstTransfer(Object request) {
    var install = (InstallSnapshotRequestProto) request;
    if (install.getSnapshotChunk().getRequestIndex() > 0) {
      return true;
    }
    Stopwatch sinceFailure = failedByTerm.get(install.getLeaderTerm());
    if (sinceFailure != null) {
      return untilSecondTransfer.complete(sinceFailure.elapsed());
    }
    while (!Context.current().isCancelled() && !aSenderWaitsForRoom()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    failedByTerm.put(install.getLeaderTerm(), Stopwatch.createStarted());
    throw new IllegalStateException("The first transfer fails");
  }

  private static boolean aSenderWaitsForRoom() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getState() == Thread.State.TIMED_WAITING)
        .flatMap(thread -> Stream.of(thread.getValue()))
        .anyMatch(frame -> frame.getClassName().equals(StreamObserverWithTimeout.class.getName()));
  }

  private boolean arrives(Object request, Stopwatch sinceStart) {
    var install = (InstallSnapshotRequestProto) request;
    var chunk = install.getSnapshotChunk();
    if (chunk.getRequestIndex() == 0) {
      return true;
    }
    long term = install.getLeaderTerm();
    if (offeredByTerm.put(term, chunk.getTermIndex().getIndex())
        && offeredByTerm.get(term).size() > 1) {
      secondOffers.add(sinceStart.elapsed());
    }
    stalled.complete(true);
    return released.join();
  }

  /** Fills two segments of the log, and makes four snapshots. */
  private void burst(Cluster cluster, int leader) throws InterruptedException {
    for (int i = 0; i < COMMANDS_A_BURST; i++) {
      cluster.commit(leader, commands++ + "x".repeat(4 << 20));
    }
  }

  private static long firstEntry(File group) {
    return Streams.stream(fileTraverser().breadthFirst(new File(group, "log")))
        .map(File::getName)
        .filter(name -> name.startsWith("log_"))
        .mapToLong(name -> Long.parseLong(name.replaceAll("^\\D+(\\d+).*", "$1")))
        .min()
        .orElseThrow();
  }
}
