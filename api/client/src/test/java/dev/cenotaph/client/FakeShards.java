package dev.cenotaph.client;

import dev.cenotaph.protocol.v1.ShardMapUpdate;
import dev.cenotaph.protocol.v1.ShardsGrpc;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.WatchRequest;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An authority member that serves the map of one store. */
final class FakeShards extends ShardsGrpc.ShardsImplBase {
  private final List<StreamObserver<ShardMapUpdate>> watchers = new ArrayList<>();
  private final StoreShards.Builder store;

  FakeShards(StoreShards layout) {
    store = layout.toBuilder();
  }

  /** Makes the node the first shard's primary, in a new epoch. */
  void elect(String node) {
    change(
        map -> map.getShardsBuilder(0).setPrimary(node).setEpoch(map.getShards(0).getEpoch() + 1));
  }

  synchronized void change(Consumer<StoreShards.Builder> edit) {
    edit.accept(store);
    store.getShardsBuilder(0).setVersion(store.getShards(0).getVersion() + 1);
    watchers.forEach(this::send);
  }

  @Override
  public synchronized void watch(WatchRequest request, StreamObserver<ShardMapUpdate> updates) {
    ((ServerCallStreamObserver<ShardMapUpdate>) updates).setOnCancelHandler(() -> {});
    watchers.add(updates);
    send(updates);
  }

  private void send(StreamObserver<ShardMapUpdate> watcher) {
    watcher.onNext(ShardMapUpdate.newBuilder().addStores(store).build());
  }
}
