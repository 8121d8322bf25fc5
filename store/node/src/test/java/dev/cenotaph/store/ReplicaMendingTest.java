package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica gets over trouble without an operator. */
class ReplicaMendingTest {
  private TestNode primary;
  private TestNode replica;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    primary = new TestNode(dir, StoreKind.BLOB);
    primary.serve(NO_TRIMMING);
    primary.put("ann", 0, 5);
    replica = primary.replica();
    replica.serve(NO_TRIMMING);
    replica.awaitCaughtUpWith(primary);
  }

  @AfterEach
  void stop() throws Exception {
    replica.close();
    primary.close();
  }

  @Test
  void itFetchesSoundRowsOnceAReadHasMetABadBlock() throws Exception {
    replica.close();
    TestNode.damage(replica.layout().data(), "0000300003");
    replica.serve(NO_TRIMMING);
    var reopened = new CompletableFuture<Void>();
    replica.onOpen = () -> reopened.complete(null);

    assertThatThrownBy(() -> replica.keysOf("ann")).hasStackTraceContaining("damaged");

    reopened.get(60, TimeUnit.SECONDS);
    replica.awaitUpkeep();
    replica.awaitCaughtUpWith(primary);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 5));
    assertThat(replica.alerts()).isEmpty();
  }

  @Test
  void itFollowsARepairThatLostOnlyAnEpochWithNoWrite() throws Exception {
    primary.store().backup().get();
    primary.close();
    until(() -> replica.store().status().notFollowing() != null);
    primary.serve(NO_TRIMMING);
    until(() -> replica.store().status().notFollowing() == null);
    primary.close();
    TestNode.delete(primary.layout().data());
    TestNode.delete(primary.layout().writes());

    primary.repair(RepairOptions.NONE);
    primary.put("ann", 5, 6);

    replica.awaitCaughtUpWith(primary);
    assertThat(replica.keysOf("ann")).isEqualTo(keys(0, 6));
  }
}
