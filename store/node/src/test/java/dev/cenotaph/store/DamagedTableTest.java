package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.until;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.SplitPhase;
import dev.cenotaph.protocol.v1.StoreShards;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three copies has a bad block in RocksDB's table, and no backup is due to find it. */
class DamagedTableTest {
  private final CompletableFuture<Void> reopened = new CompletableFuture<>();
  private ThreeCopies copies;
  private TestNode hurt;

  @BeforeEach
  void damageAFollower(@TempDir Path dir) throws Exception {
    copies = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    copies.primary().put("ann", 0, 5);
    hurt = copies.followers().get(0);
    hurt.awaitCaughtUpWith(copies.primary());
    hurt.close();
    for (Path file : FileTrees.walk(hurt.layout().data())) {
      if (file.toString().endsWith(".sst")) {
        try (var table = new RandomAccessFile(file.toFile(), "rw")) {
          table.writeInt(-1);
        }
      }
    }
    copies.start(hurt);
    copies.awaitInSync(3);
    hurt.onOpen = () -> reopened.complete(null);
  }

  @AfterEach
  void stop() throws Exception {
    copies.close();
  }

  @Test
  void aCopyWhosePurgeMeetsItTakesWritesAndMendsItself() throws Exception {
    Runnable release = hurt.hangUpkeep();
    try {
      assertThatThrownBy(() -> hurt.purgeSwept(Throttle.NONE))
          .hasStackTraceContaining("checksum mismatch");
      copies.primary().put("bob", 0, 3);
    } finally {
      release.run();
    }

    awaitMended();
    assertThat(hurt.count("ann")).isEqualTo(5);
    assertThat(hurt.count("bob")).isEqualTo(3);
    hurt.purge(Throttle.NONE);
  }

  @Test
  void soDoesOneWhoseSweepMeetsIt() throws Exception {
    copies.erased.add("ann");
    assertThatThrownBy(hurt::sweep).hasStackTraceContaining("checksum mismatch");

    awaitMended();
    hurt.sweep();
    assertThat(hurt.count("ann")).isZero();
  }

  @Test
  void soDoesOneWhoseReadMeetsIt() throws Exception {
    assertThatThrownBy(() -> hurt.count("ann")).hasStackTraceContaining("checksum mismatch");

    awaitMended();

    assertThat(hurt.count("ann")).isEqualTo(5);
  }

  @Test
  void soDoesOneThatIsPreparingASplit() throws Exception {
    ShardState.Builder shard = copies.authority.state().toBuilder();
    shard.setVersion(shard.getVersion() + 1000).setSplit(SplitPhase.PREPARING);
    hurt.host().learn(StoreShards.newBuilder().setStore("main").addShards(shard).build());

    awaitMended();

    assertThat(hurt.store().portion().split()).isEqualTo(SplitPhase.PREPARING);
    assertThat(hurt.count("ann")).isEqualTo(5);
  }

  private void awaitMended() throws Exception {
    reopened.get(60, SECONDS);
    hurt.awaitUpkeep();
    copies.awaitInSync(3);
    hurt.awaitCaughtUpWith(copies.primary());
    until(() -> hurt.alerts().isEmpty());
  }
}
