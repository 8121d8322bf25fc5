package dev.cenotaph.authority.service;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.fences.ErasureIds;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.RegistryLine;
import dev.cenotaph.authority.stores.RegistryLines;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SubjectState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Checks operators' requests and turns them into changes and reads. */
final class Operations implements Authority {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);
  private static final int MAX_SHARDS = 10_000;

  private final Access access;
  private final CallSender calls;
  private final CompletionWaits waits;
  private final List<Consumer<EraseResult>> listeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<CompletableFuture<?>>> callListeners = new CopyOnWriteArrayList<>();
  private final Custodian custodian;
  private final Controls controls;
  private volatile ReopeningCheck reopenings = ReopeningCheck.NONE;

  Operations(
      Access access,
      CallSender calls,
      CompletionWaits waits,
      Custodian custodian,
      Controls controls) {
    this.controls = controls;
    this.custodian = custodian;
    this.access = access;
    this.calls = calls;
    this.waits = waits;
  }

  @Override
  public boolean ready() {
    return access.ready();
  }

  @Override
  public CompletableFuture<List<EraseResult>> erase(
      List<SubjectChange> subjects, Requester caller, RequestTerms terms) {
    return erase(subjects, caller, terms, GuardWaits::requireNone);
  }

  @Override
  public CompletableFuture<List<EraseResult>> eraseAsync(
      List<SubjectChange> subjects, Requester caller, RequestTerms terms) {
    return erase(subjects, caller, terms, awaited -> {});
  }

  private CompletableFuture<List<EraseResult>> erase(
      List<SubjectChange> subjects,
      Requester caller,
      RequestTerms terms,
      Consumer<List<String>> checkAwaited) {
    checkCount(subjects, "subjects");
    subjects.forEach(Operations::check);
    Change.Builder change = Change.newBuilder();
    change
        .getEraseBuilder()
        .addAllSubjects(Lists.transform(subjects, asked -> orElse(asked, Generations.FIRST)))
        .setTicket(terms.ticket())
        .setDueAtMs(terms.dueAtMs())
        .setBatchKey(terms.batchKey())
        .setSubjectsToFollow(terms.toFollow());
    CompletableFuture<List<EraseResult>> judged =
        calls
            .send(change, caller)
            .thenCompose(outcome -> onceGuarded(outcome.getErased().getResultsList(), checkAwaited))
            .thenApply(this::announce);
    callListeners.forEach(listener -> listener.accept(judged));
    return judged.thenCompose(
        results ->
            results.stream().anyMatch(result -> result.getHeldRequest() != 0)
                ? controls.onceAudited(results)
                : CompletableFuture.completedFuture(results));
  }

  private CompletableFuture<List<EraseResult>> onceGuarded(
      List<EraseResult> results, Consumer<List<String>> checkAwaited) {
    return controls
        .guards()
        .await(
            Positions.of(
                results.stream()
                    .mapToLong(EraseResult::getErasureId)
                    .filter(id -> id > 0)
                    .toArray()))
        .thenApply(
            awaited -> {
              checkAwaited.accept(awaited);
              return results.stream()
                  .map(
                      result ->
                          !awaited.isEmpty() && awaitsGuards(result.getErasureId())
                              ? result.toBuilder().setAwaitsGuards(true).build()
                              : result)
                  .toList();
            });
  }

  private boolean awaitsGuards(long position) {
    return position > 0
        && controls.peek(view -> !view.awaitedGuards(position).isEmpty()).orElse(true);
  }

  /**
   * Tells the listeners of positions, and gives the results with ids in their place. They take one
   * for all before it, so they hear of none whose guard was set out of order.
   */
  private List<EraseResult> announce(List<EraseResult> results) {
    long inOrder =
        controls
            .peek(view -> view.guardsOutOfOrder() ? view.guardedThrough() : Long.MAX_VALUE)
            .orElse(0L);
    results.stream()
        .filter(result -> result.getErasureId() > 0 && !result.getAwaitsGuards())
        .filter(result -> result.getErasureId() <= inOrder)
        .max(
            Comparator.comparingLong(EraseResult::getErasureId)
                .thenComparing(EraseResult::getCreated))
        .ifPresent(highest -> listeners.forEach(listener -> listener.accept(highest)));
    ErasureIds ids = controls.ids();
    return results.stream()
        .map(result -> result.toBuilder().setErasureId(ids.idAt(result.getErasureId())).build())
        .toList();
  }

  @Override
  public void watchAcknowledgements(Consumer<EraseResult> listener) {
    listeners.add(listener);
  }

  @Override
  public void watchEraseCalls(Consumer<CompletableFuture<?>> listener) {
    callListeners.add(listener);
  }

  @Override
  public CompletableFuture<Long> position() {
    return access.read(view -> view.show(view.position()));
  }

  @Override
  public CompletableFuture<SubjectState> reopen(
      SubjectChange change, Requester caller, boolean repeatsLost) {
    check(change);
    Change.Builder reopening =
        Change.newBuilder()
            .setReopen(orElse(change, Generations.FIRST_TOMBSTONE))
            .setRepeatsLost(repeatsLost)
            .setAwaitsLateStores(true);
    return reopenings
        .check(reopening.getReopen(), caller, repeatsLost)
        .thenCompose(passed -> calls.send(reopening, caller))
        .thenApply(Outcome::getReopened);
  }

  @Override
  public void checkReopeningsWith(ReopeningCheck check) {
    reopenings = check;
  }

  @Override
  public CompletableFuture<SubjectState> subject(String subject) {
    Ids.subject(subject);
    return access.read(view -> view.subject(subject));
  }

  @Override
  public CompletableFuture<List<Act>> history(String subject) {
    Ids.subject(subject);
    return access.read(view -> view.history(subject));
  }

  @Override
  public CompletableFuture<List<Act>> acts(long afterPosition, int limit) {
    checkArgument(afterPosition >= 0 && limit >= 0, "A position or limit cannot be negative");
    return access.read(view -> view.acts(afterPosition, Math.min(limit, Limits.SUBJECTS_PER_CALL)));
  }

  @Override
  public CompletableFuture<Optional<Erasure>> erasure(long id) {
    return access.read(
        view ->
            view.erasure(view.ids().positionOf(id))
                .map(found -> found.toBuilder().setId(id).build()));
  }

  @Override
  public CompletableFuture<List<Long>> awaitComplete(List<Long> ids, Duration wait) {
    return await(ids, false, wait);
  }

  @Override
  public CompletableFuture<List<Long>> awaitSettled(List<Long> ids, Duration wait) {
    return await(ids, true, wait);
  }

  private CompletableFuture<List<Long>> await(List<Long> ids, boolean orSettled, Duration wait) {
    checkCount(ids, "ids");
    checkArgument(
        ids.stream().allMatch(id -> id > 0 && id < Long.MAX_VALUE),
        "An erasure's id is a positive number");
    Positions asked = Positions.of(Longs.toArray(ids));
    return access
        .checkCurrent()
        .thenApply(current -> controls.ids())
        .thenCompose(
            known ->
                waits
                    .await(known.positionsOf(asked), orSettled, Comparators.min(wait, LONGEST_WAIT))
                    .thenApply(complete -> complete.stream().map(known::idAt).toList()));
  }

  @Override
  public CompletableFuture<List<StoreStatus>> stores() {
    return access.read(View::stores);
  }

  @Override
  public CompletableFuture<List<RegistryLine>> registry() {
    return access.read(RegistryLines::of);
  }

  @Override
  public CompletableFuture<Void> register(String store, int shards, String by) {
    checkArgument(shards <= MAX_SHARDS, "A store has at most %s shards", MAX_SHARDS);
    // The registry does not care about the kind. The spec is here for its rules on the rest.
    StoreSpec spec = new StoreSpec(store, StoreKind.KEY_VALUE, shards, null);
    return calls.send(Bootstrap.registration(spec), Requester.named(by)).thenAccept(outcome -> {});
  }

  @Override
  public CompletableFuture<Void> retire(String store, List<String> replicas, Requester caller) {
    Change asked = Change.newBuilder().setRetire(store).build();
    return calls
        .send(asked, asked.toBuilder().addAllReplicas(replicas), caller)
        .thenAccept(outcome -> {});
  }

  @Override
  public Custodian custodian() {
    return custodian;
  }

  @Override
  public Controls controls() {
    return controls;
  }

  /**
   * Every change names the one generation that it ends, so that a repeat, however late, cannot end
   * a later one.
   */
  private static SubjectChange orElse(SubjectChange change, long generation) {
    return change.getExpectedGeneration() == 0
        ? change.toBuilder().setExpectedGeneration(generation).build()
        : change;
  }

  private static void check(SubjectChange change) {
    Ids.subject(change.getSubject());
    checkArgument(change.getExpectedGeneration() >= 0, "A generation is a positive number");
  }

  private static void checkCount(List<?> items, String what) {
    checkArgument(
        items.size() <= Limits.SUBJECTS_PER_CALL,
        "A call takes at most %s %s, not %s",
        Limits.SUBJECTS_PER_CALL,
        what,
        items.size());
  }
}
