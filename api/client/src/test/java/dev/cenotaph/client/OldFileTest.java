package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.SearchRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A new client's cluster file is from before a move. */
class OldFileTest {
  @Test
  void aFirstReadOfAnOnlyCopyWaitsToHearWhereItHasGone() throws Exception {
    try (FakeCluster before = ledger();
        FakeCluster after = ledger()) {
      FakeShards map = new FakeShards(StoreLookup.inFile(after.map(), "ledger"));
      map.change(store -> store.getNodesBuilder(0).setVersion(1));
      before.authority(List.of(map));
      before.kill("ledger-0");

      CompletableFuture<?> read;
      synchronized (map) {
        ClientOptions patient = ClientOptions.DEFAULT.withDeadline(Duration.ofMinutes(1));
        read = before.client(patient).store("ledger").search("any", 1);
        assertThatThrownBy(() -> read.get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      assertThat(read).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  /** A node that answers can count the attempts, so this does not depend on how long one takes. */
  @Test
  void itIsRepeatedUntilThen() throws Exception {
    var attempts = new AtomicInteger();
    try (FakeCluster before = new FakeCluster();
        FakeCluster after = ledger()) {
      before.store(
          "ledger",
          StoreKind.KEY_VALUE,
          new FakeRows() {
            @Override
            public void search(SearchRequest request, StreamObserver<RowPage> replies) {
              attempts.incrementAndGet();
              replies.onError(Status.UNAVAILABLE.asRuntimeException());
            }
          });
      FakeShards map = new FakeShards(StoreLookup.inFile(after.map(), "ledger"));
      map.change(store -> store.getNodesBuilder(0).setVersion(1));
      before.authority(List.of(map));

      CompletableFuture<?> read;
      synchronized (map) {
        ClientOptions patient = ClientOptions.DEFAULT.withDeadline(Duration.ofMinutes(1));
        read = before.client(patient).store("ledger").search("any", 1);
        await().atMost(Duration.ofMinutes(1)).until(() -> read.isDone() || attempts.get() > 1);
        assertThat(read).isNotDone();
      }
      assertThat(read).succeedsWithin(Duration.ofMinutes(1));
    }
  }

  private static FakeCluster ledger() throws IOException {
    FakeCluster cluster = new FakeCluster();
    cluster.store("ledger", StoreKind.KEY_VALUE, new FakeRows());
    return cluster;
  }
}
