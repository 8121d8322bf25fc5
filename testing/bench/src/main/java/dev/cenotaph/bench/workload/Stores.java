package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster's stores, shards and nodes by number: their positions in the cluster's own lists. */
public final class Stores {
  private final ClusterMap cluster;
  private final List<String> names;
  private final Map<String, Integer> nodeNumbers;
  private final int[] primaries;
  private final int[][] withReplicas;
  private final List<Shard> shards = new ArrayList<>();
  private final Shard[][] shardsByStore;
  private final Set<Integer> firstHolders = new HashSet<>();
  private final BiMap<Integer, Integer> successors = Maps.synchronizedBiMap(HashBiMap.create());

  public Stores(ClusterMap cluster) {
    this(cluster, Map.of());
  }

  /**
   * {@code places} has each shard's nodes, by store. A store that it lacks is as it was laid out.
   */
  public Stores(ClusterMap cluster, Map<String, List<List<String>>> places) {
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
    withReplicas =
        all().mapToObj(s -> all().filter(c -> primaries[c] == s).toArray()).toArray(int[][]::new);
    shardsByStore = new Shard[names.size()][];
    for (int store = 0; store < names.size(); store++) {
      StoreSpec spec = cluster.stores().get(store);
      List<List<String>> table = places.getOrDefault(spec.name(), laidOut(spec));
      shardsByStore[store] = new Shard[table.size()];
      for (int index = 0; index < table.size(); index++) {
        List<Integer> nodes = table.get(index).stream().map(this::nodeNumber).toList();
        shardsByStore[store][index] =
            new Shard(shards.size(), store, index, new CopyOnWriteArrayList<>(nodes));
        shards.add(shardsByStore[store][index]);
        firstHolders.addAll(nodes);
      }
    }
  }

  private static List<List<String>> laidOut(StoreSpec spec) {
    return IntStream.range(0, spec.shards())
        .mapToObj(shard -> Lists.transform(spec.nodesOf(shard), spec::nodeName))
        .toList();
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
  public int[] withReplicas(int primary) {
    return withReplicas[primary];
  }

  /** Whether the store's shards have several copies each. */
  public boolean replicated(int store) {
    return shardsByStore[store][0].replicated();
  }

  /** Every shard, by number. */
  public List<Shard> shards() {
    return Collections.unmodifiableList(shards);
  }

  public List<Shard> shards(int store) {
    return List.of(shardsByStore[store]);
  }

  /** The shards of which a node holds a copy. */
  public List<Shard> shardsOn(int node) {
    int store = storeOf(node);
    return store < 0
        ? List.of()
        : shards(store).stream().filter(shard -> shard.nodes().contains(node)).toList();
  }

  /** Whether the node was added to its store, and was empty when the run began. */
  public boolean isSpare(int node) {
    return storeOf(node) >= 0
        && node(node).shard() >= cluster.stores().get(storeOf(node)).nodeCount()
        && !firstHolders.contains(node);
  }

  /** Notes that a drain has moved all of one node's copies to another. */
  public void replace(int drained, int successor) {
    shardsOn(drained)
        .forEach(shard -> shard.nodes().replaceAll(node -> node == drained ? successor : node));
    successors.put(drained, successor);
  }

  /** The node that now holds what this one was laid out with. */
  public int heirOf(int node) {
    Integer next = successors.get(node);
    return next == null ? node : heirOf(next);
  }

  /** The node that was laid out with what this one now holds. */
  public int originOf(int node) {
    Integer earlier = successors.inverse().get(node);
    return earlier == null ? node : originOf(earlier);
  }

  /** The shard of a store that holds a subject. */
  public Shard owner(int store, String subject) {
    Shard[] all = shardsByStore[store];
    return all[new ShardMap(all.length).shardOf(subject)];
  }

  /** The shard that this one replicates, or itself. */
  public Shard source(Shard shard) {
    return shardsByStore[primaries[shard.store()]][shard.index()];
  }

  public String name(Shard shard) {
    return "shard " + shard.index() + " of " + name(shard.store());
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
