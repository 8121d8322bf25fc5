package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Fetched;
import dev.cenotaph.bench.history.Event.JobAcked;
import dev.cenotaph.bench.history.Event.JobDone;
import dev.cenotaph.bench.history.Event.JobTaken;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One subject's rows, as they were read back and at the end, and its jobs, are exactly what its
 * writes left. A key is used in one primary store only, so the events of a key are judged together,
 * for that store and each of its replicas.
 */
final class RowRules {
  private static final long NO_KEY = Long.MIN_VALUE;

  private final CheckContext context;
  private final Timeline timeline;
  private final List<Write> writes = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final List<Fetched> fetches = new ArrayList<>();
  private final List<JobDone> done = new ArrayList<>();
  private final List<JobTaken> taken = new ArrayList<>();
  private final List<JobAcked> acked = new ArrayList<>();

  RowRules(CheckContext context, Timeline timeline) {
    this.context = context;
    this.timeline = timeline;
  }

  void check(List<Event> events) {
    List<Event> keyed = new ArrayList<>(events.size());
    for (Event event : events) {
      if (key(event) != NO_KEY) {
        keyed.add(event);
      }
    }
    keyed.sort(Comparator.comparingLong(RowRules::key));
    List<List<?>> ofKey = List.of(writes, rows, fetches, done, taken, acked);
    for (int i = 0; i < keyed.size(); i++) {
      gather(keyed.get(i));
      if (i + 1 == keyed.size() || key(keyed.get(i + 1)) != key(keyed.get(i))) {
        checkKey();
        ofKey.forEach(List::clear);
      }
    }
  }

  private void gather(Event event) {
    if (event instanceof Write write) {
      writes.add(write);
    } else if (event instanceof Row row) {
      // ErasureRules reports the rows that should be gone.
      if (!timeline.surelyErased(row.generation(), NEVER)) {
        rows.add(row);
      }
    } else if (event instanceof Fetched fetched) {
      fetches.add(fetched);
    } else if (event instanceof JobDone job) {
      done.add(job);
    } else if (event instanceof JobTaken job) {
      taken.add(job);
    } else {
      acked.add((JobAcked) event);
    }
  }

  private void checkKey() {
    int mayHaveLanded = 0;
    for (Write write : writes) {
      mayHaveLanded += write.mayHaveLanded() ? 1 : 0;
    }
    int most = Math.max(1, mayHaveLanded);
    for (JobDone job : done) {
      checkRow(new Row(job.subject(), job.store(), job.generation(), job.key(), job.digest()));
    }
    for (Row row : rows) {
      checkRow(row);
      if (!context.stores().appends(row.store()) && rowsIn(row.store()) > 1) {
        context.report(Violation.ROW_CHANGED, row.store(), row);
      } else if (rowsIn(row.store()) > most) {
        context.report(Violation.WRITE_STORED_TWICE, row.store(), row);
      }
    }
    fetches.forEach(this::checkFetch);
    if (!taken.isEmpty()) {
      checkJobs(most);
    }
    Write due = acknowledged(NEVER, NEVER);
    if (due != null && done.isEmpty()) {
      for (int store : context.stores().withReplicas(due.store())) {
        if (rowsIn(store) == 0) {
          context.report(Violation.ACKNOWLEDGED_WRITE_LOST, store, due);
        }
      }
    }
  }

  private void checkRow(Row row) {
    Violation verdict = origin(row, NEVER, NEVER, Violation.ACKNOWLEDGED_WRITE_LOST);
    if (verdict != null) {
      context.report(verdict, row.store(), row);
    }
  }

  private void checkFetch(Fetched read) {
    int store = context.stores().storeOf(read.node());
    Violation verdict;
    if (read.generation() == 0) {
      verdict = acknowledged(read.sentUs(), read.doneUs()) == null ? null : Violation.STALE_READ;
    } else if (timeline.surelyErased(read.generation(), read.sentUs())) {
      verdict = Violation.ERASED_DATA_SERVED;
    } else {
      Row row = new Row(read.subject(), store, read.generation(), read.key(), read.digest());
      verdict = origin(row, read.sentUs(), read.doneUs(), Violation.STALE_READ);
    }
    if (verdict != null) {
      context.report(verdict, store, read.node(), read);
    }
  }

  /** A job keeps its id through redeliveries and takeovers, so a second id is a second job. */
  private void checkJobs(int most) {
    JobTaken first = taken.get(0);
    if (taken.size() > most
        && taken.stream().mapToLong(JobTaken::jobId).distinct().count() > most) {
      context.report(Violation.WRITE_STORED_TWICE, first.store(), first);
    }
    for (JobAcked ack : acked) {
      for (JobTaken again : taken) {
        if (again.jobId() == ack.jobId() && again.sentUs() > ack.doneUs()) {
          context.report(Violation.ACKNOWLEDGED_JOB_RETURNED, again.store(), again);
        }
      }
    }
    if (!rows.isEmpty()
        && !acked.isEmpty()
        && rows.size() + acked.stream().mapToLong(JobAcked::jobId).distinct().count() > most) {
      context.report(Violation.ACKNOWLEDGED_JOB_RETURNED, first.store(), rows.get(0));
    }
  }

  /** A write that a read between these times must see, or see overwritten. */
  private @Nullable Write acknowledged(long sentUs, long doneUs) {
    for (Write write : writes) {
      if (binds(write, sentUs, doneUs)) {
        return write;
      }
    }
    return null;
  }

  private boolean binds(Write write, long sentUs, long doneUs) {
    return write.outcome() == Outcome.ACCEPTED
        && write.doneUs() < sentUs
        && !timeline.maybeErased(write.generation(), doneUs);
  }

  /**
   * What is wrong with a row that was read between these times, or null. It must hold the value of
   * a write that may have landed last, as an unanswered one always may.
   */
  private @Nullable Violation origin(Row row, long sentUs, long doneUs, Violation ifOverwritten) {
    Violation verdict = Violation.ROW_CHANGED;
    for (Write write : writes) {
      if (write.store() != context.stores().primary(row.store())
          || write.generation() != row.generation()
          || write.sentUs() > doneUs
          || context.values().digestOf(write.id(), context.stores().kind(row.store()))
              != row.digest()) {
        continue;
      }
      if (write.outcome() == Outcome.UNKNOWN
          || (write.outcome() == Outcome.ACCEPTED && !overwritten(write, sentUs, doneUs))) {
        return null;
      }
      if (write.outcome() == Outcome.ACCEPTED) {
        verdict = ifOverwritten;
      } else if (verdict == Violation.ROW_CHANGED) {
        verdict = Violation.REFUSED_WRITE_VISIBLE;
      }
    }
    return verdict;
  }

  /** A write is behind one that was sent after its acknowledgement, or after it on its stream. */
  private boolean overwritten(Write write, long sentUs, long doneUs) {
    if (context.stores().appends(write.store())) {
      return false;
    }
    for (Write other : writes) {
      boolean sameStream = write.stream() != Event.NONE && write.stream() == other.stream();
      if ((other.sentUs() > write.doneUs() || (sameStream && other.id() > write.id()))
          && binds(other, sentUs, doneUs)) {
        return true;
      }
    }
    return false;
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
    } else if (event instanceof Row row) {
      return row.key();
    } else if (event instanceof JobDone job) {
      return job.key();
    } else if (event instanceof JobTaken job) {
      return job.key();
    } else if (event instanceof JobAcked job) {
      return job.key();
    }
    return event instanceof Fetched fetched ? fetched.key() : NO_KEY;
  }
}
