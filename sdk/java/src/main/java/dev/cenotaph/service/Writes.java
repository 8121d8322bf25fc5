package dev.cenotaph.service;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.gate.HubGate;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Judges writes, and locks their guards in the writer's transaction. Thread-safe. */
record Writes(Rows rows, Hubs hubs, LocalFence local, Refusals refusals) {
  /** A shared guard takes a place in PostgreSQL's table of locks, which is small. */
  private static final int MOST_SHARED = 64;

  static final String UNDATED =
      "The reopened subject has rows of unknown age. Once the store is fenced,"
          + " say whether they are old or new with cenotaph store reopened-rows";
  private static final String KEPT =
      "The reopened subject has kept rows from before its erasure, which would pass for new ones."
          + " Delete them, or give the person a new subject id";

  /**
   * What is left to do once the guards are locked.
   *
   * @param leftovers reopened subjects with old rows. The write cannot go on until those are gone.
   * @param toTally reopened subjects whose rows are to be counted after the write
   */
  record Entry(List<Claim> leftovers, List<Claim> toTally) {}

  /** The gate's word on some writes. {@code undated} rows under a lower guard may be live. */
  record Pass(Set<String> undated, boolean storeIsFenced) {}

  /** Null if the guards may be enough. It is asked before any lock is held, if it can be. */
  @Nullable Pass passUnlessLocal(List<Claim> claims) {
    return local.trust() == null || claims.stream().anyMatch(one -> one.generation() == 0)
        ? passGate(claims)
        : null;
  }

  /** The claims are in the order of their subjects, in which everyone locks guards. */
  Entry enter(Connection tx, List<Claim> claims, @Nullable Pass passed) throws SQLException {
    Guards.Standing trust = local.trust();
    // A reopened subject's tally needs its writes one at a time.
    boolean shared =
        claims.size() <= MOST_SHARED
            && claims.stream().allMatch(one -> one.generation() == Claim.FIRST);
    Map<Claim, Long> found = new LinkedHashMap<>();
    boolean trusted = true;
    for (Claim claim : claims) {
      Guards.Standing now =
          shared
              ? rows.guards().share(tx, claim.subject())
              : rows.guards().lockStanding(tx, claim.subject());
      found.put(claim, now.guard());
      trusted &= trust != null && now.continues(trust);
    }
    Pass pass = passed != null ? passed : trusted ? passGuards(found) : passGate(claims);
    if (found.entrySet().stream().anyMatch(one -> one.getValue() > one.getKey().generation())) {
      // Asking again puts the refusal on record.
      passGate(claims);
      throw new UnavailableException("The subject's guard is above its generation at the gate");
    }
    List<Claim> reopened = claims.stream().filter(one -> one.generation() > Claim.FIRST).toList();
    List<Claim> low =
        reopened.stream().filter(one -> requireNonNull(found.get(one)) < one.generation()).toList();
    List<Claim> leftovers = withOldRows(tx, low, pass);
    if (!leftovers.isEmpty()) {
      return new Entry(leftovers, List.of());
    }
    for (Claim claim : low) {
      rows.guards().set(tx, claim.subject(), claim.generation());
    }
    for (Claim claim : reopened) {
      if (pass.storeIsFenced && rows.tally().isExceeded(tx, claim)) {
        refusals.keep(List.of(claim));
        throw Tally.unexplained();
      }
      rows.tally().drop(tx, claim);
    }
    // A weaker store may have writers that keep no tally.
    return new Entry(List.of(), pass.storeIsFenced ? reopened : List.of());
  }

  private List<Claim> withOldRows(Connection tx, List<Claim> low, Pass pass) throws SQLException {
    List<Claim> leftovers = new ArrayList<>();
    for (Claim claim : low) {
      if (rows.exist(tx, claim.subject())) {
        boolean undated = pass.undated.contains(claim.subject());
        if (undated || !rows.retained(tx, claim.subject()).isEmpty()) {
          refusals.keep(List.of(claim));
          throw new UnavailableException(undated ? UNDATED : KEPT);
        }
        leftovers.add(claim);
      }
    }
    return leftovers;
  }

  /** A write above its guard is a reopened subject's first, of which only the gate knows. */
  private Pass passGuards(Map<Claim, Long> found) {
    List<Map.Entry<Claim, Long>> refused =
        found.entrySet().stream()
            .filter(one -> one.getKey().generation() < (one.getValue() | 1))
            .toList();
    if (!refused.isEmpty()) {
      refusals.keep(refused.stream().map(Map.Entry::getKey).toList());
      long guard = refused.get(0).getValue();
      throw new RefusedException(Claim.isTombstone(guard) ? "erased" : "stale_generation", guard);
    }
    return found.entrySet().stream().allMatch(one -> one.getValue() == one.getKey().generation())
        ? new Pass(Set.of(), true)
        : passGate(List.copyOf(found.keySet()));
  }

  private Pass passGate(List<Claim> claims) {
    List<HubGate.Verdict> verdicts;
    try {
      verdicts = hubs.judge(claims);
    } catch (UnavailableException e) {
      refusals.keep(claims);
      throw e;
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
