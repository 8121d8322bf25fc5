package dev.cenotaph.store.api;

import dev.cenotaph.engines.Engines;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.http.HttpServer;
import dev.cenotaph.http.Node;
import dev.cenotaph.protocol.ShardMap;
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
import dev.cenotaph.store.NodeCopies;
import dev.cenotaph.store.Store;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Both APIs of node 0, whose copies are {@link ScriptedStore}s. Each role's token is its name. */
final class ApiFixture implements NodeCopies, AutoCloseable {
  /** Leads whatever this node does not. */
  static final NodeSpec OTHER =
      new NodeSpec("s-1", "s", 1, "http://other:1", "other:2", List.of(), "", "");

  /** The copy of shard 0. */
  final ScriptedStore store;

  final HttpServer http;
  final Node node;

  private final StoreSpec spec;
  private final Map<Integer, ScriptedStore> copies = new TreeMap<>();
  private final List<RowEngine> engines = new ArrayList<>();
  private final StoreApi api;
  private final Server rpc;
  private final List<ManagedChannel> channels = new ArrayList<>();

  ApiFixture(Path folder, StoreKind kind, int shards) throws IOException {
    this(folder, new StoreSpec("s", kind, shards, null));
  }

  ApiFixture(Path folder, StoreSpec spec) throws IOException {
    this.spec = spec;
    NodeSpec self =
        new NodeSpec("s-0", "s", 0, "http://127.0.0.1:0", "127.0.0.1:0", List.of(), "", "");
    List<Grant> grants =
        Arrays.stream(Role.values()).map(role -> Grant.of("x", role, role.name())).toList();
    ClusterMap map = new ClusterMap("c", List.of(spec), List.of(self));
    node = Node.of(new NodeConfig(1, "s-0", map, "127.0.0.1", "", grants, null, null));
    for (int shard : spec.shardsOn(0)) {
      Path own = shard == 0 ? folder : Files.createDirectory(folder.resolve("shard-" + shard));
      RowEngine engine = Engines.of(spec.kind()).open(own);
      engines.add(engine);
      copies.put(shard, new ScriptedStore(spec, shard, engine));
    }
    store = copy(0);
    api = new StoreApi(this, node, (action, by) -> {});
    rpc = Servers.start(node.config(), node.grants(), List.of(api.service()));
    http = HttpServer.start(node, () -> true, api::routes);
  }

  @Override
  public ShardMap shardMap() {
    return spec.shardMap();
  }

  @Override
  public boolean mayLackShards() {
    return awaitsMap();
  }

  @Override
  public StoreSpec spec() {
    return spec;
  }

  @Override
  public String name() {
    return "s-0";
  }

  @Override
  public boolean replicated() {
    return store.splits > 0 || spec.copies() > 1;
  }

  @Override
  public boolean awaitsMap() {
    return false;
  }

  @Override
  public ScriptedStore copy(int shard) {
    return copies.get(shard);
  }

  @Override
  public List<Store> copies() {
    return List.copyOf(copies.values());
  }

  @Override
  public NodeSpec primaryOf(int shard) {
    return copies.containsKey(shard) && copy(shard).leads ? null : OTHER;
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
    for (RowEngine engine : engines) {
      engine.close();
    }
  }
}
