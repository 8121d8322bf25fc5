package dev.cenotaph.store;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.members.KnownMembers;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.shards.ShardWatcher;
import dev.cenotaph.protocol.v1.StoreShards;
import io.grpc.ManagedChannel;
import java.io.Closeable;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Tells a node the shard map of its store, and of the store that it replicates. */
final class MapWatch implements Closeable {
  private static final long PATIENCE_S = 10;

  private final MemberConnections<ManagedChannel> members;
  private final ShardWatcher watcher;

  MapWatch(NodeConfig config, KnownMembers authority, StoreNode node) {
    StoreSpec store = node.spec();
    members = MemberConnections.from(config);
    authority.listen(members::follow);
    watcher =
        watch(Stream.concat(Stream.of(store.name()), Stream.ofNullable(store.primary())).toList());
    authority.listen(watcher::heardOf);
    watcher.listen(node::learn);
    node.peers().askAboutStores(this::allStores);
  }

  private ShardWatcher watch(List<String> stores) {
    return ShardWatcher.start(members.all().values().asList(), stores, members::follow);
  }

  private CompletableFuture<Collection<StoreShards>> allStores() {
    Map<String, StoreShards> stores = new ConcurrentHashMap<>();
    ShardWatcher once = watch(List.of());
    // Listeners hear of a member's stores before its answer counts.
    once.listen(store -> stores.put(store.getStore(), store));
    return once.loaded()
        .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
        .whenComplete((loaded, failure) -> once.close())
        .thenApply(loaded -> List.copyOf(stores.values()));
  }

  /** A channel to each authority node. */
  List<ManagedChannel> channels() {
    return members.all().values().asList();
  }

  @Override
  public void close() {
    watcher.close();
    members.close();
  }
}
