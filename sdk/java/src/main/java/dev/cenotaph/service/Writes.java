package dev.cenotaph.service;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.gate.HubGate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges writes, and locks their guards in the writer's transaction. A refusal that no hub has on
 * record is thrown as {@link Refusals.Unrecorded}. Thread-safe.
 */
record Writes(Rows rows, Hubs hubs, LocalFence local, Refusals refusals, Chores chores) {
  /** For one transaction. Each takes a place in PostgreSQL's table of locks, which is small. */
  private static final int MOST_SHARED = 64;

  static final String UNDATED =
      "The reopened subject has rows of unknown age. Once the store is fenced,"
          + " say whether they are old or new with cenotaph store reopened-rows";
  private static final String LOST =
      "The subject's guard has changed since it was fenced, after a rollback to a savepoint or a"
          + " deadlock. Try again in a new transaction";
  private static final String KEPT =
      "The reopened subject has kept rows from before its erasure, which would pass for new ones."
          + " Delete them, or give the person a new subject id";

  /**
   * A guard that a transaction has locked.
   *
   * @param shared whether it was asked for as one that other writers may share
   * @param alone whether they must wait
   * @param trust what the write was passed by, or null if the gate has passed it
   * @param tallied whether the subject's rows are to be counted after the write
   */
  record Hold(
      Claim claim,
      boolean shared,
      boolean alone,
      Guards.@Nullable Standing trust,
      boolean tallied) {
    Hold then(Hold later) {
      if (!claim.equals(later.claim)) {
        throw new UnavailableException(LOST);
      }
      return new Hold(claim, later.shared, alone || later.alone, later.trust, later.tallied);
    }
  }

  /** Reopened subjects have old rows, and the write cannot go on until those are gone. */
  static final class Leftovers extends UnavailableException {
    private static final long serialVersionUID = 1;

    Leftovers() {
      super(
          "The reopened subject has rows from before its erasure, which go once this transaction"
              + " has ended. Fence it before the first write, and try again");
    }
  }

  /** The gate's word on some writes. {@code undated} rows under a lower guard may be live. */
  record Pass(Set<String> undated, boolean storeIsFenced) {}

  /** Null if the guards may be enough. It is asked before any lock is held, if it can be. */
  @Nullable Pass passUnlessLocal(List<Claim> claims) {
    return local.trust() == null || claims.stream().anyMatch(one -> one.generation() == 0)
        ? passGate(claims, hubs::judge)
        : null;
  }

  /**
   * The claims are in the order of their subjects, in which everyone locks guards.
   *
   * @param earlier what the transaction holds already, by subject
   */
  List<Hold> enter(
      Connection tx, List<Claim> claims, @Nullable Pass passed, Map<String, Hold> earlier)
      throws SQLException {
    Guards.Standing trust = passed == null ? local.trust() : null;
    long added = claims.stream().filter(one -> !earlier.containsKey(one.subject())).count();
    // A reopened subject's tally needs its writes one at a time.
    boolean shared =
        earlier.size() + added <= MOST_SHARED
            && claims.stream().allMatch(one -> one.generation() == Claim.FIRST);
    Guards.Beside beside = trust == null ? Guards.Beside.NOTHING : Guards.Beside.THE_LOCKED_EPOCH;
    Map<Claim, Long> found = new LinkedHashMap<>();
    Set<Claim> alone = new HashSet<>();
    boolean trusted = trust != null;
    for (Claim claim : claims) {
      Guards.Held held = lock(tx, claim, shared, beside);
      found.put(claim, held.now().guard());
      if (held.alone()) {
        alone.add(claim);
      }
      trusted &= trust != null && held.now().continues(trust);
    }
    Pass pass =
        passed != null ? passed : trusted ? passGuards(found) : passGate(claims, hubs::judge);
    if (found.entrySet().stream().anyMatch(one -> one.getValue() > one.getKey().generation())) {
      // Asking again puts the refusal on record.
      passGate(claims, hubs::judge);
      throw new UnavailableException("The subject's guard is above its generation at the gate");
    }
    raise(
        tx,
        claims.stream().filter(one -> requireNonNull(found.get(one)) < one.generation()).toList(),
        pass);
    List<Hold> holds = new ArrayList<>();
    for (Claim claim : claims) {
      boolean reopened = claim.generation() > Claim.FIRST;
      // A weaker store may have writers that keep no tally.
      boolean tallied = reopened && pass.storeIsFenced;
      if (tallied && rows.tally().isExceeded(tx, claim)) {
        throw new Refusals.Unrecorded(List.of(claim), Tally.unexplained());
      }
      if (reopened) {
        rows.tally().drop(tx, claim);
      }
      holds.add(new Hold(claim, shared, alone.contains(claim), trusted ? trust : null, tallied));
    }
    return holds;
  }

  /** The transaction's last step. Its locks may have been released since {@link #enter}. */
  void leave(Connection tx, Collection<Hold> holds) throws SQLException {
    Map<Claim, Long> overtaken = new LinkedHashMap<>();
    List<Claim> doubted = new ArrayList<>();
    for (Hold hold : holds) {
      Claim claim = hold.claim;
      Guards.Beside beside =
          hold.trust == null ? Guards.Beside.NOTHING : Guards.Beside.BOTH_NUMBERS;
      Guards.Standing now = lock(tx, claim, hold.shared, beside).now();
      if (now.guard() > claim.generation()) {
        overtaken.put(claim, now.guard());
      } else if (now.guard() < claim.generation()) {
        // Under the lower guard, the transaction's rows would pass for erased ones.
        if (rows.exist(tx, claim.subject())) {
          throw new UnavailableException(LOST);
        }
      } else if (hold.tallied) {
        rows.tally().take(tx, claim);
      }
      if (hold.trust != null && !now.continues(hold.trust)) {
        doubted.add(claim);
      }
    }
    if (!overtaken.isEmpty()) {
      throw refusal(overtaken);
    }
    if (!doubted.isEmpty()) {
      passGate(doubted, hubs::judge);
    }
  }

  private Guards.Held lock(Connection tx, Claim claim, boolean shared, Guards.Beside beside)
      throws SQLException {
    return shared
        ? rows.guards().share(tx, claim.subject(), beside)
        : rows.guards().own(tx, claim.subject(), beside);
  }

  /** Old rows may be this transaction's own, so they are never deleted in it. */
  private void raise(Connection tx, List<Claim> low, Pass pass) throws SQLException {
    List<Claim> leftovers = withOldRows(tx, low, pass);
    if (!leftovers.isEmpty()) {
      leftovers.forEach(chores::deleteLeftovers);
      throw new Leftovers();
    }
    for (Claim claim : low) {
      rows.guards().set(tx, claim.subject(), claim.generation());
      rows.tally().callKeptRowsNew(tx, claim);
    }
  }

  private List<Claim> withOldRows(Connection tx, List<Claim> low, Pass pass) throws SQLException {
    List<Claim> leftovers = new ArrayList<>();
    for (Claim claim : low) {
      if (rows.exist(tx, claim.subject())) {
        boolean undated = pass.undated.contains(claim.subject());
        if (undated || !rows.retained(tx, claim.subject()).isEmpty()) {
          throw new Refusals.Unrecorded(
              List.of(claim), new UnavailableException(undated ? UNDATED : KEPT));
        }
        leftovers.add(claim);
      }
    }
    return leftovers;
  }

  /** A write above its guard is a reopened subject's first, of which only the gate knows. */
  private Pass passGuards(Map<Claim, Long> found) {
    Map<Claim, Long> refused = new LinkedHashMap<>(found);
    refused.entrySet().removeIf(one -> one.getKey().generation() >= (one.getValue() | 1));
    if (!refused.isEmpty()) {
      throw refusal(refused);
    }
    return found.entrySet().stream().allMatch(one -> one.getValue() == one.getKey().generation())
        ? new Pass(Set.of(), true)
        : passGate(List.copyOf(found.keySet()), hubs::judgeSoon);
  }

  private static Refusals.Unrecorded refusal(Map<Claim, Long> guards) {
    long guard = guards.values().iterator().next();
    return new Refusals.Unrecorded(
        List.copyOf(guards.keySet()),
        new RefusedException(Claim.isTombstone(guard) ? "erased" : "stale_generation", guard));
  }

  private Pass passGate(List<Claim> claims, Function<List<Claim>, List<HubGate.Verdict>> gate) {
    List<HubGate.Verdict> verdicts;
    try {
      verdicts = gate.apply(claims);
    } catch (UnavailableException e) {
      throw new Refusals.Unrecorded(claims, e);
    }
    for (HubGate.Verdict verdict : verdicts) {
      if (!verdict.accepted() && !verdict.undecided()) {
        throw new RefusedException(requireNonNull(verdict.reason()), verdict.expectedGeneration());
      }
    }
    if (!verdicts.stream().allMatch(HubGate.Verdict::accepted)) {
      throw new UnavailableException("The gate could not judge the write");
    }
    List<Claim> undated =
        IntStream.range(0, claims.size())
            .filter(at -> verdicts.get(at).undated())
            .mapToObj(claims::get)
            .toList();
    return new Pass(
        Set.copyOf(undated.stream().map(Claim::subject).toList()),
        undated.isEmpty() || isFenced(undated.get(0)));
  }

  /** In a weaker store, every reopened subject is undated, and is so for a read too. */
  private boolean isFenced(Claim undated) {
    HubGate.Reading now = hubs.read(undated.subject());
    return now.generation() == undated.generation() && !now.undated();
  }
}
