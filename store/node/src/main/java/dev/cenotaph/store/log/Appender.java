package dev.cenotaph.store.log;

import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Loop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts frames at the end of the log. The next segment is prepared on another loop, and until it is
 * ready the current one simply grows, so a write never waits for it. Segments start small and
 * double, which keeps an idle store small.
 *
 * <p>A segment is prepared as zeros, so that a sync changes no metadata. That writes every byte
 * twice, so a log that fills segments quickly, and whose syncs each carry much, goes without.
 */
final class Appender implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Appender.class);
  private static final long FIRST_SEGMENT_BYTES = 1 << 20;
  private static final Duration RETRY = Duration.ofSeconds(10);

  private static final long BUSY_BYTES_PER_S = 8 << 20;

  /** Side files go only with their segment, so one ends when they would fill this many. */
  private static final int SEGMENTS_OF_SIDE_FILES = 8;

  private final SegmentIndex segments;
  private final ValueFiles files;
  private final long maxSegmentBytes;
  private final Loop preparer;
  private final AtomicReference<@Nullable SegmentFile> spare = new AtomicReference<>();
  private SegmentFile file;
  private long sequence;
  private long position;
  private long preparedBytes;
  private long spareBytes;
  private long rolledAtNanos;
  private volatile long offset;
  private boolean marked;

  /** Held while a segment is prepared, so that a cut cannot delete the ones before it meanwhile. */
  private final Object preparing = new Object();

  Appender(
      SegmentIndex segments,
      ValueFiles files,
      SegmentIndex.Tail tail,
      long maxSegmentBytes,
      Loop preparer)
      throws IOException {
    this.preparer = preparer;
    rolledAtNanos = preparer.nanos();
    this.segments = segments;
    this.files = files;
    this.maxSegmentBytes = maxSegmentBytes;
    file = segments.cutAt(tail);
    continueFrom(tail);
  }

  private void continueFrom(SegmentIndex.Tail tail) {
    sequence = tail.sequence();
    position = tail.position();
    offset = tail.offset();
    marked = false;
    preparedBytes = 0;
    spareBytes = Math.min(FIRST_SEGMENT_BYTES, maxSegmentBytes);
    prepare(sequence + 1, spareBytes);
  }

  /** Writes and syncs a frame whose records start after room for a header in {@code buffer}. */
  synchronized void append(byte[] buffer, int length, long last, long fencePosition) {
    if (position + SegmentFile.FRAME_HEADER_BYTES + length > preparedBytes || isFullOfSideFiles()) {
      roll();
    }
    int crc = Checksum.of(ByteBuffer.wrap(buffer, SegmentFile.FRAME_HEADER_BYTES, length));
    var header = new SegmentFile.Header(position, length, offset, last, fencePosition, crc);
    file.writeFrame(buffer, header);
    sync(header.end(), last);
  }

  /** Writes another copy's frames, which must continue this log, with one sync for them all. */
  synchronized void append(List<Frame> frames) {
    byte[] bytes = file.encodeTogether(frames);
    if (position + bytes.length > preparedBytes || isFullOfSideFiles()) {
      roll();
    }
    file.write(bytes, position);
    sync(position + bytes.length, frames.get(frames.size() - 1).last());
  }

  /** Durably removes the frames past an offset, which must be where one ends. */
  synchronized void cutBack(long end) throws IOException {
    synchronized (preparing) {
      close();
      SegmentIndex.Tail tail = segments.cutBack(end);
      file = segments.open(tail.sequence());
      continueFrom(tail);
    }
  }

  private void sync(long end, long last) {
    file.sync();
    if (position == SegmentFile.FIRST_FRAME) {
      segments.add(offset, sequence);
    }
    position = end;
    offset = last;
    marked = false;
  }

  /** Follows the last frame with a sync mark, so that damage to it cannot pass for a torn write. */
  synchronized void markSynced() {
    if (!marked && position > SegmentFile.FIRST_FRAME) {
      file.writeSyncMark(position, offset);
      marked = true;
    }
  }

  /** Moves on from a segment, unless the next is not ready. Says if it takes no more frames. */
  synchronized boolean leave(long segment) {
    if (sequence == segment) {
      roll();
    }
    return sequence > segment;
  }

  /** The end of the last frame that is synced. */
  long offset() {
    return offset;
  }

  private boolean isFullOfSideFiles() {
    long start = segments.lastStart();
    return files.newest() > start
        && files.bytesAfter(start) / SEGMENTS_OF_SIDE_FILES >= maxSegmentBytes;
  }

  private void roll() {
    // An empty segment is never left, because a start takes a gap between frames for damage.
    SegmentFile next = position == SegmentFile.FIRST_FRAME ? null : spare.getAndSet(null);
    if (next != null) {
      long now = preparer.nanos();
      boolean busy =
          isFullOfSideFiles() || position > BUSY_BYTES_PER_S * ((now - rolledAtNanos) / 1e9);
      rolledAtNanos = now;
      file.close();
      file = next;
      sequence++;
      position = SegmentFile.FIRST_FRAME;
      preparedBytes = spareBytes;
      spareBytes = Math.min(2 * preparedBytes, maxSegmentBytes);
      prepare(sequence + 1, busy ? SegmentFile.FIRST_FRAME : spareBytes);
    }
  }

  private void prepare(long nextSequence, long bytes) {
    int cuts = segments.cuts();
    preparer.execute(() -> create(nextSequence, bytes, cuts));
  }

  private void create(long nextSequence, long bytes, int cuts) {
    synchronized (preparing) {
      try {
        if (cuts == segments.cuts()) {
          spare.set(segments.create(nextSequence, bytes));
        }
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("Cannot prepare the next log segment: {}", e.toString());
        preparer.schedule(RETRY, () -> create(nextSequence, bytes, cuts));
      }
    }
  }

  @Override
  public void close() {
    SegmentFile unused = spare.getAndSet(null);
    try (unused) {
      file.close();
    }
  }
}
