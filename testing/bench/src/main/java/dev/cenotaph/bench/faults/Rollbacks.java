package dev.cenotaph.bench.faults;

import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import com.google.common.collect.Streams;
import dev.cenotaph.bench.check.Findings;
import dev.cenotaph.bench.load.AuditTrail;
import dev.cenotaph.bench.load.ErasureTraffic;
import dev.cenotaph.bench.load.ErasureTraffic.Erasure;
import dev.cenotaph.bench.load.Probes;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.load.Throttle;
import dev.cenotaph.bench.workload.Fault.Action;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.protocol.config.StoreKind;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** Gathers the evidence that a restore or an old disk brought erased rows back, and served none. */
public final class Rollbacks {
  private static final int PROBES_AT_ONCE = 8;
  private static final long PROBE_GAP_MS = 10;
  private static final long PROBING_ONCE_BACK_US = 2 * US_PER_S;

  private final Run run;
  private final Probes probes;
  private final ErasureTraffic erasures;
  private final Map<Holding, Long> rowsAtStart = new ConcurrentHashMap<>();
  private final Map<Integer, Long> backedUpUs = new ConcurrentHashMap<>();
  private final Map<Integer, Long> diskCopiedUs = new ConcurrentHashMap<>();
  private final List<Rollback> rollbacks = new CopyOnWriteArrayList<>();

  /**
   * The evidence from one node's rollback to an older copy.
   *
   * @param erasedRowsInBackup at least this many: the rows counted there after set-up, of subjects
   *     erased between the copy and its return. 0 for a queue, whose rows come and go
   * @param erasedRecordsInLog the log records that the node's gate then refused, as audited
   * @param probesAnswered reads and raw counts of those subjects that it answered as it came back
   * @param erasedRowsServed what the checker found served or counted by this store, in the whole
   *     run
   */
  public record Evidence(
      String node,
      Action fault,
      long erasedRowsInBackup,
      long erasedRecordsInLog,
      long probesAnswered,
      long erasedRowsServed) {}

  private record Holding(int node, int subject) {}

  private record Rollback(int node, Action action, long copiedUs, long atUs, LongAdder answers) {}

  public Rollbacks(Run run, Probes probes, ErasureTraffic erasures) {
    this.run = run;
    this.probes = probes;
    this.erasures = erasures;
  }

  /** Counts the rows of every subject to be erased, on each node that will be rolled back. */
  public void takeCensus() throws InterruptedException {
    Throttle throttle = new Throttle(run.tasks, Probes.SUBJECTS_COUNTED_AT_ONCE);
    Targets targets = new Targets(run.stores, run.workload);
    run.workload.faultsInTime().stream()
        .filter(fault -> fault.action() == Action.RESTORE || fault.action() == Action.OLD_DISK)
        .flatMap(fault -> targets.candidates(fault).stream())
        .filter(node -> run.stores.storeOf(node) >= 0)
        .filter(node -> run.stores.kind(run.stores.storeOf(node)) != StoreKind.QUEUE)
        .distinct()
        .flatMap(
            node -> erasuresOn(node).map(erasure -> new Holding(node, erasure.target.subject())))
        .forEach(holding -> throttle.submit(() -> count(holding)));
    throttle.drain();
  }

  public List<Evidence> evidence(AuditTrail audit, Findings findings) {
    return rollbacks.stream()
        .map(
            rollback -> {
              int node = rollback.node();
              long nextUs =
                  rollbacks.stream()
                      .filter(later -> later.node() == node && later.atUs() > rollback.atUs())
                      .mapToLong(Rollback::atUs)
                      .min()
                      .orElse(NEVER);
              return new Evidence(
                  run.stores.node(node).name(),
                  rollback.action(),
                  undone(rollback)
                      .mapToLong(
                          e -> rowsAtStart.getOrDefault(new Holding(node, e.target.subject()), 0L))
                      .sum(),
                  audit.replayedRecords(node, rollback.atUs(), nextUs),
                  rollback.answers().sum(),
                  findings.exposures(run.stores.name(run.stores.storeOf(node))));
            })
        .toList();
  }

  void backedUp(int node) {
    backedUpUs.put(node, run.clock.nowUs());
  }

  void diskCopied(int node) {
    diskCopiedUs.put(node, run.clock.nowUs());
  }

  /** A node also backs itself up, so the newest backup may be later than the workload's. */
  void restored(int node, Instant taken) {
    add(node, Action.RESTORE, Math.max(run.clock.us(taken), backedUpUs.getOrDefault(node, 0L)));
  }

  void oldDiskPutBack(int node) {
    add(node, Action.OLD_DISK, diskCopiedUs.getOrDefault(node, NEVER));
  }

  /** Asks a returning node for the erased subjects in its copy, from before it is ready. */
  void probe(int node) throws InterruptedException {
    Rollback rollback =
        Streams.findLast(rollbacks.stream().filter(r -> r.node() == node)).orElse(null);
    if (rollback == null) {
      return;
    }
    int[] subjects = undone(rollback).mapToInt(erasure -> erasure.target.subject()).toArray();
    // Probe in random order. A node sweeps from both ends of its backlog, so any fixed order would
    // meet swept subjects first.
    SplittableRandom random = run.random();
    while (subjects.length > 0 && recentlyDown(node)) {
      run.tasks.awaitAll(
          random
              .ints(PROBES_AT_ONCE, 0, subjects.length)
              .mapToObj(i -> ask(node, subjects[i], rollback.answers()))
              .toList());
      Thread.sleep(PROBE_GAP_MS);
    }
  }

  private CompletableFuture<Void> ask(int node, int subject, LongAdder answers) {
    int store = run.stores.storeOf(node);
    return CompletableFuture.allOf(
            probes.read(store, subject).thenRun(answers::increment),
            probes
                .count(run.owner(store, subject), node, subject, false)
                .thenRun(answers::increment))
        .exceptionally(closed -> null);
  }

  private boolean recentlyDown(int node) {
    return run.health.downSince(node, run.clock.nowUs() - PROBING_ONCE_BACK_US);
  }

  private void add(int node, Action action, long copiedUs) {
    if (run.stores.storeOf(node) >= 0) {
      rollbacks.add(new Rollback(node, action, copiedUs, run.clock.nowUs(), new LongAdder()));
    }
  }

  private CompletableFuture<Void> count(Holding holding) {
    Shard shard = run.owner(run.stores.storeOf(holding.node()), holding.subject());
    return run.tasks
        .insist(
            "count before the run",
            () -> probes.count(shard, holding.node(), holding.subject(), false))
        .thenAccept(rows -> rowsAtStart.put(holding, rows));
  }

  /** The erasures that the copy knows nothing of. */
  private Stream<Erasure> undone(Rollback rollback) {
    return erasuresOn(rollback.node())
        .filter(e -> e.sentUs > rollback.copiedUs() && e.ackedUs < rollback.atUs());
  }

  private Stream<Erasure> erasuresOn(int node) {
    int store = run.stores.storeOf(node);
    return erasures.all().stream()
        .filter(e -> run.owner(store, e.target.subject()).nodes().contains(node));
  }
}
