package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.shards.ShardMaps;
import dev.cenotaph.protocol.shards.ShardWatcher;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One store's connections, one for each node, and its shards' routes over them. Thread-safe. */
final class StoreRoutes {
  private final String store;
  private final Function<NodeSpec, Connection> dial;
  private final Duration deadline;
  private final Map<String, Connection> connections = new ConcurrentHashMap<>();
  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private volatile ShardMap owners;
  private volatile CompletableFuture<?> firstMap = CompletableFuture.completedFuture(null);
  private volatile Consumer<ShardMap> beforeSplit = table -> {};

  // Guarded by this.
  private final Map<String, NodeAddress> dialled = new HashMap<>();
  private final Map<String, NodeAddress> mapped = new HashMap<>();
  private boolean closed;

  /** {@code first} comes from a cluster file or from the shard map. */
  StoreRoutes(StoreShards first, Function<NodeSpec, Connection> dial, Duration deadline) {
    store = first.getStore();
    this.dial = dial;
    this.deadline = deadline;
    owners = ShardMaps.owners(first);
    first.getNodesList().forEach(node -> connections.put(node.getName(), connect(node)));
    first.getShardsList().forEach(this::addRoute);
  }

  private void addRoute(ShardState shard) {
    List<Connection> copies =
        List.copyOf(Lists.transform(shard.getCopiesList(), copy -> node(copy.getNode())));
    Route route =
        new Route(copies, new Scope(routes.size(), this::owners), () -> !firstMap.isDone());
    route.update(shard, this::node);
    routes.add(route);
  }

  ShardMap owners() {
    return owners;
  }

  /**
   * The same, but in a new client this waits for the shard map, for one deadline at most. A cluster
   * file has only the shards that the store was laid out with.
   */
  ShardMap awaitOwners() {
    firstMap.join();
    return owners;
  }

  /** Sets the listener, which is given a table with other owners before any request goes by it. */
  void beforeSplit(Consumer<ShardMap> listener) {
    beforeSplit = listener;
  }

  int shardOf(String subject) {
    return owners.shardOf(subject);
  }

  Route route(int shard) {
    return routes.get(shard);
  }

  /** The shard's agent and its standby, if it is an external store's and has one. */
  @Nullable NodeGroup agents(int shard) {
    Connection first = routes.get(shard).copies().get(0);
    Connection standby = connections.get(NodeSpec.standbyName(first.node()));
    return standby == null ? null : new NodeGroup("agent", List.of(first, standby), deadline);
  }

  /** Keeps the routes current for as long as the watcher runs. */
  void follow(ShardWatcher watcher) {
    CompletableFuture<Void> heard = new CompletableFuture<>();
    firstMap = heard.completeOnTimeout(null, deadline.toNanos(), TimeUnit.NANOSECONDS);
    watcher
        .loaded()
        .whenComplete(
            (loaded, refused) -> {
              if (watcher.store(store).isEmpty()) {
                heard.complete(null);
              }
            });
    watcher.listen(
        newest -> {
          if (!newest.getStore().equals(store)) {
            return;
          }
          // A number of shards that no split leads to means that the cluster file is wrong.
          if (newest.getShardsCount() > 0 && newest.getShardsCount() % routes.size() == 0) {
            update(newest);
          }
          heard.complete(null);
        });
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    routes.forEach(Route::close);
    connections.values().forEach(Connection::close);
  }

  private void update(StoreShards newest) {
    List<Connection> replaced = reconnect(newest.getNodesList());
    for (ShardState shard : newest.getShardsList()) {
      if (!shard.getCopiesList().stream()
          .allMatch(copy -> connections.containsKey(copy.getNode()))) {
        continue;
      }
      if (shard.getShard() < routes.size()) {
        routes.get(shard.getShard()).update(shard, this::node);
      } else if (shard.getShard() == routes.size()) {
        addRoute(shard);
      }
    }
    ShardMap table = ShardMaps.owners(newest);
    if (table.shards() == routes.size() && !table.equals(owners)) {
      beforeSplit.accept(table);
      owners = table;
    }
    replaced.forEach(Connection::close);
  }

  /**
   * Connects to the nodes that are new or have moved, and returns the connections that they had. A
   * cluster file may reach a node by another address than the map's, such as through a proxy, so
   * its address stands until the node has moved.
   */
  private synchronized List<Connection> reconnect(List<NodeAddress> nodes) {
    List<Connection> replaced = new ArrayList<>();
    for (NodeAddress node : closed ? List.<NodeAddress>of() : nodes) {
      NodeAddress before = mapped.put(node.getName(), node);
      boolean moved = node.getVersion() > 0 || (before != null && !before.equals(node));
      NodeAddress inUse = dialled.get(node.getName());
      if (inUse == null || (moved && !inUse.equals(unversioned(node)))) {
        Connection old = connections.put(node.getName(), connect(node));
        if (old != null) {
          replaced.add(old);
        }
      }
    }
    return replaced;
  }

  private Connection node(String name) {
    Connection node = connections.get(name);
    checkArgument(node != null, "No address is known for %s", name);
    return node;
  }

  private Connection connect(NodeAddress node) {
    String name = node.getName();
    // A name is the store's, a hyphen, the number, and perhaps more for a standby.
    int number = Integer.parseInt(name.substring(store.length() + 1).replaceFirst("-.*", ""));
    dialled.put(name, unversioned(node));
    return dial.apply(NodeSpec.heardOf(node, store, number));
  }

  private static NodeAddress unversioned(NodeAddress node) {
    return node.toBuilder().clearVersion().build();
  }
}
