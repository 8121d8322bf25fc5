package dev.cenotaph.bench.faults;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import dev.cenotaph.bench.workload.Fault;
import dev.cenotaph.bench.workload.Fault.Action;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.Roster;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds the nodes that a fault's target names. */
public final class Targets {
  private static final String AUTHORITY = "authority";
  private static final String LEADER = "authority-leader";
  private static final String FOLLOWER = "authority-follower";
  private static final String LEADERS_MACHINE = "machine-leader";
  private static final Pattern MACHINE = Pattern.compile("machine-(\\d{1,9})");
  private static final Pattern COPY = Pattern.compile("(.+)-(primary|follower)");

  private final Stores stores;
  private final List<Fault> faults;
  private final Supplier<Machines> machines;

  /** Who has which role at this moment. A call may wait until some node has it. */
  interface Roles {
    int authorityLeader() throws InterruptedException;

    int primary(Shard shard) throws InterruptedException;

    /** Whether a follower is worth striking, because it is in sync and under no fault. */
    boolean sound(int node);
  }

  public Targets(Stores stores, Workload workload) {
    this.stores = stores;
    faults = workload.faults();
    machines = Suppliers.memoize(() -> new Machines(stores, workload.topology().machines()));
  }

  /** Rejects a fault that could not be carried out, before anything is started. */
  public void check() {
    for (Fault fault : faults) {
      List<List<Integer>> choices = choices(fault.target());
      checkArgument(
          !choices.isEmpty() && !choices.get(0).isEmpty(),
          "A fault's target, %s, is no node, store, role or machine of this cluster",
          fault.target());
      choices.forEach(nodes -> check(fault, nodes, choices.size() > 1));
    }
  }

  private void check(Fault fault, List<Integer> nodes, boolean byRole) {
    checkArgument(
        fault.action() != Action.SPLIT
            || stores.primaries().mapToObj(stores::name).anyMatch(fault.target()::equals),
        "split applies to a store that is no replica, not to %s",
        fault.target());
    checkArgument(
        fault.action() != Action.DRAIN || (nodes.size() == 1 && stores.storeOf(nodes.get(0)) >= 0),
        "drain applies to one store node, not to %s",
        fault.target());
    checkArgument(
        nodes.stream().anyMatch(node -> stores.storeOf(node) >= 0)
            || (fault.action() != Action.BACKUP && fault.action() != Action.RESTORE),
        "backup and restore apply to stores, not to %s",
        fault.target());
    for (int node : nodes) {
      checkArgument(
          fault.action() != Action.OLD_DISK || byRole || copiedBefore(node, fault),
          "old_disk needs an earlier copy_disk of %s",
          stores.node(node).name());
      for (Shard shard : stores.shardsOn(node)) {
        checkArgument(
            fault.action() != Action.DESTROY || !nodes.containsAll(stores.source(shard).nodes()),
            "destroy of %s would leave no copy of %s, which then waits for an operator",
            fault.target(),
            stores.name(stores.source(shard)));
      }
    }
  }

  private boolean copiedBefore(int node, Fault fault) {
    return faults.stream()
        .filter(copy -> copy.action() == Action.COPY_DISK && copy.atS() < fault.atS())
        .anyMatch(copy -> candidates(copy).contains(node));
  }

  /** The target's nodes, or for a role, all that might have it. */
  List<Integer> candidates(Fault fault) {
    return choices(fault.target()).stream().flatMap(List::stream).toList();
  }

  /** The target's nodes at this moment. */
  List<Integer> resolve(Fault fault, Roles roles) throws InterruptedException {
    String target = fault.target();
    List<List<Integer>> choices = choices(target);
    if (choices.size() == 1) {
      return choices.get(0);
    }
    int leader =
        List.of(LEADER, FOLLOWER, LEADERS_MACHINE).contains(target)
            ? roles.authorityLeader()
            : roles.primary(firstShard(target.substring(0, target.lastIndexOf('-'))));
    boolean leads = !target.endsWith("-follower");
    return choices.stream()
        .filter(nodes -> nodes.contains(leader) == leads)
        .min(Comparator.comparing(nodes -> !roles.sound(nodes.get(0))))
        .orElseThrow();
  }

  /** The sets of nodes that a target can stand for: one, or for a role, one for each holder. */
  private List<List<Integer>> choices(String target) {
    List<Integer> named =
        nodes(n -> target.equals(stores.node(n).name()) || target.equals(stores.node(n).store()));
    if (!named.isEmpty()) {
      return List.of(inUse(named));
    }
    List<Integer> authority = nodes(node -> stores.storeOf(node) < 0);
    return switch (target) {
      case AUTHORITY -> List.of(authority);
      case LEADER, FOLLOWER -> eachAlone(authority);
      case LEADERS_MACHINE ->
          authority.stream()
              .map(machines.get()::of)
              .map(machines.get()::nodesOn)
              .map(this::inUse)
              .toList();
      default -> machineOrCopy(target);
    };
  }

  private List<List<Integer>> machineOrCopy(String target) {
    Matcher machine = MACHINE.matcher(target);
    if (machine.matches()) {
      return List.of(inUse(machines.get().nodesOn(Integer.parseInt(machine.group(1)))));
    }
    Matcher copy = COPY.matcher(target);
    if (!copy.matches()) {
      return List.of();
    }
    Shard shard = firstShard(copy.group(1));
    checkArgument(
        shard.replicated() || copy.group(2).equals("primary"),
        "%s needs a store with three copies",
        target);
    return eachAlone(shard.nodes());
  }

  /** A node that has taken a drained one's copies takes its name and its machine too. */
  private List<Integer> inUse(List<Integer> nodes) {
    return nodes.stream().filter(node -> !stores.isSpare(node)).map(stores::heirOf).toList();
  }

  /** The topology with one empty node more for each drain. The authority learns of it only then. */
  public static Topology withSpares(Topology topology, Workload workload) {
    for (Fault fault : workload.faultsInTime()) {
      if (fault.action() == Action.DRAIN) {
        String store = fault.target().replaceFirst("-([0-9]+|primary|follower)$", "");
        topology = topology.withRoster(store, Roster::withOneMore);
      }
    }
    return topology;
  }

  private Shard firstShard(String store) {
    return stores.shards(stores.number(store)).get(0);
  }

  private List<Integer> nodes(IntPredicate chosen) {
    return IntStream.range(0, stores.cluster().nodes().size()).filter(chosen).boxed().toList();
  }

  private static List<List<Integer>> eachAlone(List<Integer> nodes) {
    return nodes.stream().map(List::of).toList();
  }
}
