package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.ControlRecords.Index;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.SavedHolds;
import dev.cenotaph.core.Positions;
import java.util.List;
import java.util.Optional;

/**
 * The holds and waiting requests of one view. The table may have moved on, so an ending that the
 * view does not know of is hidden: it could name a tombstone that is not yet acknowledged.
 */
public final class HoldBook {
  public static final String TOO_LATE_TO_CANCEL =
      "The subject is already erased, which cannot be undone; only a waiting request can be cancelled";

  /** Far more than one subject or ticket has had, and few enough to read at once. */
  private static final int MOST_FOUND = 100_000;

  /**
   * Holds and requests are each numbered from 1. A recovery skips the numbers that may have been
   * lost.
   *
   * @param active the holds in force
   * @param waiting the requests that have neither started nor been cancelled
   * @param held says, of the waiting requests only, whose subjects are under a hold
   */
  public record Numbers(
      long holds,
      long requests,
      Positions active,
      Positions waiting,
      Positions cancelled,
      Positions held,
      Positions skippedHolds,
      Positions skippedRequests) {
    public Positions allHolds() {
      return Positions.range(1, holds).minus(skippedHolds);
    }

    public Positions allRequests() {
      return Positions.range(1, requests).minus(skippedRequests);
    }
  }

  private final ControlRecords records;
  private final Numbers numbers;
  private final long nextExpiryMs;
  private final boolean unconfirmed;
  private final boolean storesClosed;
  private final String contradictedBy;

  HoldBook(
      ControlRecords records,
      Numbers numbers,
      long nextExpiryMs,
      boolean unconfirmed,
      boolean storesClosed,
      String contradictedBy) {
    this.contradictedBy = contradictedBy;
    this.records = records;
    this.numbers = numbers;
    this.nextExpiryMs = nextExpiryMs;
    this.unconfirmed = unconfirmed;
    this.storesClosed = storesClosed;
  }

  /** A waiting request's id, which cannot be taken for an erasure's. */
  public static String requestId(long number) {
    return "h" + number;
  }

  /** For an id that {@link #requestId} made. */
  public static long requestNumber(String id) {
    return Long.parseLong(id.substring(1));
  }

  public Numbers numbers() {
    return numbers;
  }

  /** When the next hold expires, or 0 if none will. */
  public long nextExpiryMs() {
    return nextExpiryMs;
  }

  /** Whether erasures are refused until an operator has confirmed the holds. */
  public boolean unconfirmed() {
    return unconfirmed || !contradictedBy.isEmpty();
  }

  /** What to tell an operator, if a store node has shown that the authority's disks are old. */
  public Optional<String> rollback() {
    return contradictedBy.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "The authority is on old disks: "
                + contradictedBy
                + " has seen changes that it lacks, which may include erasures and legal holds. It serves nothing until you run \"cenotaph recover\"");
  }

  /** What to tell an operator, if no store may serve because a recovery may lack erasures. */
  public Optional<String> storesClosed() {
    return storesClosed
        ? Optional.of(
            "The authority was recovered with too few store nodes left, and may lack its last erasures, so no store serves. "
                + (unconfirmed
                    ? "Place the lost holds again, and run \"cenotaph hold confirm --holds-only\". "
                    : "")
                + "Repeat the lost erasures and reopenings, and then run \"cenotaph hold confirm\"")
        : Optional.empty();
  }

  public Optional<Hold> hold(long number) {
    if (number < 1 || number > numbers.holds || numbers.skippedHolds.contains(number)) {
      return Optional.empty();
    }
    Hold hold = records.hold(number);
    return Optional.of(numbers.active.contains(number) ? inForce(hold) : hold);
  }

  public Optional<HeldRequest> request(long number) {
    if (number < 1 || number > numbers.requests || numbers.skippedRequests.contains(number)) {
      return Optional.empty();
    }
    HeldRequest request = records.request(number);
    return Optional.of(numbers.waiting.contains(number) ? waiting(request) : request);
  }

  /** As it was before it ended. */
  public static Hold inForce(Hold hold) {
    return hold.toBuilder()
        .clearEndedBy()
        .clearEndedAtMs()
        .clearExpired()
        .clearStartedErasure()
        .build();
  }

  /** As it was before it started or was cancelled. */
  public static HeldRequest waiting(HeldRequest request) {
    return request.toBuilder()
        .clearErasureId()
        .clearCancelledBy()
        .clearCancelledAtMs()
        .clearCancelledRevision()
        .build();
  }

  /** The holds in force on a subject, oldest first. */
  public List<Hold> activeOn(String subject) {
    return numbers.active.isEmpty()
        ? List.of()
        : holdsOf(subject).stream()
            .filter(numbers.active::contains)
            .mapToObj(number -> hold(number).orElseThrow())
            .toList();
  }

  public Positions holdsOf(String subject) {
    return records.find(Index.HOLDS_BY_SUBJECT, subject, numbers.holds, MOST_FOUND);
  }

  public Positions requestsOf(String subject) {
    return records.find(Index.REQUESTS_BY_SUBJECT, subject, numbers.requests, MOST_FOUND);
  }

  /** The requests that wait for a subject, oldest first. */
  public List<HeldRequest> waitingFor(String subject) {
    return numbers.waiting.isEmpty()
        ? List.of()
        : requestsOf(subject).stream()
            .filter(numbers.waiting::contains)
            .mapToObj(number -> request(number).orElseThrow())
            .toList();
  }

  public Positions requestsUnder(String ticket) {
    return records.find(Index.REQUESTS_BY_TICKET, ticket, numbers.requests, MOST_FOUND);
  }

  public SavedHolds toMessage() {
    return SavedHolds.newBuilder()
        .setIndexed(true)
        .setHolds(numbers.holds)
        .setRequests(numbers.requests)
        .setActive(numbers.active.toMessage())
        .setWaiting(numbers.waiting.toMessage())
        .setCancelled(numbers.cancelled.toMessage())
        .setSkippedHolds(numbers.skippedHolds.toMessage())
        .setSkippedRequests(numbers.skippedRequests.toMessage())
        .setUnconfirmed(unconfirmed)
        .setStoresClosed(storesClosed)
        .setContradictedBy(contradictedBy)
        .build();
  }
}
