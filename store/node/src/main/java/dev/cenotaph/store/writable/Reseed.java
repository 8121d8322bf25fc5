package dev.cenotaph.store.writable;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.Room;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DiskRoom;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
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
 * given up until the whole backup has arrived, and the primary still asks for it. It also fetches
 * the backup for a {@link Mending}.
 */
final class Reseed implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Reseed.class);

  /** Each attempt costs the primary a backup. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  /** By then the primary's rows may have shrunk. */
  private static final long LACK_LASTS_NANOS = Duration.ofMinutes(5).toNanos();

  /** A primary repeats its greeting ten times a second. */
  private static final long REQUEST_LASTS_NANOS = Duration.ofSeconds(2).toNanos();

  /** {@code kept} is null if the log is to be replaced too. */
  private record Request(String primary, Lineage lineage, @Nullable KeptLog kept, long atNanos) {
    boolean stands() {
      return System.nanoTime() - atNanos < REQUEST_LASTS_NANOS;
    }
  }

  /** A log that stays, and the offset that the backup must reach. */
  private record KeptLog(WriteLog log, long needed) {}

  /** A backup that is ready to be swapped in, and the lineage that it belongs to. */
  record Seed(Lineage lineage, boolean keepsLog) {}

  private record Fetch(String primary, ManagedChannel channel) {}

  private final CopyContext context;
  private final Fencing fencing;
  private final ThreadLoop loop = new ThreadLoop("seed");
  private final AtomicBoolean busy = new AtomicBoolean();

  /** The copies that have given way for their damage. On the loop. */
  private final Set<String> damaged = new HashSet<>();

  private Room.@Nullable Lack lack;
  private long lackNanos;

  private volatile @Nullable Request request;
  private volatile @Nullable Fetch fetching;
  private volatile @Nullable Request failed;
  private volatile @Nullable String refusal;
  private volatile @Nullable Request fetched;
  private volatile boolean closed;

  Reseed(CopyContext context, Fencing fencing) {
    this.context = context;
    this.fencing = fencing;
  }

  /** Any thread may call. */
  void request(String primary, Lineage lineage) {
    request(new Request(primary, lineage, null, System.nanoTime()));
  }

  /**
   * Asks for sound rows that reach an offset, and that this log continues. A rebuild comes first.
   */
  synchronized void requestRows(String primary, WriteLog log, long needed) {
    if (!isToBeRebuilt()) {
      request(new Request(primary, log.lineage(), new KeptLog(log, needed), System.nanoTime()));
    }
  }

  private synchronized void request(Request now) {
    request = now;
    Request last = failed;
    boolean tooSoon =
        last != null
            && last.primary().equals(now.primary())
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

  /** Whether a backup is on its way that replaces the log too. */
  boolean isRebuilding() {
    Request last = request;
    return underWay() && last != null && last.kept() == null;
  }

  private boolean isToBeRebuilt() {
    Request last = request;
    return last != null && last.kept() == null && last.stands();
  }

  /** Why it has got no backup, if it still needs one and a primary's rows were damaged. */
  @Nullable String refusal() {
    return isToBeRebuilt() ? refusal : null;
  }

  private void fetch(Request wanted) {
    String primary = wanted.primary();
    try {
      Path full = context.room().full(context.layout());
      if (full != null) {
        refusal = "It must be rebuilt, but the disk of " + full + " is nearly full";
        throw new IOException(refusal);
      }
      // Each attempt costs the primary a backup, so a lack is first looked at again here.
      if (lack != null
          && loop.nanos() - lackNanos < LACK_LASTS_NANOS
          && lack.standsIn(DiskRoom.forWorkIn(context.layout().data()))) {
        throw lack;
      }
      KeptLog kept = wanted.kept();
      if (kept != null) {
        // Damaged rows would be fetched in vain, again and again.
        new OtherCopies(context).backUp(primary, kept.needed());
      }
      LOG.info("Rebuilding shard {} from a backup of {}", context.identity().shard(), primary);
      fetching = new Fetch(primary, context.dial(primary));
      if (closed) {
        keepOnlyFrom(null);
      }
      Position nothing =
          Position.newBuilder()
              .setShard(context.identity().shard())
              .setThoughDamaged(damaged.size() > 1)
              .addAllDamaged(damaged)
              .build();
      FolderTransfer.seed(
          fetching.channel(), nothing, context.data(), fencing, () -> refusal = null);
      StoreKind kind = context.identity().store().kind();
      context.data().requireIncomingOpens(kind);
      String damage = kept == null ? null : context.data().dropIncomingIfDamaged(kind);
      if (damage != null) {
        throw new IOException("Its backup is damaged too: " + damage);
      }
      refusal = null;
      fetched = wanted;
    } catch (IOException | StatusRuntimeException e) {
      LOG.warn("Cannot fetch a backup from {}: {}", primary, e.toString());
      if (wanted.kept() == null && Status.fromThrowable(e).getCode() == Status.Code.DATA_LOSS) {
        damaged.add(primary);
        refusal = primary + " sends it no backup. " + Status.fromThrowable(e).getDescription();
      }
      if (e instanceof Room.Lack found && !found.equals(lack)) {
        noteLack(found);
      }
      failed = new Request(primary, wanted.lineage(), wanted.kept(), System.nanoTime());
      busy.set(false);
    } finally {
      keepOnlyFrom(null);
    }
  }

  private void noteLack(Room.Lack found) {
    lack = found;
    lackNanos = loop.nanos();
    refusal = "It must be rebuilt. " + found.getMessage();
    context.damage().cannotMend(found.getMessage() + " in " + context.layout().data());
  }

  /** The backup, if it has arrived and is still wanted. On the upkeep thread. */
  @Nullable Seed ready() throws IOException {
    Request last = request;
    Request served = fetched;
    if (served == null || last == null) {
      return null;
    }
    LogMarker marker = context.data().incomingMarker();
    KeptLog kept = last.kept();
    boolean wanted = last.stands() && last.lineage().includesRecordsOf(marker);
    if (wanted && kept != null && kept.log().committedOffset() < marker.offset()) {
      return null;
    }
    fetched = null;
    boolean fits =
        kept == null
            || (served.kept() != null
                && marker.offset() >= Math.max(kept.needed(), kept.log().startOffset()));
    if (wanted && fits) {
      return new Seed(last.lineage(), kept != null);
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
