package dev.cenotaph.bench.load;

import com.google.common.base.Suppliers;
import dev.cenotaph.bench.workload.Slice;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.ClientOptions;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import io.grpc.ManagedChannel;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The apps' clients, each with its own connections, and the bench's own for operating and checks.
 */
public final class Clients implements Writer.Sink, AutoCloseable {
  private final List<CenotaphClient> apps;
  private final StoreClient[][] storesByApp;
  private final CenotaphClient operator;

  /** The last of the apps' clients carries no traffic, so that checks do not queue behind any. */
  public Clients(ClusterFile cluster, Run run) {
    Stores stores = run.stores;
    Function<NodeSpec, ManagedChannel> dial = dialler(cluster, run.workload.subjects().slice());
    apps =
        Stream.generate(() -> new CenotaphClient(cluster.map(), dial, ClientOptions.DEFAULT))
            .limit(run.workload.writes().clients() + 1L)
            .toList();
    storesByApp =
        apps.stream()
            .map(
                app ->
                    stores
                        .all()
                        .mapToObj(s -> app.store(stores.name(s)))
                        .toArray(StoreClient[]::new))
            .toArray(StoreClient[][]::new);
    operator = new CenotaphClient(cluster, cluster.tokens().operator());
  }

  /**
   * Channels take the network threads in turn, so a slice's could all fall to one thread. The nodes
   * outside it, which are never called, therefore share one channel.
   */
  private static Function<NodeSpec, ManagedChannel> dialler(ClusterFile cluster, Slice slice) {
    Function<NodeSpec, ManagedChannel> dial =
        Channels.clients(cluster.tokens().writer(), cluster.caPem());
    Supplier<ManagedChannel> unused = Suppliers.memoize(() -> dial.apply(cluster.nodes().get(0)));
    return node -> {
      String store = node.store();
      boolean called =
          store == null || slice.reaches(node.shard(), cluster.map().store(store).shards());
      return called ? dial.apply(node) : unused.get();
    };
  }

  StoreClient store(int client, int store) {
    return storesByApp[client][store];
  }

  StoreClient checking(int store) {
    return store(apps.size() - 1, store);
  }

  AuthorityClient authority() {
    return operator.authority();
  }

  @Override
  public void write(int client, int store, Write write, Consumer<Outcome> outcome) {
    store(client, store).tryWrite(write, outcome);
  }

  @Override
  public void close() {
    apps.forEach(CenotaphClient::close);
    operator.close();
  }
}
