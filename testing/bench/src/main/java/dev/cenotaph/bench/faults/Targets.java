package dev.cenotaph.bench.faults;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.bench.workload.Fault;
import dev.cenotaph.bench.workload.Fault.Action;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import java.util.List;

/** Finds the nodes that a fault's target names. */
public record Targets(ClusterMap cluster) {
  static final String LEADER = "authority-leader";
  static final String FOLLOWER = "authority-follower";

  /** Rejects a fault that could not be carried out, before anything is started. */
  public void check(List<Fault> faults) {
    for (Fault fault : faults) {
      List<NodeSpec> nodes = candidates(fault);
      checkArgument(
          !nodes.isEmpty(), "A fault's target, %s, is no node and no store", fault.target());
      checkArgument(
          nodes.get(0).store() != null
              || (fault.action() != Action.BACKUP && fault.action() != Action.RESTORE),
          "backup and restore apply to stores, not to %s",
          fault.target());
      if (fault.action() == Action.OLD_DISK && !byRole(fault)) {
        for (NodeSpec node : nodes) {
          checkArgument(
              faults.stream().anyMatch(copy -> copies(copy, node) && copy.atS() < fault.atS()),
              "old_disk needs an earlier copy_disk of %s",
              node.name());
        }
      }
    }
  }

  /** Whether the target depends on who leads at the time. */
  static boolean byRole(Fault fault) {
    return fault.target().equals(LEADER) || fault.target().equals(FOLLOWER);
  }

  /** The target's nodes, or for a role, all that might have it. */
  List<NodeSpec> candidates(Fault fault) {
    String target = fault.target();
    if (byRole(fault) || target.equals("authority")) {
      return cluster.authority();
    }
    return cluster.nodes().stream()
        .filter(node -> target.equals(node.name()) || target.equals(node.store()))
        .toList();
  }

  private boolean copies(Fault fault, NodeSpec node) {
    return fault.action() == Action.COPY_DISK && candidates(fault).contains(node);
  }
}
