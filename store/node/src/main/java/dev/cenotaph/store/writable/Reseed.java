package dev.cenotaph.store.writable;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.v1.Position;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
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

  private record Fetch(String primary, ManagedChannel channel) {}

  private final CopyContext context;
  private final Fencing fencing;
  private final ThreadLoop loop = new ThreadLoop("seed");
  private final AtomicBoolean busy = new AtomicBoolean();

  /** The copies that have given way for their damage. On the loop. */
  private final Set<String> damaged = new HashSet<>();

  private volatile @Nullable Request request;
  private volatile @Nullable Fetch fetching;
  private volatile @Nullable Request failed;
  private volatile @Nullable String refusal;
  private volatile boolean fetched;
  private volatile boolean closed;

  Reseed(CopyContext context, Fencing fencing) {
    this.context = context;
    this.fencing = fencing;
  }

  /** Any thread may call. */
  void request(String primary, Lineage lineage) {
    Request now = new Request(primary, lineage, System.nanoTime());
    request = now;
    Request last = failed;
    boolean tooSoon =
        last != null
            && last.primary().equals(primary)
            && now.atNanos() - last.atNanos() < RETRY.toNanos();
    if (!tooSoon && busy.compareAndSet(false, true)) {
      loop.execute(() -> fetch(now));
    }
  }

  /** Ends a fetch from any other node than this, since the one that sends may be frozen. */
  void keepOnlyFrom(@Nullable String primary) {
    Fetch now = fetching;
    if (now != null && !now.primary().equals(primary)) {
      now.channel().shutdownNow();
    }
  }

  boolean underWay() {
    return busy.get();
  }

  /** Why it has got no backup, if it still needs one and a primary's rows were damaged. */
  @Nullable String refusal() {
    Request last = request;
    return last != null && System.nanoTime() - last.atNanos() < REQUEST_LASTS_NANOS
        ? refusal
        : null;
  }

  private void fetch(Request wanted) {
    String primary = wanted.primary();
    try {
      Path full = context.room().full(context.identity().shard(), context.layout());
      if (full != null) {
        refusal = "It must be rebuilt, but the disk of " + full + " is nearly full";
        throw new IOException(refusal);
      }
      LOG.info("Rebuilding shard {} from a backup of {}", context.identity().shard(), primary);
      NodeSpec node =
          context.peers().node(primary).orElseThrow(() -> new IOException("It has no address"));
      fetching = new Fetch(primary, Channels.peer(context.config(), node.rpc()));
      if (closed) {
        keepOnlyFrom(null);
      }
      Position nothing =
          Position.newBuilder()
              .setShard(context.identity().shard())
              .setThoughDamaged(damaged.size() > 1)
              .addAllDamaged(damaged)
              .build();
      FolderTransfer.fetch(
          fetching.channel(), nothing, context.data(), fencing, () -> refusal = null);
      context.data().requireIncomingOpens(context.identity().store().kind());
      refusal = null;
      fetched = true;
    } catch (IOException | StatusRuntimeException e) {
      LOG.warn("Cannot fetch a backup from {}: {}", primary, e.toString());
      if (Status.fromThrowable(e).getCode() == Status.Code.DATA_LOSS) {
        damaged.add(primary);
        refusal = primary + " sends it no backup. " + Status.fromThrowable(e).getDescription();
      }
      failed = new Request(primary, wanted.lineage(), System.nanoTime());
      busy.set(false);
    } finally {
      keepOnlyFrom(null);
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

  @Override
  public void close() {
    closed = true;
    keepOnlyFrom(null);
    loop.close();
  }
}
