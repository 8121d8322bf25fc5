package dev.cenotaph.simulation.retention;

import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Environment;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.SimLink;
import dev.cenotaph.simulation.clients.Caller;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** A simulated authority, and the machine of its one store, which is external and holds books. */
final class Bank extends Host {
  static final String STORE = "bank";

  final Books books;
  final Authorities authorities;

  private final Identity identity;
  private final Caller caller;
  private SimDisk fences = new SimDisk();
  private SimDisk spool = new SimDisk();
  private Participant node;

  Bank(World world) {
    super(world, STORE + "-0");
    StoreSpec spec =
        new StoreSpec(STORE, StoreKind.EXTERNAL, 1, null).on(new Schedule(2, null, 2, null));
    identity = new Identity("simulated", spec, 0);
    books = new Books(world);
    caller = new Caller(world);
    authorities = new Authorities(world, new ClusterMap("simulated", List.of(spec), List.of()), 3);
    authorities.hosts().forEach(Host::start);
    start();
  }

  @Override
  protected void boot(SimProcess fresh) {
    SimLink link = new SimLink(world.network(), fresh.loop("network"), authorities);
    Environment env =
        new Environment(
            fresh::loop,
            fresh.loop("engine"),
            fences,
            spool,
            link,
            world.random(),
            new CompositeMeterRegistry());
    Custody custody = new Custody(books, books, List::of);
    node =
        Participant.start(
            identity, Settings.DEFAULT, env, new Participant.Storage(books, books, custody));
    node.open();
  }

  @Override
  protected void losePower() {
    fences = fences.afterCrash(world);
    spool = spool.afterCrash(world);
  }

  Participant.Status status() {
    return node.status();
  }

  boolean serving() {
    return process().alive() && node.condition() == Condition.SERVING;
  }

  /** Runs a write once the node holds every fence acknowledged so far, as a store's fence would. */
  void behindTheFence(Runnable write) {
    if (process().alive()) {
      var unused = node.gate().read(filter -> CompletableFuture.runAsync(write, Runnable::run));
    }
  }

  /** An agent notices a restore, and starts again. */
  void restore(Books.Data backup) {
    crash(Duration.ofMillis(100));
    books.data = backup.copy();
  }

  void addFault(StoreFault.Kind kind, boolean mayHoldErasedRows) {
    books.data.faults.add(
        StoreFault.newBuilder()
            .setKind(kind)
            .setName("notes")
            .setMayHoldErasedRows(mayHoldErasedRows)
            .build());
  }

  <R> void ask(Function<Authority, CompletionStage<R>> request, Consumer<R> answered) {
    caller.ask(
        world.pick(authorities.hosts()).address(),
        process -> request.apply(process.node().operations()),
        answered);
  }

  /** Repeats a request until it is answered. */
  <R> R await(Function<Authority, CompletionStage<R>> request) {
    AtomicReference<R> answer = new AtomicReference<>();
    for (int tries = 0; tries < 60 && answer.get() == null; tries++) {
      ask(request, answer::set);
      world.runUntil(() -> answer.get() != null, Duration.ofSeconds(1));
    }
    if (answer.get() == null) {
      throw new AssertionError("The authority does not answer");
    }
    return answer.get();
  }

  <R> R read(Function<View, R> reader) {
    return await(authority -> authority.controls().read(reader));
  }

  long erase(String subject) {
    return await(authority -> authority.erase(List.of(change(subject, 0)), "operator"))
        .get(0)
        .getErasureId();
  }

  static SubjectChange change(String subject, long expected) {
    return SubjectChange.newBuilder().setSubject(subject).setExpectedGeneration(expected).build();
  }
}
