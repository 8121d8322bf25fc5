package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster's stores and nodes by number: their positions in the cluster's own lists. */
public final class Stores {
  private final ClusterMap cluster;
  private final List<String> names;
  private final Map<String, Integer> nodeNumbers;
  private final int[] primaries;
  private final int[][] copies;
  private final int[][] nodes;

  public Stores(ClusterMap cluster) {
    this.cluster = cluster;
    names = cluster.stores().stream().map(StoreSpec::name).toList();
    nodeNumbers =
        IntStream.range(0, cluster.nodes().size())
            .boxed()
            .collect(Collectors.toMap(node -> cluster.nodes().get(node).name(), node -> node));
    primaries =
        cluster.stores().stream()
            .mapToInt(store -> number(store.primary() == null ? store.name() : store.primary()))
            .toArray();
    copies =
        all().mapToObj(s -> all().filter(c -> primaries[c] == s).toArray()).toArray(int[][]::new);
    nodes =
        names.stream()
            .map(s -> cluster.nodesOf(s).stream().mapToInt(n -> nodeNumber(n.name())).toArray())
            .toArray(int[][]::new);
  }

  public ClusterMap cluster() {
    return cluster;
  }

  public IntStream all() {
    return IntStream.range(0, names.size());
  }

  /** The stores that take writes. */
  public IntStream primaries() {
    return all().filter(store -> primaries[store] == store);
  }

  public int number(String store) {
    checkArgument(names.contains(store), "No store is named %s; the stores are %s", store, names);
    return names.indexOf(store);
  }

  public String name(int store) {
    return names.get(store);
  }

  public StoreKind kind(int store) {
    return cluster.stores().get(store).kind();
  }

  /** Whether a second write to a key adds a row, rather than replacing the first. */
  public boolean appends(int store) {
    return kind(store) == StoreKind.APPEND_LOG || kind(store) == StoreKind.QUEUE;
  }

  /** The store that this one replicates, or itself. */
  public int primary(int store) {
    return primaries[store];
  }

  /** A primary and its replicas. The caller must not change the array. */
  public int[] copies(int primary) {
    return copies[primary];
  }

  /** A store's nodes in shard order. The caller must not change the array. */
  public int[] nodes(int store) {
    return nodes[store];
  }

  /** The node of a store that holds a subject. */
  public int owner(int store, String subject) {
    return nodes[store][new ShardMap(nodes[store].length).shardOf(subject)];
  }

  public int nodeNumber(String node) {
    Integer number = nodeNumbers.get(node);
    if (number == null) {
      throw new IllegalArgumentException("No node is named " + node);
    }
    return number;
  }

  public NodeSpec node(int node) {
    return cluster.nodes().get(node);
  }

  /** The store that a node belongs to, or -1 for an authority node. */
  public int storeOf(int node) {
    String store = node(node).store();
    return store == null ? -1 : number(store);
  }
}
