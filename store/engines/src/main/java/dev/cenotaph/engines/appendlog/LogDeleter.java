package dev.cenotaph.engines.appendlog;

import com.google.common.primitives.ImmutableLongArray;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.PendingDeletes;
import dev.cenotaph.engines.WorkBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Removes the records of deleted keys: a few on the engine loop, and many on another thread. */
final class LogDeleter {
  /** Some of a segment's records. */
  private record Found(Segment segment, ImmutableLongArray places) {
    void remove() {
      places.forEach(place -> segment.setRemoved(place, true));
    }
  }

  final PendingDeletes pending = new PendingDeletes(this::removeAside);
  private final SegmentFolder segments;

  LogDeleter(SegmentFolder segments) {
    this.segments = segments;
  }

  /** On the engine loop, which holds the folder for writing. */
  void apply(Change.Delete delete, WorkBudget budget) throws IOException {
    segments.publish();
    pending.apply(delete, () -> removeInPlace(delete, budget));
  }

  private void removeInPlace(Change.Delete delete, WorkBudget budget) throws IOException {
    List<Found> found = new ArrayList<>();
    int rows = 0;
    for (Segment segment : segments.all()) {
      ImmutableLongArray places = find(delete, segment, budget);
      if (!places.isEmpty()) {
        found.add(new Found(segment, places));
        rows += places.length();
      }
    }
    if (rows > 1) {
      pending.atOnce(delete, () -> found.forEach(Found::remove));
    } else {
      found.forEach(Found::remove);
    }
  }

  private void removeAside(Change.Delete delete, WorkBudget budget) throws IOException {
    boolean finished = false;
    while (!finished) {
      finished = segments.reading(() -> removeUnlessPurged(delete, budget));
    }
  }

  /** Returns false if a purge has replaced a segment before its records were removed. */
  private boolean removeUnlessPurged(Change.Delete delete, WorkBudget budget) throws IOException {
    for (Segment segment : segments.all()) {
      ImmutableLongArray places = find(delete, segment, budget);
      for (int from = 0; from < places.length(); from += WorkBudget.STEP_ROWS) {
        int to = Math.min(places.length(), from + WorkBudget.STEP_ROWS);
        Found some = new Found(segment, places.subArray(from, to));
        if (!segments.writing(() -> removeIfCurrent(some))) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean removeIfCurrent(Found found) {
    boolean current = segments.all().contains(found.segment);
    if (current) {
      found.remove();
    }
    return current;
  }

  private static ImmutableLongArray find(Change.Delete delete, Segment segment, WorkBudget budget)
      throws IOException {
    ImmutableLongArray.Builder places = ImmutableLongArray.builder(0);
    new SubjectRecords(delete.subject(), budget)
        .visitKey(
            segment,
            delete.key(),
            (record, place) -> {
              if (record.offset() < delete.offset()) {
                places.add(place);
              }
              return true;
            });
    return places.build();
  }
}
