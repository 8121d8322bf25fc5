package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Requester;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.core.Positions;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Keeps the requests that have had to wait, and starts or cancels them when it is told to. */
final class RequestLedger {
  /** A whole file may wait or be cancelled, so these two are in the table and not in memory. */
  private static final String WAITING = "waiting ";

  private static final String CANCELLED = "cancelled ";

  /**
   * Marks a subject that has had several requests waiting at once, and so spares the rest a scan.
   */
  private static final String SEVERAL = "several ";

  private final RequestDesk.Host host;
  private final ControlRecords records;
  private final NumberSet waiting;
  private final NumberSet cancelled;
  private final NumberSet skipped;
  private long count;

  RequestLedger(SavedHolds saved, RequestDesk.Host host) {
    this.host = host;
    records = host.records();
    count = saved.getRequests();
    waiting = new NumberSet(saved.getWaiting());
    cancelled = new NumberSet(saved.getCancelled());
    skipped = new NumberSet(saved.getSkippedRequests());
    if (!saved.getIndexed()) {
      waiting.all().plus(cancelled.all()).stream().mapToObj(records::request).forEach(this::index);
    }
  }

  long count() {
    return count;
  }

  Positions waiting() {
    return waiting.all();
  }

  Positions cancelled() {
    return cancelled.all();
  }

  Positions skipped() {
    return skipped.all();
  }

  boolean waits(long number) {
    return waiting.contains(number);
  }

  Optional<HeldRequest> find(long number) {
    return number < 1 || number > count || skipped.contains(number)
        ? Optional.empty()
        : Optional.of(records.request(number));
  }

  /** Oldest first. */
  List<HeldRequest> waitingFor(String subject) {
    long last = count == 0 ? 0 : records.stampOf(WAITING + subject);
    LongStream numbers =
        last == 0 || records.stampOf(SEVERAL + subject) == 0
            ? LongStream.of(last)
            : records
                .find(ControlRecords.Index.REQUESTS_BY_SUBJECT, subject, count, Integer.MAX_VALUE)
                .stream();
    return numbers.filter(this::waits).mapToObj(records::request).toList();
  }

  boolean cancelledAfter(String subject, long revision) {
    return count != 0 && records.stampOf(CANCELLED + subject) > revision;
  }

  /** Saves a request from a token that has none waiting for the subject. */
  HeldRequest save(String subject, Intent intent, long batch, BrakePolicy terms) {
    HeldRequest request =
        HeldRequest.newBuilder()
            .setNumber(++count)
            .setSubject(subject)
            .setBy(intent.getBy())
            .setAtMs(intent.getAtMs())
            .setTicket(intent.getTicket())
            .setDueAtMs(RequestTerms.dueAtMs(intent))
            .setBatch(batch)
            .setCounted(terms.hasApproveAbove())
            .setGraceS(host.atLevel5() ? terms.getGraceS() : 0)
            .build();
    add(request);
    return request;
  }

  /** For a request that waits. */
  void cancel(HeldRequest request, Intent intent, long revision) {
    withdraw(
        request.toBuilder()
            .setCancelledBy(intent.getBy())
            .setCancelledAtMs(intent.getAtMs())
            .build(),
        revision);
    host.events().add(event("erasure_cancelled", request, intent));
  }

  /** Replaces a waiting request with its cancelled form. */
  void withdraw(HeldRequest request, long revision) {
    HeldRequest over = request.toBuilder().setCancelledRevision(revision).build();
    records.put(over);
    waiting.remove(request.getNumber());
    index(over);
  }

  /** Gives a waiting request its tombstone. */
  void start(HeldRequest request, long atMs) {
    String subject = request.getSubject();
    started(request, host.log().position() + 1);
    host.append()
        .accept(
            List.of(FenceState.fence(subject, host.log().generation(subject) + 1)),
            intentOf(request, atMs).setRequest(request.getNumber()).build());
  }

  /** The erasure is found under this request's ticket too, and takes the earlier of their dates. */
  void join(HeldRequest request, long position) {
    started(request, position);
    Intent first = host.intents().apply(position);
    if (!request.getTicket().isEmpty() && !request.getTicket().equals(first.getTicket())) {
      records.index(
          ControlRecords.Index.ERASURES_BY_TICKET, request.getTicket(), position, position);
    }
    Intent.Builder both =
        first.toBuilder()
            .setTicket(first.getTicket().isEmpty() ? request.getTicket() : first.getTicket())
            .setDueAtMs(Math.min(request.getDueAtMs(), RequestTerms.dueAtMs(first)));
    if (host.atLevel7()) {
      long firstAtMs =
          first.getRequestedAtMs() != 0
              ? first.getRequestedAtMs()
              : find(first.getRequest()).map(HeldRequest::getAtMs).orElse(first.getAtMs());
      if (request.getAtMs() < firstAtMs) {
        both.setRequestedAtMs(request.getAtMs());
      }
      if (request.getMissedDueAtMs() != 0) {
        both.setMissedDueAtMs(Math.min(request.getMissedDueAtMs(), RequestTerms.deadlineMs(first)));
      }
    }
    host.replaceIntents()
        .accept(
            Requester.newBuilder().setFirst(position).setLast(position).setIntent(both).build());
  }

  void started(HeldRequest request, long position) {
    records.put(request.toBuilder().setErasureId(position).build());
    waiting.remove(request.getNumber());
  }

  /** Skips the numbers that a lost state may have given out. */
  void leapTo(long number) {
    skipped.addAll(Positions.range(count + 1, number));
    count = number;
  }

  /** Takes in a request that a recovery found elsewhere, under its own number if that is free. */
  HeldRequest adopt(HeldRequest found, Intent intent) {
    long number = skipped.take(found.getNumber()) ? found.getNumber() : ++count;
    HeldRequest request =
        found.toBuilder().setNumber(number).clearBatch().clearEarlierBatches().build();
    add(request);
    if (waits(number)) {
      host.events().add(event("request_recovered", request, intent));
    }
    return request;
  }

  /** The requester's intent, at a later time. */
  static Intent.Builder intentOf(HeldRequest request, long atMs) {
    return Intent.newBuilder()
        .setBy(request.getBy())
        .setAtMs(atMs)
        .setTicket(request.getTicket())
        .setDueAtMs(request.getDueAtMs())
        .setMissedDueAtMs(request.getMissedDueAtMs());
  }

  static Event.Builder event(String type, HeldRequest request, Intent intent) {
    Event.Builder event =
        Events.of(type, intent)
            .setSubject(request.getSubject())
            .putDetails("request_id", HoldBook.requestId(request.getNumber()));
    return request.getTicket().isEmpty() ? event : event.putDetails("ticket", request.getTicket());
  }

  private void add(HeldRequest request) {
    long number = request.getNumber();
    records.put(request);
    records.index(ControlRecords.Index.REQUESTS_BY_SUBJECT, request.getSubject(), number, number);
    if (!request.getTicket().isEmpty()) {
      records.index(ControlRecords.Index.REQUESTS_BY_TICKET, request.getTicket(), number, number);
    }
    index(request);
  }

  private void index(HeldRequest request) {
    if (request.getCancelledAtMs() != 0) {
      cancelled.add(request.getNumber());
      records.stamp(CANCELLED + request.getSubject(), request.getCancelledRevision());
    } else if (request.getErasureId() == 0) {
      long other = records.stampOf(WAITING + request.getSubject());
      if (other != request.getNumber() && waits(other)) {
        records.stamp(SEVERAL + request.getSubject(), 1);
      }
      waiting.add(request.getNumber());
      records.stamp(WAITING + request.getSubject(), request.getNumber());
    }
  }
}
