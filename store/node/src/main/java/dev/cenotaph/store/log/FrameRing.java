package dev.cenotaph.store.log;

import dev.cenotaph.core.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frames that are needed only until the next checkpoint, in segments that take turns. A segment
 * that a checkpoint covers is overwritten, so a steady flow takes no new blocks and frees none. One
 * that the engine has borrowed is left to the engine. Not thread-safe.
 *
 * <p>Any segment may therefore hold old records. A purge calls {@link #condemn}, after which the
 * segments so far are deleted when they are covered, and not used again.
 */
public final class FrameRing implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FrameRing.class);
  private static final int MOST_UNUSED = 32;

  /** A segment that takes no more frames, and the end of its last one. Its file may be missing. */
  private record Full(long sequence, long last, @Nullable Loan loan) {}

  private final Disk folder;
  private final Lender lender;
  private final long segmentBytes;
  private final long id;
  private final Queue<Full> needed = new ArrayDeque<>();
  private final Queue<Long> unused = new ArrayDeque<>();
  private final FrameBuffer buffer = new FrameBuffer();
  private @Nullable SegmentFile file;
  private @Nullable Loan loan;
  private long sequence;
  private long condemnedThrough;
  private long position;
  private long last;

  /**
   * The folder must be empty by the first {@link #append}.
   *
   * @param id which no client may be able to guess
   */
  public FrameRing(Disk folder, Lender lender, long segmentBytes, long id) {
    this.lender = lender;
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.id = id;
  }

  /**
   * Writes frames, with one sync for them all, and returns them as they are stored.
   *
   * @param lendable whether they may be in a segment that the engine borrows
   */
  public List<Frame> append(List<Frame> frames, boolean lendable) throws IOException {
    if (lendable != (loan != null)) {
      close();
    }
    List<Frame> stored;
    try {
      SegmentFile current = file == null ? next(lendable) : file;
      stored = loan == null ? frames : loan.holding(frames, position);
      position += current.write(frames, position, true, buffer);
      current.sync();
    } catch (IOException | RuntimeException e) {
      // After a failed sync, a later one of the same file would prove nothing.
      leave();
      condemnedThrough = sequence;
      throw e;
    }
    last = frames.get(frames.size() - 1).last();
    if (position >= segmentBytes) {
      leave();
    }
    return stored;
  }

  /** Has later frames go to new files, and returns the end of those so far. */
  public long condemn() {
    close();
    condemnedThrough = sequence;
    return last;
  }

  /** Says that no frame up to this offset will be read again. */
  public void covered(long checkpoint) {
    while (!needed.isEmpty() && needed.element().last() <= checkpoint) {
      Full full = needed.element();
      String name = SegmentFile.name(full.sequence());
      if (full.loan() != null) {
        full.loan().withdraw();
      }
      if (folder.exists(name) && lender.isShared(name)) {
        folder.delete(name);
      } else {
        unused.add(full.sequence());
      }
      needed.remove();
    }
    while (unused.size() > MOST_UNUSED || oldestIsCondemned()) {
      folder.delete(SegmentFile.name(unused.element()));
      unused.remove();
    }
  }

  @Override
  public void close() {
    if (file != null) {
      leave();
    }
  }

  private boolean oldestIsCondemned() {
    return !unused.isEmpty() && unused.element() <= condemnedThrough;
  }

  private SegmentFile next(boolean lendable) throws IOException {
    sequence++;
    loan = lendable ? new Loan(lender, sequence) : null;
    if (unused.isEmpty() || oldestIsCondemned()) {
      SegmentFile.create(folder, id, sequence);
    } else {
      SegmentFile.reuse(folder, SegmentFile.name(unused.element()), id, sequence, 2 * segmentBytes);
      unused.remove();
    }
    position = SegmentFile.FIRST_FRAME;
    file = SegmentFile.open(folder, id, sequence);
    return file;
  }

  private void leave() {
    needed.add(new Full(sequence, last, loan));
    try (SegmentFile unusedFromNow = file) {
      file = null;
    }
  }

  /**
   * The frames past an offset in one of an earlier process's files, up to any that is torn or
   * damaged. A file that is no segment has none.
   */
  public static List<Frame> read(Disk folder, String name, long offset) {
    List<Frame> frames = new ArrayList<>();
    try (SegmentFile segment = SegmentFile.openOfAnyLog(folder, name)) {
      long position = SegmentFile.FIRST_FRAME;
      for (SegmentFile.Header header;
          segment != null && (header = segment.header(position)) != null;
          position = header.end()) {
        if (header.last() > offset) {
          Frame frame = segment.frame(header);
          if (frame == null) {
            throw segment.damagedAt(position);
          }
          frames.add(frame);
        }
      }
    } catch (LogDamagedException e) {
      LOG.warn("{}, or a crash cut a write to it short", e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return frames;
  }
}
