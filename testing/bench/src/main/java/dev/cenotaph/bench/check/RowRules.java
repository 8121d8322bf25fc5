package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.JobDone;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * One subject's rows at the end, and its finished jobs, are exactly what its writes left. A key is
 * used in one primary store only, so the events of a key are judged together, for each copy.
 */
final class RowRules {
  private final CheckContext context;
  private final Timeline timeline;
  private final List<Write> writes = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final List<JobDone> jobs = new ArrayList<>();

  RowRules(CheckContext context, Timeline timeline) {
    this.context = context;
    this.timeline = timeline;
  }

  void check(List<Event> events) {
    List<Event> keyed = new ArrayList<>(events.size());
    for (Event event : events) {
      if (event instanceof Write || event instanceof Row || event instanceof JobDone) {
        keyed.add(event);
      }
    }
    keyed.sort(Comparator.comparingLong(RowRules::key));
    for (int i = 0; i < keyed.size(); i++) {
      Event event = keyed.get(i);
      if (event instanceof Write write) {
        writes.add(write);
      } else if (event instanceof Row row) {
        // ErasureRules reports the rows that should be gone.
        if (!timeline.surelyErased(row.generation(), NEVER)) {
          rows.add(row);
        }
      } else {
        jobs.add((JobDone) event);
      }
      if (i + 1 == keyed.size() || key(keyed.get(i + 1)) != key(event)) {
        checkKey();
        writes.clear();
        rows.clear();
        jobs.clear();
      }
    }
  }

  private void checkKey() {
    Write newest = null;
    int mayHaveLanded = 0;
    for (Write write : writes) {
      mayHaveLanded += write.mayHaveLanded() ? 1 : 0;
      if (write.outcome() == Outcome.ACCEPTED
          && !timeline.maybeErased(write.generation(), NEVER)
          && (newest == null || write.sentUs() > newest.sentUs())) {
        newest = write;
      }
    }
    for (JobDone job : jobs) {
      checkOrigin(
          new Row(job.subject(), job.store(), job.generation(), job.key(), job.digest()), 0);
    }
    for (Row row : rows) {
      boolean appends = context.stores().appends(row.store());
      checkOrigin(row, newest == null || appends ? 0 : newest.sentUs());
      if (rowsIn(row.store()) > Math.max(1, appends ? mayHaveLanded : 1)) {
        context.report(Violation.ROW_CHANGED, row.store(), row);
      }
    }
    if (newest != null && jobs.isEmpty()) {
      for (int copy : context.stores().copies(newest.store())) {
        if (rowsIn(copy) == 0) {
          context.report(Violation.ACKNOWLEDGED_WRITE_LOST, copy, newest);
        }
      }
    }
  }

  /**
   * A row must hold the value of a write that may have landed last. One that was acknowledged
   * before another accepted write was sent cannot have; an unanswered one always may.
   */
  private void checkOrigin(Row row, long newestSentUs) {
    Violation verdict = Violation.ROW_CHANGED;
    for (Write write : writes) {
      if (write.store() != context.stores().primary(row.store())
          || write.generation() != row.generation()
          || context.values().digestOf(write.id(), context.stores().kind(row.store()))
              != row.digest()) {
        continue;
      }
      if (write.outcome() == Outcome.UNKNOWN
          || (write.outcome() == Outcome.ACCEPTED && write.doneUs() >= newestSentUs)) {
        return;
      }
      if (write.outcome() == Outcome.ACCEPTED) {
        verdict = Violation.ACKNOWLEDGED_WRITE_LOST;
      } else if (verdict == Violation.ROW_CHANGED) {
        verdict = Violation.REFUSED_WRITE_VISIBLE;
      }
    }
    context.report(verdict, row.store(), row);
  }

  private int rowsIn(int store) {
    int count = 0;
    for (Row row : rows) {
      count += row.store() == store ? 1 : 0;
    }
    return count;
  }

  private static long key(Event event) {
    if (event instanceof Write write) {
      return write.key();
    }
    return event instanceof Row row ? row.key() : ((JobDone) event).key();
  }
}
