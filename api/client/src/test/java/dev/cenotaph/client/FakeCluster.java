package dev.cenotaph.client;

import com.google.common.collect.Iterables;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Servers;
import dev.cenotaph.protocol.v1.TokenList;
import io.grpc.BindableService;
import io.grpc.Server;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Real gRPC servers on loopback, with fake services behind them. */
final class FakeCluster implements AutoCloseable {
  static final String TOKEN = "token";

  private final List<StoreSpec> stores = new ArrayList<>();
  private final List<NodeSpec> nodes = new ArrayList<>();
  private final Map<String, Server> servers = new HashMap<>();
  private final List<CenotaphClient> clients = new ArrayList<>();
  private final Grant app = Grant.of("app", Role.WRITER, TOKEN);
  private final Grants grants = new Grants(List.of(app));

  /** Starts a store with one shard for each service, and returns the first. */
  FakeRows store(String name, StoreKind kind, FakeRows... shards) throws IOException {
    stores.add(new StoreSpec(name, kind, shards.length, null));
    for (int shard = 0; shard < shards.length; shard++) {
      add(name, shard, shards[shard]);
    }
    return shards[0];
  }

  /** Starts a store with one shard, and a copy of it for each of the three services. */
  void copies(String name, StoreKind kind, FakeRows... copies) throws IOException {
    stores.add(new StoreSpec(name, kind, 1, null).withCopies(copies.length, 0));
    for (int node = 0; node < copies.length; node++) {
      add(name, node, copies[node]);
    }
  }

  ClusterMap map() {
    return new ClusterMap("test", stores, nodes);
  }

  String address(String node) {
    return map().node(node).rpc();
  }

  /** A client that knows only the authority. */
  CenotaphClient connect(String token, ClientOptions options) {
    List<String> members = map().authority().stream().map(NodeSpec::rpc).toList();
    clients.add(CenotaphClient.connect(members, token, null, options));
    return Iterables.getLast(clients);
  }

  void authority(List<? extends BindableService> members) throws IOException {
    for (int i = 0; i < members.size(); i++) {
      add(null, i, members.get(i));
    }
  }

  CenotaphClient client(ClientOptions options) {
    return client(TOKEN, options);
  }

  CenotaphClient client(String token, ClientOptions options) {
    ClusterFile file = new ClusterFile(ClusterFile.FORMAT, "test", stores, nodes, null, null);
    clients.add(new CenotaphClient(file, token, options));
    return Iterables.getLast(clients);
  }

  void revokeToken() {
    grants.learn(
        TokenList.newBuilder()
            .setVersion(1)
            .addTokens(app.toMessage().toBuilder().setRevokedIn(1))
            .build());
  }

  void kill(String node) throws InterruptedException {
    servers.get(node).shutdownNow().awaitTermination();
  }

  void restart(String node, BindableService service) throws IOException {
    serve(map().node(node), service);
  }

  @Override
  public void close() {
    clients.forEach(CenotaphClient::close);
    servers.values().forEach(Server::shutdownNow);
  }

  private void add(String store, int shard, BindableService service) throws IOException {
    NodeSpec node = spec(store, shard, TestPorts.reserve(), TestPorts.reserve());
    serve(node, service);
    nodes.add(node);
  }

  private void serve(NodeSpec node, BindableService service) throws IOException {
    ClusterMap alone = new ClusterMap("test", stores, List.of(node));
    NodeConfig config =
        new NodeConfig(
            NodeConfig.FORMAT, node.name(), alone, "127.0.0.1", "", List.of(app), null, null);
    servers.put(node.name(), Servers.start(config, grants, List.of(service)));
  }

  private static NodeSpec spec(String store, int shard, int port, int frames) {
    String name = (store == null ? "authority" : store) + "-" + shard;
    return new NodeSpec(
        name, store, shard, "", "127.0.0.1:" + port, "127.0.0.1:" + frames, List.of(), "", "");
  }
}
