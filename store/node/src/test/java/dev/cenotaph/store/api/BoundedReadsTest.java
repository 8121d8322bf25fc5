package dev.cenotaph.store.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.OverloadedException;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundedReadsTest {
  @Test
  void aTakeThatFindsNoThreadToSendOnLeavesTheJobUntaken(@TempDir Path folder) throws IOException {
    Capacity capacity = Capacity.of(1 << 30, 128);
    ClientConnection worker = capacity.connections().accept(null);
    ResourcePool senders = new ResourcePool("threads", 16, 0);
    Claim others = senders.claim(worker, "app");
    Claim more = senders.claim(worker, "app");
    others.hold(4);
    more.hold(4);
    try (ApiFixture api = new ApiFixture(folder, StoreKind.QUEUE, 1)) {
      Value large = new Value.InMemory(ByteString.copyFrom(new byte[2 * Capacity.SMALL_BYTES]));
      api.store.apply(new Change.Put(1, "ann", 1, "k", large));
      BoundedReads reads = new BoundedReads(capacity);
      var one = new BoundedReads.Take(api.store::take, 1, Duration.ofHours(1), Duration.ZERO);
      Claim memory = capacity.memory().claim(worker, "app");

      assertThatThrownBy(() -> reads.take(memory, senders.claim(worker, "app"), one).join())
          .hasCauseInstanceOf(OverloadedException.class);

      others.close();
      more.close();
      assertThat(reads.take(memory, senders.claim(worker, "app"), one).join()).hasSize(1);
      assertThat(senders.held()).isOne();
    }
  }

  @Test
  void readsThatShareACallDoNotWaitForRoom(@TempDir Path folder) throws IOException {
    Capacity capacity = Capacity.of(1 << 30, 128);
    Claim own = capacity.memory().claim(capacity.connections().accept(null), "app");
    own.another().hold(1 << 30);
    own.another().hold(1 << 30);
    RowPage large = RowPage.newBuilder().setNext("x".repeat(2 * Capacity.SMALL_BYTES)).build();
    try (ApiFixture api = new ApiFixture(folder, StoreKind.KEY_VALUE, 1)) {
      var read = new BoundedReads.Read<>(api.store, (engine, filter, budget) -> large);

      assertThat(new BoundedReads(capacity).messageIfRoom(new Caller(own, () -> true), read).join())
          .isEmpty();
    }
  }
}
