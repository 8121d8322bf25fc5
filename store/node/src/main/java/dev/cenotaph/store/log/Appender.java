package dev.cenotaph.store.log;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Syncs;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts frames at the end of the log. The next segment is prepared on another loop, and until it is
 * ready the current one simply grows, so a write never waits for it. Segments start small and
 * double, which keeps an idle store small.
 *
 * <p>A sync is quickest over blocks that are written already, since it then changes no metadata. So
 * the next segment reuses the file of one that was dropped, unless the engine has borrowed it. If
 * there is none, a write that lengthens the file takes zeros along for the next few. That writes
 * every byte twice, so a log whose syncs each carry much goes without.
 *
 * <p>A reused file holds old records past its last frame, and some may be of erased subjects. It is
 * filled to its end or cut short before it is left. So only retired files, the next segment and the
 * current one can hold such bytes, and {@link #clearUnusedSpace} removes them for a purge.
 */
final class Appender implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Appender.class);
  private static final long FIRST_SEGMENT_BYTES = 1 << 20;

  private static final Duration RETRY = Duration.ofSeconds(10);

  /** For a sync that carries more, the zeros would be more bytes than the metadata. */
  private static final int LARGEST_SYNC_WITH_ZEROS = 8 << 10;

  /** So zeros come at the pace of the log, and hold up no other sync. */
  private static final int SYNCS_PER_ZEROS = 32;

  private static final int LEAST_ZEROS = 32 << 10;
  private static final int SMOOTHING = 8;

  /** Side files go only with their segment, so one ends when they would fill this many. */
  private static final int SEGMENTS_OF_SIDE_FILES = 8;

  /** A segment that is to be prepared, unless the log has been cut since. */
  private record Order(long sequence, long bytes, int cuts) {}

  /** A segment that is ready to be the next. */
  private record Spare(SegmentFile file, boolean reused) {}

  private final SegmentIndex segments;
  private final ValueFiles files;
  private final long maxSegmentBytes;
  private final Loop preparer;
  private final Syncs syncs;
  private final SharedSyncs shared;
  private final AtomicReference<@Nullable Spare> spare = new AtomicReference<>();
  private final FrameBuffer buffer = new FrameBuffer();
  private final AtomicBoolean left = new AtomicBoolean();
  private SegmentFile file;
  private boolean reused;
  private long sequence;
  private long position;
  private long preparedBytes;
  private long spareBytes;
  private int usualSyncBytes;
  private volatile long offset;
  private volatile long written;
  private boolean marked;
  private boolean leaving;

  /** Held while a segment is prepared, so that a cut cannot delete the ones before it meanwhile. */
  private final Object preparing = new Object();

  /** The segment whose preparation has failed, and may have left a file behind. */
  private @Nullable String halfPrepared;

  Appender(SegmentIndex segments, ValueFiles files, SegmentIndex.Tail tail, LogEnvironment env)
      throws IOException {
    preparer = env.preparer();
    // A failure ends the process, since nothing can be known of a write whose sync failed.
    syncs =
        new Syncs(
            env.writer(),
            failure -> {
              throw failure;
            });
    this.segments = segments;
    this.files = files;
    maxSegmentBytes = env.sizes().segmentBytes();
    shared = env.shared();
    file = segments.cutAt(tail);
    shared.join();
    continueFrom(tail);
  }

  private void continueFrom(SegmentIndex.Tail tail) {
    file.shareSyncs(shared);
    sequence = tail.sequence();
    position = tail.position();
    offset = tail.offset();
    written = offset;
    marked = false;
    leaving = false;
    reused = false;
    preparedBytes = 0;
    spareBytes = Math.min(FIRST_SEGMENT_BYTES, maxSegmentBytes);
    prepare();
  }

  /**
   * Writes frames that continue this log, on the writer's loop. On a slow disk it returns before
   * they are synced.
   *
   * @param beforeSync is given the frames as they are stored
   */
  synchronized void append(List<Frame> frames, Consumer<List<Frame>> beforeSync, Runnable synced) {
    rollIfFull();
    long at = position;
    long last = frames.get(frames.size() - 1).last();
    file.writeThrough(
        syncs,
        () -> {
          write(frames);
          written = last;
          marked = false;
          beforeSync.accept(segments.loanOf(sequence).holding(frames, at));
        },
        () -> {
          synced(at, last);
          synced.run();
        });
  }

  private void write(List<Frame> frames) {
    int bytes = file.write(frames, position, isSynced(), buffer);
    position += bytes;
    usualSyncBytes += (bytes - usualSyncBytes) / SMOOTHING;
    if (position >= file.size() && usualSyncBytes < LARGEST_SYNC_WITH_ZEROS) {
      long zeros = Math.max(LEAST_ZEROS, SYNCS_PER_ZEROS * usualSyncBytes);
      file.addZeros(Math.min(zeros, preparedBytes - position));
    }
  }

  /** Returns once all that was appended is synced, on the writer's loop. */
  void finishSyncs() {
    syncs.finish();
  }

  /** Durably removes the frames past an offset, which must be where one ends. */
  synchronized void cutBack(long end) throws IOException {
    synchronized (preparing) {
      closeFiles();
      shared.forget();
      SegmentIndex.Tail tail = segments.cutBack(end);
      file = segments.open(tail.sequence());
      continueFrom(tail);
    }
  }

  private synchronized void synced(long at, long last) {
    if (at == SegmentFile.FIRST_FRAME) {
      segments.add(offset, sequence);
    }
    offset = last;
  }

  private boolean isSynced() {
    return offset == written;
  }

  /** Follows the last frame with a sync mark, so that damage to it cannot pass for a torn write. */
  synchronized void markSynced() {
    if (!marked && isSynced() && position > SegmentFile.FIRST_FRAME) {
      file.writeSyncMark(position, offset);
      marked = true;
    }
  }

  /** Moves on from a segment, unless the next is not ready. Says if it takes no more frames. */
  synchronized boolean leave(long segment) {
    if (sequence == segment) {
      leaving = true;
      roll();
    }
    return sequence > segment;
  }

  /** Returns once no replay of the journal can write to a segment that has been left. */
  void release(long segment) {
    shared.forget(segment);
  }

  /**
   * Durably removes what is left of the segments that were dropped or replaced before this call.
   */
  void clearUnusedSpace(Throttle throttle) {
    for (String name : segments.retiredOnDisk()) {
      synchronized (preparing) {
        segments.deleteUnused(name);
      }
      throttle.rest();
    }
    // The steps follow the way that a file moves, so none can slip past them.
    clearSpare();
    clearTail();
    shared.forget();
  }

  private void clearSpare() {
    synchronized (preparing) {
      if (halfPrepared != null) {
        segments.deleteUnused(halfPrepared);
      }
      Spare next = spare.get();
      if (next != null && next.reused() && spare.compareAndSet(next, null)) {
        try {
          next.file().clearFrom(SegmentFile.FIRST_FRAME);
        } finally {
          spare.set(next);
        }
      }
    }
  }

  private synchronized void clearTail() {
    if (reused) {
      file.clearFrom(usedBytes());
      reused = false;
    }
  }

  private long usedBytes() {
    return position + (marked ? SegmentFile.FRAME_HEADER_BYTES : 0);
  }

  /** The end of the last frame that is synced. */
  long offset() {
    return offset;
  }

  /** The end of the last frame, whether or not it is synced. */
  long written() {
    return written;
  }

  private boolean isFullOfSideFiles() {
    long start = segments.lastStart();
    return files.newest() > start
        && files.bytesAfter(start) / SEGMENTS_OF_SIDE_FILES >= maxSegmentBytes;
  }

  private boolean isFull() {
    return leaving || position >= preparedBytes || isFullOfSideFiles();
  }

  private void rollIfFull() {
    if (isFull() && spare.get() != null) {
      // A start takes a gap between segments for damage.
      syncs.finish();
    }
    if (isFull()) {
      roll();
    }
  }

  private void roll() {
    if (!isSynced()) {
      return;
    }
    if (usedBytes() < file.size()) {
      clearTail();
    }
    // An empty segment is never left, because a start takes a gap between frames for damage.
    Spare next = position == SegmentFile.FIRST_FRAME ? null : spare.getAndSet(null);
    if (next != null) {
      file.close();
      file = next.file();
      file.shareSyncs(shared);
      reused = next.reused();
      marked = false;
      leaving = false;
      sequence++;
      position = SegmentFile.FIRST_FRAME;
      preparedBytes = spareBytes;
      spareBytes = Math.min(2 * preparedBytes, maxSegmentBytes);
      prepare();
    }
  }

  private void prepare() {
    var next = new Order(sequence + 1, spareBytes, segments.cuts());
    preparer.execute(() -> create(next));
  }

  private void create(Order order) {
    synchronized (preparing) {
      if (order.cuts() != segments.cuts()) {
        return;
      }
      halfPrepared = SegmentFile.name(order.sequence());
      try {
        SegmentFile old = segments.reuse(order.sequence(), order.bytes());
        spare.set(new Spare(old == null ? segments.create(order.sequence()) : old, old != null));
        halfPrepared = null;
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Cannot prepare the next log segment: {}", e.toString());
        preparer.schedule(RETRY, () -> create(order));
      }
    }
  }

  @Override
  public void close() {
    if (!left.getAndSet(true)) {
      closeFiles();
      shared.leave();
    }
  }

  private void closeFiles() {
    Spare next = spare.getAndSet(null);
    SegmentFile unused = next == null ? null : next.file();
    try (unused) {
      file.close();
    }
  }
}
