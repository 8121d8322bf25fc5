package dev.cenotaph.store.primary;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.copies.CopyLog;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a copy whose log the primary cannot continue, from a backup of the primary's. Nothing is
 * given up until the whole backup has arrived, and the primary still asks for it.
 */
final class Reseed implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Reseed.class);

  /** Each attempt costs the primary a backup. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  /** A primary repeats its greeting ten times a second. */
  private static final long REQUEST_LASTS_NANOS = Duration.ofSeconds(2).toNanos();

  private record Request(String primary, Lineage lineage, long atNanos) {}

  private final CopyContext context;
  private final ThreadLoop loop = new ThreadLoop("seed");
  private final AtomicBoolean busy = new AtomicBoolean();
  private volatile @Nullable Request request;
  private volatile @Nullable ManagedChannel channel;
  private volatile boolean fetched;
  private volatile boolean closed;

  Reseed(CopyContext context) {
    this.context = context;
  }

  /** Any thread may call. */
  void request(String primary, Lineage lineage) {
    Request before = request;
    request = new Request(primary, lineage, System.nanoTime());
    ManagedChannel fetching = channel;
    if (busy.compareAndSet(false, true)) {
      loop.execute(() -> fetch(primary));
    } else if (fetching != null && before != null && !before.primary().equals(primary)) {
      // The node that was sending may be frozen.
      fetching.shutdownNow();
    }
  }

  boolean underWay() {
    return busy.get();
  }

  private void fetch(String primary) {
    LOG.info("Rebuilding shard {} from a backup of {}", context.identity().shard(), primary);
    try {
      NodeSpec node =
          context.peers().node(primary).orElseThrow(() -> new IOException("It has no address"));
      fetchOver(Channels.peer(context.config(), node.rpc()));
      fetched = true;
    } catch (IOException | StatusRuntimeException e) {
      LOG.warn("Cannot fetch a backup from {}: {}", primary, e.toString());
      loop.schedule(RETRY, () -> busy.set(false));
    }
  }

  private void fetchOver(ManagedChannel opened) throws IOException {
    channel = opened;
    try {
      if (closed) {
        opened.shutdownNow();
      }
      Path root = context.data().prepare();
      Position nothing = Position.newBuilder().setShard(context.identity().shard()).build();
      for (var pieces = ReplicationGrpc.newBlockingStub(opened).seed(nothing); pieces.hasNext(); ) {
        FolderTransfer.receive(root, pieces.next());
      }
    } catch (IOException | StatusRuntimeException e) {
      // No sweep or purge would reach the rows of half a backup.
      context.data().tidy();
      throw e;
    } finally {
      channel = null;
      opened.shutdownNow();
    }
  }

  /**
   * The primary's lineage, if a backup of it is ready to be swapped in and is still wanted. On the
   * upkeep thread.
   */
  @Nullable Lineage ready() throws IOException {
    Request last = request;
    if (!fetched || last == null) {
      return null;
    }
    fetched = false;
    if (System.nanoTime() - last.atNanos() < REQUEST_LASTS_NANOS
        && last.lineage().includesRecordsOf(context.data().incomingMarker())) {
      return last.lineage();
    }
    context.data().tidy();
    busy.set(false);
    return null;
  }

  /**
   * Once the data and the log are closed. The old log goes first and the new one comes last, so a
   * crash on the way leaves a copy with no log, which counts for nothing and seeds again.
   */
  static void swapIn(CopyContext context, Lineage primary, CopyLog old) throws IOException {
    LogMarker own = context.data().marker();
    if (!primary.includesRecordsOf(own)) {
      try (JournaledEngine engine = context.openEngine()) {
        Path aside = context.backups().takeAside(engine, own).folder();
        LOG.warn("This copy held rows that its primary does not. They are kept in {}", aside);
      }
    }
    Folders.retire(context.layout().writes());
    context.backups().setAside(backup -> !primary.includesRecordsOf(backup.marker()));
    // The new log does not reach back to the rest.
    context.backups().drop(context.backups().restorable());
    context.data().swapIn();
    long end = context.data().marker().offset();
    Lineage lineage = primary.until(end);
    try (JournaledEngine engine = context.openEngine()) {
      var start = new LogMarker(lineage.newest().epochId(), end);
      engine.checkpoint(start);
      context.backups().take(engine, start);
    }
    WriteLog.createAtEndOf(
        lineage, context.layout().writeLog(), old.idAfterSeed(primary, end), new SecureRandom());
  }

  @Override
  public void close() {
    closed = true;
    ManagedChannel fetching = channel;
    if (fetching != null) {
      fetching.shutdownNow();
    }
    loop.close();
  }
}
