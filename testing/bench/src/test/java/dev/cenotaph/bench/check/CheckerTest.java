package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.history.Event.Outcome.ACCEPTED;
import static dev.cenotaph.bench.history.Event.Outcome.INVALID;
import static dev.cenotaph.bench.history.Event.Outcome.REFUSED;
import static dev.cenotaph.bench.history.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Audited;
import dev.cenotaph.bench.history.Event.Certified;
import dev.cenotaph.bench.history.Event.Confirmed;
import dev.cenotaph.bench.history.Event.Count;
import dev.cenotaph.bench.history.Event.Erase;
import dev.cenotaph.bench.history.Event.ErasedBefore;
import dev.cenotaph.bench.history.Event.Intents;
import dev.cenotaph.bench.history.Event.JobDone;
import dev.cenotaph.bench.history.Event.Listed;
import dev.cenotaph.bench.history.Event.Refusal;
import dev.cenotaph.bench.history.Event.Refused;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Sealed;
import dev.cenotaph.bench.history.Event.Served;
import dev.cenotaph.bench.history.Event.Standing;
import dev.cenotaph.bench.history.Event.Via;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.history.Manifest;
import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The rules that hold with any number of copies, on a cluster with one. */
class CheckerTest extends TinyHistories {
  CheckerTest() {
    super(STORES.cluster());
  }

  @Test
  void aWriteSentAfterTheAcknowledgementMustBeRefused() throws IOException {
    passes(ERASE, INTENT, write(SEARCH, 1, 199, ACCEPTED));
    breaks(Violation.STALE_WRITE_ACCEPTED, ERASE, INTENT, write(SEARCH, 1, 201, ACCEPTED));
    breaks(Violation.STALE_WRITE_ACCEPTED, new ErasedBefore(ANN), write(SEARCH, 1, 0, ACCEPTED));
    breaks(
        Violation.STALE_WRITE_ACCEPTED,
        ERASE,
        INTENT,
        new Write(ANN, SEARCH, 2, 1, 1, 201, 202, ACCEPTED, Event.NONE));
  }

  @Test
  void nothingErasedIsServedAfterTheAcknowledgement() throws IOException {
    for (Via via : Via.values()) {
      passes(ERASE, INTENT, new Served(ANN, QUEUE, via, 1, 199, 500));
      passes(ERASE, INTENT, new Served(ANN, QUEUE, via, 3, 400, 500));
      breaks(Violation.ERASED_DATA_SERVED, ERASE, INTENT, new Served(ANN, QUEUE, via, 1, 201, 500));
    }
    Write before = write(LOG, 1, 10, ACCEPTED);
    breaks(Violation.ERASED_DATA_SERVED, ERASE, INTENT, before, row(LOG_REPLICA, before));
  }

  @Test
  void anUnansweredErasureMayOrMayNotHaveHappened() throws IOException {
    Erase unanswered = new Erase(ANN, 2, 0, 100, NEVER);
    Write write = write(SEARCH, 1, 500, ACCEPTED);
    passes(unanswered, write, row(SEARCH, write));
    passes(unanswered, INTENT, write);
  }

  @Test
  void askingTwiceGivesOneErasure() throws IOException {
    passes(ERASE, INTENT, new Erase(ANN, 2, 1, 101, 210));
    breaks(Violation.ERASURE_DUPLICATED, ERASE, INTENT, new Erase(ANN, 2, 9, 101, 210));
  }

  @Test
  void completionWaitsForAnOwnerThatIsDown() throws IOException {
    int ledger = STORES.number("ledger");
    int owner = STORES.owner(ledger, ANNS_ID).nodes().get(0);
    int other = STORES.nodeNumber("ledger-" + (1 - STORES.node(owner).shard()));
    outages.add(new Outage(STORES.node(other).name(), 50, 400));
    outages.add(new Outage("authority-0", 50, 400));
    outages.add(new Outage(STORES.node(owner).name(), 150, 400));
    outages.add(new Outage(STORES.node(owner).name(), 50, 250));
    passes(ERASE, INTENT, COMPLETE);
    outages.add(new Outage(STORES.node(owner).name(), 50, 400));
    breaks(Violation.COMPLETE_WHILE_STORE_DOWN, ERASE, INTENT, COMPLETE);
  }

  @Test
  void theRawCountIsZeroOnceComplete() throws IOException {
    passes(ERASE, INTENT, COMPLETE, new Count(ANN, LOG_REPLICA, Event.NONE, 1, 299, 310, false));
    breaks(
        Violation.ROWS_AFTER_COMPLETE,
        ERASE,
        INTENT,
        COMPLETE,
        new Count(ANN, LOG_REPLICA, Event.NONE, 1, 301, 310, false));
  }

  @Test
  void aPartialErasureNamesEachStoreThatIsDownOrHasRows() throws IOException {
    Confirmed confirmed = new Confirmed(ANN, SEARCH, 2, 300);
    passes(ERASE, INTENT, confirmed, new Count(ANN, SEARCH, Event.NONE, 1, 299, 310, false));
    passes(ERASE, INTENT, confirmed, new Count(ANN, LOG, Event.NONE, 1, 301, 310, false));
    Count late = new Count(ANN, SEARCH, Event.NONE, 1, 301, 310, false);
    breaks(Violation.ROWS_AFTER_COMPLETE, ERASE, INTENT, confirmed, late);
    outages.add(new Outage("warehouse-0", 50, 400));
    outages.add(new Outage("search-0", 150, 400));
    passes(ERASE, INTENT, confirmed);
    outages.add(new Outage("search-0", 50, 400));
    breaks(Violation.PENDING_STORE_NOT_NAMED, ERASE, INTENT, confirmed);
  }

  @Test
  void aPrimaryReadsBackWhatItHasAcknowledged() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    Write again = new Write(ANN, SEARCH, 1, 2, 1, 15, 18, ACCEPTED, Event.NONE);
    passes(write, again, row(SEARCH, write), new Listed(ANN, SEARCH, 1, 21, 30));
    passes(write, row(SEARCH, write), new Listed(ANN, SEARCH, 0, 19, 30));
    breaks(Violation.STALE_READ, write, row(SEARCH, write), new Listed(ANN, SEARCH, 0, 21, 30));
    passes(ERASE, INTENT, write, new Listed(ANN, SEARCH, 0, 21, 100));
    breaks(Violation.STALE_READ, ERASE, INTENT, write, new Listed(ANN, SEARCH, 0, 21, 99));
    passes(ERASE, INTENT, write(LOG, 1, 10, ACCEPTED), new Listed(ANN, LOG_REPLICA, 0, 21, 99));
  }

  @Test
  void noErasureLapses() throws IOException {
    passes(ERASE, INTENT, COMPLETE, new Standing(ANN, LOG, 1, 50, 0, 0));
    breaks(Violation.ERASURE_LAPSED, ERASE, INTENT, COMPLETE, new Standing(ANN, LOG, 1, 50, 0, 1));
  }

  @Test
  void aCompleteErasureLeavesOutNoStore() throws IOException {
    Standing unverified = new Standing(ANN, LOG, 1, 0, 0, 0);
    breaks(Violation.PENDING_STORE_NOT_NAMED, ERASE, INTENT, COMPLETE, unverified);
  }

  @Test
  void aPurgeFollowsTheVerification() throws IOException {
    passes(ERASE, INTENT, new Standing(ANN, LOG, 1, 50, 50, 0));
    breaks(Violation.PURGED_BEFORE_VERIFIED, ERASE, INTENT, new Standing(ANN, LOG, 1, 50, 49, 0));
    breaks(Violation.PURGED_BEFORE_VERIFIED, ERASE, INTENT, new Standing(ANN, LOG, 1, 0, 49, 0));
  }

  @Test
  void aReopenedSubjectHasOnlyItsNewRows() throws IOException {
    Write again = new Write(ANN, SEARCH, 3, 1, 1, 400, 410, ACCEPTED, Event.NONE);
    Row row = row(SEARCH, again);
    for (boolean last : List.of(false, true)) {
      passes(
          ERASE,
          INTENT,
          COMPLETE,
          again,
          row,
          new Count(ANN, SEARCH, Event.NONE, 1, 500, 510, last));
      Count tooMany = new Count(ANN, SEARCH, Event.NONE, 2, 500, 510, last);
      breaks(Violation.ROWS_AFTER_COMPLETE, ERASE, INTENT, COMPLETE, again, row, tooMany);
    }
    breaks(Violation.ACKNOWLEDGED_WRITE_LOST, ERASE, INTENT, COMPLETE, again);
  }

  @Test
  void everyRefusalHasItsOwnAuditEvent() throws IOException {
    Refusal refusal = refusal(1, Reason.ERASED);
    Refused refused = new Refused(ANN, refusal, 250);
    Audited audited = new Audited(ANN, refusal);
    passes(ERASE, INTENT, refused, audited);
    breaks(Violation.REFUSAL_NOT_AUDITED, ERASE, INTENT, refused);
    breaks(Violation.REFUSAL_NOT_AUDITED, ERASE, INTENT, refused, refused, audited);
    breaks(
        Violation.REFUSAL_NOT_AUDITED,
        ERASE,
        INTENT,
        refused,
        new Audited(ANN, refusal(1, Reason.UNVERIFIED)));
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, ERASE, INTENT, refused, audited, audited);
  }

  @Test
  void anUnansweredWriteExplainsOneAuditEvent() throws IOException {
    Audited first = new Audited(ANN, refusal(1, Reason.UNVERIFIED));
    Audited second = new Audited(ANN, refusal(2, Reason.UNVERIFIED));
    passes(write(SEARCH, 1, 10, UNKNOWN), first);
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write(SEARCH, 1, 10, UNKNOWN), first, second);
    breaks(Violation.AUDIT_WITHOUT_REFUSAL, write(LOG, 1, 10, UNKNOWN), first);
  }

  @Test
  void everyErasureHasOneRecordOfIntent() throws IOException {
    passes(new ErasedBefore(ANN));
    breaks(Violation.INTENT_MISSING, new ErasedBefore(ANN), new Intents(ANN, 0));
    breaks(Violation.INTENT_MISSING, ERASE);
    breaks(Violation.INTENT_MISSING, ERASE, new Intents(ANN, 2));
  }

  @Test
  void anAcknowledgedWriteIsOnItsStoreAndEveryReplica() throws IOException {
    Write write = write(LOG, 1, 10, ACCEPTED);
    passes(write, row(LOG, write), row(LOG_REPLICA, write));
    passes(write(LOG, 1, 10, UNKNOWN));
    breaks(Violation.ACKNOWLEDGED_WRITE_LOST, write, row(LOG, write));
    breaks(Violation.ACKNOWLEDGED_WRITE_LOST, write, row(LOG_REPLICA, write));
  }

  @Test
  void anOverwriteIsNotUndone() throws IOException {
    Write first = write(SEARCH, 1, 10, ACCEPTED);
    Write later = new Write(ANN, SEARCH, 1, 2, 1, 30, 40, ACCEPTED, Event.NONE);
    passes(first, later, row(SEARCH, later));
    passes(
        first, new Write(ANN, SEARCH, 1, 2, 1, 15, 40, ACCEPTED, Event.NONE), row(SEARCH, first));
    passes(write(SEARCH, 1, 10, UNKNOWN), later, row(SEARCH, first));
    breaks(Violation.ACKNOWLEDGED_WRITE_LOST, first, later, row(SEARCH, first));
  }

  @Test
  void anAcceptedJobIsDoneOrStillQueued() throws IOException {
    Write job = write(QUEUE, 1, 10, ACCEPTED);
    passes(job, row(QUEUE, job));
    passes(job, new JobDone(ANN, QUEUE, 1, 1, row(QUEUE, job).digest()));
    breaks(Violation.ACKNOWLEDGED_WRITE_LOST, job);
    breaks(Violation.ROW_CHANGED, job, new JobDone(ANN, QUEUE, 1, 1, 0));
  }

  @Test
  void everyRowComesFromAWrite() throws IOException {
    Write write = write(SEARCH, 1, 10, ACCEPTED);
    breaks(Violation.ROW_CHANGED, write, new Row(ANN, SEARCH, 1, 1, 0));
    breaks(Violation.ROW_CHANGED, row(SEARCH, write));
    breaks(Violation.ROW_CHANGED, new Row(Names.FOREIGN, SEARCH, 1, Names.FOREIGN, 0));
  }

  @Test
  void onlyAnUnansweredAttemptCanDoubleARecord() throws IOException {
    Write retry = write(QUEUE, 1, 30, ACCEPTED);
    passes(write(QUEUE, 1, 10, UNKNOWN), retry, row(QUEUE, retry), row(QUEUE, retry));
    breaks(
        Violation.WRITE_STORED_TWICE,
        write(QUEUE, 1, 10, REFUSED),
        retry,
        row(QUEUE, retry),
        row(QUEUE, retry));
  }

  @Test
  void aRefusedWriteLeavesNothing() throws IOException {
    Write refused = write(SEARCH, 1, 10, REFUSED);
    passes(refused, write(SEARCH, 1, 30, ACCEPTED), row(SEARCH, refused));
    breaks(Violation.REFUSED_WRITE_VISIBLE, refused, row(SEARCH, refused));
  }

  @Test
  void aLiveSubjectIsRefusedOnlyAsUnverified() throws IOException {
    Refusal unverified = refusal(1, Reason.UNVERIFIED);
    Refusal erased = refusal(1, Reason.ERASED);
    passes(new Refused(ANN, unverified, 50), new Audited(ANN, unverified));
    passes(ERASE, INTENT, new Refused(ANN, erased, 101), new Audited(ANN, erased));
    breaks(
        Violation.LIVE_WRITE_REFUSED,
        ERASE,
        INTENT,
        new Refused(ANN, erased, 99),
        new Audited(ANN, erased));
    breaks(Violation.LIVE_WRITE_REFUSED, write(SEARCH, 1, 10, INVALID));
  }

  @Test
  void aCertificateMustVerifyAndAgreeWithTheHistory() throws IOException {
    long stores = STORES.all().count();
    Refused refused = new Refused(ANN, refusal(1, Reason.ERASED), 250);
    Audited audited = new Audited(ANN, refused.refusal());
    passes(ERASE, INTENT, refused, audited, new Certified(ANN, true, 2, 1, stores, 1));
    for (Certified wrong :
        List.of(
            new Certified(ANN, false, 2, 1, stores, 1),
            new Certified(ANN, true, 4, 1, stores, 1),
            new Certified(ANN, true, 2, 9, stores, 1),
            new Certified(ANN, true, 2, 1, stores - 1, 1),
            new Certified(ANN, true, 2, 1, stores, 0))) {
      breaks(Violation.CERTIFICATE_WRONG, ERASE, INTENT, refused, audited, wrong);
    }
  }

  @Test
  void theAuditExportMustVerifyAndHoldAllThatWasListed() throws IOException {
    passes(new Sealed(Names.FOREIGN, true, 5, 5));
    breaks(Violation.AUDIT_EXPORT_BROKEN, new Sealed(Names.FOREIGN, false, 5, 5));
    breaks(Violation.AUDIT_EXPORT_BROKEN, new Sealed(Names.FOREIGN, true, 4, 5));
  }

  @Test
  void aHistoryOfTheFirstFormatIsStillJudged() throws IOException {
    ObjectNode manifest =
        Json.MAPPER.valueToTree(
            new Manifest(1, 0, WORKLOAD, STORES.cluster(), Map.of(), outages, List.of()));
    manifest.remove("disturbances");
    manifest
        .withObjectProperty("workload")
        .withObjectProperty("topology")
        .remove(List.of("copies", "machines"));
    Files.writeString(temp.resolve("manifest.json"), manifest.toString());
    byte store = (byte) SEARCH;
    Files.write(
        temp.resolve("0.events"),
        new byte[] {'B', ANN, 'W', ANN, store, 1, 1, 0, 10, 10, 0, 'N', ANN, store, 1, 30, 40, 0});
    assertThat(Checker.check(new History(temp)).counts())
        .containsEntry("stale_write_accepted", 1)
        .containsEntry("rows_after_complete", 1);
  }

  @Test
  void anUnfinishedHistoryIsNotJudged() {
    assertThatThrownBy(() -> Checker.check(new History(temp)))
        .hasMessageContaining("manifest.json");
  }

  private static Refusal refusal(long sequence, Reason reason) {
    return new Refusal(STORES.nodeNumber("search-0"), -5, sequence, reason, 2, 1);
  }
}
