package dev.cenotaph.engines.appendlog;

import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.util.List;

/** Counts rows by reading every record that the index names and that has not been removed. */
final class LogVerifier {
  private final SegmentFolder segments;

  LogVerifier(SegmentFolder segments) {
    this.segments = segments;
  }

  long[] count(List<Target> targets, WorkBudget budget) throws IOException {
    long[] counts = new long[targets.size()];
    List<SubjectRecords> subjects =
        targets.stream().map(target -> new SubjectRecords(target.subject(), budget)).toList();
    // A segment at a time, so that its filter stays in the processor's cache.
    for (Segment segment : segments.all()) {
      for (int i = 0; i < counts.length; i++) {
        if (subjects.get(i).mayBeIn(segment)) {
          counts[i] += count(subjects.get(i), segment, targets.get(i).throughGeneration());
        }
      }
    }
    return counts;
  }

  private static long count(SubjectRecords subject, Segment segment, long throughGeneration)
      throws IOException {
    long[] count = {0};
    subject.visit(
        segment,
        Place.FIRST,
        (record, place) -> {
          count[0] += record.generation() <= throughGeneration ? 1 : 0;
          return true;
        });
    return count[0];
  }
}
