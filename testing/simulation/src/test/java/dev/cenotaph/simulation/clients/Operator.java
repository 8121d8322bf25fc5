package dev.cenotaph.simulation.clients;

import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.Custodian.Rechecked;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.MemberChange;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.Newcomer;
import dev.cenotaph.authority.state.v1.SplitStep;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.AuthorityProcess;
import dev.cenotaph.simulation.checks.History;
import dev.cenotaph.simulation.checks.History.Tombstone;
import dev.cenotaph.simulation.checks.WatchChecks;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;

/** Calls any authority node, and enters each request and answer in the {@link History}. */
public final class Operator {
  public static final String NAME = "operator";

  private static final Duration RETRY = Duration.ofMillis(500);

  private final World world;
  private final Authorities authorities;
  private final History history;
  private final WatchChecks watch;
  private final Caller caller;
  private int registryChanges;

  public Operator(World world, Authorities authorities, History history, WatchChecks watch) {
    this.watch = watch;
    this.world = world;
    this.authorities = authorities;
    this.history = history;
    caller = new Caller(world);
  }

  /** An expected generation of 0 accepts any. Hands on the ids of the erasures. */
  public void erase(List<String> subjects, long expected, Consumer<List<Long>> acknowledged) {
    List<Long> known = subjects.stream().map(history::generation).toList();
    subjects.forEach(subject -> history.askedToErase(subject, expected));
    world.note("erase asked", subjects, expected);
    List<SubjectChange> changes = subjects.stream().map(one -> change(one, expected)).toList();
    ask(
        authority -> authority.erase(changes, NAME),
        results -> {
          List<Long> ids = new ArrayList<>();
          for (int i = 0; i < results.size(); i++) {
            EraseResult result = results.get(i);
            history.toldGeneration(subjects.get(i), result.getGeneration(), known.get(i));
            if (result.getErasureId() > 0) {
              Tombstone tombstone = new Tombstone(subjects.get(i), result.getGeneration());
              world.note("erase acknowledged", result.getErasureId(), tombstone);
              history.toldErasure(result.getErasureId(), tombstone);
              ids.add(result.getErasureId());
            } else {
              world.note("state: erase with an outdated generation refused", subjects.get(i));
            }
          }
          acknowledged.accept(ids);
        });
  }

  public void reopen(String subject, long expected, Runnable acknowledged) {
    history.askedToReopen(subject, expected);
    ask(
        authority -> authority.reopen(change(subject, expected), NAME),
        state -> {
          world.note("reopening acknowledged", subject, state.getGeneration());
          history.toldGeneration(subject, state.getGeneration(), expected);
          history.toldReopened(new Tombstone(subject, expected));
          acknowledged.run();
        });
  }

  /** Runs {@code news} if the answer is a generation that nobody had been told. */
  public void lookUp(String subject, Runnable news) {
    long known = history.generation(subject);
    ask(
        authority -> authority.subject(subject),
        state -> {
          boolean fresh = state.getGeneration() > history.generation(subject);
          history.toldGeneration(subject, state.getGeneration(), known);
          if (fresh) {
            world.note("state: fence first learned by a look-up", subject, state.getGeneration());
            news.run();
          }
        });
  }

  public void status(long id, Consumer<Erasure> found) {
    boolean known = history.erasures().containsKey(id);
    long askedAt = world.now();
    Consumer<Erasure> judge = watch.asking();
    ask(
        authority -> authority.erasure(id),
        answer -> {
          world.require(
              answer.isPresent() || !known,
              Promise.TOMBSTONE_IS_NEVER_FORGOTTEN,
              "Erasure %d is gone",
              id);
          answer.ifPresent(erasure -> history.toldStatus(erasure, askedAt));
          answer.ifPresent(judge);
          answer.ifPresent(found);
        });
  }

  /** Only for ids that are in the history. Hands on those that are complete. */
  public void awaitComplete(List<Long> ids, Duration wait, Consumer<List<Long>> answered) {
    long askedAt = world.now();
    ask(
        authority -> authority.awaitComplete(ids, wait),
        complete -> {
          for (long id : complete) {
            world.note("erasure reported complete", id);
            history.toldComplete(history.erasures().get(id), askedAt);
          }
          answered.accept(complete);
        });
  }

  public void purge() {
    ask(
        authority -> authority.custodian().purge("", Requester.named(NAME)),
        through -> world.note("purge asked", through));
  }

  public void recheck(String subject, Duration wait, Consumer<Rechecked> answered) {
    ask(authority -> authority.custodian().recheck(subject, wait, Requester.named(NAME)), answered);
  }

  public void register(StoreSpec store) {
    insist(
        authority -> authority.register(store.name(), store.shards(), NAME),
        () -> history.toldRegistered(store.name()));
  }

  /** Gives a store more copies. */
  public void raise(StoreSpec store, Runnable acknowledged) {
    insist(
        authority -> authority.controls().raise(store, Newcomer.getDefaultInstance(), NAME),
        acknowledged);
  }

  /** Asks once for a change of the authority's members. */
  public void changeMembers(MemberChange.Builder change) {
    Control control = Control.newBuilder().setMembers(change).build();
    ask(authority -> authority.controls().change(control.toBuilder(), NAME), done -> {});
  }

  /** Repeats an order, made anew from the state each time, until it is acknowledged. */
  public void move(String store, Function<View, MoveOrder.Builder> order, Runnable acknowledged) {
    insist(
        authority ->
            authority
                .controls()
                .read(view -> order.apply(view).setStore(store).build())
                .thenCompose(made -> authority.controls().move(made, Requester.named(NAME))),
        acknowledged);
  }

  public void split(SplitStep step) {
    insist(authority -> authority.controls().split(step, Requester.named(NAME)), () -> {});
  }

  public void retire(String store) {
    history.askedToRetire(store);
    insist(authority -> authority.retire(store, NAME), () -> {});
  }

  /** Whether every change of the registry has been acknowledged. */
  public boolean idle() {
    return registryChanges == 0;
  }

  public <R> void ask(Function<Authority, CompletionStage<R>> request, Consumer<R> answered) {
    askNode(process -> request.apply(process.node().operations()), answered);
  }

  public <R> void askNode(
      Function<AuthorityProcess, CompletionStage<R>> request, Consumer<R> answered) {
    caller.ask(world.pick(authorities.hosts()).address(), request, answered);
  }

  private void insist(Function<Authority, CompletionStage<Void>> request, Runnable acknowledged) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    registryChanges++;
    done.thenRun(() -> registryChanges--).thenRun(acknowledged);
    repeat(request, done);
  }

  private void repeat(
      Function<Authority, CompletionStage<Void>> request, CompletableFuture<Void> done) {
    if (!done.isDone()) {
      ask(request, done::complete);
      world.after(RETRY, () -> repeat(request, done));
    }
  }

  private static SubjectChange change(String subject, long expected) {
    return SubjectChange.newBuilder().setSubject(subject).setExpectedGeneration(expected).build();
  }
}
