package dev.cenotaph.engines.appendlog;

import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Removes erased rows. A run's records share their subject and generation, so it reads only the
 * first of each run, however large the subject is.
 */
final class LogSweeper {
  private static final int MAX_BOOKMARKS = 10_000;
  private static final Bookmark START = new Bookmark(0, Place.FIRST);

  private final SegmentFolder segments;

  /** Where unfinished sweeps stopped. Forgetting one costs only time. */
  private final Map<Target, Bookmark> bookmarks = new HashMap<>();

  private record Bookmark(long segmentFirstOffset, long place) {}

  LogSweeper(SegmentFolder segments) {
    this.segments = segments;
  }

  long[] sweep(List<Target> targets, int limit) throws IOException {
    long[] removed = new long[targets.size()];
    long[] hashes = targets.stream().mapToLong(t -> SubjectRecords.hashOf(t.subject())).toArray();
    // A segment at a time, so that its filter stays in the processor's cache.
    for (Segment segment : segments.all()) {
      for (int i = 0; i < removed.length; i++) {
        if (segment.mayHold(hashes[i]) && removed[i] < limit) {
          removed[i] += sweep(segment, targets.get(i), hashes[i], limit - removed[i]);
        }
      }
    }
    for (int i = 0; i < removed.length; i++) {
      if (removed[i] < limit) {
        bookmarks.remove(targets.get(i));
      }
    }
    if (bookmarks.size() > MAX_BOOKMARKS) {
      forget();
    }
    return removed;
  }

  /** Must be called when a removed record is put back, since it may lie behind a bookmark. */
  void forget() {
    bookmarks.clear();
  }

  private long sweep(Segment segment, Target target, long hash, long limit) throws IOException {
    Bookmark bookmark = bookmarks.getOrDefault(target, START);
    if (segment.firstOffset() < bookmark.segmentFirstOffset()) {
      return 0;
    }
    long from =
        segment.firstOffset() == bookmark.segmentFirstOffset() ? bookmark.place() : Place.FIRST;
    long removed = 0;
    for (Run run : segment.runs(hash)) {
      RecordReader first =
          segment.records(RecordReader.SPARSE_BYTES).moveTo(Place.position(run.place(0)));
      if (first.generation() > target.throughGeneration()
          || !first.subject().equals(target.subject())) {
        continue;
      }
      for (int i = run.countBelow(from); i < run.size(); i++) {
        long place = run.place(i);
        if (!segment.isRemoved(place)) {
          segment.setRemoved(place, true);
          if (++removed == limit) {
            bookmarks.put(target, new Bookmark(segment.firstOffset(), place));
            return removed;
          }
        }
      }
    }
    return removed;
  }
}
