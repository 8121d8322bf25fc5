package dev.cenotaph.bench.faults;

import static com.google.common.base.Preconditions.checkState;
import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.measure.RunClock.US_PER_S;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.load.ErasureTraffic;
import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.load.Tasks;
import dev.cenotaph.bench.measure.Meters;
import dev.cenotaph.bench.workload.Fault;
import dev.cenotaph.bench.workload.Fault.Action;
import dev.cenotaph.bench.workload.Shard;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Carries out a workload's faults on a cluster on this machine, each on a thread of its own. */
public final class Faults {
  private static final Duration LONGEST_RETURN = Duration.ofMinutes(10);
  private static final Duration LONGEST_RESHAPE = Duration.ofMinutes(30);
  private static final String CLEANING = "cleaning";
  private static final long ALIVE_POLL_MS = 500;
  private static final long MOVE_POLL_MS = 100;
  private static final long STALL_AFTER_END_US = 10 * US_PER_S;

  private final Run run;
  private final Machine machine;
  private final Operator operator;
  private final Rollbacks rollbacks;
  private final ShardWatch shards;
  private final Targets targets;
  private final ReentrantLock restartTurn = new ReentrantLock(true);
  private final Map<Integer, Lock> reshapeTurns = new ConcurrentHashMap<>();
  private final Multiset<String> splits = ConcurrentHashMultiset.create();
  private final Consumer<String> say;
  private final List<NodeControl> controls;
  private final List<Outage> outages = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Recovery>> recoveries = new ArrayList<>();

  /**
   * How one fault ended.
   *
   * @param startUs when it began, which is later than planned if it had to wait its turn
   * @param endUs when it was undone
   * @param tookUs from its end until the target served and no older erasure was pending, or NEVER
   */
  public record Recovery(
      long startUs, long endUs, long tookUs, Meters.Window window, Meters.Stall stall) {}

  /** When a fault was undone, and the window that opened when its nodes served again. */
  private record Undone(
      long startUs, long endUs, long servedUs, Meters.Window window, Meters.Stall stall) {}

  private interface NodeStep {
    void run(int node) throws Exception;
  }

  public Faults(
      Run run,
      Machine machine,
      Operator operator,
      Rollbacks rollbacks,
      ShardWatch shards,
      Consumer<String> say) {
    this.run = run;
    this.machine = machine;
    this.operator = operator;
    this.rollbacks = rollbacks;
    this.shards = shards;
    targets = new Targets(run.stores, run.workload);
    this.say = say;
    controls =
        machine.cluster().nodes().stream()
            .map(node -> new NodeControl(node, machine.diskCopies().resolve(node.name())))
            .toList();
  }

  /** Fails the run as soon as a node dies that no fault killed. */
  public void watchProcesses() throws IOException, InterruptedException {
    while (true) {
      for (NodeControl control : controls) {
        control.checkAlive();
      }
      Thread.sleep(ALIVE_POLL_MS);
    }
  }

  /** Starts the schedule. Each future completes once its fault's nodes serve again. */
  public List<CompletableFuture<Void>> start(ErasureTraffic erasures) {
    List<CompletableFuture<Void>> served = new ArrayList<>();
    for (Fault fault : run.workload.faultsInTime()) {
      CompletableFuture<Void> back = new CompletableFuture<>();
      CompletableFuture<Recovery> recovery = new CompletableFuture<>();
      run.tasks.start(
          () -> {
            Undone undone = carryOut(fault);
            back.complete(null);
            recovery.complete(recover(undone, erasures));
          });
      served.add(back);
      recoveries.add(recovery);
    }
    return served;
  }

  public List<Outage> outages() {
    return List.copyOf(outages);
  }

  /** In the order of the file. The erasures must have settled. */
  public List<Recovery> recoveries() throws InterruptedException {
    run.tasks.awaitAll(recoveries);
    return recoveries.stream().map(CompletableFuture::join).toList();
  }

  private Undone carryOut(Fault fault) throws InterruptedException {
    run.clock.sleepUntil(run.clock.atUs(fault.atS()));
    Action action = fault.action();
    List<Integer> nodes = action == Action.RESTART ? beginInTurn(fault) : begin(fault);
    if (action != Action.DRAIN && action != Action.SPLIT) {
      return carryOut(fault, nodes);
    }
    // A store and its replicas take one move or split at a time.
    int store =
        run.stores.source(run.stores.shards(run.stores.storeOf(nodes.get(0))).get(0)).store();
    Lock turn = reshapeTurns.computeIfAbsent(store, first -> new ReentrantLock(true));
    turn.lockInterruptibly();
    try {
      restartTurn.lockInterruptibly();
      return carryOut(fault, nodes);
    } finally {
      // A split lets go of this sooner.
      if (restartTurn.isHeldByCurrentThread()) {
        restartTurn.unlock();
      }
      turn.unlock();
    }
  }

  private Undone carryOut(Fault fault, List<Integer> nodes) throws InterruptedException {
    Action action = fault.action();
    long startUs = run.clock.nowUs();
    Meters.Stall stall = new Meters.Stall(startUs);
    run.meters.stalls.add(stall);
    Set<String> names =
        nodes.stream().map(node -> controls.get(node).name()).collect(toCollection(TreeSet::new));
    say.accept(action.label() + " " + String.join(", ", names));
    if (action.disrupts()) {
      takeOut(action, nodes, names, startUs + (long) (fault.forS() * US_PER_S));
    } else if (action == Action.DRAIN) {
      each(nodes, this::drain);
    } else if (action == Action.SPLIT) {
      split(fault.target());
    } else {
      each(nodes, action == Action.BACKUP ? this::backUp : this::copyDisk);
    }
    long endUs = run.clock.nowUs();
    stall.endAt(endUs + STALL_AFTER_END_US);
    if (action.disrupts()) {
      bringBack(action, nodes, names);
    }
    long servedUs = run.clock.nowUs();
    boolean[] struck = new boolean[run.stores.shards().size()];
    nodes.forEach(
        node -> run.stores.shardsOn(node).forEach(shard -> struck[shard.number()] = true));
    Meters.Window window = new Meters.Window(shard -> struck[shard.number()], servedUs);
    run.meters.windows.add(window);
    say.accept(action.label() + " of " + String.join(", ", names) + " is over");
    return new Undone(startUs, endUs, servedUs, window, stall);
  }

  /** Finds the target's nodes, and counts them as under the fault from now on. */
  private List<Integer> begin(Fault fault) throws InterruptedException {
    List<Integer> nodes = targets.resolve(fault, new CurrentRoles());
    if (fault.action().disrupts()) {
      nodes.forEach(run.health::begin);
    }
    return nodes;
  }

  /**
   * Begins once every shard has all its copies in sync. The map goes on listing a copy for a moment
   * after it has stopped, so no copy may be under a fault either, and restarts take turns.
   */
  private List<Integer> beginInTurn(Fault fault) throws InterruptedException {
    restartTurn.lockInterruptibly();
    try {
      do {
        run.tasks.await(this::allCopiesUp, Duration.ofDays(1));
        shards.awaitInSync();
      } while (!allCopiesUp());
      return begin(fault);
    } finally {
      restartTurn.unlock();
    }
  }

  private boolean allCopiesUp() {
    return run.stores.shards().stream()
        .filter(Shard::replicated)
        .flatMap(shard -> shard.nodes().stream())
        .noneMatch(run.health::down);
  }

  /** Takes the nodes out, and returns when it is time to bring them back. */
  private void takeOut(Action action, List<Integer> nodes, Set<String> names, long undoUs)
      throws InterruptedException {
    // An erasure need not wait for a copy that has never served.
    List<NodeControl> awaited =
        nodes.stream()
            .filter(node -> !controls.get(node).blank())
            .map(run.stores::originOf)
            .map(controls::get)
            .toList();
    switch (action) {
      case ISOLATE -> cut(nodes, names);
      case PAUSE -> each(nodes, node -> controls.get(node).pause());
      case RESTART -> each(nodes, node -> controls.get(node).stop(machine.cluster()::stop));
      default -> each(nodes, node -> controls.get(node).kill());
    }
    long fromUs = run.clock.nowUs();
    each(nodes, node -> changeDisk(action, node));
    run.clock.sleepUntil(undoUs);
    long toUs = run.clock.nowUs();
    awaited.forEach(control -> outages.add(new Outage(control.name(), fromUs, toUs)));
  }

  private void bringBack(Action action, List<Integer> nodes, Set<String> names)
      throws InterruptedException {
    switch (action) {
      case ISOLATE -> requireNonNull(machine.relay()).heal(names);
      case PAUSE -> each(nodes, node -> controls.get(node).resume());
      default -> each(nodes, node -> controls.get(node).start());
    }
    each(nodes, node -> awaitServing(node, action));
  }

  /** A cut that the copies could talk around would test nothing, and nobody would notice. */
  private void cut(List<Integer> nodes, Set<String> names) {
    Relay relay = requireNonNull(machine.relay());
    for (int node : nodes) {
      String name = controls.get(node).name();
      for (Shard shard : run.stores.shardsOn(node)) {
        checkState(
            !shard.replicated()
                || shard.nodes().stream()
                    .anyMatch(copy -> relay.carried(name, controls.get(copy).name())),
            "Cannot isolate %s, whose traffic with the other copies has not passed the relay",
            name);
      }
    }
    relay.cut(names);
  }

  private void changeDisk(Action action, int node) throws IOException {
    NodeControl control = controls.get(node);
    if (action == Action.RESTORE && run.stores.storeOf(node) >= 0) {
      rollbacks.restored(node, operator.restore(control.name()));
    } else if (action == Action.OLD_DISK) {
      control.oldDisk();
      rollbacks.oldDiskPutBack(node);
    } else if (action == Action.EMPTY_DISK) {
      control.emptyDisk();
    } else if (action == Action.DESTROY) {
      control.destroy();
    }
  }

  private void awaitServing(int node, Action action) throws InterruptedException {
    long limitUs = run.clock.nowUs() + LONGEST_RETURN.toNanos() / 1000;
    if (action == Action.RESTORE || action == Action.OLD_DISK) {
      run.tasks.start(() -> rollbacks.probe(node));
    }
    while (!controls.get(node).serves()) {
      if (run.clock.nowUs() > limitUs) {
        throw new IllegalStateException(controls.get(node).name() + " never served again");
      }
    }
    run.health.end(node);
  }

  /** It excuses nothing. Restarts wait for it, since a shard is not in sync while it moves. */
  private void drain(int target) throws InterruptedException {
    int node = run.stores.heirOf(target);
    int spare =
        IntStream.range(0, controls.size())
            .filter(other -> run.stores.storeOf(other) == run.stores.storeOf(node))
            .filter(other -> run.stores.isSpare(other) && run.stores.originOf(other) == other)
            .findFirst()
            .orElseThrow();
    String name = controls.get(node).name();
    String to = controls.get(spare).name();
    insist("drain " + name, () -> operator.drain(name, to));
    String store = run.stores.name(run.stores.storeOf(node));
    awaitReshapes(states -> !states.containsKey(store));
    run.stores.replace(node, spare);
    controls.get(node).stop(machine.cluster()::stop);
  }

  /**
   * It excuses nothing. Drains and restarts wait until its new shards serve, but not for its
   * cleaning.
   */
  private void split(String store) throws InterruptedException {
    long fromUs = run.clock.nowUs();
    int number = run.stores.number(store);
    int from = run.stores.shards(number).size() << splits.add(store, 1);
    List<String> names =
        IntStream.of(run.stores.withReplicas(number)).mapToObj(run.stores::name).toList();
    insist("split " + store, () -> operator.split(store, from));
    awaitReshapes(states -> states.getOrDefault(store, CLEANING).equals(CLEANING));
    restartTurn.unlock();
    awaitReshapes(states -> names.stream().noneMatch(states::containsKey));
    run.health.disturbed(number, fromUs, run.clock.nowUs());
  }

  private void awaitReshapes(Predicate<Map<String, String>> goal) throws InterruptedException {
    AtomicBoolean ended = new AtomicBoolean();
    long limitUs = run.clock.nowUs() + LONGEST_RESHAPE.toNanos() / 1000;
    while (!ended.get()) {
      checkState(
          run.clock.nowUs() < limitUs,
          "A move or split has not ended in %s minutes",
          LONGEST_RESHAPE.toMinutes());
      Thread.sleep(MOVE_POLL_MS);
      insist("list the moves and splits", () -> ended.set(goal.test(operator.reshapes())));
    }
  }

  private void insist(String what, Tasks.Task step) throws InterruptedException {
    run.tasks.await(run.tasks.insist(what, () -> run.tasks.attempt(step)));
  }

  private void backUp(int node) throws InterruptedException {
    if (run.stores.storeOf(node) < 0) {
      return;
    }
    String name = controls.get(node).name();
    run.tasks.await(
        run.tasks.insist("back up " + name, () -> run.tasks.attempt(() -> operator.backup(name))));
    rollbacks.backedUp(node);
  }

  private void copyDisk(int node) throws IOException {
    NodeControl control = controls.get(node);
    Folders.Mirror copy = control.beginDiskCopy();
    run.health.begin(node);
    control.pause();
    try {
      copy.update();
      rollbacks.diskCopied(node);
    } finally {
      control.resume();
      run.health.end(node);
    }
  }

  private Recovery recover(Undone undone, ErasureTraffic erasures) throws InterruptedException {
    run.tasks.await(
        () -> erasures.settled() || erasures.olderCompleteUs(undone.endUs()) != NEVER,
        Duration.ofDays(1));
    long recoveredUs = Math.max(undone.servedUs(), erasures.olderCompleteUs(undone.endUs()));
    undone.window().close(recoveredUs);
    long tookUs = recoveredUs == NEVER ? NEVER : recoveredUs - undone.endUs();
    return new Recovery(undone.startUs(), undone.endUs(), tookUs, undone.window(), undone.stall());
  }

  private final class CurrentRoles implements Targets.Roles {
    @Override
    public int authorityLeader() throws InterruptedException {
      AtomicReference<String> name = new AtomicReference<>("");
      run.tasks.await(
          run.tasks.insist(
              "find the leader", () -> run.tasks.attempt(() -> name.set(operator.leader()))));
      return run.stores.nodeNumber(requireNonNull(name.get()));
    }

    @Override
    public int primary(Shard shard) throws InterruptedException {
      return shards.primary(shard);
    }

    @Override
    public boolean sound(int node) {
      return !run.health.down(node) && shards.inSync(node);
    }
  }

  private void each(List<Integer> nodes, NodeStep step) throws InterruptedException {
    run.tasks.awaitAll(nodes.stream().map(node -> run.tasks.start(() -> step.run(node))).toList());
  }
}
