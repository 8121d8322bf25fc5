package dev.cenotaph.authority.requests;

import static dev.cenotaph.authority.state.FenceState.conflict;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.ControlRecords.Index;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.PositionSet;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Applies legal holds. Holds and tombstones are decided in the same log, so whichever comes first
 * wins: a hold turns the erasure into a waiting request, and a tombstone refuses the hold unless
 * that is for kept rows.
 */
final class HoldLedger {
  static final int HOLDS_PER_SUBJECT = 100;
  private static final String UNCONFIRMED =
      "The authority was recovered and may have lost legal holds, so it erases nobody. Check the"
          + " holds, confirm them in the console or with \"cenotaph hold confirm\", and ask again";

  private static final String STILL_WAITING =
      "The stores stay closed, because they would serve the subjects whose requests still wait. See"
          + " \"cenotaph erasures --state waiting\" and \"--state held\". If one repeats a lost"
          + " erasure, let it start first. If none does, run \"cenotaph hold confirm"
          + " --despite-waiting\"";

  /** The limit on holds in force for a command that names none. */
  private static final int DEFAULT_MAX_ACTIVE = 100_000;

  private static final int EXPIRIES_PER_COMMAND = 1000;

  private final RequestDesk.Host host;
  private final ControlRecords records;
  private final Events events;
  private final FenceLog log;
  private final RequestLedger requests;
  private final BatchLedger batches;
  private final ListMultimap<String, Hold> activeBySubject = ArrayListMultimap.create();
  private final NavigableSet<Hold> expiring =
      new TreeSet<>(
          Comparator.comparingLong(Hold::getExpiresAtMs).thenComparingLong(Hold::getNumber));

  private long holds;
  private final NumberSet active;
  private final NumberSet skippedHolds;

  /** Has every waiting request whose subject is held, and no other that waits. */
  private final NumberSet heldRequests = new NumberSet(PositionSet.getDefaultInstance());

  private boolean unconfirmed;
  private boolean storesClosed;
  private String contradictedBy;

  HoldLedger(SavedHolds saved, RequestDesk.Host host, RequestLedger requests, BatchLedger batches) {
    this.host = host;
    this.requests = requests;
    this.batches = batches;
    records = host.records();
    events = host.events();
    log = host.log();
    holds = saved.getHolds();
    active = new NumberSet(saved.getActive());
    skippedHolds = new NumberSet(saved.getSkippedHolds());
    unconfirmed = saved.getUnconfirmed();
    storesClosed = saved.getStoresClosed();
    contradictedBy = saved.getContradictedBy();
    active.all().stream().mapToObj(records::hold).forEach(this::remember);
  }

  HoldBook book() {
    long nextExpiryMs = unconfirmed() || expiring.isEmpty() ? 0 : expiring.first().getExpiresAtMs();
    return new HoldBook(
        records,
        new HoldBook.Numbers(
            holds,
            requests.count(),
            active.all(),
            requests.waiting(),
            requests.cancelled(),
            heldRequests.all(),
            skippedHolds.all(),
            requests.skipped()),
        nextExpiryMs,
        unconfirmed,
        storesClosed,
        contradictedBy);
  }

  boolean unconfirmed() {
    return unconfirmed || !contradictedBy.isEmpty();
  }

  String whyUnconfirmed() {
    return book().rollback().or(book()::storesClosed).orElse(UNCONFIRMED);
  }

  boolean isHeld(String subject) {
    return activeBySubject.containsKey(subject);
  }

  /** Audits that a request now waits for its subject's holds. */
  void announce(HeldRequest request, Intent intent) {
    heldRequests.add(request.getNumber());
    events.add(
        RequestLedger.event("erasure_held", request, intent)
            .putDetails("reason", activeBySubject.get(request.getSubject()).get(0).getReason()));
  }

  Outcome.Builder place(Hold wanted, int maxHolds, Intent intent) {
    String subject = wanted.getSubject();
    if (Generations.isTombstone(log.generation(subject)) && !wanted.getOfKeptRows()) {
      return conflict("The subject is already erased, which cannot be undone; no hold was placed");
    }
    List<Hold> others = activeBySubject.get(subject);
    for (Hold same : others) {
      if (!host.atLevel5()
          && same.getReason().equals(wanted.getReason())
          && same.getExpiresAtMs() == wanted.getExpiresAtMs()) {
        return Outcome.newBuilder().setNumber(same.getNumber());
      }
    }
    int maxActive = maxHolds == 0 ? DEFAULT_MAX_ACTIVE : maxHolds;
    if (others.size() >= HOLDS_PER_SUBJECT || activeBySubject.size() >= maxActive) {
      return conflict(
          String.format(
              Locale.ROOT,
              "There can be %d holds on a subject and %d in all; lift one first",
              HOLDS_PER_SUBJECT,
              maxActive));
    }
    Hold hold =
        wanted.toBuilder()
            .setNumber(++holds)
            .setPlacedBy(intent.getBy())
            .setPlacedAtMs(host.atLevel5() ? unusedMs(others, intent.getAtMs()) : intent.getAtMs())
            .build();
    add(hold);
    events.add(event("hold_placed", hold, intent));
    if (host.atLevel5() && activeBySubject.get(subject).size() == 1) {
      batches.standingRequests(subject).forEach(request -> announce(request, intent));
    }
    return Outcome.newBuilder().setNumber(holds);
  }

  /** A recovery tells like holds apart by their times, and two calls may share one command. */
  private static long unusedMs(List<Hold> others, long nowMs) {
    return LongStream.iterate(nowMs, atMs -> atMs + 1)
        .filter(atMs -> others.stream().noneMatch(other -> other.getPlacedAtMs() == atMs))
        .findFirst()
        .orElseThrow();
  }

  /** Lifting a hold that has ended changes nothing. */
  Outcome.Builder lift(long number, Intent intent, Brakes brakes) {
    if (active.contains(number)) {
      Hold hold = records.hold(number);
      if (unconfirmed() && startsRequest(hold)) {
        return conflict(whyUnconfirmed());
      }
      end(hold, false, intent, brakes);
    }
    return Outcome.newBuilder().setNumber(number);
  }

  void expire(Intent intent, Brakes brakes) {
    expiring.stream()
        .takeWhile(hold -> !unconfirmed() && hold.getExpiresAtMs() <= intent.getAtMs())
        .limit(EXPIRIES_PER_COMMAND)
        .toList()
        .forEach(hold -> end(hold, true, intent, brakes));
  }

  /**
   * Ends a subject's holds because a recovery found its tombstone, which shows that they had
   * already ended.
   */
  void overtaken(String subject, Intent intent, Brakes brakes) {
    activeBySubject.get(subject).stream()
        .filter(hold -> !hold.getOfKeptRows())
        .toList()
        .forEach(hold -> end(hold, false, intent, brakes));
  }

  /**
   * After a recovery a request may have been cancelled, or a hold added, in commands that are lost.
   * So nobody is erased until an operator has confirmed the holds, and no lost id is used again.
   *
   * @param number above any that the lost state can have given out
   * @param totalLoss whether erasures may be lost too, so that no store may serve
   */
  void recovered(long number, boolean totalLoss) {
    unconfirmed = true;
    storesClosed |= totalLoss;
    contradictedBy = "";
    skippedHolds.addAll(Positions.range(holds + 1, number));
    holds = number;
  }

  /** Takes in a hold that a recovery found elsewhere, under its own number if that is free. */
  void adopt(Hold found, Intent intent) {
    long number = skippedHolds.take(found.getNumber()) ? found.getNumber() : ++holds;
    Hold hold = found.toBuilder().setNumber(number).build();
    add(hold);
    if (active.contains(number)) {
      events.add(event("hold_recovered", hold, intent));
    }
  }

  /**
   * Stops erasures until a recovery, because a store node has seen history that this state lacks.
   */
  void contradicted(String node, Intent intent) {
    if (contradictedBy.isEmpty()) {
      contradictedBy = node;
      events.add(Events.of("authority_rolled_back", intent).putDetails("node", node));
    }
  }

  /** Confirming them again changes nothing, unless it stands in for the store nodes' word. */
  Outcome.Builder confirm(Control order, Intent intent) {
    if (!contradictedBy.isEmpty()) {
      return conflict(whyUnconfirmed());
    }
    boolean opens = storesClosed && !order.getHoldsOnly();
    // Nothing can have been repeated while the holds were unconfirmed.
    if (opens && !unconfirmed && !order.getDespiteWaiting() && !requests.waiting().isEmpty()) {
      return conflict(STILL_WAITING);
    }
    if (unconfirmed || order.getUnwitnessed() || opens) {
      unconfirmed = false;
      storesClosed &= !opens;
      events.add(
          Events.of("holds_confirmed", intent)
              .putAllDetails(opens ? Map.of("stores_opened", "true") : Map.of())
              .putDetails("holds", Long.toString(active.all().size()))
              .putDetails("held_requests", Long.toString(requests.waiting().size())));
    }
    return Outcome.newBuilder();
  }

  private boolean startsRequest(Hold ending) {
    return !requests.waitingFor(ending.getSubject()).isEmpty()
        && activeBySubject.get(ending.getSubject()).size() == 1;
  }

  private void end(Hold hold, boolean expired, Intent intent, Brakes brakes) {
    String subject = hold.getSubject();
    forget(hold);
    active.remove(hold.getNumber());
    Event.Builder event = event(expired ? "hold_expired" : "hold_lifted", hold, intent);
    // An expiry has a majority's time already. A lift has one node's, whose clock may be slow.
    long atMs = expired ? intent.getAtMs() : Math.max(intent.getAtMs(), brakes.now().getLatestMs());
    Hold.Builder ended =
        hold.toBuilder().setEndedBy(intent.getBy()).setEndedAtMs(atMs).setExpired(expired);
    long before = log.position();
    if (!isHeld(subject)) {
      requests
          .waitingFor(subject)
          .forEach(
              request -> {
                heldRequests.remove(request.getNumber());
                batches.unheld(request, intent, brakes);
              });
    }
    if (log.position() > before) {
      ended.setStartedErasure(log.position());
      event.putDetails("started_erasure_id", events.erasureId(log.position()));
    }
    records.put(ended.build());
    events.add(event);
  }

  private void add(Hold hold) {
    long number = hold.getNumber();
    records.put(hold);
    records.index(Index.HOLDS_BY_SUBJECT, hold.getSubject(), number, number);
    if (hold.getEndedAtMs() == 0) {
      active.add(number);
      remember(hold);
    }
  }

  /** For a subject who has gained a hold, or a request that is not announced. */
  void noteRequestOf(String subject) {
    if (isHeld(subject)) {
      requests.waitingFor(subject).forEach(request -> heldRequests.add(request.getNumber()));
    }
  }

  private void remember(Hold hold) {
    activeBySubject.put(hold.getSubject(), hold);
    noteRequestOf(hold.getSubject());
    if (hold.getExpiresAtMs() != 0) {
      expiring.add(hold);
    }
  }

  private void forget(Hold hold) {
    activeBySubject.remove(hold.getSubject(), hold);
    expiring.remove(hold);
  }

  private static Event.Builder event(String type, Hold hold, Intent intent) {
    Event.Builder event =
        Events.of(type, intent)
            .setSubject(hold.getSubject())
            .putDetails("hold_id", Long.toString(hold.getNumber()))
            .putDetails("reason", hold.getReason());
    return hold.getExpiresAtMs() == 0
        ? event
        : event.putDetails("expires_at", Instant.ofEpochMilli(hold.getExpiresAtMs()).toString());
  }
}
