package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

  private static FakeCluster ledger() throws IOException {
    FakeCluster cluster = new FakeCluster();
    cluster.store("ledger", StoreKind.KEY_VALUE, new FakeRows());
    return cluster;
  }
}
