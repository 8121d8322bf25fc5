package dev.cenotaph.store.writable;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.FolderTransfer.Pieces;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.data.Layout;
import dev.cenotaph.store.data.RollForward;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogFolder;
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
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries the rows of a copy that cannot take its shard over to a repair on another node. That is a
 * copy which has left the shard, either end of an only copy's move, or a split's parent. The
 * authority may have disowned it, so that it cannot apply its own log. The repair does that.
 */
final class Salvage {
  private static final String LOG = "salvaged-log";

  private Salvage() {}

  /** Sends what the copy has offered, as far as the wanted offset at least. */
  static void send(WritableCopy copy, Position wanted, Consumer<BackupPiece> out)
      throws IOException {
    CopyContext context = copy.context();
    if (wanted.getOfLog()) {
      sendLog(context, out);
      return;
    }
    CopyIncarnation own = copy.current();
    Holding best = Holding.bestOf(copy, wanted);
    if (wanted.getHeir() != 0 && best.reaches().offset() == 0) {
      throw new IOException("It has no rows of shard " + wanted.getHeir());
    }
    if (best.backup() != null) {
      FolderTransfer.send(best.backup().data(), out);
      return;
    }
    if (own.reseed().underWay()) {
      throw new IOException("It is being rebuilt");
    }
    LogMarker applied = own.store().applied();
    try {
      Path rows = context.data().prepare();
      own.store().snapshot(rows, applied);
      FolderTransfer.send(rows, out);
    } finally {
      context.data().tidy();
    }
    if (applied.offset() < wanted.getOffset() && own.hasReadableLog()) {
      sendLog(context, out);
    }
  }

  private static void sendLog(CopyContext context, Consumer<BackupPiece> out) throws IOException {
    FolderTransfer.send(
        context.layout().writes(),
        piece -> out.accept(piece.toBuilder().setPath(LOG + "/" + piece.getPath()).build()));
  }

  /**
   * Blocks until another copy's log is in a new folder, whatever that copy's data holds.
   *
   * @throws IllegalStateException if it cannot be had
   */
  static LogFolder fetchLog(CopyContext context, String node, Path scratch, Fencing fences)
      throws IOException {
    var into = new DataFolder(scratch);
    try {
      transfer(
          context,
          node,
          Position.newBuilder().setShard(context.identity().shard()).setOfLog(true).build(),
          into,
          fences);
    } catch (StatusRuntimeException e) {
      throw new IllegalStateException(
          "Cannot fetch the log of " + node + ", so nothing has changed. " + e.getMessage(), e);
    }
    return Layout.logIn(into.incoming().resolve(LOG));
  }

  /** Blocks until the other copy's rows are rolled forward, and ready to be swapped in. */
  static void fetch(CopyContext context, Holding offer, Position.Builder shard, Fencing fences)
      throws IOException {
    Position wanted = shard.setOffset(offer.reaches().offset()).build();
    offer.fetchInto(context.data(), () -> receive(context, offer.node(), wanted, fences));
  }

  private static void transfer(
      CopyContext context, String node, Position wanted, DataFolder into, Fencing fences)
      throws IOException {
    ManagedChannel channel = context.dial(node);
    try {
      var pieces = Pieces.of(ReplicationGrpc.newBlockingStub(channel).salvage(wanted));
      FolderTransfer.fetch(pieces, into, fences, () -> {});
    } finally {
      channel.shutdownNow();
    }
  }

  private static void receive(CopyContext context, String node, Position wanted, Fencing fences)
      throws IOException {
    transfer(context, node, wanted, context.data(), fences);
    Path folder = context.data().incoming();
    if (Files.exists(folder.resolve(LOG))) {
      try (JournaledEngine engine = context.openEngine(folder);
          WriteLog log = new WriteLog(Layout.logIn(folder.resolve(LOG)));
          LogReader reader = log.readAfter(engine.marker().offset())) {
        rollForward(engine, log, reader::read, fences);
      }
      Folders.delete(folder.resolve(LOG));
    }
  }

  /** Applies some of the log's frames, as far as they are sound. */
  static void rollForward(
      JournaledEngine engine, WriteLog log, Io.Call<List<Frame>> frames, Fencing fences)
      throws IOException {
    long end = RollForward.by(fences).apply(engine, frames, log.valueFiles());
    if (end > engine.marker().offset()) {
      engine.checkpoint(new LogMarker(log.lineage().writerOf(end), end));
    }
  }
}
