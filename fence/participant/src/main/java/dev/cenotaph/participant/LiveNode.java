package dev.cenotaph.participant;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.rpc.GrpcAuthorityLink;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.rpc.NetworkThread;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.function.IntSupplier;

/**
 * The {@link NodeParts} of a node with several copies, on real threads, files and connections,
 * which it owns. Close it after the copies.
 */
public final class LiveNode implements AutoCloseable {
  /**
   * @param level gives the cluster's feature level, as far as the node knows
   */
  public record Setting(
      NodeConfig config, Grants grants, IntSupplier level, MeterRegistry metrics) {}

  private final Setting setting;
  private final LiveSpool spool;
  private final ThreadLoop loop;
  private final ThreadLoop saver = new ThreadLoop("witness");
  private final GrpcAuthorityLink link;
  private final NodeParts parts;

  /** The spool stays the caller's to close. */
  public LiveNode(Setting setting, LiveSpool spool, Path spoolFolder) {
    this.setting = setting;
    this.spool = spool;
    NetworkThread thread = NetworkThread.shared(setting.config.self().shard());
    loop = ThreadLoop.sharing(thread.executor());
    link = new GrpcAuthorityLink(setting.config, thread, setting.metrics);
    link.keepCurrent(setting.grants);
    parts =
        new NodeParts(
            new Witness(
                new Worker(saver, loop),
                new FolderDisk(spoolFolder),
                link,
                () -> setting.level.getAsInt() >= Levels.OF_0_6));
  }

  /** Starts an incarnation of one of the node's copies. */
  public LiveParticipant start(Identity copy, LiveParticipant.Store store) {
    var live = new LiveParticipant(setting.config, copy, store, setting.metrics, spool, parts);
    live.keepCurrent(setting.grants);
    return live;
  }

  @Override
  public void close() {
    loop.close();
    link.close();
    saver.close();
  }
}
