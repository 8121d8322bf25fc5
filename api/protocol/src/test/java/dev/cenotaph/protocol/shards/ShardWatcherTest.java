package dev.cenotaph.protocol.shards;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.ChangedShards;
import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.ShardMapUpdate;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.ShardsGrpc;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.protocol.v1.WatchRequest;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ShardWatcherTest {
  private final List<Server> servers = new ArrayList<>();
  private final List<ManagedChannel> members = new ArrayList<>();
  private final BlockingQueue<Watch> watches = new LinkedBlockingQueue<>();
  private final BlockingQueue<StoreShards> heard = new LinkedBlockingQueue<>();
  private ShardWatcher watcher;

  private record Watch(int member, StreamObserver<ShardMapUpdate> updates) {
    void send(StoreShards store) {
      updates.onNext(ShardMapUpdate.newBuilder().addStores(store).build());
    }
  }

  @BeforeEach
  void start() throws IOException {
    for (int i = 0; i < 3; i++) {
      int member = i;
      var service =
          new ShardsGrpc.ShardsImplBase() {
            @Override
            public void watch(WatchRequest request, StreamObserver<ShardMapUpdate> updates) {
              watches.add(new Watch(member, updates));
            }
          };
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
      servers.add(NettyServerBuilder.forAddress(address).addService(service).build().start());
      members.add(Channels.client("127.0.0.1:" + servers.get(i).getPort(), "token", null));
    }
    watcher = ShardWatcher.start(members, List.of());
    watcher.listen(heard::add);
  }

  @AfterEach
  void stop() {
    watcher.close();
    members.forEach(ManagedChannel::shutdownNow);
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void appliesAMembersChangesToThatMembersOwnMap() throws Exception {
    Watch first = watches.take();
    Watch second = watches.take();
    first.send(store("new:1", 5, 1, 1));
    heard.take();

    StoreShards behind = store("old:1", 4, 1, 1);
    second.send(behind);
    ChangedShards changed = MapChanges.between(behind, store("old:1", 4, 1, 2)).orElseThrow();
    second.updates.onNext(ShardMapUpdate.newBuilder().addChanged(changed).build());

    assertThat(changed.getShardsMap()).containsOnlyKeys(2);
    assertThat(heard.take()).isEqualTo(store("new:1", 5, 1, 2));
    assertThat(MapChanges.between(behind, store("moved:1", 4, 1, 1))).isEmpty();
    assertThat(MapChanges.between(behind, store("old:1", 4, 1, 1, 1))).isEmpty();
  }

  @Test
  void keepsEachShardsNewestStateFromTwoMembers() throws Exception {
    Watch first = watches.take();
    Watch second = watches.take();
    assertThat(first.member).isNotEqualTo(second.member);

    first.send(store("new:1", 5, 1));
    assertThat(heard.take()).isEqualTo(store("new:1", 5, 1));
    assertThat(watcher.loaded()).isNotDone();

    second.send(store("old:1", 4));
    second.send(store("old:1", 4, 2));
    assertThat(heard.take()).isEqualTo(store("new:1", 5, 2));
    watcher.loaded().get();

    first.send(store("moved:1", 5, 2));
    assertThat(ShardMaps.primary(heard.take(), 0).orElseThrow().getRpc()).isEqualTo("moved:1");
    assertThat(watcher.store("ledger")).contains(store("moved:1", 5, 2));
  }

  @Test
  void movesFromADeadMemberToTheThird() throws Exception {
    Watch first = watches.take();
    Watch second = watches.take();
    servers.get(first.member).shutdownNow();

    Watch third = watches.take();
    assertThat(third.member).isNotIn(first.member, second.member);
    third.send(store("a:1", 7));
    assertThat(heard.take()).isEqualTo(store("a:1", 7));
  }

  @Test
  void movesFromASilentMemberAndStaysWithALiveOne() throws Exception {
    Watch silent = watches.take();
    Watch live = watches.take();
    Watch next;
    do {
      live.updates.onNext(ShardMapUpdate.getDefaultInstance());
    } while ((next = watches.poll(1, SECONDS)) == null);

    assertThat(next.member).isNotIn(silent.member, live.member);
    live.send(store("a:1", 7));
    assertThat(heard.take()).isEqualTo(store("a:1", 7));
  }

  @Test
  void reportsARefusedToken() throws Exception {
    watches.take().updates.onError(Status.UNAUTHENTICATED.asException());
    watches.take().updates.onError(Status.UNAUTHENTICATED.asException());

    assertThatThrownBy(() -> watcher.loaded().get()).hasMessageContaining("UNAUTHENTICATED");
  }

  private static StoreShards store(String address, long... versions) {
    StoreShards.Builder store =
        StoreShards.newBuilder()
            .setStore("ledger")
            .addNodes(NodeAddress.newBuilder().setName("ledger-0").setRpc(address));
    for (int shard = 0; shard < versions.length; shard++) {
      store.addShards(
          ShardState.newBuilder()
              .setShard(shard)
              .setVersion(versions[shard])
              .setPrimary("ledger-0"));
    }
    return store.build();
  }
}
