package dev.cenotaph.client;

import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.shards.ShardWatcher;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Finds a store's shards and nodes. Each way throws IllegalArgumentException if there is none. */
final class StoreLookup {
  private StoreLookup() {}

  /** The store as it was laid out, with no primaries. */
  static StoreShards inFile(ClusterMap cluster, String name) {
    StoreSpec spec = cluster.store(name);
    StoreShards.Builder store =
        StoreShards.newBuilder()
            .setStore(name)
            .setKind(Json.MAPPER.convertValue(spec.kind(), String.class));
    for (NodeSpec node : cluster.nodes()) {
      if (name.equals(node.store())) {
        store.addNodes(node.address());
      }
    }
    for (int shard = 0; shard < spec.shards(); shard++) {
      ShardState.Builder state = store.addShardsBuilder().setShard(shard);
      for (NodeSpec node : cluster.copiesOf(name, shard)) {
        state.addCopies(CopyPlace.newBuilder().setNode(node.name()));
      }
    }
    return store.build();
  }

  /** Blocks until a member has sent the store, or a majority have answered without it. */
  static StoreShards inMap(ShardWatcher watcher, String name, Duration timeout) {
    CompletableFuture<Void> sent = new CompletableFuture<>();
    Runnable stop =
        watcher.listen(
            store -> {
              if (store.getStore().equals(name)) {
                sent.complete(null);
              }
            });
    try {
      CompletableFuture.anyOf(sent, watcher.loaded()).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw Status.fromThrowable(e).asRuntimeException();
    } catch (TimeoutException e) {
      throw Status.UNAVAILABLE
          .withDescription("The authority has not said where the store " + name + " is")
          .asRuntimeException();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withDescription("Interrupted").withCause(e).asRuntimeException();
    } finally {
      stop.run();
    }
    return watcher
        .store(name)
        .orElseThrow(() -> new IllegalArgumentException("No store is named " + name));
  }
}
