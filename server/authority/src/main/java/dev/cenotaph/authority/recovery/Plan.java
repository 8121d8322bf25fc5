package dev.cenotaph.authority.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.recovery.Dossier.Found;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a recovery adds to the followed log, as a pure function of the evidence and the operator's
 * ruling. It infers no order between histories:
 *
 * <ul>
 *   <li>Each subject reaches the highest generation that any source has, unless its {@link Verdict}
 *       is in doubt.
 *   <li>A hold that is in force in any history stands, unless the subject ends up erased.
 *   <li>So does a request that waits, unless some history has cancelled that very request. If it
 *       may have been withdrawn or carried out, it gets one more hold, which only an operator can
 *       lift.
 *   <li>The brakes are the strictest that any history has.
 * </ul>
 */
final class Plan {
  /** What to append, with who asked for each. */
  final List<Fence> fences = new ArrayList<>();

  final List<Intent> intents = new ArrayList<>();

  /** The holds and requests to add or end, once the new era has begun. */
  final Salvage.Builder salvage = Salvage.newBuilder();

  /** The plan must not be carried out unless there is none. */
  final List<String> conflicts = new ArrayList<>();

  /** What the operator should check afterwards. */
  final List<String> notes = new ArrayList<>();

  private final View followed;
  private final long nowMs;
  private final Map<Fence, Long> positions = new HashMap<>();

  Plan(Evidence evidence, Ruling ruling, long nowMs) {
    this.nowMs = nowMs;
    followed = evidence.followed();
    salvage.setPolicy(evidence.strictestPolicy()).addAllLoneOperators(evidence.loneOperators());
    if (!salvage.getPolicy().equals(followed.controls().brakes().policy().getInForce())) {
      notes.add(
          "The sources differ on the brakes, so the strictest apply. See \"cenotaph policy show\".");
    }
    Map<String, Dossier> dossiers =
        Maps.uniqueIndex(evidence.dossiers(), dossier -> dossier.subject);
    Map<String, Verdict> verdicts =
        Maps.toMap(
            dossiers.keySet(),
            subject ->
                Verdict.of(
                    requireNonNull(dossiers.get(subject)), ruling.spared().contains(subject)));
    for (Fence extra : evidence.extras()) {
      Dossier dossier = requireNonNull(dossiers.get(extra.getSubject()));
      if (extra.getGeneration() <= requireNonNull(verdicts.get(dossier.subject)).generation()) {
        append(extra, dossier.extra(extra.getGeneration()).intent());
      }
    }
    Set<String> inDoubt = new HashSet<>();
    for (Dossier dossier : dossiers.values()) {
      Verdict verdict = requireNonNull(verdicts.get(dossier.subject));
      boolean spared = ruling.spared().contains(dossier.subject);
      if (verdict.generation() > dossier.highest()) {
        append(fence(dossier.subject, verdict.generation()), verdict.asked());
      }
      if (Generations.isTombstone(verdict.generation())) {
        endHolds(dossier);
      } else {
        keepHolds(dossier, verdict, spared);
      }
      if (!verdict.doubts().isEmpty()) {
        inDoubt.add(dossier.subject);
        report(dossier, verdict, spared, ruling);
      }
    }
    Set<Identity> added =
        salvage.getHoldsList().stream().map(Identity::of).collect(toCollection(HashSet::new));
    evidence
        .otherHolds()
        .filter(
            hold ->
                !recordsOf(hold.getSubject()).contains(Identity.of(hold))
                    && added.add(Identity.of(hold)))
        .forEach(hold -> salvage.addHolds(hold.toBuilder().clearStartedErasure()));
    if (!conflicts.isEmpty()) {
      conflicts.add(
          "check your own records, name each subject whose rows must stay with --spare, and erase the others with --erase-doubtful");
    }
    conflicts.addAll(evidence.erasuresOfTheHeld());
    Sets.difference(ruling.spared(), inDoubt)
        .forEach(
            subject ->
                conflicts.add(
                    subject + " is named with --spare, but no erasure of theirs is in doubt"));
  }

  private void append(Fence fence, Intent intent) {
    fences.add(fence);
    intents.add(intent);
    positions.put(fence, followed.position() + fences.size());
  }

  private void report(Dossier dossier, Verdict verdict, boolean spared, Ruling ruling) {
    String why = String.join(", and ", verdict.doubts());
    if (!dossier.holds.isEmpty()) {
      why += " (%s has a legal hold on them)".formatted(dossier.holds.get(0).source());
    }
    if (spared || ruling.eraseOthers()) {
      String fate =
          spared ? "Spared" : verdict.waits() ? "To be erased when their holds end," : "Erased";
      notes.add("%s on the operator's word: %s.".formatted(fate, why));
    } else {
      conflicts.add(why);
    }
  }

  /** Nothing can take an erasure back, so the subject's holds and requests are over. */
  private void endHolds(Dossier dossier) {
    Set<Identity> known = recordsOf(dossier.subject);
    for (Found<Hold> hold : dossier.holds) {
      if (hold.own()) {
        salvage.putOvertaken(dossier.subject, tombstone(dossier, hold.generation()));
      } else if (known.add(Identity.of(hold.record()))) {
        salvage.addHolds(
            hold.record().toBuilder().setEndedBy(Act.UNKNOWN_AUTHOR).setEndedAtMs(nowMs));
      }
      notes.add(name(hold) + " has ended, because another source has the subject's erasure.");
    }
    dossier.cancelled.stream()
        .filter(request -> known.add(Identity.of(request)))
        .forEach(salvage::addRequests);
    for (Found<HeldRequest> request : dossier.waiting) {
      if (request.own()) {
        salvage.putOvertaken(dossier.subject, tombstone(dossier, request.generation()));
      } else if (known.add(Identity.of(request.record()))) {
        salvage.addRequests(
            request.record().toBuilder().setErasureId(tombstone(dossier, request.generation())));
      }
    }
  }

  private void keepHolds(Dossier dossier, Verdict verdict, boolean spared) {
    Set<Identity> inForce = new HashSet<>();
    for (Found<Hold> hold : dossier.holds) {
      if (!inForce.add(Identity.of(hold.record()))) {
        continue;
      }
      if (!hold.own()) {
        salvage.addHolds(hold.record());
      }
      if (hold.generation() < verdict.generation()) {
        notes.add(
            name(hold)
                + " is in force, though another source erased and reopened the subject. Lift it if that came later.");
      } else if (!hold.own()) {
        notes.add(name(hold) + " is in force again.");
      }
    }
    List<Found<HeldRequest>> waiting = keepRequests(dossier);
    if (waiting.isEmpty() && verdict.waits()) {
      salvage.addRequests(request(dossier.subject, verdict.asked()));
    }
    boolean mayBeOver =
        waiting.stream()
            .anyMatch(
                request -> dossier.requestInDoubt || request.generation() < verdict.generation());
    if (mayBeOver || (spared && verdict.waits())) {
      holdForTheOperator(dossier);
    }
  }

  /** Gives the requests that still wait. Each token's first stands for all of that token's. */
  private List<Found<HeldRequest>> keepRequests(Dossier dossier) {
    List<Found<HeldRequest>> waiting = new ArrayList<>();
    for (Found<HeldRequest> request : dossier.waiting) {
      Optional<HeldRequest> cancelled =
          dossier.cancelled.stream()
              .filter(other -> Identity.of(other).equals(Identity.of(request.record())))
              .filter(other -> other.getRepeatedAtMs() == request.record().getRepeatedAtMs())
              .findFirst();
      if (cancelled.isEmpty()) {
        waiting.add(request);
      } else if (request.own()) {
        salvage.addCancellations(
            cancelled.get().toBuilder().setNumber(request.record().getNumber()));
        notes.add(
            "The request to erase %s had been cancelled, and is again.".formatted(dossier.subject));
      }
    }
    Set<Identity> known = recordsOf(dossier.subject);
    dossier.cancelled.stream()
        .filter(request -> known.add(Identity.of(request)))
        .forEach(salvage::addRequests);
    Set<String> requesters = new HashSet<>();
    for (Found<HeldRequest> request : waiting) {
      if (requesters.add(request.record().getBy()) && !request.own()) {
        salvage.addRequests(request.record());
        notes.add(
            "%s's request to erase %s waits again.".formatted(request.source(), dossier.subject));
      }
    }
    return waiting;
  }

  private void holdForTheOperator(Dossier dossier) {
    String reason =
        "A recovery spared %s from an erasure that was in doubt. Lift this hold to erase them, or cancel the request first."
            .formatted(dossier.subject);
    if (dossier.holds.stream().noneMatch(hold -> hold.record().getReason().equals(reason))) {
      salvage.addHolds(
          Hold.newBuilder()
              .setSubject(dossier.subject)
              .setReason(reason)
              .setPlacedBy("recovery")
              .setPlacedAtMs(nowMs));
      notes.add(reason);
    }
  }

  private HeldRequest request(String subject, Intent asked) {
    Intent dated = asked.getAtMs() == 0 ? asked.toBuilder().setAtMs(nowMs).build() : asked;
    return HeldRequest.newBuilder()
        .setSubject(subject)
        .setBy(dated.getBy())
        .setAtMs(dated.getRequestedAtMs() == 0 ? dated.getAtMs() : dated.getRequestedAtMs())
        .setTicket(dated.getTicket())
        .setDueAtMs(RequestTerms.dueAtMs(dated))
        .build();
  }

  /** The holds and requests that the base has ever had for a subject. */
  private Set<Identity> recordsOf(String subject) {
    HoldBook book = followed.controls().holds();
    Set<Identity> known = new HashSet<>();
    book.holdsOf(subject).stream()
        .forEach(number -> known.add(Identity.of(book.hold(number).orElseThrow())));
    book.requestsOf(subject).stream()
        .forEach(number -> known.add(Identity.of(book.request(number).orElseThrow())));
    return known;
  }

  /** The position of the erasure that ends a generation. */
  private long tombstone(Dossier dossier, long live) {
    return live < dossier.generation
        ? followed
            .history(dossier.subject)
            .get(Math.toIntExact(live - Generations.FIRST))
            .position()
        : requireNonNull(positions.get(fence(dossier.subject, live + 1)));
  }

  private static String name(Found<Hold> hold) {
    return hold.source()
        + "'s hold "
        + hold.record().getNumber()
        + " on "
        + hold.record().getSubject();
  }

  private static Fence fence(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }
}
