package dev.cenotaph.store.copies;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Value;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogReader;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Delivery;
import dev.cenotaph.store.v1.Greeting;
import dev.cenotaph.store.v1.Heartbeat;
import dev.cenotaph.store.v1.Progress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the primary's log to one follower. While the follower keeps up, frames leave from memory:
 * each as it is made, or every 48 ms if another follower is {@link FirstFollower first}. When it
 * does not, or a frame has side files, the feed loop reads from the disk until it has caught up, so
 * a slow follower holds up nothing and costs no memory. Guarded by the {@link Leader}'s lock, which
 * the feed loop does not hold while it reads.
 */
final class Feed {
  private static final Logger LOG = LoggerFactory.getLogger(Feed.class);
  private static final int WINDOW_BYTES = 8 << 20;

  /**
   * Enough for copies that are all nearly full to serve reads and deletes again after a restart.
   */
  private static final int CATCH_UP_WHILE_FULL_BYTES = 1 << 20;

  private static final int DELIVERY_OVERHEAD_BYTES = 256;
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final Duration GATHERING = Duration.ofMillis(48);

  /**
   * A copy is rebuilt at this rate plus that of the new writes, unless writes are waiting for it.
   */
  private static final double REBUILD_BYTES_PER_S = 16 << 20;

  /** What all the feeds of one epoch share. */
  record Source(
      Object lock,
      Messenger peers,
      long epoch,
      WriteLog log,
      RecentFrames recent,
      Loop loop,
      Loop control) {}

  private enum Mode {
    GREETING,
    READING,
    AWAITING_ROOM,
    LIVE,
    FAILED,
    STOPPED
  }

  private final Source source;
  private final WriteLog log;
  private final String node;
  private final BooleanSupplier paced;
  private final BooleanSupplier full;
  private final BooleanSupplier anotherHasRoom;
  private Mode mode = Mode.GREETING;
  private long stream;
  private long sentThrough;
  private long bytesSent;
  private long bytesTaken;
  private long catchUpBytes;
  private long failedAfter = -1;
  private double allowanceBytes;
  private long allowanceNanos;
  private final Queue<Frame> unsentFrames = new ArrayDeque<>();
  private final Queue<Long> unsentValues = new ArrayDeque<>();
  private long valueBytesSent;

  // Frames that count as sent, and leave together when the gathering ends.
  private final List<Frame> gathered = new ArrayList<>();
  private int gatheredBytes;
  private boolean gathering;

  /** This alone belongs to the feed loop. */
  private @Nullable LogReader reader;

  Feed(
      Source source,
      String node,
      BooleanSupplier paced,
      BooleanSupplier full,
      BooleanSupplier anotherHasRoom) {
    this.source = source;
    this.node = node;
    this.paced = paced;
    this.full = full;
    this.anotherHasRoom = anotherHasRoom;
    log = source.log();
    greet();
  }

  /** Starts a new stream, from wherever the follower proves to be. */
  private void greet() {
    mode = Mode.GREETING;
    stream++;
    bytesSent = 0;
    bytesTaken = 0;
    valueBytesSent = 0;
    gathered.clear();
    gatheredBytes = 0;
    unsentFrames.clear();
    unsentValues.clear();
    var greeting =
        Greeting.newBuilder()
            .setStream(stream)
            .addAllLineage(log.lineage().toMessages())
            .setLogStart(log.soundStartOffset());
    send(CopyMessage.newBuilder().setGreeting(greeting));
  }

  /** Returns whether the news was of the present stream. */
  boolean lost(long lostStream) {
    boolean present = lostStream == stream && mode != Mode.STOPPED;
    if (present) {
      greet();
    }
    return present;
  }

  /** Returns whether the news was of the present stream. */
  boolean progressed(Progress progress) {
    if (progress.getStream() != stream) {
      return false;
    }
    bytesTaken = Math.max(bytesTaken, progress.getBytesTaken());
    if (mode == Mode.GREETING) {
      sentThrough = progress.getEnd();
      allowanceBytes = WINDOW_BYTES;
      allowanceNanos = source.loop().nanos();
      if (sentThrough == source.recent().end()) {
        mode = Mode.LIVE;
      } else {
        long current = stream;
        long after = sentThrough;
        source.loop().execute(() -> checkFirstFrame(current, after));
        startReading();
      }
    } else if (mode == Mode.AWAITING_ROOM && hasRoom()) {
      startReading();
    }
    return true;
  }

  void beat(Heartbeat.Builder heartbeat) {
    heartbeat.setStream(stream).setBytesSent(bytesSent).setCommitted(log.committedOffset());
    send(CopyMessage.newBuilder().setHeartbeat(heartbeat));
  }

  /** Says that the log has a new frame, which is already among the recent ones. */
  void offer(Frame frame, boolean hasSideFiles, long sideBytes, boolean mayWait) {
    if (mode != Mode.LIVE) {
      allowanceBytes += frame.records().size() + sideBytes;
    } else if (hasSideFiles || !hasRoom()) {
      sendGathered();
      startReading();
    } else {
      sentThrough = frame.last();
      gathered.add(frame);
      gatheredBytes += frame.records().size();
      if (!mayWait || gatheredBytes >= ValueFiles.PIECE_BYTES) {
        sendGathered();
      } else if (!gathering) {
        gatherAgain();
      }
    }
  }

  /** Ends one gathering, and begins another unless the log has gone quiet. */
  private void gatherAgain() {
    synchronized (source.lock()) {
      gathering = !gathered.isEmpty() && mode == Mode.LIVE;
      if (gathering) {
        sendGathered();
        source.control().schedule(GATHERING, this::gatherAgain);
      }
    }
  }

  void sendGathered() {
    if (!gathered.isEmpty()) {
      var delivery = Delivery.newBuilder();
      for (Frame frame : gathered) {
        delivery.addFrames(frame.toMessage());
      }
      deliver(delivery, gatheredBytes);
      gathered.clear();
      gatheredBytes = 0;
    }
  }

  void stop() {
    mode = Mode.STOPPED;
    source.loop().execute(this::closeReader);
  }

  private boolean hasRoom() {
    return bytesSent - bytesTaken < WINDOW_BYTES && !rests();
  }

  /** More frames would end a follower whose disk is nearly full. */
  private boolean rests() {
    return full.getAsBoolean()
        && (anotherHasRoom.getAsBoolean() || catchUpBytes >= CATCH_UP_WHILE_FULL_BYTES);
  }

  private void startReading() {
    mode = Mode.READING;
    long current = stream;
    source.loop().execute(() -> step(current));
  }

  /** A follower that is sent a damaged side file only asks for a new stream, which starts there. */
  private void checkFirstFrame(long ofStream, long after) {
    try (LogReader first = log.readAfter(after)) {
      for (Frame frame : Iterables.limit(first.read(), 1)) {
        RecordCodec.decode(frame, log.valueFiles(), new ArrayList<>());
      }
    } catch (IOException | UncheckedIOException e) {
      failed(ofStream, after, e);
    }
  }

  /** Reads and sends one delivery, on the feed loop. */
  private void step(long ofStream) {
    long after;
    Long value;
    long valueFrom;
    synchronized (source.lock()) {
      if (!isReading(ofStream) || !needsDisk(ofStream)) {
        return;
      }
      after = sentThrough;
      value = unsentValues.peek();
      valueFrom = valueBytesSent;
    }
    try {
      ByteString piece = value == null ? null : log.valueFiles().piece(value, valueFrom);
      List<Frame> frames = value == null ? read(after) : List.of();
      synchronized (source.lock()) {
        if (isReading(ofStream)) {
          unsentFrames.addAll(frames);
          if (piece != null) {
            sendValue(piece);
          }
          startReading();
        }
      }
    } catch (IOException | UncheckedIOException e) {
      failed(ofStream, after, e);
    }
  }

  private boolean isReading(long ofStream) {
    return mode == Mode.READING && stream == ofStream;
  }

  /** Takes any step that needs no disk, and otherwise returns true. */
  private boolean needsDisk(long ofStream) {
    if (unsentValues.isEmpty() && sentThrough == source.recent().end()) {
      mode = Mode.LIVE;
      catchUpBytes = 0;
      source.loop().execute(this::closeReader);
    } else if (!hasRoom()) {
      mode = Mode.AWAITING_ROOM;
    } else if (isAheadOfPace()) {
      source.loop().schedule(PAUSE, () -> step(ofStream));
    } else if (!unsentValues.isEmpty()) {
      return !nameForwardedValue() || needsDisk(ofStream);
    } else {
      if (unsentFrames.isEmpty()) {
        unsentFrames.addAll(source.recent().after(sentThrough));
      }
      if (unsentFrames.isEmpty()) {
        return true;
      }
      sendFrames();
      return needsDisk(ofStream);
    }
    return false;
  }

  private boolean isAheadOfPace() {
    long now = source.loop().nanos();
    allowanceBytes =
        Math.max(
            allowanceBytes,
            Math.min(
                WINDOW_BYTES, allowanceBytes + REBUILD_BYTES_PER_S * (now - allowanceNanos) / 1e9));
    allowanceNanos = now;
    return allowanceBytes < 0 && paced.getAsBoolean();
  }

  /** Sends a frame that has side files, or else the frames before the next such. */
  private void sendFrames() {
    var delivery = Delivery.newBuilder();
    int bytes = 0;
    while (!unsentFrames.isEmpty() && unsentValues.isEmpty() && bytes < ValueFiles.PIECE_BYTES) {
      List<Long> values = log.valueFiles().offsetsIn(unsentFrames.element());
      if (!values.isEmpty() && delivery.getFramesCount() > 0) {
        break;
      }
      Frame frame = unsentFrames.remove();
      unsentValues.addAll(values);
      delivery.addFrames(frame.toMessage());
      bytes += frame.records().size();
      sentThrough = frame.last();
    }
    spend(delivery, bytes);
  }

  /** Returns false unless the follower has the next side file already. */
  private boolean nameForwardedValue() {
    Value.InFile origin = log.valueFiles().origin(unsentValues.element());
    String name =
        origin == null || valueBytesSent > 0
            ? null
            : source.peers().link().forwardedAs(node, origin);
    if (name != null) {
      spend(Delivery.newBuilder().setValueOffset(unsentValues.remove()).setForwardedAs(name), 0);
    }
    return name != null;
  }

  private void sendValue(ByteString piece) {
    spend(
        Delivery.newBuilder().setValueOffset(unsentValues.element()).setValue(piece), piece.size());
    valueBytesSent += piece.size();
    if (piece.size() < ValueFiles.PIECE_BYTES) {
      unsentValues.remove();
      valueBytesSent = 0;
    }
  }

  private List<Frame> read(long after) throws IOException {
    if (reader == null || reader.offset() != after) {
      closeReader();
      reader = log.readAfter(after);
    }
    return reader.read();
  }

  /**
   * A purge or a trim may have removed what was needed, and a new stream then does without. If that
   * fails at the same place, the follower is told to fetch a backup.
   */
  private void failed(long ofStream, long after, Exception why) {
    closeReader();
    synchronized (source.lock()) {
      if (!isReading(ofStream)) {
        return;
      }
      LOG.warn("Cannot send the log after offset {} to {}: {}", after, node, why.toString());
      if (failedAfter == after) {
        log.damagedAfter(after);
      }
      failedAfter = after;
      mode = Mode.FAILED;
    }
    source
        .loop()
        .schedule(
            PAUSE.multipliedBy(10),
            () -> {
              synchronized (source.lock()) {
                lost(ofStream);
              }
            });
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private void spend(Delivery.Builder delivery, int bytes) {
    catchUpBytes += bytes;
    allowanceBytes = Math.max(-WINDOW_BYTES, allowanceBytes - bytes);
    deliver(delivery, bytes);
  }

  private void deliver(Delivery.Builder delivery, int bytes) {
    delivery.setStream(stream).setBytesBefore(bytesSent).setCommitted(log.committedOffset());
    bytesSent += bytes + DELIVERY_OVERHEAD_BYTES;
    send(CopyMessage.newBuilder().setDelivery(delivery.setBytesAfter(bytesSent)));
  }

  private void send(CopyMessage.Builder message) {
    source.peers().send(node, source.epoch(), message);
  }
}
