package dev.cenotaph.bench.faults;

import static dev.cenotaph.bench.history.Event.NEVER;
import static dev.cenotaph.bench.measure.RunClock.US_PER_S;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.load.ErasureTraffic;
import dev.cenotaph.bench.load.Operator;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.measure.Meters;
import dev.cenotaph.bench.workload.Fault;
import dev.cenotaph.bench.workload.Fault.Action;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Carries out a workload's faults on a cluster on this machine, each on a thread of its own. */
public final class Faults {
  private static final Duration LONGEST_RETURN = Duration.ofMinutes(10);
  private static final long ALIVE_POLL_MS = 500;

  private final Run run;
  private final Machine machine;
  private final Operator operator;
  private final Rollbacks rollbacks;
  private final Consumer<String> say;
  private final List<NodeControl> controls;
  private final List<Outage> outages = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Recovery>> recoveries = new ArrayList<>();

  /**
   * How one fault ended.
   *
   * @param tookUs from its end until the target served and no older erasure was pending, or NEVER
   */
  public record Recovery(long tookUs, Meters.Window window) {}

  /** When a fault was undone, and the window that opened when its nodes served again. */
  private record Undone(long endUs, long servedUs, Meters.Window window) {}

  private interface NodeStep {
    void run(int node) throws Exception;
  }

  public Faults(
      Run run, Machine machine, Operator operator, Rollbacks rollbacks, Consumer<String> say) {
    this.run = run;
    this.machine = machine;
    this.operator = operator;
    this.rollbacks = rollbacks;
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
    List<Integer> nodes = resolve(fault);
    Set<String> names = nodes.stream().map(node -> controls.get(node).name()).collect(toSet());
    say.accept(fault.action().label() + " " + String.join(", ", names));
    long endUs;
    if (fault.action() == Action.BACKUP || fault.action() == Action.COPY_DISK) {
      each(nodes, fault.action() == Action.BACKUP ? this::backUp : this::copyDisk);
      endUs = run.clock.nowUs();
    } else {
      long undoUs = run.clock.nowUs() + (long) (fault.forS() * US_PER_S);
      nodes.forEach(run.health::begin);
      endUs = disrupt(fault.action(), nodes, names, undoUs);
      each(nodes, node -> awaitServing(node, fault.action()));
    }
    long servedUs = run.clock.nowUs();
    Meters.Window window = new Meters.Window(Set.copyOf(nodes)::contains, servedUs);
    run.meters.windows.add(window);
    say.accept(fault.action().label() + " of " + String.join(", ", names) + " is over");
    return new Undone(endUs, servedUs, window);
  }

  /** Takes the nodes out, and returns the time at which it began to bring them back. */
  private long disrupt(Action action, List<Integer> nodes, Set<String> names, long undoUs)
      throws InterruptedException {
    switch (action) {
      case ISOLATE -> requireNonNull(machine.relay()).cut(names);
      case PAUSE -> each(nodes, node -> controls.get(node).pause());
      default -> each(nodes, node -> controls.get(node).kill());
    }
    long fromUs = run.clock.nowUs();
    each(nodes, node -> changeDisk(action, node));
    run.clock.sleepUntil(undoUs);
    long endUs = run.clock.nowUs();
    names.forEach(name -> outages.add(new Outage(name, fromUs, endUs)));
    switch (action) {
      case ISOLATE -> requireNonNull(machine.relay()).heal(names);
      case PAUSE -> each(nodes, node -> controls.get(node).resume());
      default -> each(nodes, node -> controls.get(node).start());
    }
    return endUs;
  }

  private void changeDisk(Action action, int node) throws IOException {
    NodeControl control = controls.get(node);
    if (action == Action.RESTORE) {
      rollbacks.restored(node, operator.restore(control.name()));
    } else if (action == Action.OLD_DISK) {
      control.oldDisk();
      rollbacks.oldDiskPutBack(node);
    } else if (action == Action.EMPTY_DISK) {
      control.emptyDisk();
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

  private void backUp(int node) throws InterruptedException {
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
    return new Recovery(
        recoveredUs == NEVER ? NEVER : recoveredUs - undone.endUs(), undone.window());
  }

  private List<Integer> resolve(Fault fault) throws InterruptedException {
    List<Integer> nodes =
        new Targets(run.stores.cluster())
            .candidates(fault).stream().map(NodeSpec::name).map(run.stores::nodeNumber).toList();
    if (!Targets.byRole(fault)) {
      return nodes;
    }
    AtomicReference<String> name = new AtomicReference<>("");
    run.tasks.await(
        run.tasks.insist(
            "find the leader", () -> run.tasks.attempt(() -> name.set(operator.leader()))));
    int leader = run.stores.nodeNumber(requireNonNull(name.get()));
    if (fault.target().equals(Targets.LEADER)) {
      return List.of(leader);
    }
    List<Integer> followers = nodes.stream().filter(node -> node != leader).toList();
    return List.of(
        followers.stream()
            .filter(node -> !run.health.down(node))
            .findFirst()
            .orElse(followers.get(0)));
  }

  private void each(List<Integer> nodes, NodeStep step) throws InterruptedException {
    run.tasks.awaitAll(nodes.stream().map(node -> run.tasks.start(() -> step.run(node))).toList());
  }
}
