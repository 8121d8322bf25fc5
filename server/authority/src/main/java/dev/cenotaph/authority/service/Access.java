package dev.cenotaph.authority.service;

import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.witness.RollbackCheck;
import dev.cenotaph.authority.witness.Witnesses;
import java.util.Optional;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The two ways to reach the replicated state, by a change or a read. Each waits until its answer is
 * safe to reveal.
 */
public final class Access {
  private static final String CHANGE = "The change is in force";
  private static final int READS_IN_FLIGHT = 16_384;

  private record Seen<T>(long revision, long shown, T result) {}

  private final Executor lookUps;
  private final Replica replica;
  private final Function<Change, CompletableFuture<Outcome>> proposer;
  private final RollbackCheck check;
  private final Witnesses witnesses;
  private final Disclosure disclosure;
  private final Bootstrap bootstrap;
  private final Budget reads =
      new Budget(READS_IN_FLIGHT, () -> UnavailableException.tooMany("reads"));

  Access(
      Executor lookUps,
      Replica replica,
      Function<Change, CompletableFuture<Outcome>> proposer,
      Disclosure disclosure,
      RollbackCheck check,
      Witnesses witnesses,
      Bootstrap bootstrap) {
    this.check = check;
    this.witnesses = witnesses;
    this.lookUps = lookUps;
    this.replica = replica;
    this.proposer = proposer;
    this.disclosure = disclosure;
    this.bootstrap = bootstrap;
  }

  boolean ready() {
    return bootstrap.obstacle() == null;
  }

  /** Answers at the commit. Only for a change whose outcome reveals no fence. */
  public CompletableFuture<Outcome> commit(Change change) {
    return ifReady(() -> check.admit(change, proposer));
  }

  /**
   * Answers once a majority has applied the change, and an operator's once it is witnessed too. A
   * conflict waits for that majority as well, since it reveals a fence.
   */
  CompletableFuture<Outcome> acknowledge(Change change) {
    return commit(change)
        .thenCompose(
            outcome ->
                disclosure
                    .once(outcome.getRevision(), shown(change, outcome), outcome)
                    .thenCombine(
                        needsWitnesses(change, outcome)
                            ? witnesses.await(outcome.getMark())
                            : CompletableFuture.completedFuture(null),
                        (disclosed, witnessed) -> unlessConflict(outcome)));
  }

  private static Outcome unlessConflict(Outcome outcome) {
    if (outcome.hasConflict()) {
      throw new ConflictException(outcome.getConflict());
    }
    return outcome;
  }

  /**
   * Fails, with the change in force, if it is one on which a caller will rely and old disks could
   * lose it unnoticed.
   */
  CompletableFuture<Outcome> vouchFor(Change change, Outcome outcome) {
    String what =
        waits(outcome)
            ? "The request must wait for a hold or the brakes before it erases. It is saved"
            : CHANGE;
    return isReliedOn(change, outcome)
        ? vouchFor(outcome.getMark(), what).thenApply(witnessed -> outcome)
        : CompletableFuture.completedFuture(outcome);
  }

  /** Waits and fails as the command with this mark would, if a caller relied on it. */
  CompletableFuture<Void> onceWitnessed(long mark) {
    return witnesses.await(mark).thenCompose(held -> vouchFor(mark, CHANGE));
  }

  /** {@code what} says what has happened, and begins a sentence. */
  CompletableFuture<Void> vouchFor(long mark, String what) {
    return witnesses.acknowledgeable(mark).thenAccept(lack -> lack.check(what));
  }

  /**
   * Holds and cancellations are asked about once their routes can name them. The rest must work
   * while stores are down, since they are how an operator mends that.
   */
  private static boolean isReliedOn(Change change, Outcome outcome) {
    Control control = change.getControl();
    return outcome.getErased().getResultsList().stream().anyMatch(one -> one.getErasureId() > 0)
        || waits(outcome)
        || change.hasReopen()
        || change.hasDeclare()
        || change.hasMove()
        || change.hasSplit()
        || control.hasLift()
        || control.hasRevokeToken()
        || (control.hasBrakes() && !control.getBrakes().hasCancelBatch());
  }

  private static boolean waits(Outcome outcome) {
    return outcome.getErased().getResultsList().stream().anyMatch(one -> one.getHeldRequest() != 0);
  }

  /** The position of the last fence that the outcome may tell of, or 0. */
  private static long shown(Change change, Outcome outcome) {
    Control control = change.getControl();
    boolean mayFence =
        change.hasErase()
            || change.hasReopen()
            || control.hasLift()
            || control.hasConfirmHolds()
            || control.hasBrakes();
    return mayFence || outcome.hasConflict() ? outcome.getPosition() : 0;
  }

  /** A store node's own changes need none, since that node would show their loss. */
  private static boolean needsWitnesses(Change change, Outcome outcome) {
    return switch (change.getKindCase()) {
      case ERASE,
          REOPEN,
          CONTROL,
          REGISTER,
          ADD_COPIES,
          RETIRE,
          PURGE,
          MOVE,
          SPLIT,
          DECLARE,
          ROTATE_AFTER ->
          !outcome.getOvertaken() && !outcome.hasConflict();
      case START, RECEIPT, RECEIPTS, CHANGE_SHARD, REPORT_PLACE, GUARDS -> false;
      // These decide nothing.
      case RECHECK, KIND_NOT_SET -> false;
      // These are never proposed.
      case RECOVERED, RECOVER, SALVAGE, RELOCATE, FINDING -> false;
    };
  }

  /**
   * Reads all that was committed before the call, and answers once a majority has applied it. It
   * waits for lease holders only as far as the fences that the reader has looked at. It fails
   * unless the {@link RollbackCheck} has found the state current.
   */
  public <T> CompletableFuture<T> read(Function<View, T> reader) {
    return ifReady(
        () -> check.onceSettled(0, () -> readUnchecked(view -> reader.apply(current(view)))));
  }

  private View current(View view) {
    Optional<String> objection = check.objection(view);
    if (objection.isPresent()) {
      throw new UnavailableException(objection.get());
    }
    return view;
  }

  /** Ends as a {@link #read} would, but needs no leader. */
  CompletableFuture<?> checkCurrent() {
    return ifReady(
        () ->
            check.onceSettled(
                0,
                () ->
                    CompletableFuture.supplyAsync(
                        () ->
                            replica
                                .read(this::current)
                                .orElseThrow(UnavailableException::loadingSnapshot),
                        lookUps)));
  }

  /** See {@link RollbackCheck#cleared}. */
  public boolean cleared() {
    return check.cleared();
  }

  SortedSet<String> missingWitnesses() {
    return replica.read(check::missing).orElseThrow(UnavailableException::loadingSnapshot);
  }

  /** Like {@link #read}, from a state that may be old. Only for the check itself and for status. */
  public <T> CompletableFuture<T> readUnchecked(Function<View, T> reader) {
    return reads.spend(1, () -> ifReady(() -> readLatest(reader)));
  }

  private <T> CompletableFuture<T> readLatest(Function<View, T> reader) {
    return replica
        .group()
        .catchUp()
        .handleAsync((done, failure) -> look(reader, failure), lookUps)
        .thenCompose(seen -> disclosure.once(seen.revision, seen.shown, seen.result));
  }

  private <T> Seen<T> look(Function<View, T> reader, @Nullable Throwable catchUpFailure) {
    if (catchUpFailure != null) {
      throw UnavailableException.noMajority(
          "This authority node cannot reach a leader", catchUpFailure);
    }
    return replica
        .read(view -> see(view, reader))
        .orElseThrow(UnavailableException::loadingSnapshot);
  }

  private static <T> Seen<T> see(View view, Function<View, T> reader) {
    LongAccumulator shown = new LongAccumulator(Math::max, 0);
    T result = reader.apply(view.watched(shown::accumulate));
    return new Seen<>(view.revision(), shown.get(), result);
  }

  private <T> CompletableFuture<T> ifReady(Supplier<CompletableFuture<T>> work) {
    String obstacle = bootstrap.obstacle();
    return obstacle == null
        ? work.get()
        : CompletableFuture.failedFuture(new UnavailableException(obstacle));
  }
}
