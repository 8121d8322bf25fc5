package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a topology file with hosts leaves open: the number of copies and nodes of each
 * store, and a host for each node that it does not place by name. Only hosts with no list of nodes
 * are given any, and what the cluster already has stays as it is.
 */
final class HostChooser {
  private final TopologyFile file;
  private final List<Host> hosts;
  private final List<Host> open;
  private final ClusterMap earlier;
  private final Map<String, String> earlierAddresses = new HashMap<>();
  private final Map<String, Host> chosen = new HashMap<>();
  private final Multiset<Host> load = HashMultiset.create();

  HostChooser(TopologyFile file, List<Host> hosts, ClusterMap earlier) {
    checkArgument(!hosts.isEmpty(), "hosts is empty");
    Set<String> addresses = new HashSet<>();
    for (Host host : hosts) {
      checkArgument(host != null, "hosts holds a null");
      checkArgument(addresses.add(host.address()), "two hosts are at %s", host.address());
      checkArgument(
          (host.zone() == null) == (hosts.get(0).zone() == null),
          "give every host a zone, or none; %s and %s differ",
          hosts.get(0).address(),
          host.address());
    }
    this.file = file;
    this.hosts = hosts;
    this.earlier = earlier;
    open = hosts.stream().filter(host -> host.nodes() == null).toList();
    earlier
        .nodes()
        .forEach(n -> earlierAddresses.put(n.name(), HostAndPort.fromString(n.rpc()).getHost()));
  }

  Placement choose() {
    Topology asked =
        earlier.authority().isEmpty()
            ? file.resolve(defaultAuthorityNodes(), this::defaultCopies)
            : file.resolveFor(earlier, this::defaultCopies);
    placeAuthority(asked.places().subList(0, asked.authorityNodes()));
    // The stores that exist come first, so that new ones go where there is room.
    Map<String, StoreSpec> placed = new HashMap<>();
    asked.stores().stream()
        .sorted(comparingInt(store -> before(store).isPresent() ? 0 : 1))
        .forEach(store -> placed.put(store.name(), place(store)));
    Topology topology = asked.changing(store -> requireNonNull(placed.get(store.name())));
    List<PlannedNode> places = topology.places();
    places.stream().filter(node -> !chosen.containsKey(node.name())).forEach(this::placeApart);
    return new Placement(topology, hosts.stream().map(host -> filled(host, places)).toList());
  }

  private Host filled(Host host, List<PlannedNode> places) {
    Stream<String> given =
        places.stream()
            .filter(node -> host.equals(chosen.get(node.name())) && !host.runs(node))
            .map(PlannedNode::name);
    return host.running(
        Stream.concat(host.named().stream().filter(name -> !wasDrained(name)), given).toList());
  }

  private boolean wasDrained(String node) {
    return earlier.stores().stream()
        .anyMatch(
            store ->
                store.changes().removed().stream().map(store::nodeName).anyMatch(node::equals));
  }

  /** Once its nodes have changed, only the authority knows where a store's copies are. */
  private StoreSpec keep(StoreSpec asked, StoreSpec old) {
    StoreSpec store =
        asked.withCopies(asked.copies(), old.nodes()).withRoster(any -> old.changes());
    for (int number : store.nodeNumbers()) {
      PlannedNode node = PlannedNode.of(store, number);
      String address = earlierAddresses.get(node.name());
      Host host =
          Stream.concat(
                  hosts.stream().filter(any -> any.runs(node)),
                  hosts.stream().filter(any -> any.address().equals(address)))
              .findFirst()
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          node.name() + " is on " + address + ", which is not among the hosts"));
      assign(node.name(), host, 1);
    }
    if (store.copies() > 1) {
      checkNoneMovesInWithAnother(Lists.transform(store.nodeNumbers(), store::nodeName));
    }
    return store;
  }

  private void checkNoneMovesInWithAnother(List<String> nodes) {
    for (String node : nodes) {
      for (String other : nodes) {
        Host host = requireNonNull(chosen.get(node));
        checkArgument(
            !host.equals(chosen.get(other))
                || Objects.equals(earlierAddresses.get(node), earlierAddresses.get(other)),
            "%s and %s may hold copies of one shard, so neither can move in with the other on %s; choose another host, or add a node there and drain this one",
            node,
            other,
            host.address());
      }
    }
  }

  /** Five, if each can have a host of its own. A file that places them by name keeps its number. */
  private int defaultAuthorityNodes() {

    List<String> named =
        hosts.stream()
            .flatMap(host -> host.named().stream())
            .filter(name -> name.matches("authority-[0-9]+"))
            .toList();
    int room = named.isEmpty() ? open.size() : named.size();
    return room >= Topology.ADVISED_AUTHORITY_NODES
        ? Topology.ADVISED_AUTHORITY_NODES
        : Topology.DEFAULT_AUTHORITY_NODES;
  }

  private int defaultCopies(StoreSpec store) {
    if (before(store).isPresent()) {
      return before(store).get().copies();
    }
    if (hosts.size() < StoreSpec.REPLICATED) {
      return 1;
    }
    if (open.size() == hosts.size()) {
      return StoreSpec.REPLICATED;
    }
    boolean onlyEverOne =
        !earlier.stores().isEmpty() && earlier.stores().stream().allMatch(s -> s.copies() == 1);
    checkArgument(
        file.saysCopies() || onlyEverOne,
        "it places nodes by name, so it must say \"copies\": 3, with which a shard survives the loss"
            + " of a machine, or \"copies\": 1; or leave out the hosts' \"nodes\" to have them placed");
    return 1;
  }

  private Optional<StoreSpec> before(StoreSpec store) {
    return earlier.stores().stream().filter(old -> old.name().equals(store.name())).findFirst();
  }

  /**
   * A zone that holds a majority takes the cluster with it, so nodes share a host if that prevents
   * it. Otherwise each gets a host of its own, as far as there are any.
   */
  private void placeAuthority(List<PlannedNode> nodes) {
    List<Host> apart = spread(nodes, Host::equals, Host::sharesZone);
    List<Host> taken =
        Stream.of(apart, spread(nodes, Host::sharesZone, Host::equals))
            .filter(
                all -> all.stream().allMatch(one -> 2 * count(all, one::sharesZone) < all.size()))
            .findFirst()
            .orElse(apart);
    for (int node = 0; node < nodes.size(); node++) {
      assign(nodes.get(node).name(), taken.get(node), 1);
    }
  }

  private List<Host> spread(
      List<PlannedNode> nodes, BiPredicate<Host, Host> worst, BiPredicate<Host, Host> bad) {
    List<Host> taken = new ArrayList<>();
    for (PlannedNode node : nodes) {
      Host host = fixedHost(node);
      if (host == null) {
        host =
            open.stream()
                .min(
                    comparingLong((Host next) -> count(taken, other -> worst.test(next, other)))
                        .thenComparingLong(next -> count(taken, other -> bad.test(next, other))))
                .orElseThrow(() -> unplaced(node));
      }
      taken.add(host);
    }
    return taken;
  }

  private static long count(List<Host> among, Predicate<Host> which) {
    return among.stream().filter(which).count();
  }

  /** Takes the widest spread over zones, and for that the fewest nodes, that the hosts allow. */
  private StoreSpec place(StoreSpec asked) {
    Optional<StoreSpec> changed = before(asked).filter(old -> old.roster() != null);
    if (changed.isPresent()) {
      return keep(asked, changed.get());
    }
    List<StoreSpec> shapes = shapes(asked);
    for (int mostInAZone = 1; mostInAZone <= asked.copies(); mostInAZone++) {
      for (StoreSpec store : shapes) {
        Optional<Map<Integer, Host>> found =
            new Spread(store, open, load, mostInAZone).around(fixedHosts(store));
        if (found.isPresent()) {
          found
              .get()
              .forEach(
                  (node, host) -> assign(store.nodeName(node), host, Spread.weight(store, node)));
          return store;
        }
      }
      checkArgument(
          !needsAZoneForEachCopy(asked),
          "found no way to place the %s nodes of %s without two copies of a shard in one zone; leave it out of \"nodes\", or name each of its nodes on a host",
          asked.nodeCount(),
          asked.name());
    }
    throw whyNot(shapes.get(0));
  }

  /** With enough zones, only the operator may put two copies in one. */
  private boolean needsAZoneForEachCopy(StoreSpec store) {
    StoreSpec smallest = shapes(store).get(0);
    return fixedHosts(smallest).size() < smallest.nodeCount()
        && open.stream().map(Host::zone).distinct().count() >= StoreSpec.REPLICATED;
  }

  /**
   * The numbers of nodes to try. Four nodes with four shards all share a shard with each other, and
   * so need four hosts. A multiple of three, or two more than the shards, needs only three. With a
   * node for each copy, it does not matter where the first copies are.
   */
  private List<StoreSpec> shapes(StoreSpec store) {
    if (file.saysNodesOf(store.name())) {
      return List.of(store);
    }
    Optional<StoreSpec> same =
        before(store)
            .filter(old -> old.copies() == store.copies() && old.shards() == store.shards());
    if (same.isPresent()) {
      return List.of(store.withCopies(store.copies(), same.get().nodes()));
    }
    if (store.copies() == 1) {
      return List.of(store);
    }
    int usual = store.nodeCount();
    return IntStream.of(usual, (usual + 2) / 3 * 3, store.shards() + 2, store.shards() * 3)
        .sorted()
        .distinct()
        .mapToObj(nodes -> store.withCopies(store.copies(), nodes))
        .toList();
  }

  private IllegalArgumentException whyNot(StoreSpec store) {
    Map<Integer, Host> fixed = fixedHosts(store);
    for (int shard = 0; shard < store.shards(); shard++) {
      Map<Host, Integer> seen = new HashMap<>();
      for (int node : store.nodesOf(shard)) {
        Host host = fixed.get(node);
        Integer other = host == null ? null : seen.put(host, node);
        if (host != null && other != null) {
          return new IllegalArgumentException(
              String.format(
                  Locale.ROOT,
                  "%s and %s both hold a copy of shard %d of %s, so they cannot both be on %s",
                  store.nodeName(other),
                  store.nodeName(node),
                  shard,
                  store.name(),
                  host.address()));
        }
      }
    }
    if (open.isEmpty()) {
      int node =
          IntStream.range(0, store.nodeCount())
              .filter(n -> !fixed.containsKey(n))
              .min()
              .orElseThrow();
      return unplaced(PlannedNode.of(store, node));
    }
    return new IllegalArgumentException(
        String.format(
            Locale.ROOT,
            ("the %d nodes of %s do not fit on the %d hosts that have no list of nodes without two copies"
                + " of a shard on one host; add a host%s"),
            store.nodeCount(),
            store.name(),
            open.size(),
            file.saysNodesOf(store.name()) ? ", or leave it out of \"nodes\"" : ""));
  }

  /** A standby avoids the host of its agent, and a hub those of the other hubs. */
  private void placeApart(PlannedNode node) {
    Host host = fixedHost(node);
    if (host == null) {
      List<Host> avoided =
          Hubs.LABEL.equals(node.store())
              ? IntStream.range(0, node.shard())
                  .mapToObj(hub -> requireNonNull(chosen.get(Hubs.SPEC.nodeName(hub))))
                  .toList()
              : List.of(
                  requireNonNull(chosen.get(requireNonNull(node.store()) + "-" + node.shard())));
      host =
          open.stream()
              .min(
                  comparingLong((Host next) -> count(avoided, next::equals))
                      .thenComparingInt(load::count))
              .orElseThrow(() -> unplaced(node));
    }
    assign(node.name(), host, 1);
  }

  private void assign(String node, Host host, int weight) {
    chosen.put(node, host);
    load.add(host, weight);
  }

  private Map<Integer, Host> fixedHosts(StoreSpec store) {
    Map<Integer, Host> fixed = new HashMap<>();
    for (int node = 0; node < store.nodeCount(); node++) {
      Host host = fixedHost(PlannedNode.of(store, node));
      if (host != null) {
        fixed.put(node, host);
      }
    }
    return fixed;
  }

  /** The host that names the node, or else the one that has its data. */
  private @Nullable Host fixedHost(PlannedNode node) {
    Optional<Host> named = hosts.stream().filter(host -> host.runs(node)).findFirst();
    String address = earlierAddresses.get(node.name());
    if (named.isPresent() || address == null || open.isEmpty()) {
      return named.orElse(null);
    }
    return open.stream()
        .filter(host -> host.address().equals(address))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s has its data on %s; keep it there, or name it in the \"nodes\" of its new host"
                        .formatted(node.name(), address)));
  }

  private static IllegalArgumentException unplaced(PlannedNode node) {
    return new IllegalArgumentException(
        node.name() + " must be on exactly one host, but is on none");
  }
}
