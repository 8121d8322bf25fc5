package dev.cenotaph.participant;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.barrier.FetchTurn;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.gate.GateMemory;
import dev.cenotaph.participant.rpc.GrpcAuthorityLink;
import dev.cenotaph.participant.rpc.SharedBarriers;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link NodeParts} of a node with several copies, on real threads, files and connections,
 * which it owns. Close it after the copies.
 */
public final class LiveNode implements AutoCloseable {
  /**
   * What the node's process brings.
   *
   * @param level gives the cluster's feature level, as far as the node knows
   */
  public record Setting(
      NodeConfig config, Grants grants, IntSupplier level, MeterRegistry metrics) {}

  /** With more copies, their idle work would be a large share of a core. */
  private static final int FEW_COPIES = 16;

  private final Setting setting;
  private final LiveSpool spool;
  private final ThreadLoop loop;
  private final ThreadLoop saver = new ThreadLoop("witness");
  private final GrpcAuthorityLink link;
  private final Witness witness;
  private final SharedBarriers barriers;
  private final OrderMemory orders;
  private final Disk spoolDisk;
  private final ThreadLoop memorySaver = new ThreadLoop("shard-memory");
  private final FetchTurn fetches = new FetchTurn();
  private final GateMemory memory = new GateMemory(Runtime.getRuntime().maxMemory() / 3 * 2);

  // Guarded by this. The fence log is open while any copy runs.
  private @Nullable FenceLog fences;
  private volatile int views;

  /** The spool stays the caller's to close. */
  public LiveNode(Setting setting, LiveSpool spool, Path spoolFolder) {
    this.setting = setting;
    this.spool = spool;
    NetworkThread thread = NetworkThread.shared(setting.config.self().shard());
    loop = ThreadLoop.sharing(thread.executor());
    link = new GrpcAuthorityLink(setting.config, thread, setting.metrics);
    link.keepCurrent(setting.grants);
    barriers =
        new SharedBarriers(
            loop,
            Channels.peers(setting.config, thread),
            setting.metrics,
            () -> views > 1 && setting.level.getAsInt() >= Levels.OF_0_6);

    spoolDisk = new FolderDisk(spoolFolder);
    orders = new OrderMemory(loop, LiveSpool.home(setting.config), spoolDisk, memorySaver);
    witness = new Witness(new Worker(saver, loop), spoolDisk, link);
    witness.speakFor(
        setting.config.cluster().id(), setting.config.name(), new SecureRandom().nextLong());
  }

  /** Starts an incarnation of one of the node's copies, which all name the same fence folder. */
  public LiveParticipant start(Identity copy, LiveParticipant.Store store) {
    // Up to 0.5.0 each copy kept the orders in a file of its own.
    orders.heard(OrderMemory.KIND.load(spoolDisk, copy));
    FenceLog view = viewFences(store.fenceFolder());
    var parts =
        new NodeParts(
            witness, view, fetches, memory, orders, memorySaver, () -> views > FEW_COPIES);
    var live =
        new LiveParticipant(
            setting.config,
            copy,
            store,
            setting.metrics,
            new LiveParticipant.Shared(spool.shipper(), parts, barriers));
    live.keepCurrent(setting.grants);
    return live;
  }

  private synchronized FenceLog viewFences(Path folder) {
    if (fences == null) {
      fences = new FenceLog(new FolderDisk(folder), setting.config.cluster().id());
    }
    views = views + 1;
    AtomicBoolean open = new AtomicBoolean(true);
    return fences.view(() -> closeView(open));
  }

  private synchronized void closeView(AtomicBoolean open) {
    views = open.getAndSet(false) ? views - 1 : views;
    if (views == 0 && fences != null) {
      fences.close();
      fences = null;
    }
  }

  @Override
  public void close() {
    loop.close();
    link.close();
    saver.close();
    memorySaver.close();
  }
}
