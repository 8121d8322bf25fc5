package dev.cenotaph.store.log;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Replaces each segment that has records of erased generations by a copy without them. Every frame
 * stays, with its offsets, even if it is left empty, so every checkpoint, backup and replica still
 * has its place. The gate would refuse the dropped records on any replay, so the old segment and
 * the new one roll forward alike, and a crash may leave either.
 */
final class LogPurge {

  private final SegmentIndex segments;
  private final Appender appender;
  private final ValueFiles files;
  private final Tombstones tombstones;
  private final Throttle throttle;

  private interface Visitor {
    /** Says whether to go on. */
    boolean visit(Frame frame) throws IOException;
  }

  LogPurge(
      SegmentIndex segments,
      Appender appender,
      ValueFiles files,
      Tombstones tombstones,
      Throttle throttle) {
    this.segments = segments;
    this.appender = appender;
    this.files = files;
    this.tombstones = tombstones;
    this.throttle = throttle;
  }

  /**
   * Purges the records up to an offset.
   *
   * @param through the end of a frame that the engine has applied, so that it needs no side file
   */
  void run(long through) throws IOException {
    segments.dropStrays();
    for (Map.Entry<Long, Long> segment : segments.startingBefore(through).entrySet()) {
      int cuts = segments.cuts();
      try {
        purge(segment.getValue(), segment.getKey(), through);
      } catch (IOException | UncheckedIOException e) {
        // Retention may drop a segment meanwhile, which removes its records too.
        if (segments.start() <= segment.getKey()) {
          if (e instanceof LogDamagedException && cuts == segments.cuts()) {
            segments.damagedAfter(segment.getKey());
          }
          throw e;
        }
      } finally {
        segments.dropStrays();
      }
    }
    // This comes last, because a segment may be dropped before its turn.
    appender.clearUnusedSpace(throttle);
    files.deleteThrough(segments.start());
    files.syncFolder();
  }

  private void purge(long sequence, long after, long through) throws IOException {
    long last = Math.min(segments.nextStart(after), through);
    Set<Long> needed = new HashSet<>();
    boolean clean =
        read(
            sequence, after, last, frame -> RecordCodec.without(frame, tombstones, needed) == null);
    if (!clean) {
      needed.clear();
      segments.withRoomToCopy(sequence, () -> rewrite(sequence, after, last, needed));
    }
    // A clean segment needs this too, since a crash may have come between the rewrite and this
    // step.
    files.purge(after, last, needed);
  }

  private void rewrite(long sequence, long after, long last, Set<Long> needed) throws IOException {
    int cuts = segments.cuts();
    while (!appender.leave(sequence)) {
      throttle.pause();
    }
    // The log's end is read first. If it lies in a later segment, the index already has that one.
    long end = Math.min(appender.offset(), segments.nextStart(after));
    try (SegmentFile copy = segments.draft(sequence)) {
      read(
          sequence,
          after,
          end,
          frame -> {
            Frame kept =
                frame.last() > last ? null : RecordCodec.without(frame, tombstones, needed);
            long before = copy.size();
            // Small steps keep the disk's queue short for the syncs that clients wait on.
            if (copy.append(kept == null ? frame : kept) / DiskBudget.STEP_BYTES
                != before / DiskBudget.STEP_BYTES) {
              copy.sync();
            }
            throttle.wrote(copy.size() - before);
            return true;
          });
      copy.writeSyncMark(copy.size(), end);
      copy.sync();
    }
    appender.release(sequence);
    segments.replaceByDraft(sequence, cuts);
  }

  /** Visits the frames between two offsets. Returns false if told to stop. */
  private boolean read(long sequence, long after, long last, Visitor visitor) throws IOException {
    try (SegmentFile file = orDamaged(() -> segments.open(sequence))) {
      long position = SegmentFile.FIRST_FRAME;
      for (long offset = after; offset < last; ) {
        long at = position;
        SegmentFile.Header header =
            orDamaged(() -> Optional.ofNullable(file.header(at))).orElse(null);
        Frame frame =
            header == null || header.after() != offset
                ? null
                : orDamaged(() -> Optional.ofNullable(file.frame(header))).orElse(null);
        if (header == null || frame == null) {
          throw file.damagedAt(position);
        }
        if (!visitor.visit(frame)) {
          return false;
        }
        position = header.end();
        offset = frame.last();
        throttle.rest();
      }
      return true;
    }
  }

  /**
   * A segment that cannot be read is dropped as a damaged one is, once a sound backup covers it.
   */
  private static <T> T orDamaged(Io.Call<T> read) throws IOException {
    try {
      return read.call();
    } catch (UncheckedIOException e) {
      var damage =
          new LogDamagedException("A segment of the log cannot be read: " + e.getMessage());
      damage.initCause(e);
      throw damage;
    }
  }
}
