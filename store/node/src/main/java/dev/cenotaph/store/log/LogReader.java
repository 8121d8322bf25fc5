package dev.cenotaph.store.log;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads a log's synced frames in order, while it is being written. For one thread. */
public final class LogReader implements AutoCloseable {
  private static final int BATCH_BYTES = 512 << 10;

  private final SegmentIndex segments;
  private final LongSupplier durableOffset;
  private long after;
  private long end;
  private @Nullable SegmentFile file;
  private @Nullable Loan loan;
  private long sequence;
  private int revision;
  private long position;

  LogReader(SegmentIndex segments, LongSupplier durableOffset, long after) {
    this.segments = segments;
    this.durableOffset = durableOffset;
    this.after = after;
  }

  /**
   * The next half megabyte or so of frames; none at the end of the log. Every sound frame before a
   * damaged one is returned before the damage is reported.
   */
  public List<Frame> read() throws IOException {
    List<Frame> frames = new ArrayList<>();
    end = durableOffset.getAsLong();
    if (revision != segments.revision(sequence)) {
      // The old file holds purged records, and its disk is not freed while it is open.
      close();
    }
    try {
      for (int bytes = 0; after < end && bytes < BATCH_BYTES; ) {
        Frame frame = next();
        frames.add(frame);
        bytes += SegmentFile.FRAME_HEADER_BYTES + frame.records().size();
      }
    } catch (LogDamagedException e) {
      if (frames.isEmpty()) {
        throw e;
      }
    }
    return frames;
  }

  /** The end of the last frame that it has returned. */
  public long offset() {
    return after;
  }

  /** Whether the last {@link #read} stopped short of the end that it saw. */
  public boolean behind() {
    return after < end;
  }

  private Frame next() throws IOException {
    while (true) {
      SegmentFile segment = segment();
      try {
        return nextIn(segment);
      } catch (IOException e) {
        // A purge cuts short the file that it has replaced, and that is no damage.
        if (revision == segments.revision(sequence) && after >= segments.start()) {
          throw e;
        }
        close();
      }
    }
  }

  private Frame nextIn(SegmentFile segment) throws IOException {
    SegmentFile.Header header = segment.header(position);
    while (header != null && header.last() <= after) {
      position = header.end();
      header = segment.header(position);
    }
    Frame frame = header == null || header.after() != after ? null : segment.frame(header);
    if (header == null || frame == null) {
      throw segment.damagedAt(position);
    }
    position = header.end();
    after = header.last();
    return loan == null ? frame : loan.holding(frame, header.position());
  }

  private SegmentFile segment() throws IOException {
    long needed = segments.holding(after);
    if (file == null || needed != sequence) {
      close();
      revision = segments.revision(needed);
      Loan offered = segments.loanOf(needed);
      try {
        file = segments.open(needed);
      } catch (LogDamagedException e) {
        throw after < segments.start() ? new LogTrimmedException(after) : e;
      }
      loan = offered.isWithdrawn() ? null : offered;
      sequence = needed;
      position = SegmentFile.FIRST_FRAME;
    }
    return file;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
