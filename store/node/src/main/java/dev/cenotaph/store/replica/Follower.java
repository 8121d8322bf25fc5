package dev.cenotaph.store.replica;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.Replayer;
import dev.cenotaph.store.data.StoreIncarnation;
import dev.cenotaph.store.data.ValueFolder;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.v1.BackupPiece;
import dev.cenotaph.store.v1.LogFrame;
import dev.cenotaph.store.v1.LogPiece;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's session and the thread that feeds it from the primary. It reads no faster than the
 * engine applies, and opens the session once it has all that the primary had when they connected.
 * If the log no longer reaches back far enough, it fetches a backup and ends.
 */
final class Follower implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration SLOW_RETRY = Duration.ofSeconds(5);

  /** The primary sends something twice a second. */
  private static final Duration TOO_SILENT = Duration.ofSeconds(5);

  /** These say that the primary is away, and nothing about the replica. */
  private static final Set<Status.Code> PRIMARY_AWAY =
      Set.of(
          Status.Code.UNAVAILABLE,
          Status.Code.DATA_LOSS,
          Status.Code.ABORTED,
          Status.Code.CANCELLED,
          Status.Code.INTERNAL,
          Status.Code.UNKNOWN);

  private static final String DIVERGED =
      "It holds records that its primary's log does not, and keeps them. Read from it what you need,"
          + " or repair the primary from it; \"cenotaph accept-loss\" on this node gives them up";

  private final Parts parts;
  private final StoreIncarnation session;
  private final ValueFiles files;
  private final ManagedChannel channel;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Lag lag = new Lag();
  private final Thread thread = new Thread(this::run, "follower");
  private volatile boolean seeded;
  private volatile boolean givenUp;
  private volatile @Nullable String obstacle;
  private volatile long heardNanos = System.nanoTime();
  private volatile @Nullable String trouble = "It has not reached its primary yet";

  Follower(Parts parts) throws IOException {
    this.parts = parts;
    Path received = parts.layout().log().resolve("received");
    files = new ValueFiles(new FolderDisk(received), new ValueFolder(received));
    session = new StoreIncarnation(parts, new ReceivedTrail(files, parts.data()));
    String store = Objects.requireNonNull(parts.identity().store().primary());
    var primary = parts.config().cluster().nodesOf(store).get(parts.identity().shard());
    channel = Channels.peer(parts.config(), primary.rpc());
    thread.setDaemon(true);
    thread.start();
  }

  StoreIncarnation session() {
    return session;
  }

  Lag lag() {
    return lag;
  }

  @Nullable String trouble() {
    return trouble == null && silence().compareTo(TOO_SILENT) > 0
        ? "It has read nothing from its primary for " + silence().toSeconds() + " s"
        : trouble;
  }

  /** Why the replica could not follow when its primary last served, or null if it could. */
  @Nullable String obstacle() {
    return obstacle;
  }

  boolean diverged() {
    return DIVERGED.equals(obstacle);
  }

  /** Has the replica seed itself, whatever it holds. */
  void giveUpData() {
    givenUp = true;
  }

  /** Whether a backup has been fetched, and waits to be swapped in. */
  boolean seeded() {
    return seeded;
  }

  /** For how long the primary has sent nothing. */
  Duration silence() {
    return Duration.ofNanos(System.nanoTime() - heardNanos);
  }

  /** Removes the side files that the engine has taken in. */
  void tidy() throws IOException {
    files.deleteThrough(session.applier().offset());
  }

  private void run() {
    Duration pause = Duration.ZERO;
    while (!Uninterruptibles.awaitUninterruptibly(closed, pause)) {
      pause = RETRY;
      // Leaving the context ends whichever call is still open.
      try (Context.CancellableContext calls = Context.current().withCancellation()) {
        Context outer = calls.attach();
        try {
          // A fetch that failed has left rows that no sweep or purge reaches.
          parts.data().tidy();
          channel.resetConnectBackoff();
          if (givenUp || !follow()) {
            // Each attempt may cost the primary a backup.
            pause = SLOW_RETRY;
            fetchBackup();
            seeded = true;
            return;
          }
        } finally {
          calls.detach(outer);
        }
      } catch (StatusRuntimeException e) {
        report(e.getStatus());
      } catch (IOException | UncheckedIOException e) {
        reportObstacle(e.toString());
        pause = SLOW_RETRY;
      } catch (CancellationException e) {
        return;
      }
    }
  }

  private void report(Status status) {
    String why = status.getCode() + ": " + status.getDescription();
    if (status.getCode() == Status.Code.DATA_LOSS) {
      // The rows were given up for a copy that is now lost itself.
      givenUp = false;
    }
    if (PRIMARY_AWAY.contains(status.getCode())) {
      report(why);
    } else {
      reportObstacle(status.getCode() == Status.Code.FAILED_PRECONDITION ? DIVERGED : why);
    }
  }

  private void reportObstacle(String why) {
    obstacle = why;
    report(why);
  }

  private void report(String why) {
    if (!why.equals(trouble) && !channel.isShutdown()) {
      LOG.warn("Not following the primary. {}", why);
    }
    trouble = why;
  }

  /** Returns when the stream ends: false if the replica needs a backup to go on. */
  private boolean follow() throws IOException {
    Replayer replayer = session.replayer();
    files.deleteAfter(replayer.offset());
    long target = -1;
    try {
      Iterator<LogPiece> pieces = ReplicationGrpc.newBlockingStub(channel).follow(position());
      while (pieces.hasNext()) {
        LogPiece piece = pieces.next();
        heardNanos = System.nanoTime();
        if (target < 0) {
          LOG.info("Following the primary from offset {}", replayer.offset());
          parts.data().keep(Lineage.from(piece.getLineageList()));
          session.follow(piece.getEpochId());
          target = piece.getDurableOffset();
        }
        receive(piece);
        trouble = null;
        // An empty piece shows nothing about a replica that fails at its next record.
        if (piece.getFramesCount() > 0 || replayer.offset() >= piece.getDurableOffset()) {
          obstacle = null;
        }
        if (replayer.offset() >= target) {
          replayer.applied().thenRun(session::open);
          target = Long.MAX_VALUE;
        }
      }
      return true;
    } catch (LogDamagedException e) {
      reportObstacle("A value from the primary's log is damaged. Seeding from a backup");
      return false;
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.DATA_LOSS) {
        report(e.getStatus());
        new Donor(parts, session, channel).offer();
        return true;
      }
      if (e.getStatus().getCode() != Status.Code.OUT_OF_RANGE) {
        throw e;
      }
      reportObstacle(e.getStatus().getDescription() + ". Seeding from a backup");
      return false;
    }
  }

  private void receive(LogPiece piece) throws IOException {
    lag.heard(piece.getDurableOffset());
    if (piece.getValueOffset() != 0) {
      files.receive(piece.getValueOffset(), piece.getValue());
    }
    if (piece.getFramesCount() > 0) {
      session
          .replayer()
          .replay(piece.getFramesList().stream().map(Follower::frame).toList(), files);
    }
  }

  private static Frame frame(LogFrame sent) {
    return new Frame(sent.getAfter(), sent.getLast(), sent.getFencePosition(), sent.getRecords());
  }

  private void fetchBackup() throws IOException {
    Path root = parts.data().prepare();
    Iterator<BackupPiece> pieces = ReplicationGrpc.newBlockingStub(channel).seed(position());
    while (pieces.hasNext()) {
      BackupPiece piece = pieces.next();
      heardNanos = System.nanoTime();
      FolderTransfer.receive(root, piece);
    }
  }

  private Position position() {
    return position(
        givenUp ? LogMarker.NONE : new LogMarker(session.epochId(), session.replayer().offset()));
  }

  static Position position(LogMarker marker) {
    return Position.newBuilder().setEpochId(marker.logId()).setOffset(marker.offset()).build();
  }

  @Override
  public void close() throws IOException {
    channel.shutdownNow();
    closed.countDown();
    session.replayer().cancel();
    Uninterruptibles.joinUninterruptibly(thread);
    session.close();
  }
}
