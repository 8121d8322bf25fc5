package dev.cenotaph.authority.requests;

import static dev.cenotaph.authority.requests.BrakeBook.isCancelled;
import static dev.cenotaph.authority.requests.BrakeBook.lacksApproval;
import static dev.cenotaph.authority.state.FenceState.conflict;

import com.google.common.collect.Multimaps;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.SavedBatches;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.EraseRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Applies the brakes. The requests of one call or file wait in one batch, so that one command
 * approves or cancels them all. That command only marks the batch. Its requests then start, or are
 * cancelled, a bounded number at a time.
 */
final class BatchLedger {
  private static final int REQUESTS_PER_COMMAND = 5000;
  private static final String KEY = "batch key ";
  private static final String NO_BATCH = "No batch has this id";

  private final RequestDesk.Host host;
  private final RequestLedger requests;
  private final PolicyLedger policy;
  private final Supplier<HoldLedger> holds;
  private final OpenBatches batches;
  private final NumberSet braked;
  private long count;

  BatchLedger(
      SavedBatches saved,
      RequestDesk.Host host,
      RequestLedger requests,
      PolicyLedger policy,
      Supplier<HoldLedger> holds) {
    this.host = host;
    this.requests = requests;
    this.policy = policy;
    this.holds = holds;
    batches = new OpenBatches(saved, host.records());
    braked = new NumberSet(saved.getBraked());
    count = saved.getBatches();
  }

  SavedBatches saved() {
    return batches.saved().setBatches(count).setBraked(braked.all().toMessage()).build();
  }

  long nextDueMs() {
    return batches.nextDueMs(holds.get().unconfirmed());
  }

  /** The batch that the earlier calls of a file went into. */
  Optional<RequestBatch> under(String key, String by) {
    return key.isEmpty()
        ? Optional.empty()
        : host.records().batch(host.records().stampOf(KEY + by + " " + key));
  }

  /**
   * The batch in which a call's new requests must wait, or empty if they need not. The caller then
   * saves them, and calls {@link #join}.
   */
  Optional<RequestBatch.Builder> admit(EraseRequest call, int fresh, Intent intent, Brakes brakes) {
    long toFollow = call.getSubjectsToFollow();
    Optional<RequestBatch> earlier =
        under(call.getBatchKey(), intent.getBy())
            .map(known -> reconsidered(known, fresh + toFollow, intent, brakes));
    if (fresh == 0) {
      return Optional.empty();
    }
    boolean waited = earlier.filter(RequestBatch::getNeedsApproval).isPresent();
    boolean needsApproval = waited || !brakes.allows(intent.getBy(), fresh, toFollow);
    if (!needsApproval && policy.inForce().getGraceS() == 0) {
      return Optional.empty();
    }
    RequestBatch.Builder batch =
        earlier
            .filter(RequestBatch::getGrowing)
            // An approval covers only the subjects that the approver could see.
            .filter(known -> known.getApprovedBy().isEmpty())
            .map(RequestBatch::toBuilder)
            .orElseGet(() -> open(intent).setGrowing(toFollow > 0));
    if (!call.getBatchKey().isEmpty()) {
      host.records().stamp(KEY + intent.getBy() + " " + call.getBatchKey(), batch.getNumber());
    }
    long undecided = batch.getUndecided() + fresh;
    boolean mayYetFit =
        host.atLevel5()
            && needsApproval
            && (!waited || batch.getUndecided() > 0)
            && brakes.fits(intent.getBy(), undecided);
    long graceEndMs = brakes.graceEndMs(policy.inForce().getGraceS());
    return Optional.of(
        batch
            .setNeedsApproval(needsApproval)
            .setUndecided(mayYetFit ? undecided : 0)
            .setStartsAtMs(Math.max(batch.getStartsAtMs(), graceEndMs)));
  }

  /**
   * A file's first parts wait if the whole could pass the limit. They need no approval once enough
   * of the rest has turned out to be erased or waiting already.
   */
  private RequestBatch reconsidered(RequestBatch batch, long rest, Intent intent, Brakes brakes) {
    if (batch.getUndecided() == 0
        || !batch.getGrowing()
        || !lacksApproval(batch)
        || !brakes.allows(batch.getBy(), batch.getUndecided(), rest)) {
      return batch;
    }
    RequestBatch.Builder within = batch.toBuilder().clearNeedsApproval().clearUndecided();
    batches.put(within);
    host.events().add(event("batch_within_limit", batch, intent));
    return within.build();
  }

  /**
   * Closes a file's batch for good after its last call, so that an approver who has seen it has
   * seen all.
   */
  void received(EraseRequest call, String by) {
    if (call.getSubjectsToFollow() == 0) {
      under(call.getBatchKey(), by)
          .ifPresent(batch -> batches.put(batch.toBuilder().clearGrowing()));
    }
  }

  /** Takes in waiting requests that already name the batch, and audits why they wait. */
  void join(RequestBatch.Builder batch, List<HeldRequest> members, Intent intent) {
    add(batch, members);
    Map<String, String> details = new TreeMap<>();
    details.put("batch_id", BrakeBook.batchId(batch.getNumber()));
    details.put("needs_approval", Boolean.toString(batch.getNeedsApproval()));
    if (batch.getStartsAtMs() != 0) {
      details.put("starts_at", Instant.ofEpochMilli(batch.getStartsAtMs()).toString());
    }
    for (HeldRequest request : members) {
      host.events()
          .add(RequestLedger.event("erasure_delayed", request, intent).putAllDetails(details));
    }
  }

  /**
   * A subject's waiting requests. One whose batch was cancelled is cancelled now, ahead of its
   * turn.
   */
  List<HeldRequest> standingRequests(String subject) {
    List<HeldRequest> standing = new ArrayList<>();
    for (HeldRequest request : requests.waitingFor(subject)) {
      cancelledBatchOf(request)
          .ifPresentOrElse(batch -> withdraw(request, batch), () -> standing.add(request));
    }
    return standing;
  }

  /** The tombstone at this position also answers every other request that waits for its subject. */
  void erased(String subject, long position, long atMs) {
    for (HeldRequest other : standingRequests(subject)) {
      leave(other);
      requests.join(other, position);
      host.events()
          .add(
              RequestLedger.event(
                      "erasure_joined", other, RequestLedger.intentOf(other, atMs).build())
                  .putDetails("erasure_id", host.events().erasureId(position)));
    }
  }

  /** Counts, in each batch of these requests, that another token has asked for the subject too. */
  void shared(List<HeldRequest> members) {
    batches.count(members, (batch, times) -> batch.setShared(batch.getShared() + times));
  }

  boolean keeps(HeldRequest request) {
    return braked.contains(request.getNumber());
  }

  /** Counts, in each batch of these requests, that a later call has been merged into it. */
  void repeated(List<HeldRequest> members) {
    batches.count(members, (batch, times) -> batch.setRepeats(batch.getRepeats() + times));
  }

  /**
   * Has a request meet the brakes when its last hold has ended, since lifting the wrong hold is as
   * final as naming the wrong subject. It counts against its requester once only.
   */
  void unheld(HeldRequest request, Intent ending, Brakes brakes) {
    if (keeps(request)) {
      if (host.atLevel7()) {
        // It stays in its batch, so that one approval or cancellation still covers a whole file.
        long graceEndMs = brakes.graceEndMs(renewedGraceS(request));
        host.records().put(request.toBuilder().setNotBeforeMs(graceEndMs).build());
      }
      return;
    }
    if (!standingRequests(request.getSubject()).contains(request)) {
      return;
    }
    Intent asked = RequestLedger.intentOf(request, ending.getAtMs()).build();
    boolean needsApproval =
        policy.isLone(asked.getBy())
            || (!request.getCounted() && !brakes.allows(asked.getBy(), 1, 0));
    int graceS = renewedGraceS(request);
    if (!needsApproval && graceS == 0) {
      start(request, ending.getAtMs());
      return;
    }
    RequestBatch.Builder batch =
        open(asked).setNeedsApproval(needsApproval).setStartsAtMs(brakes.graceEndMs(graceS));
    if (host.atLevel5() && !needsApproval) {
      batchOf(request)
          .ifPresent(
              last ->
                  batch
                      .setApprovedBy(last.getApprovedBy())
                      .setApprovedAtMs(last.getApprovedAtMs()));
    }
    join(batch, List.of(moved(request, batch)), ending);
  }

  /** Approving a batch again, or one that needs no approval, changes nothing. */
  Outcome.Builder approve(long number, long seen, Intent intent) {
    RequestBatch batch = host.records().batch(number).orElse(null);
    if (batch == null || isCancelled(batch)) {
      return conflict(batch == null ? NO_BATCH : BrakeBook.whoCancelled(batch));
    }
    if (!lacksApproval(batch)) {
      return Outcome.newBuilder();
    }
    long subjects = Positions.from(batch.getRequests()).size();
    if (seen == 0 && batch.getGrowing()) {
      return conflict(
          "The batch's file has not been sent to its end, so it is NOT approved. Wait for the rest, or approve the part that is there with --subjects "
              + subjects);
    }
    if (seen != 0 && seen != subjects) {
      return conflict(
          "The batch has "
              + subjects
              + " subjects, and not "
              + seen
              + ", so it is NOT approved. Look at it again");
    }
    return host.people()
        .objection(batch.getBy(), intent.getBy())
        .map(FenceState::conflict)
        .orElseGet(
            () -> approved(batch.toBuilder(), event("batch_approved", batch, intent), intent));
  }

  /** Approves one request, and leaves the rest of its batch waiting. */
  Outcome.Builder approveOne(HeldRequest request, Intent intent) {
    RequestBatch from = batchOf(request).orElse(RequestBatch.getDefaultInstance());
    if (request.getCancelledAtMs() != 0
        || (request.getErasureId() == 0 && cancelledBatchOf(request).isPresent())) {
      return conflict("This request was cancelled");
    }
    if (!keeps(request) || !lacksApproval(from)) {
      return Outcome.newBuilder();
    }
    Optional<String> objection = host.people().objection(from.getBy(), intent.getBy());
    if (objection.isPresent()) {
      return conflict(objection.get());
    }
    Event.Builder event = RequestLedger.event("erasure_approved", request, intent);
    if (!from.getGrowing() && Positions.from(from.getRequests()).size() == 1) {
      return approved(from.toBuilder(), event, intent);
    }
    leave(request);
    RequestBatch.Builder alone =
        open(RequestLedger.intentOf(request, from.getAtMs()).build())
            .setStartsAtMs(from.getStartsAtMs())
            .setNeedsApproval(true);
    add(alone, List.of(moved(request, alone)));
    return approved(alone, event, intent);
  }

  /** Cancels every request of a batch that has no tombstone yet, even one that is now only held. */
  Outcome.Builder cancel(long number, Intent intent, long revision) {
    RequestBatch batch = host.records().batch(number).orElse(null);
    if (batch == null) {
      return conflict(NO_BATCH);
    }
    if (!isCancelled(batch)) {
      Positions members = Positions.from(batch.getRequests());
      Positions waiting = members.intersect(requests.waiting());
      if (waiting.isEmpty() && !requests.cancelled().containsAll(members)) {
        return conflict("No request of this batch waits any more, and an erasure cannot be undone");
      }
      RequestBatch.Builder cancelled =
          batch.toBuilder()
              .setLeft(waiting.toMessage())
              .setCancelledBy(intent.getBy())
              .setCancelledAtMs(intent.getAtMs())
              .setCancelledRevision(revision);
      batches.put(cancelled);
      host.events().add(event("batch_cancelled", cancelled.build(), intent));
    }
    return goOnCancelling(number);
  }

  /** The outcome has the number of requests that are yet to be cancelled. */
  Outcome.Builder goOnCancelling(long number) {
    RequestBatch batch = host.records().batch(number).filter(BrakeBook::isCancelled).orElse(null);
    if (batch == null) {
      return conflict("The batch is not cancelled");
    }
    long before = Positions.from(batch.getLeft()).size();
    return Outcome.newBuilder()
        .setNumber(before - step(batch, REQUESTS_PER_COMMAND, batch.getCancelledAtMs()));
  }

  /** Carries on with the batches that are due at a time which a majority's clocks have reached. */
  void advance(long agreedMs) {
    for (long room = REQUESTS_PER_COMMAND; room > 0; ) {
      Optional<RequestBatch> next = batches.dueAt(agreedMs, holds.get().unconfirmed());
      if (next.isEmpty()) {
        return;
      }
      RequestBatch batch = next.get();
      if (!isCancelled(batch) && !batch.getNeedsApproval() && policy.isLone(batch.getBy())) {
        batches.put(batch.toBuilder().setNeedsApproval(true).clearApprovedBy().clearApprovedAtMs());
        room--;
      } else {
        room -= step(batch, room, agreedMs);
      }
    }
  }

  /** Takes a request out of its batch, if it waits in one. */
  void leave(HeldRequest request) {
    if (braked.take(request.getNumber())) {
      RequestBatch batch = batches.get(request.getBatch());
      batches.put(
          batch.toBuilder()
              .setLeft(
                  Positions.from(batch.getLeft())
                      .minus(Positions.of(request.getNumber()))
                      .toMessage()));
    }
  }

  void leapTo(long number) {
    count = number;
  }

  /**
   * Takes in requests that the brakes kept waiting in another history. What became of their batch
   * is not known, so each requester's get a new grace period, and need an approval.
   */
  void adopt(List<HeldRequest> found, Intent intent, Brakes brakes) {
    Multimaps.index(found, HeldRequest::getBy)
        .asMap()
        .forEach(
            (by, members) -> {
              int graceS = members.stream().mapToInt(this::renewedGraceS).max().orElseThrow();
              RequestBatch.Builder batch =
                  open(intent.toBuilder().setBy(by).build())
                      .setNeedsApproval(true)
                      .setStartsAtMs(brakes.graceEndMs(graceS));
              join(batch, members.stream().map(request -> moved(request, batch)).toList(), intent);
            });
  }

  private Outcome.Builder approved(RequestBatch.Builder batch, Event.Builder event, Intent intent) {
    batches.put(batch.setApprovedBy(intent.getBy()).setApprovedAtMs(intent.getAtMs()));
    host.events().add(event.putDetails("requested_by", batch.getBy()));
    policy.approvedBy(intent.getBy());
    // With a grace period it is left to the leader, since this command has only one node's time.
    if (batch.getStartsAtMs() == 0 && !holds.get().unconfirmed()) {
      step(batch.build(), REQUESTS_PER_COMMAND, intent.getAtMs());
    }
    return Outcome.newBuilder();
  }

  /** Starts or cancels some of the requests that a batch has left, and says how many. */
  private long step(RequestBatch batch, long most, long atMs) {
    Positions left = Positions.from(batch.getLeft());
    Positions part = left.lowest(most);
    batches.put(batch.toBuilder().setLeft(left.minus(part).toMessage()));
    for (long number : part.stream().filter(requests::waits).toArray()) {
      HeldRequest request = host.records().request(number);
      Optional<RequestBatch> cancelled =
          isCancelled(batch) ? Optional.of(batch) : cancelling(request);
      if (cancelled.isPresent()) {
        withdraw(request, cancelled.get());
      } else {
        braked.remove(number);
        if (!holds.get().isHeld(request.getSubject())) {
          startAfterGrace(request, batch, atMs);
        }
      }
    }
    return part.size();
  }

  /** For a request whose batch has let it go. A hold may have ended since that began to wait. */
  private void startAfterGrace(HeldRequest request, RequestBatch passed, long atMs) {
    // Only a batch with a grace period is started by a majority's time.
    if (request.getNotBeforeMs() <= (passed.getStartsAtMs() == 0 ? 0 : atMs)) {
      start(request, atMs);
      return;
    }
    Intent asked = RequestLedger.intentOf(request, atMs).build();
    RequestBatch.Builder rest =
        open(asked)
            .setStartsAtMs(request.getNotBeforeMs())
            .setNeedsApproval(passed.getNeedsApproval())
            .setApprovedBy(passed.getApprovedBy())
            .setApprovedAtMs(passed.getApprovedAtMs());
    join(rest, List.of(moved(request, rest)), asked);
  }

  private void start(HeldRequest request, long atMs) {
    requests.start(request, atMs);
    erased(request.getSubject(), host.log().position(), atMs);
  }

  private void withdraw(HeldRequest request, RequestBatch cancelled) {
    if (request.getBatch() != cancelled.getNumber()) {
      leave(request);
    }
    braked.remove(request.getNumber());
    Intent intent =
        Intent.newBuilder()
            .setBy(cancelled.getCancelledBy())
            .setAtMs(cancelled.getCancelledAtMs())
            .build();
    requests.cancel(request, intent, cancelled.getCancelledRevision());
  }

  private RequestBatch.Builder open(Intent intent) {
    return RequestBatch.newBuilder()
        .setNumber(++count)
        .setBy(intent.getBy())
        .setAtMs(intent.getAtMs())
        .setTicket(intent.getTicket());
  }

  private void add(RequestBatch.Builder batch, List<HeldRequest> members) {
    Positions numbers = Positions.of(members.stream().mapToLong(HeldRequest::getNumber).toArray());
    braked.addAll(numbers);
    batches.put(
        batch
            .setRequests(Positions.from(batch.getRequests()).plus(numbers).toMessage())
            .setLeft(Positions.from(batch.getLeft()).plus(numbers).toMessage()));
  }

  private HeldRequest moved(HeldRequest request, RequestBatch.Builder to) {
    HeldRequest.Builder member =
        request.toBuilder()
            .setBatch(to.getNumber())
            .setCounted(request.getCounted() || policy.inForce().hasApproveAbove());
    if (host.atLevel5()) {
      member.setGraceS(renewedGraceS(request));
      if (request.getBatch() != 0) {
        member.addEarlierBatches(request.getBatch());
        RequestBatch from = batches.get(request.getBatch());
        Positions gone = Positions.from(from.getMoved()).plus(Positions.of(request.getNumber()));
        batches.put(from.toBuilder().setMoved(gone.toMessage()));
      }
      if (requests.waitingFor(request.getSubject()).size() > 1) {
        to.setShared(to.getShared() + 1);
      }
      if (request.getRepeatedAtMs() != 0) {
        to.setRepeats(to.getRepeats() + 1);
      }
    }
    host.records().put(member.build());
    return member.build();
  }

  private int renewedGraceS(HeldRequest request) {
    return host.atLevel5()
        ? Policies.renewedGraceS(
            policy.inForce(), request, batchOf(request).orElse(RequestBatch.getDefaultInstance()))
        : policy.inForce().getGraceS();
  }

  private Optional<RequestBatch> cancelledBatchOf(HeldRequest request) {
    return batchOf(request).filter(BrakeBook::isCancelled).or(() -> cancelling(request));
  }

  private Optional<RequestBatch> cancelling(HeldRequest request) {
    return host.atLevel5() ? batches.cancelling(request.getNumber()) : Optional.empty();
  }

  private Optional<RequestBatch> batchOf(HeldRequest request) {
    return host.records().batch(request.getBatch());
  }

  private static Event.Builder event(String type, RequestBatch batch, Intent intent) {
    return Events.of(type, intent)
        .putDetails("batch_id", BrakeBook.batchId(batch.getNumber()))
        .putDetails("requests", Long.toString(Positions.from(batch.getLeft()).size()));
  }
}
