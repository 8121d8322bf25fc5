package dev.cenotaph.engines.appendlog;

import com.google.common.collect.Lists;
import dev.cenotaph.engines.WorkBudget;
import java.io.IOException;
import java.util.List;

/** Reads one subject's records. The index says where to look, and each record says whose it is. */
final class SubjectRecords {
  /** Below this mean distance between records, reading what lies between beats a call for each. */
  private static final int DENSE_GAP_BYTES = 4096;

  /** Passing this many removed places costs about as much as reading one record. */
  private static final int REMOVED_PER_ROW = 32;

  private final String subject;
  private final long hash;
  private final WorkBudget budget;
  private int removedPlaces;

  /** Receives a record that has not been removed, and says whether to go on. */
  interface Visitor {
    boolean visit(RecordReader record, long place) throws IOException;
  }

  SubjectRecords(String subject, WorkBudget budget) {
    this.budget = budget;
    this.subject = subject;
    hash = hashOf(subject);
  }

  static long hashOf(String subject) {
    return Index.hash(subject);
  }

  boolean mayBeIn(Segment segment) {
    return segment.mayHold(hash);
  }

  /** Visits the records at or after a place, oldest first. Returns false if told to stop. */
  boolean visit(Segment segment, long from, Visitor visitor) throws IOException {
    long end = segment.end();
    for (Run run : segment.runs(hash)) {
      boolean dense = run.size() > 1 && meanGapBytes(run) < DENSE_GAP_BYTES;
      RecordReader records =
          segment.records(dense ? RecordReader.DENSE_BYTES : RecordReader.SPARSE_BYTES);
      for (int i = run.countBelow(from); i < run.size(); i++) {
        long place = run.place(i);
        if (place < end
            && isPresent(segment, place)
            && records.moveTo(Place.position(place)).subject().equals(subject)
            && !visitor.visit(records, place)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Visits the records that have a key, newest first. Returns false if told to stop. */
  boolean visitKey(Segment segment, String key, Visitor visitor) throws IOException {
    long end = segment.end();
    RecordReader records = segment.records(RecordReader.SPARSE_BYTES);
    KeyIndex.Visitor ifMatches =
        place ->
            place >= end
                || !isPresent(segment, place)
                || !records.moveTo(Place.position(place)).key().equals(key)
                || !records.subject().equals(subject)
                || visitor.visit(records, place);
    List<Run> runs = segment.runs(hash);
    for (Run run : Lists.reverse(runs)) {
      // The run of another subject with this hash would upset the order.
      if (runs.size() > 1
          && run.place(0) < end
          && !records.moveTo(Place.position(run.place(0))).subject().equals(subject)) {
        continue;
      }
      if (!visitIndexed(segment, run, key, ifMatches)) {
        return false;
      }
      for (int i = Math.min(run.size(), KeyIndex.UNINDEXED_PER_RUN) - 1; i >= 0; i--) {
        if (!ifMatches.visit(run.place(i))) {
          return false;
        }
      }
    }
    return true;
  }

  /** The key index covers all of the subject's runs, so it leaves out the places of the others. */
  private boolean visitIndexed(Segment segment, Run run, String key, KeyIndex.Visitor visitor)
      throws IOException {
    boolean[] goOn = {true};
    if (run.size() > KeyIndex.UNINDEXED_PER_RUN) {
      long last = run.place(run.size() - 1);
      long first = run.place(KeyIndex.UNINDEXED_PER_RUN);
      segment
          .keys()
          .visit(
              KeyIndex.hash(hash, key),
              place -> {
                goOn[0] = place > last || place < first || visitor.visit(place);
                return goOn[0] && place > first;
              });
    }
    return goOn[0];
  }

  /** Pays for the place, whose record the caller reads if it is still there. */
  private boolean isPresent(Segment segment, long place) {
    boolean present = !segment.isRemoved(place);
    if (present || ++removedPlaces % REMOVED_PER_ROW == 0) {
      budget.spend(1);
    }
    return present;
  }

  private static int meanGapBytes(Run run) throws IOException {
    int sample = Math.min(run.size() - 1, 100);
    return (Place.position(run.place(sample)) - Place.position(run.place(0))) / sample;
  }
}
