package dev.cenotaph.store.data;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.split.Ownership;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of its own store's nodes, and of those of the store that it replicates. It goes
 * by the node's configuration until it has heard the authority's shard map. Thread-safe.
 */
public final class Peers {
  private static final long WORD_LASTS_NANOS = Duration.ofSeconds(3).toNanos();

  private final NodeConfig config;
  private final StoreSpec store;
  private final Map<String, StoreShards> heard = new ConcurrentHashMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final Map<Integer, Ownership> ownerships = new ConcurrentHashMap<>();
  private final Map<Integer, Long> primaryServedAtNanos = new ConcurrentHashMap<>();
  private volatile ShardMap shardMap;
  private volatile boolean replicated;
  private volatile Supplier<CompletableFuture<Collection<StoreShards>>> allStores =
      () -> CompletableFuture.failedFuture(new IllegalStateException("The node is starting"));

  public Peers(NodeConfig config) {
    this.config = config;
    store = storeOf(config);
    shardMap = store.shardMap();
    replicated = store.copies() > 1 || store.roster() != null || Layout.shardsOf(config).size() > 1;
  }

  /** Throws {@link IllegalArgumentException} if the node's name and number disagree. */
  public static StoreSpec storeOf(NodeConfig config) {
    NodeSpec self = config.self();
    StoreSpec store =
        config.cluster().store(Objects.requireNonNull(self.store(), "Not a store node"));
    boolean beyondShards =
        self.shard() >= store.shards()
            && self.shard() < store.nextNode()
            && store.nodeName(self.shard()).equals(self.name());
    return beyondShards ? store : Identity.of(config).store();
  }

  /** The number that ends a store node's name, or -1 if none does. */
  public static int numberOf(String node) {
    return Objects.requireNonNullElse(Ints.tryParse(node.substring(node.lastIndexOf('-') + 1)), -1);
  }

  public void learn(StoreShards shards) {
    heard.put(shards.getStore(), shards);
    if (shards.getStore().equals(store.name())) {
      shards.getShardsList().forEach(this::learnOwn);
      if (shards.hasTable()) {
        shardMap = ShardMaps.owners(shards);
      }
    }
    listeners.forEach(Runnable::run);
  }

  /**
   * Takes the state of one of this store's shards. A copy can hear that it has been given others,
   * and stop writing alone, before the map says so.
   */
  public void learnOwn(ShardState shard) {
    if (shard.getCopiesCount() > 1 || shard.getMoved() || shard.getModulus() != 0) {
      replicated = true;
    }
    ownership(shard.getShard()).heard(shard);
  }

  public Ownership ownership(int shard) {
    return ownerships.computeIfAbsent(shard, first -> new Ownership(shard, store.shards()));
  }

  /**
   * Who serves each subject. It may be behind, so each copy also goes by its {@link #ownership}.
   */
  public ShardMap shardMap() {
    return shardMap;
  }

  /** Whether a client may know of shards that the {@link #shardMap} lacks. */
  public boolean mayLackShards() {
    return awaitsMap()
        || ownerships.values().stream()
            .map(Ownership::portion)
            .anyMatch(
                own -> own.split() == SplitPhase.PREPARING || own.modulus() > shardMap.shards());
  }

  /** Runs the listener, which must not block, after each change. The result removes it. */
  public Runnable listen(Runnable listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /**
   * Whether the store's shards are known to have several copies, or to move. It never turns false
   * again.
   */
  public boolean replicated() {
    return replicated;
  }

  public boolean awaitsMap() {
    return !heard.containsKey(store.name());
  }

  /**
   * Where a node is: as configured, unless the authority says that it has moved. Empty for one that
   * has joined since the configuration was written, until the shard map names it.
   */
  public Optional<NodeSpec> node(String name) {
    Optional<NodeSpec> configured =
        config.cluster().nodes().stream().filter(node -> node.name().equals(name)).findFirst();
    String its = StoreSpec.storeOfNode(name);
    return Optional.ofNullable(heard.get(its))
        .flatMap(shards -> ShardMaps.node(shards, name))
        .filter(address -> configured.isEmpty() || address.getVersion() > 0)
        .map(
            address ->
                configured
                    .map(node -> node.at(address))
                    .orElseGet(() -> NodeSpec.heardOf(address, its, numberOf(name))))
        .or(() -> configured);
  }

  /** The nodes that hold a shard of this node's store. */
  public List<String> copiesOf(int shard) {
    return state(store.name(), shard)
        .map(state -> state.getCopiesList().stream().map(CopyPlace::getNode).toList())
        .orElseGet(
            () -> store.nodesOf(shard % store.shards()).stream().map(store::nodeName).toList());
  }

  /** The same with their parts in moves, or none until the shard map has been heard. */
  public List<CopyPlace> placesOf(int shard) {
    return state(store.name(), shard).map(ShardState::getCopiesList).orElse(List.of());
  }

  /** Whether the shard's primary is the only copy that is in sync. */
  public boolean hasOneInSync(int shard) {
    return state(store.name(), shard).filter(state -> state.getInSyncCount() == 1).isPresent();
  }

  public boolean hasMoved(int shard) {
    return state(store.name(), shard).filter(ShardState::getMoved).isPresent();
  }

  /** The store's other nodes, with or without copies. None until the shard map has been heard. */
  public List<String> otherNodes() {
    StoreShards map = heard.getOrDefault(store.name(), StoreShards.getDefaultInstance());
    return Stream.concat(
            map.getNodesList().stream().map(NodeAddress::getName),
            map.getShardsList().stream()
                .flatMap(state -> state.getCopiesList().stream())
                .map(CopyPlace::getNode))
        .filter(this::isOtherNode)
        .distinct()
        .toList();
  }

  public boolean isOtherNode(String node) {
    return !node.equals(config.name()) && StoreSpec.storeOfNode(node).equals(store.name());
  }

  /** The shards of which this node is to hold a copy. */
  public List<Integer> ownShards() {
    return IntStream.range(0, shardMap.shards())
        .filter(shard -> copiesOf(shard).contains(config.name()))
        .boxed()
        .toList();
  }

  /** Whether the map says that this node is to delete its files of a shard. */
  public boolean sheds(int shard) {
    return state(store.name(), shard)
        .filter(state -> state.getSheddingList().contains(config.name()))
        .isPresent();
  }

  /** The node that last led a shard of the named store, which may be out of date. */
  public @Nullable String primaryOf(String storeName, int shard) {
    Optional<ShardState> state = state(storeName, shard);
    if (state.isPresent()) {
      return Strings.emptyToNull(state.get().getPrimary());
    }
    StoreSpec spec = config.cluster().store(storeName);
    return spec.copies() == 1 && spec.roster() == null && !(replicated && spec.equals(store))
        ? spec.firstNodeOf(shard)
        : null;
  }

  public int copyCountOf(String storeName, int shard) {
    return state(storeName, shard)
        .map(ShardState::getCopiesCount)
        .orElseGet(() -> config.cluster().store(storeName).copies());
  }

  /** On a replica's node, takes the authority's word on the shard that it follows. */
  public void heardThatPrimaryServes(int shard) {
    primaryServedAtNanos.put(shard, System.nanoTime());
  }

  /**
   * Whether a replica's primary is up. The authority has just said so, or else the primary has
   * other copies that would replace it if it fell silent.
   */
  public boolean primaryIsUp(String storeName, int shard) {
    Long heardAt = primaryServedAtNanos.get(shard);
    return (heardAt != null && System.nanoTime() - heardAt < WORD_LASTS_NANOS)
        || state(storeName, shard)
            .filter(state -> state.getCopiesCount() > 1 && !state.getPrimary().isEmpty())
            .isPresent();
  }

  /** The copies of a shard that has stopped, of which any may be repaired. None if it has not. */
  public List<NodeSpec> copiesIfStopped(String storeName, int shard) {
    return state(storeName, shard).filter(state -> !state.getStoppedBecause().isEmpty()).stream()
        .flatMap(state -> state.getCopiesList().stream())
        .flatMap(copy -> node(copy.getNode()).stream())
        .toList();
  }

  private Optional<ShardState> state(String storeName, int shard) {
    return Optional.ofNullable(heard.get(storeName))
        .filter(shards -> shard < shards.getShardsCount())
        .map(shards -> shards.getShards(shard));
  }

  /** Says how to ask the authority about every store, of which the node watches only its own. */
  public void askAboutStores(Supplier<CompletableFuture<Collection<StoreShards>>> authority) {
    allStores = authority;
  }

  /**
   * The replicas' nodes that follow a shard, those added since this node started included. It fails
   * if the authority does not answer.
   */
  public CompletableFuture<List<String>> replicasOf(int shard) {
    return allStores.get().thenApply(stores -> replicasOf(shard, stores));
  }

  private List<String> replicasOf(int shard, Collection<StoreShards> stores) {
    Stream<String> configured =
        config.cluster().stores().stream()
            .filter(other -> store.name().equals(other.primary()))
            .filter(
                other -> stores.stream().noneMatch(known -> known.getStore().equals(other.name())))
            .map(other -> other.firstNodeOf(shard));
    Stream<String> registered =
        stores.stream()
            .filter(other -> store.name().equals(other.getFollows()))
            .flatMap(other -> other.getShards(shard).getCopiesList().stream())
            .map(CopyPlace::getNode);
    return Stream.concat(configured, registered).distinct().toList();
  }

  public boolean isOtherCopy(String node, int shard) {
    return !node.equals(config.name()) && copiesOf(shard).contains(node);
  }

  /**
   * Whether the caller is a node of a backup-fed replica that may hold this shard. Any may, unless
   * it is known to have been laid out with one other shard.
   */
  public boolean isReplica(Grant caller, int shard) {
    String its = StoreSpec.storeOfNode(caller.name());
    int number = numberOf(caller.name());
    Optional<StoreSpec> configured =
        config.cluster().stores().stream()
            .filter(other -> other.name().equals(its) && store.name().equals(other.primary()))
            .findAny();
    if (configured.isEmpty()) {
      // A replica that joined later is not in this node's configuration; its grant names the store.
      return caller.stores().contains(store.name()) && !its.equals(store.name());
    }

    return configured.get().mayFollow(number, shard);
  }

  /**
   * The name of the node whose gRPC call is being served. Throws PERMISSION_DENIED unless it holds
   * a copy of the shard. A copy that is new may be refused until this node has heard of it.
   */
  public String requireCopy(int shard) {
    String caller = Callers.require(Role.NODE).name();
    if (!isOtherCopy(caller, shard)) {
      throw denied(
          String.format(
              Locale.ROOT,
              "%s holds no other copy of shard %d of %s",
              caller,
              shard,
              store.name()));
    }
    return caller;
  }

  /** As {@link #requireCopy}, for a backup-fed replica of the shard. */
  public String requireReplica(int shard) {
    Grant caller = Callers.require(Role.NODE);
    if (!isReplica(caller, shard)) {
      throw denied(caller.name() + " is not a replica of " + config.name());
    }
    return caller.name();
  }

  private static RuntimeException denied(String why) {
    return Status.PERMISSION_DENIED.withDescription(why).asRuntimeException();
  }
}
