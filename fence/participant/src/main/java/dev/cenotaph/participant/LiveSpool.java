package dev.cenotaph.participant;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.audit.Spool;
import dev.cenotaph.participant.audit.SpoolForwarder;
import dev.cenotaph.participant.audit.SpoolShipper;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.gate.ReplayEvents;
import dev.cenotaph.participant.rpc.GrpcAuthorityLink;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.RefusalBatch;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A node's audit spool, with a thread and connections of its own. It outlives the participants that
 * share it, because an operator's repair must be audited while the node has no participant. It
 * connects to the authority only once it has something to ship.
 */
public final class LiveSpool implements AutoCloseable {
  /**
   * The spool takes operators' actions after it has stopped taking writes, since a backup is wanted
   * most in an outage.
   */
  private static final long MAX_BYTES = 2 * Settings.DEFAULT.spoolBytes();

  /**
   * How long an action waits to reach the audit log. After that it goes ahead, since it is safe in
   * the spool.
   */
  private static final long PATIENCE_S = 3;

  private final Spool spool;
  private final ThreadLoop loop;
  private final GrpcAuthorityLink link;
  private final SpoolShipper shipper;

  /** Opens the spool, and starts to ship whatever an earlier process or a restore left in it. */
  public LiveSpool(NodeConfig config, Path folder, MeterRegistry metrics) {
    spool = open(config, folder);
    NetworkThread thread = new NetworkThread("audit-spool");
    loop = new ThreadLoop(thread.executor());
    link = new GrpcAuthorityLink(config, thread, metrics);
    var calls = new AuthorityCalls(loop, link, 0);
    shipper = new SpoolShipper(spool, new Worker(loop, loop), link, calls);
    shipper.ship();
  }

  /**
   * From now on a refusal also goes to a peer's spool, if one can be reached. Running the result
   * says that there may be new peers.
   */
  public Runnable forwardTo(SpoolPeers peers) {
    var forwarder = new SpoolForwarder(spool, loop, peers);
    loop.execute(() -> shipper.forwardWith(forwarder));
    Runnable forward = () -> loop.execute(forwarder::forward);
    forward.run();
    return forward;
  }

  /** Has the spool follow the member list of these grants. */
  public void keepCurrent(Grants grants) {
    link.keepCurrent(grants);
  }

  /** The other half is kept for this node's own refusals, since it takes no writes without room. */
  public boolean hasRoomForPeers() {
    return shipper.bytes() < Settings.DEFAULT.spoolBytes() / 2;
  }

  public boolean isEmpty() {
    return shipper.bytes() == 0;
  }

  /** Saves a peer's refusals, and ships them under its name. */
  public CompletableFuture<Void> keep(List<RefusalBatch> batches) {
    return CompletableFuture.runAsync(
        () -> {
          batches.forEach(batch -> spool.keep(batch.toBuilder().clearAnsweredAgain().build()));
          shipper.ship();
        },
        loop);
  }

  /** An action that an operator asks for now. */
  public static NodeAction action(NodeAction.Kind kind, String by) {
    return NodeAction.newBuilder()
        .setId(UUID.randomUUID().toString())
        .setKind(kind)
        .setBy(by)
        .setAtMs(System.currentTimeMillis())
        .build();
  }

  /** Saves an action in a spool that is not open. The caller holds the node's lock. */
  public static void leave(NodeConfig config, Path folder, NodeAction action) {
    leave(config, folder, batchOf(action));
  }

  /** The same for the log records that a replay leaves out, a batch at a time. */
  public static Consumer<List<Claim>> leavingReplayRefusals(
      NodeConfig config, Path folder, FenceLog fences) {
    ReplayEvents events = new ReplayEvents(fences, new SecureRandom().nextLong());
    return leftOut -> leave(config, folder, events.of(leftOut, System.currentTimeMillis()));
  }

  private static void leave(NodeConfig config, Path folder, RefusalBatch events) {
    try (Spool stopped = open(config, folder)) {
      stopped.add(events);
    }
  }

  /** As {@link #leave}, for a saved action that can no longer be read. */
  public static void leaveDamaged(NodeConfig config, Path folder, byte[] damaged) {
    try (Spool stopped = open(config, folder)) {
      stopped.add(stopped.reportOf(damaged));
    }
  }

  /**
   * Makes an action durable, and waits a little for the audit log to take it. Returns false if the
   * spool is full. Then, or if it throws, the action must not be taken.
   */
  public boolean record(NodeAction action) throws IOException {
    if (shipper.bytes() >= MAX_BYTES) {
      return false;
    }
    CompletableFuture<CompletableFuture<Void>> saved = new CompletableFuture<>();
    shipper.save(
        batchOf(action),
        loop,
        () -> saved.complete(shipper.emptied().copy()),
        saved::completeExceptionally);
    try {
      // The save has no deadline, which a pause of the process would use up.
      saved.get().completeOnTimeout(null, PATIENCE_S, TimeUnit.SECONDS).get();
      return true;
    } catch (ExecutionException e) {
      throw new IOException("Cannot write to the audit spool", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while auditing an action", e);
    }
  }

  SpoolShipper shipper() {
    return shipper;
  }

  @Override
  public void close() {
    link.close();
    loop.close();
    spool.close();
  }

  /** The copy whose shard has the node's number. The node need not hold it. */
  static Identity home(NodeConfig config) {
    NodeSpec self = config.self();
    StoreSpec store = config.cluster().store(requireNonNull(self.store(), "Not a store node"));
    return new Identity(config.cluster().id(), store, self.shard(), self.identity());
  }

  private static Spool open(NodeConfig config, Path folder) {
    // The spool uses only the names of the node and its store, which all its copies share.
    return new Spool(new FolderDisk(folder), home(config), System::currentTimeMillis);
  }

  private static RefusalBatch batchOf(NodeAction action) {
    return RefusalBatch.newBuilder().addActions(action).build();
  }
}
