package dev.cenotaph.participant;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.audit.SpoolShipper;
import dev.cenotaph.participant.gate.Judge;
import dev.cenotaph.participant.maintenance.Maintenance;
import dev.cenotaph.participant.rpc.GrpcAuthorityLink;
import dev.cenotaph.participant.rpc.SharedBarriers;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.rpc.NetworkThread;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Participant} on real threads, files and connections, which it owns. */
public final class LiveParticipant implements AutoCloseable {
  private static final long LAST_REPORT_MS = 2000;
  private static final Duration DELAY_SAMPLE_GAP = Duration.ofMillis(250);
  private static final Duration CROWDED_SAMPLE_GAP = Duration.ofSeconds(5);

  /**
   * What a store brings.
   *
   * @param engineLoop the loop on which the engine is called; the store closes it afterwards
   * @param fenceFolder for the node's copy of the fence log
   * @param spoolFolder for audit events not yet shipped; a restore must leave it alone
   * @param custody null for a store that is neither patrolled nor purged
   */
  public record Store(
      Engine engine,
      Verifier verifier,
      Loop engineLoop,
      Path fenceFolder,
      Path spoolFolder,
      @Nullable Custody custody,
      DiskIdentity disk) {
    public Store(
        Engine engine,
        Verifier verifier,
        Loop engineLoop,
        Path fenceFolder,
        Path spoolFolder,
        @Nullable Custody custody) {
      this(engine, verifier, engineLoop, fenceFolder, spoolFolder, custody, DiskIdentity.NONE);
    }

    public Store(
        Engine engine, Verifier verifier, Loop engineLoop, Path fenceFolder, Path spoolFolder) {
      this(engine, verifier, engineLoop, fenceFolder, spoolFolder, null);
    }
  }

  /** What it shares with the rest of its process. */
  record Shared(
      @Nullable SpoolShipper spool, @Nullable NodeParts node, @Nullable SharedBarriers barriers) {
    static final Shared NOTHING = new Shared(null, null, null);
  }

  private final List<ThreadLoop> loops = new CopyOnWriteArrayList<>();
  private final List<Meter> gauges = new ArrayList<>();
  private final NetworkThread gateThread;
  private final MeterRegistry metrics;
  private final BooleanSupplier crowded;
  private final GrpcAuthorityLink link;
  private final Participant participant;

  /** A node that has no rows, and only serves as a {@link Participant#host}. */
  public static LiveParticipant host(
      NodeConfig config,
      Identity identity,
      Loop errands,
      Path fenceFolder,
      Path spoolFolder,
      MeterRegistry metrics) {
    NoRows none = new NoRows();
    Store store = new Store(none, none, errands, fenceFolder, spoolFolder);
    var live = new LiveParticipant(config, identity, store, metrics, false, Shared.NOTHING);
    live.participant.open();
    return live;
  }

  public LiveParticipant(NodeConfig config, Store store, MeterRegistry metrics) {
    this(config, store, metrics, false);
  }

  /** With {@code standby}, it begins as {@link Participant#standBy} does. */
  public LiveParticipant(NodeConfig config, Store store, MeterRegistry metrics, boolean standby) {
    this(config, Identity.of(config), store, metrics, standby, Shared.NOTHING);
  }

  /** For a node that already has the store's spool folder open, and that closes it later. */
  public LiveParticipant(NodeConfig config, Store store, MeterRegistry metrics, LiveSpool spool) {
    this(
        config,
        Identity.of(config),
        store,
        metrics,
        false,
        new Shared(spool.shipper(), null, null));
  }

  /** For one of a node's copies. */
  LiveParticipant(
      NodeConfig config, Identity identity, Store store, MeterRegistry metrics, Shared shared) {
    this(config, identity, store, metrics, false, shared);
  }

  private LiveParticipant(
      NodeConfig config,
      Identity identity,
      Store store,
      MeterRegistry metrics,
      boolean standby,
      Shared shared) {
    NodeParts node = shared.node;
    this.metrics = metrics;
    crowded = node == null ? () -> false : node.crowded();
    gateThread = NetworkThread.shared(identity.shard());
    link = new GrpcAuthorityLink(config, gateThread, metrics, shared.barriers);
    Environment env =
        new Environment(
            this::newLoop,
            store.engineLoop,
            new FolderDisk(store.fenceFolder),
            new FolderDisk(store.spoolFolder),
            link,
            new SecureRandom(),
            metrics,
            shared.spool,
            node);
    var storage = new Participant.Storage(store.engine, store.verifier, store.custody, store.disk);
    participant =
        standby
            ? Participant.standBy(identity, Settings.DEFAULT, env, storage)
            : Participant.start(identity, Settings.DEFAULT, env, storage);
    gauge("cenotaph.node.serving", () -> isIn(Condition.SERVING));
    gauge("cenotaph.node.quarantined", () -> isIn(Condition.QUARANTINED));
    gauge("cenotaph.node.diverged", () -> isIn(Condition.DIVERGED));
    gauge("cenotaph.fences.position", () -> participant.status().fencePosition());
    gauge("cenotaph.saga.backlog", () -> participant.status().backlog());
    gauge("cenotaph.saga.exceptions", () -> participant.status().exceptions());
    gauge(
        "cenotaph.patrol.covered",
        () -> participant.maintenance().map(Maintenance::patrolCovered).orElse(0.0));
    gauge(
        "cenotaph.purge.overdue",
        () -> participant.maintenance().filter(Maintenance::purgeOverdue).isPresent() ? 1 : 0);
    gauge("cenotaph.gate.held.bytes", participant::heldBytes);
    gauge("cenotaph.audit.spool.bytes", participant::spoolBytes);
  }

  /** No request passes the gate before these know of every revocation that preceded it. */
  public void keepCurrent(Grants grants) {
    link.keepCurrent(grants);
  }

  public Participant participant() {
    return participant;
  }

  /** The node's tombstones, once they include every erasure acknowledged before the call. */
  public CompletableFuture<Tombstones> tombstones() {
    return participant
        .gate()
        .read(judge -> CompletableFuture.completedFuture(((Judge) judge).tombstones()));
  }

  /**
   * Takes a moment to report the rows removed so far, and then stops. Writes and reads that still
   * wait in the gate are turned away. An engine call already queued on the engine loop may still
   * run.
   */
  @Override
  public void close() {
    participant
        .stopSweeping()
        .completeOnTimeout(null, LAST_REPORT_MS, TimeUnit.MILLISECONDS)
        .join();
    link.close();
    participant.maintenance().ifPresent(Maintenance::stop);
    for (int i = 0; i < loops.size(); i++) {
      loops.get(i).close();
    }
    participant.closeGate();
    participant.closeFiles();
    gauges.forEach(metrics::remove);
  }

  private Loop newLoop(String name) {
    ThreadLoop loop = name.equals(Participant.GATE_LOOP) ? newGateLoop() : new ThreadLoop(name);
    loops.add(loop);
    return loop;
  }

  private ThreadLoop newGateLoop() {
    ThreadLoop loop = ThreadLoop.sharing(gateThread.executor());
    keepTimingDelay(loop, metrics.timer("cenotaph.loop.delay"));
    return loop;
  }

  /** A timer runs late by as much as a pause, a long task or a busy machine delays a round. */
  private void keepTimingDelay(Loop loop, Timer delays) {
    Duration gap = crowded.getAsBoolean() ? CROWDED_SAMPLE_GAP : DELAY_SAMPLE_GAP;
    long dueAt = loop.nanos() + gap.toNanos();
    loop.schedule(
        gap,
        () -> {
          delays.record(loop.nanos() - dueAt, TimeUnit.NANOSECONDS);
          keepTimingDelay(loop, delays);
        });
  }

  private int isIn(Condition condition) {
    return participant.condition() == condition ? 1 : 0;
  }

  /** A node's copies add to the same counters and timers, but each needs gauges of its own. */
  private void gauge(String name, Supplier<Number> value) {
    String shard = String.valueOf(participant.identity().shard());
    gauges.add(Gauge.builder(name, value).tag("shard", shard).register(metrics));
  }
}
