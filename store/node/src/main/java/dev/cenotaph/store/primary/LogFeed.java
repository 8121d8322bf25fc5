package dev.cenotaph.store.primary;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.LogTrimmedException;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.LogFrame;
import dev.cenotaph.store.v1.LogPiece;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * Sends one replica the log, as it lies in the files. It polls, so the write path does nothing for
 * replicas, and a slow one holds no memory here.
 */
record LogFeed(PrimaryIncarnation term, WriteLog log, Outbound<LogPiece> out) {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final int POLLS_PER_HEARTBEAT = 20;

  void run(LogMarker from) throws IOException {
    switch (log.fit(from)) {
      case TOO_OLD -> throw reseed("The log starts after offset " + log.startOffset());
      case DIVERGED -> throw diverged();
      case FOLLOWS -> {}
    }
    out.send(piece().addAllLineage(log.lineage().toMessages()).build());
    try (LogReader reader = log.readAfter(from.offset())) {
      for (int idlePolls = 0; term.soundLog() != null; ) {
        long purges = log.valueFiles().purges();
        List<Frame> frames = reader.read();
        if (!frames.isEmpty() || idlePolls++ % POLLS_PER_HEARTBEAT == 0) {
          send(frames, purges);
        }
        if (!reader.behind()) {
          Uninterruptibles.sleepUninterruptibly(POLL);
        }
      }
    } catch (LogTrimmedException e) {
      throw reseed(String.valueOf(e.getMessage()));
    } catch (LogDamagedException e) {
      LoggerFactory.getLogger(LogFeed.class).error("{}. Take a backup now.", e.getMessage());
      throw reseed("The primary's log is damaged");
    }
  }

  private void send(List<Frame> frames, long purgesBefore) throws IOException {
    LogPiece.Builder message = piece();
    for (Frame frame : frames) {
      for (long offset : log.valueFiles().offsetsIn(frame)) {
        long from = 0;
        for (boolean more = true; more; from += ValueFiles.PIECE_BYTES) {
          ByteString bytes = log.valueFiles().piece(offset, from);
          out.send(piece().setValueOffset(offset).setValue(bytes).build());
          more = bytes.size() == ValueFiles.PIECE_BYTES;
        }
      }
      message.addFrames(
          LogFrame.newBuilder()
              .setAfter(frame.after())
              .setLast(frame.last())
              .setFencePosition(frame.fencePosition())
              .setRecords(frame.records()));
    }
    if (!frames.isEmpty() && log.valueFiles().purges() != purgesBefore) {
      // A replica would take a missing side file for damage, and reseed. This way it asks again.
      throw Status.ABORTED.withDescription("The log was purged meanwhile").asRuntimeException();
    }
    out.send(message.build());
  }

  private LogPiece.Builder piece() {
    return LogPiece.newBuilder().setEpochId(log.epochId()).setDurableOffset(log.durableOffset());
  }

  static RuntimeException diverged() {
    return Status.FAILED_PRECONDITION
        .withDescription("The replica holds records that its primary's log does not")
        .asRuntimeException();
  }

  private static RuntimeException reseed(String why) {
    return Status.OUT_OF_RANGE.withDescription(why).asRuntimeException();
  }
}
