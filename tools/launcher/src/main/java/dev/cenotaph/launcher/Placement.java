package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Puts every node of a topology on one of its hosts, and gives it ports there. */
record Placement(Topology topology, List<Host> hosts) {
  Placement {
    List<PlannedNode> places = topology.places();
    for (Host host : hosts) {
      for (String name : host.named()) {
        checkArgument(
            places.stream().anyMatch(node -> name.equals(node.name()) || name.equals(node.store())),
            "host %s names \"%s\", which is no node or store of the topology",
            host.address(),
            name);
      }
    }
    for (PlannedNode node : places) {
      List<String> at = hosts.stream().filter(host -> host.runs(node)).map(Host::address).toList();
      checkArgument(
          at.size() == 1, "%s must be on exactly one host, but is on %s", node.name(), at);
    }
  }

  List<PlannedNode> nodesOn(Host host) {
    return topology.places().stream().filter(host::runs).toList();
  }

  /** Places the nodes of a cluster that was {@code earlier}; those that stay keep their ports. */
  ClusterMap after(ClusterMap earlier, GivenPorts given) {
    Map<String, NodeSpec> placed = new HashMap<>();
    hosts.forEach(host -> placeOn(host, earlier, given, placed));
    ClusterMap map =
        new ClusterMap(
            earlier.id(),
            topology.stores(),
            topology.places().stream()
                .map(node -> Objects.requireNonNull(placed.get(node.name())))
                .toList());
    checkChange(earlier, map);
    return map;
  }

  private void placeOn(
      Host host, ClusterMap earlier, GivenPorts given, Map<String, NodeSpec> placed) {
    Map<String, Integer> kept = new HashMap<>();
    RangeSet<Integer> taken = TreeRangeSet.create();
    for (NodeSpec node : earlier.nodes()) {
      int port = URI.create(node.http()).getPort();
      PlannedNode place = PlannedNode.of(node);
      if (on(host, place, port).rpc().equals(node.rpc())) {
        kept.put(node.name(), port);
        taken.add(Range.closedOpen(port, port + place.ports()));
      }
    }
    for (PlannedNode node : nodesOn(host)) {
      int port = kept.getOrDefault(node.name(), host.firstPort());
      while (!kept.containsKey(node.name())
          && (taken.intersects(Range.closedOpen(port, port + node.ports()))
              || given.bars(node, host.address(), port))) {
        port++;
      }
      checkArgument(
          port + node.ports() - 1 <= Ports.HIGHEST,
          "host %s runs out of ports; lower its base_port",
          host.address());
      taken.add(Range.closedOpen(port, port + node.ports()));
      placed.put(node.name(), on(host, node, port));
    }
  }

  private static NodeSpec on(Host host, PlannedNode node, int port) {
    return node.at("https", host.address(), host.address(), port, host.home());
  }

  private static void checkChange(ClusterMap earlier, ClusterMap now) {
    checkArgument(
        earlier.nodes().isEmpty() || rafts(earlier).equals(rafts(now)),
        "The authority nodes' addresses are fixed, and are %s; replace a lost machine under its name, or use \"cenotaph authority\" to add a node and remove the old one",
        rafts(earlier));
    for (StoreSpec old : earlier.stores()) {
      now.stores().stream()
          .filter(store -> store.name().equals(old.name()))
          .forEach(store -> checkChange(old, store));
    }
  }

  private static void checkChange(StoreSpec old, StoreSpec now) {
    checkArgument(
        now.with(old.lease()).on(old.schedule()).withCopies(1, 0).equals(old.withCopies(1, 0)),
        "The kind, shards and primary of %s are fixed; add a store with another name. If it has never run, you can instead run init without it, and delete left-out.json",
        old.name());
    if (now.copies() != old.copies() || now.nodes() != old.nodes()) {
      old.checkRaisedTo(now);
    }
  }

  private static List<String> rafts(ClusterMap map) {
    return map.authority().stream().map(node -> node.raft().get(0)).toList();
  }
}
