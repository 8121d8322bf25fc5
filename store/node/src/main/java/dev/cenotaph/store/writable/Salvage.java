package dev.cenotaph.store.writable;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.RollForward;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.BackupPiece;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Carries the rows of a copy that cannot take its shard over to a repair on another node. That is a
 * copy which has left the shard, or either end of an only copy's move. The authority may have
 * disowned it, so that it cannot apply its own log. The repair does that.
 */
final class Salvage {
  private static final String LOG = "salvaged-log";

  private Salvage() {}

  static void send(WritableCopy copy, Consumer<BackupPiece> out) throws IOException {
    CopyContext context = copy.context();
    CopyIncarnation own = copy.current();
    Backup best =
        Holding.furthest(own.holding().withBackups(context).stream()).orElseThrow().backup();
    if (best != null) {
      FolderTransfer.send(best.data(), out);
      return;
    }
    if (own.reseed().underWay()) {
      throw new IOException("It is being rebuilt");
    }
    try {
      Path rows = context.data().prepare();
      own.store().snapshot(rows, own.store().applied());
      FolderTransfer.send(rows, out);
    } finally {
      context.data().tidy();
    }
    if (own.holding().reaches().offset() > 0 && own.hasReadableLog()) {
      FolderTransfer.send(
          context.layout().writes(),
          piece -> out.accept(piece.toBuilder().setPath(LOG + "/" + piece.getPath()).build()));
    }
  }

  /** Blocks until the folder holds the other copy's rows, rolled forward. */
  static void fetch(CopyContext context, String node, Path folder, Fencing fences)
      throws IOException {
    NodeSpec source =
        context.peers().node(node).orElseThrow(() -> new IOException("It has no address"));
    ManagedChannel channel = Channels.peer(context.config(), source.rpc());
    try {
      var receiver = new FolderTransfer.Receiver(folder);
      Position shard = Position.newBuilder().setShard(context.identity().shard()).build();
      for (var pieces = ReplicationGrpc.newBlockingStub(channel).salvage(shard);
          pieces.hasNext(); ) {
        receiver.receive(pieces.next());
      }
    } catch (StatusRuntimeException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      channel.shutdownNow();
    }
    if (Files.exists(folder.resolve(LOG))) {
      rollForward(
          context,
          folder,
          fences.heldTombstones().orElseThrow(() -> new IOException("This node lacks its fences")));
      FileTrees.delete(folder.resolve(LOG));
    }
  }

  private static void rollForward(CopyContext context, Path folder, Tombstones tombstones)
      throws IOException {
    try (JournaledEngine engine = context.openEngine(folder);
        WriteLog log = new WriteLog(Layout.logIn(folder.resolve(LOG)));
        LogReader reader = log.readAfter(engine.marker().offset())) {
      long end = RollForward.apply(engine, reader::read, log.valueFiles(), tombstones);
      if (end > engine.marker().offset()) {
        engine.checkpoint(new LogMarker(log.lineage().writerOf(end), end));
      }
    }
  }
}
