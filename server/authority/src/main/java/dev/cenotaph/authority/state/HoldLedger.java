package dev.cenotaph.authority.state;

import static dev.cenotaph.authority.state.FenceState.conflict;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.authority.state.ControlRecords.Index;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Applies legal holds, and the requests that wait for them. Holds and tombstones are decided in the
 * same log, so whichever comes first wins: a hold turns the erasure into a waiting request, and a
 * tombstone refuses the hold.
 */
final class HoldLedger {
  static final int HOLDS_PER_SUBJECT = 100;
  private static final String UNCONFIRMED =
      "The authority was recovered and may have lost legal holds, so it erases nobody. Check the"
          + " holds, confirm them in the console or with \"cenotaph hold confirm\", and ask again";

  /** The limit on holds in force for a command that names none. */
  private static final int DEFAULT_MAX_ACTIVE = 100_000;

  private static final int EXPIRIES_PER_COMMAND = 1000;

  private final ControlRecords records;
  private final Events events;
  private final FenceLog log;
  private final BiConsumer<List<Fence>, Intent> append;
  private final ListMultimap<String, Hold> activeBySubject = ArrayListMultimap.create();
  private final NavigableSet<Hold> expiring =
      new TreeSet<>(
          Comparator.comparingLong(Hold::getExpiresAtMs).thenComparingLong(Hold::getNumber));
  private final Map<String, Long> waitingBySubject = new HashMap<>();

  /** The revision at which each subject's request was last cancelled. */
  private final Map<String, Long> cancellations = new HashMap<>();

  private long holds;
  private long requests;
  private final NumberSet active;
  private final NumberSet waiting;
  private final NumberSet cancelled;
  private final NumberSet skippedHolds;
  private final NumberSet skippedRequests;
  private boolean unconfirmed;
  private String contradictedBy;

  HoldLedger(
      SavedHolds saved,
      ControlRecords records,
      Events events,
      FenceLog log,
      BiConsumer<List<Fence>, Intent> append) {
    this.records = records;
    this.events = events;
    this.log = log;
    this.append = append;
    holds = saved.getHolds();
    requests = saved.getRequests();
    active = new NumberSet(saved.getActive());
    waiting = new NumberSet(saved.getWaiting());
    cancelled = new NumberSet(saved.getCancelled());
    skippedHolds = new NumberSet(saved.getSkippedHolds());
    skippedRequests = new NumberSet(saved.getSkippedRequests());
    unconfirmed = saved.getUnconfirmed();
    contradictedBy = saved.getContradictedBy();
    active.all().stream().mapToObj(records::hold).forEach(this::remember);
    waiting.all().stream().forEach(n -> waitingBySubject.put(records.request(n).getSubject(), n));
    cancelled.all().stream()
        .mapToObj(records::request)
        .forEach(old -> cancellations.put(old.getSubject(), old.getCancelledRevision()));
  }

  HoldBook book() {
    long nextExpiryMs = unconfirmed() || expiring.isEmpty() ? 0 : expiring.first().getExpiresAtMs();
    return new HoldBook(
        records,
        new HoldBook.Numbers(
            holds,
            requests,
            active.all(),
            waiting.all(),
            cancelled.all(),
            skippedHolds.all(),
            skippedRequests.all()),
        nextExpiryMs,
        unconfirmed,
        contradictedBy);
  }

  boolean unconfirmed() {
    return unconfirmed || !contradictedBy.isEmpty();
  }

  String whyUnconfirmed() {
    return book().rollback().orElse(UNCONFIRMED);
  }

  boolean isHeld(String subject) {
    return activeBySubject.containsKey(subject);
  }

  boolean cancelledAfter(String subject, long revision) {
    return cancellations.getOrDefault(subject, 0L) > revision;
  }

  Outcome.Builder place(Hold wanted, int maxHolds, Intent intent) {
    String subject = wanted.getSubject();
    if (Generations.isTombstone(log.generation(subject))) {
      return conflict("The subject is already erased, which cannot be undone; no hold was placed");
    }
    List<Hold> others = activeBySubject.get(subject);
    for (Hold same : others) {
      if (same.getReason().equals(wanted.getReason())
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
            .setPlacedAtMs(intent.getAtMs())
            .build();
    add(hold);
    events.add(event("hold_placed", hold, intent));
    return Outcome.newBuilder().setNumber(holds);
  }

  /** Lifting a hold that has ended changes nothing. */
  Outcome.Builder lift(long number, Intent intent) {
    if (active.contains(number)) {
      Hold hold = records.hold(number);
      if (unconfirmed() && startsRequest(hold)) {
        return conflict(whyUnconfirmed());
      }
      end(hold, false, intent);
    }
    return Outcome.newBuilder().setNumber(number);
  }

  void expire(Intent intent) {
    expiring.stream()
        .takeWhile(hold -> !unconfirmed() && hold.getExpiresAtMs() <= intent.getAtMs())
        .limit(EXPIRIES_PER_COMMAND)
        .toList()
        .forEach(hold -> end(hold, true, intent));
  }

  /** Saves a request for a held subject, unless one is waiting, and gives its number. */
  long save(String subject, Intent intent) {
    Long known = waitingBySubject.get(subject);
    if (known != null) {
      records.put(records.request(known).toBuilder().setRepeatedAtMs(intent.getAtMs()).build());
      return known;
    }
    HeldRequest request =
        HeldRequest.newBuilder()
            .setNumber(++requests)
            .setSubject(subject)
            .setBy(intent.getBy())
            .setAtMs(intent.getAtMs())
            .setTicket(intent.getTicket())
            .setDueAtMs(RequestTerms.dueAtMs(intent))
            .build();
    add(request);
    events.add(
        event("erasure_held", request, intent)
            .putDetails("reason", activeBySubject.get(subject).get(0).getReason()));
    return requests;
  }

  Outcome.Builder cancel(long number, Intent intent, long revision) {
    if (number < 1 || number > requests || skippedRequests.contains(number)) {
      return conflict("No request has this id");
    }
    HeldRequest request = records.request(number);
    if (request.getErasureId() != 0) {
      return conflict(HoldBook.TOO_LATE_TO_CANCEL);
    }
    if (waiting.contains(number)) {
      withdraw(
          request.toBuilder()
              .setCancelledBy(intent.getBy())
              .setCancelledAtMs(intent.getAtMs())
              .build(),
          revision);
      events.add(event("erasure_cancelled", request, intent));
    }
    return Outcome.newBuilder().setNumber(number);
  }

  /** Replaces a waiting request with its cancelled form. */
  void withdraw(HeldRequest request, long revision) {
    records.put(request.toBuilder().setCancelledRevision(revision).build());
    waiting.remove(request.getNumber());
    cancelled.add(request.getNumber());
    waitingBySubject.remove(request.getSubject());
    cancellations.put(request.getSubject(), revision);
  }

  /**
   * Ends a subject's holds because a recovery found its tombstone, which shows that they had
   * already ended.
   */
  void overtaken(String subject, long position, Intent intent) {
    started(subject, position);
    List.copyOf(activeBySubject.get(subject)).forEach(hold -> end(hold, false, intent));
  }

  /**
   * After a recovery a request may have been cancelled, or a hold added, in commands that are lost.
   * So nobody is erased until an operator has confirmed the holds, and no lost id is used again.
   *
   * @param number above any that the lost state can have given out
   */
  void recovered(long number) {
    unconfirmed = true;
    contradictedBy = "";
    skippedHolds.addAll(Positions.range(holds + 1, number));
    skippedRequests.addAll(Positions.range(requests + 1, number));
    holds = number;
    requests = number;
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

  /** The same for a request. If it waits, its subject must be held and have no other that waits. */
  void adopt(HeldRequest found, Intent intent) {
    long number = skippedRequests.take(found.getNumber()) ? found.getNumber() : ++requests;
    HeldRequest request = found.toBuilder().setNumber(number).build();
    add(request);
    if (waiting.contains(number)) {
      events.add(event("request_recovered", request, intent));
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
  Outcome.Builder confirm(Intent intent, boolean unwitnessed) {
    if (!contradictedBy.isEmpty()) {
      return conflict(whyUnconfirmed());
    }
    if (unconfirmed || unwitnessed) {
      unconfirmed = false;
      events.add(
          Events.of("holds_confirmed", intent)
              .putDetails("holds", Long.toString(active.all().size()))
              .putDetails("held_requests", Long.toString(waiting.all().size())));
    }
    return Outcome.newBuilder();
  }

  private boolean startsRequest(Hold ending) {
    return waitingBySubject.containsKey(ending.getSubject())
        && activeBySubject.get(ending.getSubject()).size() == 1;
  }

  private void end(Hold hold, boolean expired, Intent intent) {
    String subject = hold.getSubject();
    forget(hold);
    active.remove(hold.getNumber());
    Event.Builder event = event(expired ? "hold_expired" : "hold_lifted", hold, intent);
    Hold.Builder ended =
        hold.toBuilder()
            .setEndedBy(intent.getBy())
            .setEndedAtMs(intent.getAtMs())
            .setExpired(expired);
    Long number = waitingBySubject.get(subject);
    if (number != null && !isHeld(subject)) {
      start(records.request(number), intent.getAtMs());
      ended.setStartedErasure(log.position());
      event.putDetails("started_erasure_id", events.erasureId(log.position()));
    }
    records.put(ended.build());
    events.add(event);
  }

  private void start(HeldRequest request, long atMs) {
    String subject = request.getSubject();
    started(subject, log.position() + 1);
    append.accept(
        List.of(FenceState.fence(subject, log.generation(subject) + 1)),
        Intent.newBuilder()
            .setBy(request.getBy())
            .setAtMs(atMs)
            .setTicket(request.getTicket())
            .setDueAtMs(request.getDueAtMs())
            .setRequest(request.getNumber())
            .build());
  }

  private void started(String subject, long position) {
    Long number = waitingBySubject.remove(subject);
    if (number != null) {
      records.put(records.request(number).toBuilder().setErasureId(position).build());
      waiting.remove(number);
    }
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

  private void add(HeldRequest request) {
    long number = request.getNumber();
    records.put(request);
    records.index(Index.REQUESTS_BY_SUBJECT, request.getSubject(), number, number);
    if (!request.getTicket().isEmpty()) {
      records.index(Index.REQUESTS_BY_TICKET, request.getTicket(), number, number);
    }
    if (request.getCancelledAtMs() != 0) {
      cancelled.add(number);
      cancellations.put(request.getSubject(), request.getCancelledRevision());
    } else if (request.getErasureId() == 0) {
      waiting.add(number);
      waitingBySubject.put(request.getSubject(), number);
    }
  }

  private void remember(Hold hold) {
    activeBySubject.put(hold.getSubject(), hold);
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

  private static Event.Builder event(String type, HeldRequest request, Intent intent) {
    Event.Builder event =
        Events.of(type, intent)
            .setSubject(request.getSubject())
            .putDetails("request_id", HoldBook.requestId(request.getNumber()));
    return request.getTicket().isEmpty() ? event : event.putDetails("ticket", request.getTicket());
  }
}
