package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.ACCEPTED;
import static dev.cenotaph.store.TestNode.EAGER_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.text;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Sleepers;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.StoreShards;
import dev.cenotaph.store.data.FolderTransfer;
import dev.cenotaph.store.log.WriteLog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A copy that its primary's log no longer reaches is rebuilt from a backup, and later leads. */
class ReseedTest {
  private static final Sender SENDER = Sender.newBuilder().setId(7).setStartedAtMs(1).build();

  @TempDir Path dir;

  private ThreeCopies shard;
  private TestNode rotten;
  private int written;

  @AfterEach
  void stop() throws Exception {
    shard.close();
  }

  @ParameterizedTest
  @EnumSource(
      value = StoreKind.class,
      names = {"KEY_VALUE", "APPEND_LOG", "BLOB", "SEARCH", "QUEUE"})
  void aLongAbsentCopyIsRebuiltUnderWritesAndLeads(StoreKind kind) throws Exception {
    shard = new ThreeCopies(dir, kind, EAGER_TRIMMING);
    TestNode absent = shard.followers().get(0);
    shard.primary().put("gone", 0, 5);
    absent.awaitCaughtUpWith(shard.primary());
    absent.close();
    shard.erased.add("gone");
    shard.primary().sweep();
    shard.primary().write(new Write(1, "cy", 1, "once", text("first"), SENDER, null));
    if (kind == StoreKind.QUEUE) {
      until(
          () ->
              shard
                  .primary()
                  .store()
                  .take(1, Duration.ZERO, Duration.ZERO, () -> true)
                  .get()
                  .isEmpty());
    }
    writeUntilTrimmed();
    List<StoredRow> taken = kind == StoreKind.QUEUE ? take(shard.primary()) : List.of();

    shard.start(absent);
    until(
        () -> {
          write(1);
          return absent.store().status().notServing() == null;
        });
    shard.handTo(absent);

    assertThat(absent.keysOf("ann")).isEqualTo(keys(0, written));
    assertThat(absent.count("gone")).isZero();
    assertThat(absent.backups().all()).isEqualTo(absent.backups().restorable());
    Sender again = SENDER.toBuilder().setResent(true).build();
    assertThat(absent.write(new Write(1, "cy", 1, "twice", text("again"), again, null)))
        .isEqualTo(ACCEPTED);
    assertThat(absent.keysOf("cy")).containsExactly("once");
    if (kind == StoreKind.QUEUE) {
      var dead =
          absent
              .store()
              .read(
                  (rows, filter, budget) -> ((JobQueue) rows).deadLetters("", 9, filter),
                  () -> true);
      assertThat(dead.get().rows()).extracting(StoredRow::key).containsExactly("once");
    }
    for (StoredRow job : taken) {
      assertThat(absent.store().ack(List.of(job.offset())).get()).isEmpty();
    }
    assertThat(absent.count("ann")).isEqualTo(written - taken.size());
  }

  @Test
  void aCopyTakesNoBackupUntilItHasItsPrimarysFences() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, EAGER_TRIMMING);
    TestNode empty = shard.followers().get(0);
    empty.loseDisk();
    shard.erased.add("gone");
    writeUntilTrimmed();
    var opened = new AtomicInteger();
    empty.onOpen = opened::incrementAndGet;

    empty.record.withheldFences = 1;
    shard.start(empty);
    until(() -> opened.get() > 1 || Sleepers.anyIn(FolderTransfer.class, "awaitFences"));
    Thread.sleep(4000);
    assertThat(opened).hasValue(1);

    empty.record.withheldFences = 0;
    shard.handTo(empty);
    assertThat(empty.keysOf("ann")).isEqualTo(keys(0, written));
  }

  @Test
  void aPrimaryWithDamagedRowsLetsTheThirdCopyRebuildAnother() throws Exception {
    TestNode empty = rebuildBesideDamage(false);

    shard.handTo(empty);
    assertThat(empty.keysOf("old")).isEqualTo(keys(0, 5));
  }

  @Test
  void andDoesSoAgainOnceTheShardHasComeBackToIt() throws Exception {
    TestNode empty = rebuildBesideDamage(false);
    until(() -> rotten.alerts().isEmpty());
    shard.handTo(rotten);
    shard.awaitInSync(3);
    empty.loseDisk();
    TestNode.damage(rotten.layout().data(), "0000300003");
    assertThat(rotten.store().status().logStartOffset()).isPositive();
    shard.start(empty);
    shard.awaitInSync(3);

    shard.handTo(empty);
    assertThat(empty.keysOf("old")).isEqualTo(keys(0, 5));
  }

  @Test
  void aCopyIsRebuiltThoughBothOthersAreDamaged() throws Exception {
    TestNode empty = rebuildBesideDamage(true);

    shard.primary().put("new", 0, 2);
    empty.awaitCaughtUpWith(shard.primary());
    assertThat(empty.count("new")).isEqualTo(2);
  }

  @Test
  void theNewCopyOfAMoveWaitsForTheCopyThatMayBeSoundAndSaysWhy() throws Exception {
    TestNode empty = emptyBesideDamage(true);
    StoreShards.Builder map = StoreShards.newBuilder().setStore("main");
    ShardState.Builder state = map.addShardsBuilder();
    for (TestNode node : shard.nodes) {
      state.addCopiesBuilder().setNode(node.name()).setReplaces(node.equals(empty) ? "main-3" : "");
    }
    state.addCopiesBuilder().setNode("main-3");
    List<TestNode> damaged = shard.nodes.stream().filter(node -> !node.equals(empty)).toList();
    damaged.forEach(node -> node.host().learn(map.build()));

    shard.start(empty);
    until(() -> String.valueOf(empty.store().status().notServing()).contains("may be on main-3."));
    assertThat(empty.store().status().appliedOffset()).isZero();

    state.getCopiesBuilder(3).setWrittenOff(true);
    damaged.forEach(node -> node.host().learn(map.build()));
    shard.awaitInSync(3);
  }

  /** A queue borrows no value, so its damage is to the log alone. */
  @ParameterizedTest
  @EnumSource(names = {"KEY_VALUE", "QUEUE"})
  void aFollowerLeavesADamagedSegmentThoughItsShardTakesNoWrite(StoreKind kind) throws Exception {
    shard = new ThreeCopies(dir, kind, TestNode.NO_TRIMMING);
    TestNode follower = shard.followers().get(0);
    write(4);
    follower.awaitCaughtUpWith(shard.primary());
    TestNode.damage(follower.layout().writes(), "0000300003");
    shard.erased.add("gone");

    assertThatThrownBy(() -> follower.purge(Throttle.NONE)).hasMessageContaining("damaged");

    until(() -> follower.store().status().logStartOffset() >= 4);
    until(() -> follower.alerts().isEmpty());
    follower.awaitServing();
    follower.purge(Throttle.NONE);
  }

  private TestNode rebuildBesideDamage(boolean inBoth) throws Exception {
    TestNode empty = emptyBesideDamage(inBoth);
    shard.start(empty);
    shard.awaitInSync(3);
    return empty;
  }

  private TestNode emptyBesideDamage(boolean inBoth) throws Exception {
    shard = new ThreeCopies(dir, StoreKind.BLOB, EAGER_TRIMMING);
    TestNode primary = shard.primary();
    TestNode empty = shard.followers().get(0);
    TestNode third = shard.followers().get(1);
    primary.put("old", 0, 5);
    third.awaitCaughtUpWith(primary);
    third.awaitNextSegment();
    empty.loseDisk();
    writeUntilTrimmed();
    third.store().backup().get();
    // A whole log would give the empty copy sound rows, with no need of a backup.
    until(() -> third.store().status().logStartOffset() > 0);
    rotten = primary;
    for (TestNode each : inBoth ? List.of(primary, third) : List.of(primary)) {
      TestNode.damage(each.layout().data(), "0000300003");
    }
    return empty;
  }

  @Test
  void aLargeBlobArrivesThoughThePrimaryGoesAndTheCopyCrashesMeanwhile() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.BLOB, EAGER_TRIMMING);
    TestNode first = shard.primary();
    TestNode empty = shard.followers().get(0);
    TestNode second = shard.followers().get(1);
    empty.loseDisk();
    byte[] blob = new byte[40 << 20];
    new Random(1).nextBytes(blob);
    try (Upload upload = first.store().upload("bob", 1)) {
      upload.append(ByteString.copyFrom(blob));
      assertThat(first.write("bob", "scan", upload.finish())).isEqualTo(ACCEPTED);
    }
    second.awaitNextSegment();
    writeUntilTrimmed();
    second.awaitCaughtUpWith(first);
    second.store().backup().get();
    second.store().backup().get();
    until(() -> second.store().status().logStartOffset() > 0);
    Path incoming = empty.layout().data().resolve("incoming");

    shard.start(empty);
    until(() -> Files.exists(incoming));
    empty.close();
    assertThat(incoming).doesNotExist();
    // What a crash would have left.
    Files.writeString(Files.createDirectory(incoming).resolve("half"), "of a backup");
    shard.start(empty);
    until(() -> Files.exists(incoming) && !Files.exists(incoming.resolve("half")));
    assertThat(empty.custody().purger().purged().isEmpty()).isTrue();
    first.close();
    shard.awaitInSync(2);
    shard.start(first);
    shard.handTo(empty);

    assertThat(empty.keysOf("ann")).isEqualTo(keys(0, written));
    Value stored =
        empty
            .store()
            .read((rows, filter, budget) -> rows.get("bob", "scan", filter), () -> true)
            .get()
            .orElseThrow()
            .value();
    try (InputStream bytes = stored.open()) {
      assertThat(bytes.readAllBytes()).isEqualTo(blob);
    }
  }

  @Test
  void aCrashWhileTheBackupIsSwappedInLosesNoLog() throws Exception {
    shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, EAGER_TRIMMING);
    TestNode absent = shard.followers().get(0);
    write(5);
    absent.awaitCaughtUpWith(shard.primary());
    absent.store().backup().get();
    absent.close();
    long logId = logIdOf(absent);
    writeUntilTrimmed();

    // The swap waits for a backup that is being read, with the old log already gone.
    var unpin = new CompletableFuture<Runnable>();
    absent.onOpen = () -> unpin.complete(unpin.isDone() ? null : absent.pinNewestBackup());
    shard.start(absent);
    Path crashed = dir.resolve("crashed");
    try {
      Path trash = absent.layout().log().resolve("trash");
      until(() -> !Files.exists(absent.layout().writes()) && !Files.exists(trash));
      TestNode.copy(absent.home(), crashed);
    } finally {
      unpin.get().run();
    }
    absent.close();
    TestNode.copy(crashed, absent.home());

    shard.start(absent);
    shard.awaitInSync(3);
    absent.awaitCaughtUpWith(shard.primary());
    assertThat(absent.count("ann")).isEqualTo(written);
    absent.close();
    assertThat(logIdOf(absent)).isEqualTo(logId);
  }

  private static long logIdOf(TestNode stopped) throws IOException {
    try (WriteLog log = new WriteLog(stopped.layout().writeLog())) {
      return log.id();
    }
  }

  private void writeUntilTrimmed() throws Exception {
    TestNode primary = shard.primary();
    long missed = primary.store().status().durableOffset() + 1;
    write(40);
    primary.store().backup().get();
    primary.store().backup().get();
    until(() -> primary.store().status().logStartOffset() > missed);
  }

  private void write(int rows) throws Exception {
    shard.primary().put("ann", written, written + rows);
    written += rows;
  }

  private static List<StoredRow> take(TestNode primary) throws Exception {
    List<StoredRow> jobs =
        primary.store().take(3, Duration.ofHours(1), Duration.ZERO, () -> true).get();
    assertThat(jobs).hasSize(3);
    return jobs;
  }
}
