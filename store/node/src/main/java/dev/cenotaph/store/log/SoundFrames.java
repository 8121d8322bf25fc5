package dev.cenotaph.store.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads every sound frame that is left in a log's files, for a repair. Unlike a {@link LogReader},
 * it goes on past damage, so the frames come in stretches with gaps between them. For one thread.
 */
public final class SoundFrames implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SoundFrames.class);
  private static final int BATCH_BYTES = 512 << 10;

  private final SegmentIndex segments;
  private final ValueFiles values;
  private final Iterator<Long> sequences;
  private @Nullable SegmentFile file;
  private long position;
  private @Nullable Frame next;
  private long offset;

  SoundFrames(SegmentIndex segments, ValueFiles values, long after) throws IOException {
    this.segments = segments;
    this.values = values;
    sequences = segments.filesAfter(after).iterator();
    offset = after;
  }

  /** Passes over a gap, if there is one. Returns whether a frame follows. */
  public boolean nextStretch() throws IOException {
    Frame first = peek();
    if (first != null) {
      offset = first.after();
    }
    return first != null;
  }

  /** Where the frames that were read end, or the gap that was passed over. */
  public long offset() {
    return offset;
  }

  /** The stretch's next half megabyte or so of frames; none at its end. */
  public List<Frame> read() throws IOException {
    List<Frame> frames = new ArrayList<>();
    for (int bytes = 0; bytes < BATCH_BYTES; ) {
      Frame frame = peek();
      if (frame == null || frame.after() != offset) {
        break;
      }
      frames.add(frame);
      bytes += SegmentFile.FRAME_HEADER_BYTES + frame.records().size();
      offset = frame.last();
      next = null;
    }
    return frames;
  }

  /** Reads all that is left, and says where that ends. */
  public long end() throws IOException {
    while (nextStretch()) {
      read();
    }
    return offset;
  }

  private @Nullable Frame peek() throws IOException {
    while (next == null && (file != null || sequences.hasNext())) {
      try {
        if (file == null) {
          file = segments.open(sequences.next());
          position = SegmentFile.FIRST_FRAME;
        }
        step(file);
      } catch (LogDamagedException e) {
        LOG.info("Passing over a part of the log: {}", e.getMessage());
      }
    }
    return next;
  }

  private void step(SegmentFile segment) throws IOException {
    SegmentFile.Header header = segment.firstHeaderFrom(position);
    if (header == null) {
      close();
      return;
    }
    position = header.end();
    boolean wanted = header.after() >= offset && header.last() > header.after();
    Frame frame = wanted ? segment.frame(header) : null;
    if (frame != null) {
      // This checks its side files.
      RecordCodec.decode(frame, values, new ArrayList<>());
      next = frame;
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
