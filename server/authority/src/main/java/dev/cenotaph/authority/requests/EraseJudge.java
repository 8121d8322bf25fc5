package dev.cenotaph.authority.requests;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.EraseReply;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Judges one call to erase: each subject gets a tombstone, has one already, or must wait. */
public final class EraseJudge {
  private final RequestDesk desk;
  private final FenceLog log;
  private final HoldLedger holds;
  private final EraseRequest call;
  private final long seenRevision;
  private final Intent intent;
  private final Brakes brakes;

  /** How each subject stands for a line of the call that does not affect it. */
  private final Map<String, EraseResult> before = new HashMap<>();

  /** What the call has made of the subjects that it affects. */
  private final Map<String, EraseResult> after = new HashMap<>();

  /** By subject: the waiting requests of other tokens, beside which this call makes its own. */
  private final ListMultimap<String, HeldRequest> othersRequests = LinkedListMultimap.create();

  EraseJudge(RequestDesk desk, Change change, Intent who) {
    this.desk = desk;
    log = desk.host.log();
    holds = desk.holds();
    call = change.getErase();
    brakes = desk.brakesAt(change.getClocks(), who);
    seenRevision = change.getSeenRevision();
    intent = who.toBuilder().setTicket(call.getTicket()).setDueAtMs(call.getDueAtMs()).build();
  }

  /** A subject's generation, and its erasure if it is tombstoned. */
  public static EraseResult present(FenceLog log, String subject) {
    long position = log.latest(subject);
    long generation = position == 0 ? Generations.FIRST : log.get(position).getGeneration();
    return EraseResult.newBuilder()
        .setErasureId(Generations.isTombstone(generation) ? position : 0)
        .setGeneration(generation)
        .build();
  }

  Outcome.Builder finish() {
    Set<String> affected = new LinkedHashSet<>();
    call.getSubjectsList().stream()
        .filter(this::affects)
        .forEach(asked -> affected.add(asked.getSubject()));
    decide(withoutRepeats(affected));
    desk.batches.received(call, intent.getBy());
    EraseReply.Builder reply = EraseReply.newBuilder();
    for (SubjectChange asked : call.getSubjectsList()) {
      String subject = asked.getSubject();
      EraseResult result = requireNonNull((affects(asked) ? after : before).get(subject));
      reply.addResults(result);
      if (result.getCreated()) {
        before.put(subject, result.toBuilder().clearCreated().build());
      }
    }
    return Outcome.newBuilder().setErased(reply);
  }

  /** Only commands that 0.3.0 or earlier logged can name no generation. */
  public static boolean expects(SubjectChange change, long generation) {
    return change.getExpectedGeneration() == 0 || change.getExpectedGeneration() == generation;
  }

  private boolean affects(SubjectChange change) {
    EraseResult now = before.computeIfAbsent(change.getSubject(), this::lookUp);
    if (now.getErasureId() != 0 || !expects(change, now.getGeneration())) {
      return false;
    }
    // Only a change with no call, as formats 1 and 2 logged, can have missed a cancellation.
    return !desk.cancelledAfter(change.getSubject(), seenRevision);
  }

  private EraseResult lookUp(String subject) {
    EraseResult now = present(log, subject);
    return now.getErasureId() == 0 || call.getDueAtMs() == 0
        ? now
        : keeping(
            now.toBuilder(),
            RequestTerms.knownDueAtMs(desk.host.intents().apply(now.getErasureId())));
  }

  /** Answers for the subjects that have a request of this token's waiting, and gives the others. */
  private List<String> withoutRepeats(Set<String> subjects) {
    List<String> fresh = new ArrayList<>();
    List<HeldRequest> repeats = new ArrayList<>();
    for (String subject : subjects) {
      List<HeldRequest> standing = desk.batches.standingRequests(subject);
      HeldRequest known =
          standing.stream()
              .filter(request -> !desk.host.atLevel5() || request.getBy().equals(intent.getBy()))
              .findFirst()
              .orElse(null);
      if (known == null) {
        fresh.add(subject);
        othersRequests.putAll(subject, standing);
        continue;
      }
      desk.host.records().put(known.toBuilder().setRepeatedAtMs(intent.getAtMs()).build());
      boolean braked = desk.batches.keeps(known);
      if (braked || desk.host.atLevel5()) {
        repeats.add(known);
        if (!known.getBy().equals(intent.getBy())
            || !known.getTicket().equals(intent.getTicket())) {
          auditRepeat(known);
        }
      }
      answerWaiting(known, braked);
    }
    desk.batches.repeated(repeats);
    return fresh;
  }

  /**
   * Cancelling the known request would end this one too, and nothing else would show who made it.
   */
  private void auditRepeat(HeldRequest known) {
    Event.Builder event =
        RequestLedger.event(
            "erasure_repeated", known.toBuilder().setTicket(intent.getTicket()).build(), intent);
    if (known.getBatch() != 0) {
      event.putDetails("batch_id", BrakeBook.batchId(known.getBatch()));
    }
    desk.host.events().add(event);
  }

  private void decide(List<String> fresh) {
    Optional<RequestBatch.Builder> batch = desk.batches.admit(call, fresh.size(), intent, brakes);
    long number = batch.map(RequestBatch.Builder::getNumber).orElse(0L);
    List<Fence> tombstones = new ArrayList<>();
    List<HeldRequest> saved = new ArrayList<>();
    for (String subject : fresh) {
      boolean held = holds.isHeld(subject);
      if (held || batch.isPresent()) {
        HeldRequest request = desk.requests.save(subject, intent, number, desk.policy.inForce());
        saved.add(request);
        answerWaiting(request, batch.isPresent());
        if (held) {
          holds.announce(request, intent);
        }
      } else {
        long generation = requireNonNull(before.get(subject)).getGeneration() + 1;
        tombstones.add(FenceState.fence(subject, generation));
        after.put(
            subject,
            EraseResult.newBuilder()
                .setErasureId(log.position() + tombstones.size())
                .setGeneration(generation)
                .setCreated(true)
                .build());
      }
    }
    batch.ifPresent(joined -> desk.batches.join(joined, saved, intent));
    if (!tombstones.isEmpty()) {
      desk.host.append().accept(tombstones, intent);
    }
    desk.batches.shared(
        Stream.concat(
                othersRequests.values().stream(),
                saved.stream().filter(own -> othersRequests.containsKey(own.getSubject())))
            .toList());
    for (String subject : othersRequests.keySet()) {
      long position = requireNonNull(after.get(subject)).getErasureId();
      if (position != 0) {
        desk.batches.erased(subject, position, intent.getAtMs());
      }
    }
  }

  private void answerWaiting(HeldRequest request, boolean braked) {
    String subject = request.getSubject();
    EraseResult.Builder result =
        requireNonNull(before.get(subject)).toBuilder().setHeldRequest(request.getNumber());
    if (braked) {
      result.setBatch(request.getBatch()).setAlsoHeld(holds.isHeld(subject));
    }
    after.put(subject, keeping(result, request.getDueAtMs()));
  }

  private EraseResult keeping(EraseResult.Builder result, long dueAtMs) {
    boolean differs = call.getDueAtMs() != 0 && call.getDueAtMs() != dueAtMs;
    return result.setKeptDueAtMs(differs ? dueAtMs : 0).build();
  }
}
