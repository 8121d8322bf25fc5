package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An only copy has lost its disk, and the authority no longer says which replicas there are. */
class RepairWithoutAuthorityTest {
  private static final StoreShards ADDED_LATER =
      StoreShards.newBuilder()
          .setStore("far")
          .setFollows("main")
          .addShards(ShardState.newBuilder().addCopies(CopyPlace.newBuilder().setNode("far-0")))
          .build();

  private final AtomicInteger answers = new AtomicInteger();
  private volatile boolean authorityIsUp;
  private TestNode primary;
  private TestNode replica;

  @BeforeEach
  void loseThePrimary(@TempDir Path dir) throws Exception {
    primary = new TestNode(dir, StoreKind.KEY_VALUE);
    primary.serve(NO_TRIMMING);
    primary.put("ann", 0, 10);
    replica = primary.replica();
    replica.serve(NO_TRIMMING);
    replica.awaitCaughtUpWith(primary);
    primary.loseDisk();
    primary.authority =
        () -> {
          if (!authorityIsUp) {
            return CompletableFuture.failedFuture(new TimeoutException());
          }
          answers.incrementAndGet();
          return CompletableFuture.completedFuture(List.of(ADDED_LATER));
        };
    primary.start(NO_TRIMMING);
  }

  @AfterEach
  void stop() throws Exception {
    replica.close();
    primary.close();
  }

  @Test
  void aRepairGoesByTheReplicasThatItHasHeardOfSinceTheLoss() throws Exception {
    authorityIsUp = true;
    until(() -> answers.get() > 0);
    authorityIsUp = false;

    assertThatThrownBy(() -> primary.repair(RepairOptions.NONE))
        .hasMessageContaining("No answer from far-0,");
    primary.repair(new RepairOptions(null, List.of("far-0")));

    assertThat(primary.keysOf("ann")).isEqualTo(keys(0, 10));
  }

  @Test
  void itWorksThoughTheAuthorityHasNotAnsweredSince() {
    Throwable refusal = catchThrowable(() -> primary.repair(RepairOptions.NONE));

    KnownBug.expectedToFail("brk5-3", () -> assertThat(refusal).isNull());
    assertThat(refusal).hasMessageContaining("The authority does not say which replicas there are");
  }
}
