package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.members.MemberConnections;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.shards.ShardWatcher;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.StoreShards;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entry point to a cluster, with one connection to each node that it uses. Thread-safe. Share
 * one across an app: the more writes pass through a client, the better it batches.
 *
 * <p>It follows the authority's shard map. A cluster file only adds where to start, so its stores
 * can be used while the authority cannot be reached.
 */
public final class CenotaphClient implements AutoCloseable {
  /** A client with a cluster file does without the authority, so it asks only briefly. */
  private static final Duration FILE_LOOKUP = Duration.ofSeconds(2);

  private final ClusterMap cluster;
  private final Function<NodeSpec, ManagedChannel> dial;
  private final ClientOptions options;
  private final AuthorityClient authority;
  private final Map<String, StoreClient> stores = new ConcurrentHashMap<>();
  private final MemberConnections<Connection> members;
  private final NodeGroup authorityNodes;

  private @Nullable ShardWatcher watcher;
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
    members = new MemberConnections<>(cluster.authority(), this::connectTo, Connection::close);
    authorityNodes =
        new NodeGroup("authority node", members.all().values().asList(), options.deadline());
    authority = new AuthorityClient(authorityNodes);
  }

  /** As {@link #connect(List, String, String, ClientOptions)}, with the default options. */
  public static CenotaphClient connect(
      List<String> authority, String token, @Nullable String caPem) {
    return connect(authority, token, caPem, ClientOptions.DEFAULT);
  }

  /**
   * A client that learns all else from the authority. It returns without waiting for it.
   *
   * @param authority the gRPC address, as {@code HOST:PORT}, of some authority nodes. One that is
   *     up is enough
   * @param caPem the certificate that signed the nodes' own, or null for a cluster without TLS
   */
  public static CenotaphClient connect(
      List<String> authority, String token, @Nullable String caPem, ClientOptions options) {
    checkArgument(!authority.isEmpty(), "Give the address of at least one authority node");
    List<NodeSpec> nodes = new ArrayList<>();
    for (String address : authority) {
      checkArgument(
          HostAndPort.fromString(address).hasPort() && !address.contains("/"),
          "An authority node's address is HOST:PORT, not %s",
          address);
      nodes.add(new NodeSpec(address, null, nodes.size(), "", address, List.of(), "", ""));
    }
    CenotaphClient client =
        new CenotaphClient(
            new ClusterMap("", List.of(), nodes), Channels.clients(token, caPem), options);
    client.watcher();
    return client;
  }

  /**
   * The first call for a store that is not in the client's cluster file waits for the shard map, so
   * it is not for use in a callback.
   *
   * @throws IllegalArgumentException if the cluster has no such store
   * @throws io.grpc.StatusRuntimeException if the client has no cluster file, and the authority
   *     refuses the token or does not answer by the deadline
   */
  public StoreClient store(String name) {
    StoreClient store = stores.get(name);
    if (store != null) {
      return store;
    }
    boolean inFile = cluster.stores().stream().anyMatch(spec -> spec.name().equals(name));
    return open(
        inFile || members.all().isEmpty() ? StoreLookup.inFile(cluster, name) : lookUp(name));
  }

  public synchronized AuthorityClient authority() {
    if (!closed && !members.all().isEmpty()) {
      // The watch also tells of changes to the authority's members.
      watcher();
    }
    return authority;
  }

  /** Closes at once. Writes that are sent and unanswered end as {@link Outcome.Unknown}. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      if (watcher != null) {
        watcher.close();
      }
    }
    uploads.shutdown();
    stores.values().forEach(StoreClient::close);
    authority.close();
    members.close();
  }

  private StoreShards lookUp(String name) {
    if (cluster.stores().isEmpty()) {
      return StoreLookup.inMap(watcher(), name, options.deadline());
    }
    try {
      return StoreLookup.inMap(watcher(), name, FILE_LOOKUP);
    } catch (StatusRuntimeException e) {
      throw new IllegalArgumentException("No store is named " + name + " in the cluster file", e);
    }
  }

  private synchronized StoreClient open(StoreShards first) {
    checkState(!closed, "The client is closed");
    return stores.computeIfAbsent(
        first.getStore(),
        name -> {
          StoreKind kind = Json.MAPPER.convertValue(first.getKind(), StoreKind.class);
          StoreRoutes routes = new StoreRoutes(first, this::connectTo, options.deadline());
          StoreClient store = new StoreClient(name, kind, routes, options, uploads);
          if (!members.all().isEmpty() && kind != StoreKind.EXTERNAL) {
            routes.follow(watcher());
          }
          return store;
        });
  }

  /** Started at first need. */
  private synchronized ShardWatcher watcher() {
    checkState(!closed, "The client is closed");
    if (watcher == null) {
      watcher =
          ShardWatcher.start(
              Lists.transform(members.all().values().asList(), Connection::channel),
              List.of(),
              this::follow);
    }
    return watcher;
  }

  private List<ManagedChannel> follow(MemberList list) {
    List<Connection> now = members.follow(list);
    authorityNodes.replace(now);
    return Lists.transform(now, Connection::channel);
  }

  private Connection connectTo(NodeSpec node) {
    return new Connection(node, dial.apply(node));
  }
}
