package dev.cenotaph.authority.requests;

import static dev.cenotaph.authority.state.FenceState.conflict;

import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.v1.DueDateChange;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Requester;
import java.time.Instant;

/** Changes the due date of a waiting request or of an erasure. */
public final class DueDates {
  /** Is stamped with the revision at which a due date last changed. */
  public static final String CHANGED = "due date changed";

  private final RequestDesk.Host host;
  private final RequestLedger requests;

  DueDates(RequestDesk.Host host, RequestLedger requests) {
    this.host = host;
    this.requests = requests;
  }

  Outcome.Builder change(DueDateChange change, Intent intent, long revision) {
    HeldRequest request =
        requests.find(change.getRequest()).orElse(HeldRequest.getDefaultInstance());
    if (requests.waits(request.getNumber())) {
      host.records()
          .put(
              request.toBuilder()
                  .setDueAtMs(change.getDueAtMs())
                  .setMissedDueAtMs(missed(RequestTerms.deadlineMs(request), intent))
                  .build());
      return audited(
          RequestLedger.event("due_date_changed", request, intent),
          request.getDueAtMs(),
          change,
          revision);
    }
    long position = change.hasPosition() ? change.getPosition() : request.getErasureId();
    if (position < 1 || position > host.log().position()) {
      return conflict("Only a waiting request or an erasure has a due date to change");
    }
    Intent first = host.intents().apply(position);
    host.replaceIntents()
        .accept(
            Requester.newBuilder()
                .setFirst(position)
                .setLast(position)
                .setIntent(
                    first.toBuilder()
                        .setDueAtMs(change.getDueAtMs())
                        .setMissedDueAtMs(missed(RequestTerms.deadlineMs(first), intent)))
                .build());
    Event.Builder event =
        Events.of("due_date_changed", intent)
            .setSubject(host.log().get(position).getSubject())
            .putDetails("erasure_id", host.events().erasureId(position));
    return audited(event, RequestTerms.dueAtMs(first), change, revision);
  }

  /** A new date does not undo the missing of the old. */
  private long missed(long deadlineMs, Intent intent) {
    return host.atLevel7() && deadlineMs < intent.getAtMs() ? deadlineMs : 0;
  }

  private Outcome.Builder audited(
      Event.Builder event, long beforeMs, DueDateChange change, long revision) {
    host.records().stamp(CHANGED, revision);
    host.events()
        .add(
            event
                .putDetails("from", Instant.ofEpochMilli(beforeMs).toString())
                .putDetails("to", Instant.ofEpochMilli(change.getDueAtMs()).toString())
                .putDetails("reason", change.getReason()));
    return Outcome.newBuilder();
  }
}
