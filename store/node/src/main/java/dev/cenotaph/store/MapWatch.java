package dev.cenotaph.store;

import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.shards.ShardWatcher;
import io.grpc.ManagedChannel;
import java.io.Closeable;
import java.util.List;
import java.util.stream.Stream;

/** Tells a node the shard map of its store, and of the store that it replicates. */
final class MapWatch implements Closeable {
  private final List<ManagedChannel> members;
  private final ShardWatcher watcher;

  MapWatch(NodeConfig config, StoreNode node) {
    StoreSpec store = node.spec();
    members =
        config.cluster().authority().stream()
            .map(member -> Channels.peer(config, member.rpc()))
            .toList();
    watcher =
        ShardWatcher.start(
            members,
            Stream.concat(Stream.of(store.name()), Stream.ofNullable(store.primary())).toList());
    watcher.listen(node::learn);
  }

  @Override
  public void close() {
    watcher.close();
    members.forEach(ManagedChannel::shutdownNow);
  }
}
