package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.config.Lease;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Roster;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which authority nodes and stores a cluster has, and how many hubs.
 *
 * @param authority the numbers that end the names of the authority nodes
 * @param standbys the external stores that have a second agent for each shard
 */
public record Topology(
    List<Integer> authority, List<StoreSpec> stores, Set<String> standbys, int hubs) {
  static final int DEFAULT_AUTHORITY_NODES = 3;
  static final int ADVISED_AUTHORITY_NODES = 5;
  private static final int MAX_HUBS = 64;

  public Topology {

    checkArgument(!stores.isEmpty(), "a cluster needs at least one store");
    checkArgument(hubs >= 0 && hubs <= MAX_HUBS, "hubs must be 0 to %s, not %s", MAX_HUBS, hubs);
    Set<String> names = new HashSet<>();
    for (StoreSpec store : stores) {
      checkArgument(
          hubs == 0 || !store.name().equals(Hubs.NAME),
          "a cluster with hubs can have no store named hub");
      checkArgument(names.add(store.name()), "two stores are named %s", store.name());
      checkArgument(
          store.kind() == StoreKind.EXTERNAL || !standbys.contains(store.name()),
          "%s is not external, so it has no agent to stand by for",
          store.name());
    }
    stores = List.copyOf(stores);
    standbys = Set.copyOf(standbys);
  }

  /** For a new cluster. */
  public Topology(int authorityNodes, List<StoreSpec> stores, Set<String> standbys, int hubs) {
    this(firstNumbers(authorityNodes), stores, standbys, hubs);
  }

  public Topology(int authorityNodes, List<StoreSpec> stores) {
    this(authorityNodes, stores, Set.of(), 0);
  }

  private static List<Integer> firstNumbers(int authorityNodes) {
    checkArgument(
        authorityNodes == 3 || authorityNodes == 5,
        "authority_nodes must be 3 or 5, not %s",
        authorityNodes);
    return IntStream.range(0, authorityNodes).boxed().toList();
  }

  public int authorityNodes() {
    return authority.size();
  }

  /** The same stores, with the authority nodes that a cluster has come to have. */
  Topology withAuthorityOf(ClusterMap cluster) {
    return new Topology(
        cluster.authority().stream().map(NodeSpec::shard).toList(), stores, standbys, hubs);
  }

  public Topology withHubs(int count) {
    return new Topology(authority, stores, standbys, count);
  }

  /** Three authority nodes and the 14 standard stores, with one node each. */
  public static Topology standard() {
    return standard(DEFAULT_AUTHORITY_NODES, Map.of());
  }

  /** The 14 standard stores. Those in {@code shards}, and their replicas, have that many shards. */
  public static Topology standard(int authorityNodes, Map<String, Integer> shards) {
    return TopologyFile.of(authorityNodes, null, shards, null).resolve();
  }

  /** The same stores, with this many copies of each shard in all that may have several. */
  public Topology withCopies(int copies) {
    return changing(store -> store.mayHaveCopies() ? store.withCopies(copies, 0) : store);
  }

  /** The same stores, with this many copies of each shard in one of them. */
  public Topology withCopies(String name, int copies) {
    checkArgument(
        stores.stream().anyMatch(store -> store.name().equals(name)), "No store is named %s", name);
    return changing(store -> store.name().equals(name) ? store.withCopies(copies, 0) : store);
  }

  /** The same stores, each with this lease. */
  public Topology withLease(Lease lease) {
    return changing(store -> store.with(lease).checkLease());
  }

  public Topology withRoster(String name, UnaryOperator<Roster> change) {
    return changing(store -> store.name().equals(name) ? store.withRoster(change) : store);
  }

  Topology changing(UnaryOperator<StoreSpec> change) {
    return new Topology(authority, stores.stream().map(change).toList(), standbys, hubs);
  }

  /** Reads a topology file, or throws {@link IllegalArgumentException} naming what is wrong. */
  public static Topology read(Path file) {
    return TopologyFile.read(file, TopologyFile::onOneMachine);
  }

  /** A store to add, with the defaults of a topology file. A replica takes after its primary. */
  public static StoreSpec describe(
      String name, @Nullable StoreKind kind, int shards, @Nullable StoreSpec primary) {
    TopologyFile file =
        primary == null
            ? TopologyFile.of(
                null, List.of(new TopologyFile.Store(name, kind, null)), Map.of(name, shards), null)
            : TopologyFile.of(
                null,
                List.of(
                    new TopologyFile.Store(name, kind, primary.name()),
                    new TopologyFile.Store(primary.name(), primary.kind(), primary.primary())),
                Map.of(primary.name(), primary.shards()),
                Map.of(primary.name(), primary.schedule()));
    return file.resolve().stores().get(0);
  }

  /** Every node, the authority's first, and a store's by number. */
  List<PlannedNode> places() {
    List<PlannedNode> places = new ArrayList<>();
    authority.forEach(number -> places.add(PlannedNode.ofAuthority(number)));
    for (StoreSpec store : stores) {
      for (int number : store.nodeNumbers()) {
        places.add(PlannedNode.of(store, number));
        if (standbys.contains(store.name())) {
          places.add(
              new PlannedNode(NodeSpec.standbyName(store.nodeName(number)), store.name(), number));
        }
      }
    }
    for (int i = 0; i < hubs; i++) {
      places.add(new PlannedNode(Hubs.SPEC.nodeName(i), Hubs.LABEL, i));
    }
    return places;
  }
}
