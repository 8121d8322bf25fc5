package dev.cenotaph.simulation;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.audit.AuditEvent;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.service.Custodian.Rechecked;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Lapse;
import dev.cenotaph.simulation.checks.History;
import dev.cenotaph.simulation.checks.History.Tombstone;
import dev.cenotaph.simulation.clients.Operator;
import dev.cenotaph.simulation.store.SimShard;
import dev.cenotaph.simulation.store.StoreHost;
import dev.cenotaph.simulation.store.Verdict;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Once faults have healed, waits for each thing that must then come true. */
final class Convergence {
  /** Well above the saga's longest backoff. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final Duration RETRY = Duration.ofMillis(300);
  private static final Duration ANSWER = Duration.ofSeconds(1);
  private static final int PAGE = 1000;

  private final Simulation run;
  private final World world;
  private final History history;
  private final Operator operator;

  Convergence(Simulation run) {
    this.run = run;
    world = run.world();
    history = run.history();
    operator = run.operator();
  }

  /** A request that was never answered may take effect meanwhile, and is then checked as well. */
  void await() {
    eventually(Promise.CONVERGES, () -> unless(operator.idle(), "The registry has not changed"));
    eventually(Promise.CONVERGES, this::unreadFences);
    int checked;
    do {
      checked = history.erasures().size();
      awaitKnownErasures();
      eventually(Promise.CONVERGES, this::unreadFences);
    } while (history.erasures().size() > checked);
  }

  private void awaitKnownErasures() {
    eventually(Promise.PLANTED_ROW_IS_SWEPT, run.watch()::survivor);
    eventually(Promise.CONVERGES, () -> waitingErasure(Set.of()));
    for (StoreHost node : run.cluster().stores()) {
      if (!history.retiring(node.store())) {
        eventually(Promise.CONVERGES, () -> silence(node));
        eventually(
            Promise.NO_WRITE_IS_LOST,
            () -> run.rows().missingFrom(node).map(row -> node + " lacks " + row));
        eventually(
            Promise.REPLICA_MATCHES_PRIMARY,
            () -> run.rows().strayIn(node).map(row -> node + " alone holds " + row));
      }
      run.rows().checkLog(node);
    }
    eventually(Promise.REFUSAL_IS_AUDITED, this::unlistedRefusal);
    eventually(Promise.CONVERGES, this::unreadLapses);
    eventually(Promise.CONVERGES, this::unfinishedWatch);
  }

  /** Runs the cluster until nothing is {@code amiss}. */
  void eventually(Promise promise, Supplier<Optional<String>> amiss) {
    long deadline = world.now() + PATIENCE.toNanos();
    for (Optional<String> what = amiss.get(); what.isPresent(); what = amiss.get()) {
      world.require(world.now() < deadline, promise, "After %s: %s", PATIENCE, what.get());
      if (deadline - world.now() < PATIENCE.toNanos() / 2
          && noMemberIsCleared()
          && aMarkWasLost()) {
        world.note("state: operator stands in for a lost mark");
        Control.Builder confirm = Control.newBuilder().setConfirmHolds(true).setUnwitnessed(true);
        operator.ask(authority -> authority.controls().change(confirm, Operator.NAME), done -> {});
      }
      world.pass(RETRY);
    }
    world.throwIfBroken();
  }

  private boolean noMemberIsCleared() {
    return run.cluster().authorities().hosts().stream()
        .noneMatch(host -> host.program().node().witnesses().cleared());
  }

  /**
   * Whether a node's first mark went to its duplicate's copy of the disks alone. It then cannot
   * vouch for a restart of the whole authority, which rightly waits for an operator.
   */
  private boolean aMarkWasLost() {
    return run.cluster().stores().stream()
        .filter(node -> !node.abandoned().isEmpty())
        .map(node -> Io.call(() -> Witness.savedIn(node.disks().spool())))
        .anyMatch(mark -> mark.getNumber() == 0);
  }

  /** Runs the cluster until a request is answered, or for a short while. */
  <T> Optional<T> answer(Consumer<Consumer<T>> request) {
    AtomicReference<T> answer = new AtomicReference<>();
    request.accept(answer::set);
    world.runUntil(() -> answer.get() != null, ANSWER);
    return Optional.ofNullable(answer.get());
  }

  /** An erasure that waits for a store that is neither {@code down} nor unable to sweep it. */
  Optional<String> waitingErasure(Set<String> down) {
    Set<Long> open = new TreeSet<>(history.erasures().keySet());
    for (List<Long> ids : Lists.partition(List.copyOf(open), Limits.SUBJECTS_PER_CALL)) {
      this.<List<Long>>answer(then -> operator.awaitComplete(ids, Duration.ZERO, then))
          .ifPresent(complete -> complete.forEach(open::remove));
    }
    for (long id : open) {
      Erasure erasure = this.<Erasure>answer(then -> operator.status(id, then)).orElse(null);
      if (erasure == null) {
        return Optional.of("Nobody reports on erasure " + id);
      }
      for (StoreHost node : run.cluster().owners(erasure.getSubject())) {
        boolean pending = erasure.getPendingStoresList().contains(node.store());
        boolean stuck = node.ailments().neverSwept.contains(erasure.getSubject());
        if (pending && !stuck && !down.contains(node.name())) {
          return Optional.of("Erasure " + id + " waits for " + node);
        }
        if (stuck && erasure.getStoresOrThrow(node.store()).getLastError().isEmpty()) {
          return Optional.of("Erasure " + id + " does not say why " + node + " fails");
        }
      }
    }
    return Optional.empty();
  }

  /** Reads the whole fence log, which holds erasures that nobody was told of too. */
  private Optional<String> unreadFences() {
    Set<Long> known = new HashSet<>(history.erasures().keySet());
    Optional<List<Act>> acts =
        pages((after, then) -> operator.ask(authority -> authority.acts(after, PAGE), then));
    for (Act act : acts.orElse(List.of())) {
      boolean recovered = history.rolledBack() && act.by().equals(Act.UNKNOWN_AUTHOR);
      world.require(
          act.by().equals(Operator.NAME) || recovered, Promise.ONLY_WHAT_WAS_ASKED, "%s", act);
      history.toldGeneration(act.subject(), act.generation(), 0);
      if (act.generation() % 2 == 0) {
        history.toldErasure(act.id(), new Tombstone(act.subject(), act.generation()));
        known.remove(act.id());
      }
    }
    world.require(
        acts.isEmpty() || known.isEmpty(), Promise.TOMBSTONE_IS_NEVER_FORGOTTEN, "Lost %s", known);
    return unless(acts.isPresent(), "Nobody lists the fence log");
  }

  private Optional<String> unreadLapses() {
    Optional<List<Lapse>> lapses =
        pages(
            (after, then) ->
                operator.ask(authority -> authority.custodian().lapses(after, PAGE), then));
    if (!lapses.orElse(List.of()).stream()
        .allMatch(lapse -> history.erasures().containsKey(lapse.getErasureId()))) {
      // A request that was never answered may have taken effect since the fence log was read.
      eventually(Promise.CONVERGES, this::unreadFences);
      eventually(Promise.CONVERGES, () -> waitingErasure(Set.of()));
      return Optional.of("A lapse names an erasure that the fence log lacks");
    }
    lapses.ifPresent(run.watch()::checkAlarms);
    return unless(lapses.isPresent(), "Nobody lists the lapses");
  }

  /**
   * The newest erasure must be purged with nobody asking, and every store must answer a recheck.
   */
  private Optional<String> unfinishedWatch() {
    if (history.erasures().isEmpty()) {
      return Optional.empty();
    }
    String subject = history.erasures().lastEntry().getValue().subject();
    Rechecked result =
        this.<Rechecked>answer(
                then -> operator.recheck(subject, ANSWER.multipliedBy(9).dividedBy(10), then))
            .orElse(null);
    if (result == null) {
      return Optional.of("Nobody rechecks " + subject);
    }
    return run.cluster().owners(subject).stream()
        .filter(
            node ->
                !history.retiring(node.store()) && !node.ailments().neverSwept.contains(subject))
        .filter(node -> result.stores().get(node.store()).filter(Convergence::atRest).isEmpty())
        .map(node -> node + " has not purged and rechecked " + subject + ": " + result)
        .findFirst();
  }

  private static boolean atRest(Aftermath store) {
    return store.getPurgedAtMs() != 0 && store.getRecheck().getResult().getRows() == 0;
  }

  private Optional<String> silence(StoreHost any) {
    StoreHost node =
        any.primary() == null ? any.shard().map(SimShard::guessPrimary).orElse(any) : any;
    String subject = Workload.BYSTANDERS.stream().filter(node::serves).findFirst().get();
    boolean reads =
        answer(then -> run.apps().read(node, subject, () -> then.accept(true))).isPresent();
    boolean writes =
        node.primary() != null
            || this.<Verdict>answer(then -> run.apps().write(node, subject, List.of(1L), then))
                .filter(Verdict.Accepted.class::isInstance)
                .isPresent();
    return unless(reads && writes, node + " does not serve; it is " + node.program().condition());
  }

  private Optional<String> unlistedRefusal() {
    Optional<List<AuditEvent>> events =
        pages((after, then) -> operator.askNode(node -> node.audit().list("", after, PAGE), then));
    return events.isEmpty()
        ? Optional.of("Nobody lists the audit log")
        : run.audit().missingFrom(events.get()).map(id -> "The audit log lacks " + id);
  }

  private <T> Optional<List<T>> pages(BiConsumer<Long, Consumer<List<T>>> pageAfter) {
    List<T> all = new ArrayList<>();
    while (true) {
      Optional<List<T>> page = answer(then -> pageAfter.accept((long) all.size(), then));
      page.ifPresent(all::addAll);
      if (page.isEmpty() || page.get().size() < PAGE) {
        return page.map(last -> all);
      }
    }
  }

  static Optional<String> unless(boolean well, String complaint) {
    return well ? Optional.empty() : Optional.of(complaint);
  }
}
