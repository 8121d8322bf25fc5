package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.ManagedChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * The entry point to a cluster, with one connection to each node that it uses. Thread-safe. Share
 * one across an app: the more writes pass through a client, the better it batches.
 */
public final class CenotaphClient implements AutoCloseable {
  private final ClusterMap cluster;
  private final Function<NodeSpec, ManagedChannel> dial;
  private final ClientOptions options;
  private final AuthorityClient authority;
  private final Map<String, StoreClient> stores = new ConcurrentHashMap<>();
  private boolean closed;

  /** Each thread sends a value of over 1 MiB, so the nodes' byte budgets bound their number. */
  private final ExecutorService uploads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("cenotaph-upload-%d").build());

  public CenotaphClient(ClusterFile cluster, String token) {
    this(cluster, token, ClientOptions.DEFAULT);
  }

  public CenotaphClient(ClusterFile cluster, String token, ClientOptions options) {
    this(cluster.map(), Channels.clients(token, cluster.caPem()), options);
  }

  /** A client whose channels come from {@code dial}, given a node. It closes them. */
  public CenotaphClient(
      ClusterMap cluster, Function<NodeSpec, ManagedChannel> dial, ClientOptions options) {
    this.cluster = cluster;
    this.dial = dial;
    this.options = options;
    List<Connection> nodes = cluster.authority().stream().map(this::connect).toList();
    authority = new AuthorityClient(new NodeGroup("authority node", nodes, options.deadline()));
  }

  /** Throws {@link IllegalArgumentException} if the cluster has no such store. */
  public StoreClient store(String name) {
    StoreClient store = stores.get(name);
    return store != null ? store : open(name);
  }

  public AuthorityClient authority() {
    return authority;
  }

  /** Closes at once. Writes that are sent and unanswered end as {@link Outcome.Unknown}. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    uploads.shutdown();
    stores.values().forEach(StoreClient::close);
    authority.close();
  }

  private synchronized StoreClient open(String name) {
    checkState(!closed, "The client is closed");
    return stores.computeIfAbsent(
        name,
        absent ->
            new StoreClient(
                cluster.store(name),
                cluster.nodesOf(name).stream()
                    .map(
                        node ->
                            Shard.open(
                                cluster.processesOf(node.name()).stream()
                                    .map(this::connect)
                                    .toList(),
                                options))
                    .toList(),
                options.deadline(),
                uploads));
  }

  private Connection connect(NodeSpec node) {
    return new Connection(node.name(), dial.apply(node));
  }
}
