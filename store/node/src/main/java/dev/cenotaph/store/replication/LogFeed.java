package dev.cenotaph.store.replication;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.LogTrimmedException;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.ReplicationException.Kind;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sends one replica the committed log, as it lies in the files. It polls, so the write path does
 * nothing for replicas, and a slow one holds no more than one batch in memory here.
 */
public final class LogFeed {
  private static final Duration POLL = Duration.ofMillis(25);

  /** Each piece costs the replica a sync and a barrier, so a busy log is sent in large steps. */
  private static final Duration STEP = Duration.ofMillis(150);

  private static final int POLLS_PER_HEARTBEAT = 20;

  private final FeedSource primary;
  private final LogMarker from;
  private final Loop loop;
  private final FeedStream out;
  private @Nullable Sender sender;
  private boolean awaitingRoom;

  /** The loop reads the disk, so it should be this feed's own. */
  public LogFeed(FeedSource primary, LogMarker from, Loop loop, FeedStream out) {
    this.primary = primary;
    this.from = from;
    this.loop = loop;
    this.out = out;
  }

  public void start() {
    loop.execute(this::step);
  }

  /** Says that the stream has room, or is cancelled. Any thread may call. */
  public void wake() {
    loop.execute(
        () -> {
          if (awaitingRoom) {
            awaitingRoom = false;
            step();
          }
        });
  }

  /**
   * Whether a replica at this position can seed itself from the newest backup. If it cannot, the
   * primary takes another first.
   *
   * @throws ReplicationException if seeding would destroy records that only the replica holds
   */
  public static boolean canSeed(WriteLog log, LogMarker from, Optional<Snapshot> newest)
      throws ReplicationException {
    if (log.fit(from) == WriteLog.Fit.DIVERGED) {
      throw diverged();
    }
    return newest
        .map(Snapshot::marker)
        .filter(at -> at.offset() > from.offset() && log.fit(at) == WriteLog.Fit.FOLLOWS)
        .isPresent();
  }

  private void step() {
    try {
      WriteLog log = primary.forReplicas();
      if (out.isCancelled()) {
        end(new ReplicationException(Kind.AWAY, "The replica has gone"));
      } else if (sender == null) {
        sender = greet(log);
        loop.execute(this::step);
      } else if (sender.epochId != log.epochId()) {
        end(new ReplicationException(Kind.AWAY, "The primary has begun another epoch"));
      } else if (!out.isReady()) {
        awaitingRoom = true;
      } else if (sender.sendNext()) {
        loop.execute(this::step);
      } else {
        loop.schedule(sender.busy ? STEP : POLL, this::step);
      }
    } catch (ReplicationException e) {
      end(e);
    } catch (LogTrimmedException e) {
      end(new ReplicationException(Kind.NEEDS_SEED, String.valueOf(e.getMessage())));
    } catch (LogDamagedException e) {
      LoggerFactory.getLogger(LogFeed.class).error("{}. Take a backup now.", e.getMessage());
      end(new ReplicationException(Kind.NEEDS_SEED, "The primary's log is damaged"));
    } catch (IOException | UncheckedIOException e) {
      end(new ReplicationException(Kind.AWAY, e.toString()));
    }
  }

  private Sender greet(WriteLog log) throws ReplicationException {
    switch (log.fit(from)) {
      case TOO_OLD ->
          throw new ReplicationException(
              Kind.NEEDS_SEED, "The log starts after offset " + log.startOffset());
      case DIVERGED -> throw diverged();
      case FOLLOWS -> out.send(piece(log).addAllLineage(log.lineage().toMessages()).build());
    }
    return new Sender(log);
  }

  private void end(ReplicationException why) {
    try {
      if (sender != null) {
        sender.reader.close();
      }
    } finally {
      out.end(why);
    }
  }

  private static LogPiece.Builder piece(WriteLog log) {
    return LogPiece.newBuilder().setEpochId(log.epochId()).setDurableOffset(log.committedOffset());
  }

  private static ReplicationException diverged() {
    return new ReplicationException(
        Kind.DIVERGED, "The replica holds records that its primary's log does not");
  }

  /** Reads a batch of frames, sends their side files, and then sends the frames. */
  private final class Sender {
    private final WriteLog log;
    private final long epochId;
    private final ValueFiles files;
    private final LogReader reader;
    private final Queue<Long> unsentValues = new ArrayDeque<>();
    private List<Frame> frames = List.of();
    private long valueBytesSent;
    private long purgesBefore;
    private long idlePolls;
    private boolean busy;

    Sender(WriteLog log) {
      this.log = log;
      epochId = log.epochId();
      files = log.valueFiles();
      reader = log.readCommittedAfter(from.offset());
    }

    /** Sends at most one piece, and says whether more is waiting. */
    boolean sendNext() throws IOException {
      if (frames.isEmpty()) {
        purgesBefore = files.purges();
        frames = reader.read();
        frames.forEach(frame -> unsentValues.addAll(files.offsetsIn(frame)));
      }
      if (!unsentValues.isEmpty()) {
        sendValue(unsentValues.element());
        return true;
      }
      busy = !frames.isEmpty();
      if (busy || idlePolls++ % POLLS_PER_HEARTBEAT == 0) {
        sendFrames();
      }
      return reader.behind();
    }

    private void sendValue(long offset) throws IOException {
      ByteString bytes = files.piece(offset, valueBytesSent);
      out.send(piece(log).setValueOffset(offset).setValue(bytes).build());
      valueBytesSent += bytes.size();
      if (bytes.size() < ValueFiles.PIECE_BYTES) {
        unsentValues.remove();
        valueBytesSent = 0;
      }
    }

    private void sendFrames() throws ReplicationException {
      if (!frames.isEmpty() && files.purges() != purgesBefore) {
        // A replica would take a missing side file for damage, and reseed. This way it asks again.
        throw new ReplicationException(Kind.AWAY, "The log was purged meanwhile");
      }
      LogPiece.Builder message = piece(log);
      for (Frame frame : frames) {
        message.addFrames(frame.toMessage());
      }
      out.send(message.build());
      frames = List.of();
    }
  }
}
