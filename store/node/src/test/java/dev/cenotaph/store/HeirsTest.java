package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.TestPorts;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.DiskId;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import dev.cenotaph.store.v1.ReplicationGrpc;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy from before a split may hold the last rows of the other half. */
class HeirsTest {
  @TempDir Path dir;

  @Test
  void aWrittenOffCopyIsNotWipedWhileTheChildShowsNoRows() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, TestNode.NO_TRIMMING);
        var child = new Child()) {
      TestNode old = followerWithRows(shard);
      old.host().learn(child.map(shard));

      shard.authority.edit(
          state -> state.getCopiesBuilder(shard.nodes.indexOf(old)).setWrittenOff(true));

      until(() -> child.asked.get() > 1 || DiskId.of(old.layout()).wipedId() != 0);
      assertThat(DiskId.of(old.layout()).wipedId()).isZero();
      child.end = 5;
      until(() -> DiskId.of(old.layout()).wipedId() != 0);
    }
  }

  @Test
  void aCopyThatIsRebuiltSetsItsRowsAsideWhileTheChildShowsNone() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, TestNode.NO_TRIMMING);
        var child = new Child()) {
      TestNode old = followerWithRows(shard);
      old.close();
      TestNode.delete(old.layout().writes());
      Runnable sendBackup = shard.primary().hangUpkeep();
      shard.start(old);
      old.host().learn(child.map(shard));

      sendBackup.run();
      shard.awaitInSync(3);

      old.close();
      assertThat(old.backups().all()).hasSize(old.backups().restorable().size() + 1);
    }
  }

  /** The child answers as a node of 0.4.0 does, which takes no backup when it is asked for one. */
  @Test
  void aNodeThatIgnoresTheQuestionProvesNoBackup() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, TestNode.NO_TRIMMING);
        var child = new Child()) {
      TestNode old = followerWithRows(shard);
      child.end = 5;
      old.host().learn(child.map(shard));

      assertThat(old.store().whyIrreplaceable()).contains("Its release is too old");
    }
  }

  private static TestNode followerWithRows(ThreeCopies shard) throws Exception {
    shard.primary().put("ann", 0, 5);
    TestNode follower = shard.followers().get(0);
    follower.awaitCaughtUpWith(shard.primary());
    return follower;
  }

  /** The only node of shard 1. */
  private static final class Child extends ReplicationGrpc.ReplicationImplBase
      implements AutoCloseable {
    final AtomicInteger asked = new AtomicInteger();
    volatile long end;
    private final int port = TestPorts.reserve();
    private final Server server;

    Child() throws IOException {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
      server = NettyServerBuilder.forAddress(address).addService(this).build().start();
    }

    StoreShards map(ThreeCopies parent) {
      StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
      map.addNodesBuilder().setName("main-3").setRpc("127.0.0.1:" + port);
      map.addShards(parent.authority.state());
      map.addShardsBuilder().setShard(1).addCopiesBuilder().setNode("main-3");
      for (int half = 0; half < 2; half++) {
        map.getTableBuilder().addRowsBuilder().setResidue(half).setModulus(2);
      }
      return map.build();
    }

    @Override
    public void inquire(Position question, StreamObserver<OfferRequest> reply) {
      reply.onNext(
          OfferRequest.newBuilder().setReaches(Position.newBuilder().setOffset(end)).build());
      reply.onCompleted();
      asked.incrementAndGet();
    }

    @Override
    public void close() {
      server.shutdownNow();
    }
  }
}
