package dev.cenotaph.bench.load;

import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.config.ClusterFile;
import java.util.List;
import java.util.function.Consumer;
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
    apps =
        Stream.generate(() -> new CenotaphClient(cluster, cluster.tokens().writer()))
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
