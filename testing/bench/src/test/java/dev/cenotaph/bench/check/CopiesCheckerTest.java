package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.Outcome.ACCEPTED;
import static dev.cenotaph.bench.history.Event.Outcome.REFUSED;
import static dev.cenotaph.bench.history.Event.Outcome.UNKNOWN;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Audited;
import dev.cenotaph.bench.history.Event.Confirmed;
import dev.cenotaph.bench.history.Event.Count;
import dev.cenotaph.bench.history.Event.Fetched;
import dev.cenotaph.bench.history.Event.JobAcked;
import dev.cenotaph.bench.history.Event.JobDone;
import dev.cenotaph.bench.history.Event.JobTaken;
import dev.cenotaph.bench.history.Event.Refusal;
import dev.cenotaph.bench.history.Event.Refused;
import dev.cenotaph.bench.history.Event.Resent;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.bench.history.Manifest.Disturbance;
import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.protocol.v1.Reason;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a takeover, a resending client or a follower can get wrong. */
class CopiesCheckerTest extends TinyHistories {
  private static final Stores COPIED = new Stores(Fixtures.cluster(5, 3));
  private static final int FIRST = COPIED.nodeNumber("search-0");
  private static final int SECOND = COPIED.nodeNumber("search-1");

  CopiesCheckerTest() {
    super(COPIED.cluster());
  }

  private static final Resent RESENT = new Resent(ANN, SEARCH, 1);

  @Test
  void overlappingWritesOfOneStreamApplyInOrder() throws IOException {
    Write first = overwrite(1, 10, 50, 4);
    Write second = overwrite(2, 11, 50, 4);
    passes(first, second, row(SEARCH, second));
    passes(first, overwrite(2, 11, 50, 5), row(SEARCH, first));
    passes(overwrite(1, 10, 50, Event.NONE), overwrite(2, 11, 50, Event.NONE), row(SEARCH, first));
    breaks(Violation.ACKNOWLEDGED_WRITE_LOST, first, second, row(SEARCH, first));
  }

  @Test
  void aRecordThatTheAppSentOnceIsStoredOnce() throws IOException {
    Write write = write(LOG, 1, 10, ACCEPTED);
    Row row = row(LOG, write);
    Row onReplica = row(LOG_REPLICA, write);
    passes(write, row, onReplica);
    breaks(Violation.WRITE_STORED_TWICE, write, row, row, onReplica);
    breaks(Violation.WRITE_STORED_TWICE, write, row, onReplica, onReplica);
    breaks(Violation.WRITE_STORED_TWICE, write(LOG, 1, 10, UNKNOWN), row, row);
  }

  @Test
  void aJobStoredTwiceIsFoundAfterBothAreDone() throws IOException {
    Write job = write(QUEUE, 1, 10, ACCEPTED);
    passes(job, done(job), taken(71, 30), taken(71, 40));
    passes(write(QUEUE, 1, 0, UNKNOWN), job, done(job), taken(71, 30), taken(72, 40));
    breaks(Violation.WRITE_STORED_TWICE, job, done(job), taken(71, 30), taken(72, 40));
  }

  @Test
  void anAcknowledgedJobStaysAway() throws IOException {
    Write job = write(QUEUE, 1, 10, ACCEPTED);
    JobAcked acked = new JobAcked(ANN, QUEUE, 1, 71, 50);
    Row queued = row(QUEUE, job);
    passes(job, taken(71, 30), done(job), acked, taken(71, 49));
    passes(job, taken(71, 30), done(job), queued);
    passes(write(QUEUE, 1, 0, UNKNOWN), job, taken(71, 30), done(job), acked, queued);
    breaks(
        Violation.ACKNOWLEDGED_JOB_RETURNED, job, taken(71, 30), done(job), acked, taken(71, 51));
    breaks(Violation.ACKNOWLEDGED_JOB_RETURNED, job, taken(71, 30), done(job), acked, queued);
  }

  @Test
  void aCopyThatAnswersHasTheAcknowledgedRow() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    passes(write, row(SEARCH, write), fetched(write, 21), missing(19, 30));
    passes(ERASE, INTENT, write, missing(21, 100));
    breaks(Violation.STALE_READ, write, row(SEARCH, write), missing(21, 30));
    breaks(Violation.STALE_READ, ERASE, INTENT, write, missing(21, 99));
  }

  @Test
  void aCopyThatAnswersHasTheAcknowledgedValue() throws IOException {
    Write first = overwrite(1, 10, 20, 4);
    Write second = overwrite(2, 30, 40, 5);
    Row last = row(SEARCH, second);
    passes(first, second, last, fetched(first, 39), fetched(second, 31), fetched(second, 41));
    breaks(Violation.STALE_READ, first, second, last, fetched(first, 41));
    breaks(Violation.ROW_CHANGED, first, second, last, fetched(second, 21));
  }

  @Test
  void aCopyServesNoErasedOrRefusedRow() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    passes(ERASE, INTENT, write, fetched(write, 199));
    breaks(Violation.ERASED_DATA_SERVED, ERASE, INTENT, write, fetched(write, 201));
    breaks(Violation.REFUSED_WRITE_VISIBLE, write(SEARCH, 1, 10, REFUSED), fetched(write, 30));
  }

  @Test
  void everyCopyEndsWithTheScannedRows() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    Row row = row(SEARCH, write);
    passes(write, row, last(FIRST, 1), last(SECOND, 1));
    passes(write, row, new Count(ANN, SEARCH, SECOND, 0, 500, 510, false));
    passes(ERASE, INTENT, write, last(FIRST, 0), last(SECOND, 1));
    breaks(Violation.COPIES_DIFFER, write, row, last(FIRST, 1), last(SECOND, 0));
    breaks(Violation.COPIES_DIFFER, write, row, last(FIRST, 1), last(SECOND, 2));

    Write again = new Write(ANN, SEARCH, 3, 1, 1, 400, 410, ACCEPTED, 0);
    breaks(
        Violation.COPIES_DIFFER,
        ERASE,
        INTENT,
        COMPLETE,
        again,
        row(SEARCH, again),
        last(SECOND, 0));
  }

  @Test
  void noCopyKeepsAnErasedRow() throws IOException {
    passes(ERASE, INTENT, COMPLETE, last(FIRST, 0), last(SECOND, 0));
    breaks(Violation.ROWS_AFTER_COMPLETE, ERASE, INTENT, COMPLETE, last(FIRST, 0), last(SECOND, 1));
  }

  @Test
  void completionWaitsForEachCopyOfTheSubjectsShard() throws IOException {
    int ledger = COPIED.number("ledger");
    List<Integer> holders = COPIED.owner(ledger, ANNS_ID).nodes();
    for (int number = 0; number < 5; number++) {
      outages.clear();
      outages.add(new Outage("ledger-" + number, 50, 400));
      if (holders.contains(COPIED.nodeNumber("ledger-" + number))) {
        breaks(Violation.COMPLETE_WHILE_STORE_DOWN, ERASE, INTENT, COMPLETE);
        breaks(
            Violation.PENDING_STORE_NOT_NAMED, ERASE, INTENT, new Confirmed(ANN, ledger, 2, 300));
      } else {
        passes(ERASE, INTENT, COMPLETE);
      }
    }
  }

  @Test
  void onlyAWriteThatMetADisturbanceExplainsUnheardRefusals() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    Row row = row(SEARCH, write);
    disturbances.add(new Disturbance(LOG, 0, 100));
    disturbances.add(new Disturbance(SEARCH, 21, 100));
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write, row, RESENT, audited(FIRST, 1));
    disturbances.add(new Disturbance(SEARCH, 15, 100));
    passes(
        write,
        row,
        RESENT,
        RESENT,
        RESENT,
        audited(FIRST, 1),
        audited(FIRST, 2),
        audited(SECOND, 1));
    breaks(
        Violation.AUDIT_WITHOUT_REFUSAL,
        write,
        row,
        RESENT,
        RESENT,
        audited(FIRST, 1),
        audited(FIRST, 1));
  }

  @Test
  void oneWriteDoesNotExplainMoreRefusalsThanItHadSendings() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    Row row = row(SEARCH, write);
    disturbances.add(new Disturbance(SEARCH, 0, 100));
    Audited first = audited(FIRST, 1);
    passes(write, row, RESENT, first);
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write, row, first);
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write, row, RESENT, first, audited(FIRST, 2));
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write, row, new Resent(ANN, LOG, 1), first);
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write, row, new Resent(ANN, SEARCH, 3), first);
  }

  @Test
  void aRefusalThatNobodyHeardMustBeDeservedToo() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    Audited erased = new Audited(ANN, new Refusal(FIRST, -5, 1, Reason.ERASED, 2, 1));
    disturbances.add(new Disturbance(SEARCH, 0, 100));
    Write unanswered = write(SEARCH, 1, 10, UNKNOWN);
    passes(unanswered, RESENT, ERASE, INTENT, erased);
    breaks(Violation.LIVE_WRITE_REFUSED, unanswered, RESENT, erased);
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write, RESENT, ERASE, INTENT, erased);
  }

  @Test
  void noFaultExcusesARefusalThatIsNotAudited() throws IOException {
    disturbances.add(new Disturbance(SEARCH, 0, 100));
    outages.add(new Outage("search-0", 30, 100));
    Refused refused = new Refused(ANN, audited(FIRST, 1).refusal(), 20);
    passes(write(SEARCH, 1, 10, REFUSED), refused, audited(FIRST, 1));
    breaks(
        Violation.REFUSAL_NOT_AUDITED,
        write(SEARCH, 1, 10, REFUSED),
        RESENT,
        refused,
        audited(SECOND, 1));
  }

  private static Write overwrite(long id, long sentUs, long doneUs, int stream) {
    return new Write(ANN, SEARCH, 1, id, 1, sentUs, doneUs, ACCEPTED, stream);
  }

  private static Fetched fetched(Write write, long sentUs) {
    return new Fetched(ANN, SECOND, 1, 1, row(SEARCH, write).digest(), sentUs, sentUs + 5);
  }

  private static Fetched missing(long sentUs, long doneUs) {
    return new Fetched(ANN, SECOND, 1, 0, 0, sentUs, doneUs);
  }

  private static JobTaken taken(long jobId, long sentUs) {
    return new JobTaken(ANN, QUEUE, 1, jobId, sentUs);
  }

  private static JobDone done(Write job) {
    return new JobDone(ANN, QUEUE, 1, 1, row(QUEUE, job).digest());
  }

  private static Count last(int node, long rows) {
    return new Count(ANN, SEARCH, node, rows, 500, 510, true);
  }

  private static Audited audited(int node, long sequence) {
    return new Audited(ANN, new Refusal(node, -5, sequence, Reason.UNVERIFIED, 0, 1));
  }
}
