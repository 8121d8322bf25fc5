package dev.cenotaph.authority.placement.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.service.AuthorityFixture;
import dev.cenotaph.authority.state.v1.Newcomer;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.ChangedShards;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.ShardMapUpdate;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.WatchRequest;
import io.grpc.stub.ServerCallStreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShardWatchTest extends AuthorityFixture {
  private static final Grant AUDITOR = Grant.of("auditor", Role.AUDITOR, "token");

  private ShardsService service;

  @BeforeEach
  void serve() {
    service = new ShardsService(MAP, loop, cluster.members.get(1).replica());
  }

  @Test
  void aWatcherGetsEveryStoreAndThenOnlyWhatChangesAndHeartbeats() {
    Stream watcher = watch(AUDITOR);
    assertThat(watcher.stores()).containsExactly("ledger", "search");

    raise("search", 1);

    assertThat(watcher.stores()).containsExactly("ledger", "search", "search");
    StoreShards raised = watcher.entries().get(2);
    assertThat(raised.getKind()).isEqualTo("key-value");
    assertThat(raised.getShards(0).getCopiesCount()).isEqualTo(3);
    assertThat(raised.getNodesList())
        .extracting(NodeAddress::getName)
        .containsExactly("search-0", "search-1", "search-2");
    assertThat(watcher.updates).filteredOn(update -> update.getStoresCount() == 0).hasSize(3);
  }

  @Test
  void aWatcherThatTakesChangesIsSentOnlyTheShardWhoseStateHasChanged() {
    Stream old = watch(AUDITOR, "ledger");
    Stream current = new Stream();
    service.watch(AUDITOR, WatchRequest.newBuilder().setTakesChanges(true).build(), current);
    loop.pass(Duration.ZERO);

    long version = old.entries().get(0).getShards(1).getVersion();
    var stop = ShardChange.newBuilder().setVersion(version).setStoppedBecause("A test");
    var request = ShardChangeRequest.newBuilder().setFrom(incarnation("ledger-1", 1));
    answer(node(0).participants().changeShard(request.setChange(stop).build()));
    loop.pass(Duration.ofMillis(100));

    assertThat(old.stores()).containsExactly("ledger", "ledger");
    assertThat(current.stores()).containsExactly("ledger", "search");
    assertThat(current.updates.stream().flatMap(update -> update.getChangedList().stream()))
        .singleElement()
        .extracting(ChangedShards::getShardsMap)
        .isEqualTo(Map.of(1, old.entries().get(1).getShards(1)));
  }

  @Test
  void aSlowWatcherGetsOnlyTheNewestMap() {
    Stream watcher = watch(AUDITOR);
    watcher.updates.clear();
    watcher.ready = false;
    raise("search", 1);
    raise("ledger", 2);

    watcher.ready = true;
    loop.pass(Duration.ofMillis(100));

    assertThat(watcher.updates).hasSize(1);
    assertThat(watcher.stores()).containsExactly("ledger", "search");
  }

  @Test
  void aLimitedWriterSeesOnlyItsStores() {
    Grant writer = new Grant("app", Role.WRITER, "", List.of("search"));

    assertThat(watch(writer).stores()).containsExactly("search");
    assertThat(watch(writer, "ledger").updates).hasSize(1).allMatch(u -> u.getStoresCount() == 0);
  }

  private Stream watch(Grant caller, String... stores) {
    Stream stream = new Stream();
    service.watch(caller, WatchRequest.newBuilder().addAllStores(List.of(stores)).build(), stream);
    loop.pass(Duration.ZERO);
    return stream;
  }

  private void raise(String store, int shards) {
    StoreSpec spec = store(store, shards).withCopies(3, 0);
    List<NodeSpec> nodes =
        IntStream.range(0, 3)
            .mapToObj(n -> new NodeSpec(spec.nodeName(n), store, n, "", "", List.of(), "", ""))
            .toList();
    String json =
        Io.call(() -> Json.MAPPER.writeValueAsString(new ClusterMap("test", List.of(spec), nodes)));
    authority.controls().raise(spec, Newcomer.newBuilder().setMapJson(json).build(), "ann");
    loop.pass(Duration.ofSeconds(3));
  }

  private static final class Stream extends ServerCallStreamObserver<ShardMapUpdate> {
    final List<ShardMapUpdate> updates = new ArrayList<>();
    boolean ready = true;

    List<StoreShards> entries() {
      return updates.stream().flatMap(update -> update.getStoresList().stream()).toList();
    }

    List<String> stores() {
      return entries().stream().map(StoreShards::getStore).toList();
    }

    @Override
    public boolean isReady() {
      return ready;
    }

    @Override
    public void onNext(ShardMapUpdate update) {
      updates.add(update);
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public void setOnCancelHandler(Runnable handler) {}

    @Override
    public void setOnReadyHandler(Runnable handler) {}

    @Override
    public void setCompression(String compression) {}

    @Override
    public void setMessageCompression(boolean enable) {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onCompleted() {}
  }
}
