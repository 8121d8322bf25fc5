package dev.cenotaph.store;

import dev.cenotaph.participant.SpoolPeers;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import dev.cenotaph.protocol.v1.KeepRequest;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.SpoolsGrpc;
import dev.cenotaph.store.data.Peers;
import io.grpc.ManagedChannel;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;

/** The nodes that share a shard with this one, and so were placed on other machines. */
final class GrpcSpoolPeers implements SpoolPeers, Closeable {
  private static final Duration DEADLINE = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final Peers peers;
  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

  GrpcSpoolPeers(NodeConfig config, Peers peers) {
    this.config = config;
    this.peers = peers;
  }

  @Override
  public List<String> names() {
    return !peers.replicated()
        ? List.of()
        : peers.ownShards().stream()
            .flatMap(shard -> peers.copiesOf(shard).stream())
            .distinct()
            .filter(name -> !name.equals(config.name()) && peers.node(name).isPresent())
            .toList();
  }

  @Override
  public CompletionStage<?> keep(String name, List<RefusalBatch> batches) {
    NodeSpec peer = peers.node(name).orElseThrow();
    ManagedChannel channel = channels.computeIfAbsent(peer.rpc(), at -> Channels.peer(config, at));
    channel.resetConnectBackoff();
    KeepRequest request = KeepRequest.newBuilder().addAllBatches(batches).build();
    return UnaryCalls.call(channel, SpoolsGrpc.getKeepMethod(), request, DEADLINE);
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
