package dev.cenotaph.store.api;

import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Node;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Rejection;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Both APIs of shard 0 of a {@link ScriptedStore}. Each role's token is its name. */
final class ApiFixture implements AutoCloseable {
  final ScriptedStore store;
  final HttpServer http;

  private final RowEngine engine;
  private final StoreApi api;
  private final Server rpc;
  private final List<ManagedChannel> channels = new ArrayList<>();

  ApiFixture(Path folder, StoreKind kind, int shards) throws IOException {
    StoreSpec spec = new StoreSpec("s", kind, shards, null);
    NodeSpec self =
        new NodeSpec("s-0", "s", 0, "http://127.0.0.1:0", "127.0.0.1:0", List.of(), "", "");
    List<Grant> grants =
        Arrays.stream(Role.values()).map(role -> Grant.of("x", role, role.name())).toList();
    ClusterMap map = new ClusterMap("c", List.of(spec), List.of(self));
    Node node = Node.of(new NodeConfig(1, "s-0", map, "127.0.0.1", "", grants, null, null));
    engine = Engines.of(kind).open(folder);
    store = new ScriptedStore(spec, engine);
    api = new StoreApi(store, node, (action, by) -> {});
    rpc = Servers.start(node.config(), node.grants(), List.of(api.service()));
    http = HttpServer.start(node, () -> true, api::routes);
  }

  ManagedChannel channel(Role role) {
    ManagedChannel channel = Channels.client("127.0.0.1:" + rpc.getPort(), role.name(), null);
    channels.add(channel);
    return channel;
  }

  static Rejection refusal(Reason reason, long observed, boolean auditPending) {
    Refusal.Builder refusal =
        Refusal.newBuilder()
            .setReason(reason)
            .setExpectedGeneration(2)
            .setObservedGeneration(observed);
    return Rejection.newBuilder()
        .setRefused(Refused.newBuilder().setRefusal(refusal).setAuditPending(auditPending))
        .build();
  }

  static byte[] randomBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  @Override
  public void close() throws IOException {
    channels.forEach(ManagedChannel::shutdownNow);
    rpc.shutdownNow();
    http.close();
    api.close();
    engine.close();
  }
}
