package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.delete;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.StoreKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of three copies has a disk that is damaged, full or hung. */
class BadDiskTest {
  @TempDir Path dir;
  private ThreeCopies shard;

  @AfterEach
  void stop() throws Exception {
    shard.close();
  }

  @Test
  void aFollowerIsSentABackupInPlaceOfADamagedValue() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.BLOB, NO_TRIMMING);
    TestNode primary = shard.primary();
    TestNode away = shard.followers().get(0);
    away.close();
    primary.upload("ann", "scan", "older");
    primary.upload("ann", "scan", "newer");
    TestNode.damage(primary.layout().writes(), "older");

    shard.start(away);
    shard.awaitInSync(3);
    away.awaitCaughtUpWith(primary);
    assertThat(away.count("ann")).isOne();
  }

  @Test
  void aCopyIsRebuiltFromAnOlderBackupIfNoNewOneCanBeTaken() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    TestNode primary = shard.primary();
    TestNode lost = shard.followers().get(0);
    primary.put("ann", 0, 5);
    lost.awaitCaughtUpWith(primary);
    lost.close();
    delete(lost.layout().writes());
    primary.store().backup().get();
    primary.put("ann", 5, 10);
    for (int number = 2; number < 100; number++) {
      Files.createDirectories(
          primary
              .layout()
              .backups()
              .resolve(String.format(Locale.ROOT, "%010d/in-the-way", number)));
    }
    assertThatThrownBy(() -> primary.store().backup().get()).hasMessageContaining("0000000002");

    shard.start(lost);
    lost.awaitCaughtUpWith(primary);
    assertThat(lost.count("ann")).isEqualTo(10);
  }

  @Test
  void aPrimaryWhoseDiskIsNearlyFullHandsOverAndGetsNoWriteUntilItHasRoom() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    TestNode full = shard.primary();

    full.fillDisk(true);

    until(() -> !shard.primary().equals(full));
    until(() -> put().equals("accepted"));
    shard.awaitInSync(2);
    assertThat(full.store().status().durableOffset()).isZero();
    full.fillDisk(false);
    full.awaitCaughtUpWith(shard.primary());
  }

  @Test
  void aShardWithNoRoomOnTwoCopiesTakesOnlyDeletes() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    List<TestNode> full = shard.followers();

    full.forEach(node -> node.fillDisk(true));

    until(() -> put().equals("OVERLOADED"));
    until(() -> shard.primary().write("ann", "k", null).equals(TestNode.ACCEPTED));
    full.get(0).fillDisk(false);
    until(() -> put().equals("accepted"));
  }

  @Test
  void aFullFollowerIsNotSentItsBacklogWhileTheOtherRestarts() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    TestNode primary = shard.primary();
    TestNode full = shard.followers().get(0);
    TestNode sound = shard.followers().get(1);
    full.fillDisk(true);
    until(() -> put().equals("accepted") && shard.authority.state().getInSyncCount() == 2);
    for (int i = 0; i < 10; i++) {
      primary.write("ann", "k", TestNode.text("x".repeat(1 << 19)));
    }
    long before = full.store().status().durableOffset();

    sound.close();
    until(() -> full.store().status().durableOffset() > before);
    shard.start(sound);
    sound.awaitCaughtUpWith(primary);

    assertThat(full.store().status().durableOffset())
        .isLessThan(primary.store().status().durableOffset());
  }

  @Test
  void aFullCopyIsRebuiltOnlyOnceItHasRoom() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    TestNode full = shard.followers().get(0);
    shard.primary().put("ann", 0, 5);
    full.awaitCaughtUpWith(shard.primary());
    full.close();
    delete(full.layout().writes());
    full.onOpen = () -> full.claimDisk(true);

    shard.start(full);
    full.onOpen = () -> {};

    until(() -> String.valueOf(full.store().status().notServing()).contains("nearly full"));
    full.fillDisk(false);
    shard.awaitInSync(3);
  }

  private String put() throws Exception {
    return shard.primary().write("ann", "k", TestNode.text("value")).name();
  }

  @Test
  void aPrimaryWhoseEngineHangsIsReplacedAndSaysSo() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING);
    TestNode hung = shard.primary();
    Runnable release = hung.hangEngine();
    try {
      hung.put("ann", 0, 1);
      until(() -> !List.of("", hung.name()).contains(shard.authority.state().getPrimary()));
      assertThat(hung.store().status().notServing()).contains("stands still");
    } finally {
      release.run();
    }
    shard.awaitInSync(3);
    assertThat(shard.primary().keysOf("ann")).isEqualTo(keys(0, 1));
  }
}
