package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.EAGER_TRIMMING;
import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.text;
import static dev.cenotaph.store.TestNode.until;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.CopyProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An engine that keeps its values in the log's segments. */
class BorrowedValuesTest {
  private static final StoreKind KIND = StoreKind.APPEND_LOG;

  /** It does not compress, so it shows in RocksDB's files too. */
  private static final String ANNS =
      new Random(1).ints(600, '!', '~').mapToObj(Character::toString).collect(joining());

  private static final String IN_THIRD_ROW = "0000300003";

  @TempDir Path dir;

  @ParameterizedTest
  @EnumSource(names = {"APPEND_LOG", "BLOB", "KEY_VALUE"})
  void eachOfThreeCopiesWritesAValueOnceAndAPurgeRemovesIt(StoreKind kind) throws Exception {
    try (var shard = new ThreeCopies(dir, kind, NO_TRIMMING)) {
      TestNode primary = shard.primary();
      for (int round = 0; round < 2; round++) {
        primary.put("bob", 20 * round, 20 * round + 10);
        String idempotencyKey = round == 0 ? null : "once";
        primary.write(new Write(0, "ann" + round, 1, "k", text(ANNS), null, idempotencyKey));
        primary.put("bob", 20 * round + 10, 20 * round + 20);
        for (TestNode node : shard.nodes) {
          node.awaitCaughtUpWith(primary);
          node.rows().flush();
          assertThat(filesWith(node.layout().data(), ANNS)).hasSize(1);
          assertThat(filesWith(node.home(), ANNS)).hasSize(1);
        }

        shard.erased.add("ann" + round);
        for (TestNode node : shard.nodes) {
          node.purge(Throttle.NONE);
          assertThat(filesWith(node.home(), ANNS)).isEmpty();
        }
      }
      for (TestNode node : shard.nodes) {
        assertThat(keysIn(node)).isEqualTo(keys(0, 40));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND_LOG", "BLOB", "KEY_VALUE"})
  void aReplicaWritesAValueOnceAndAnOnlyCopyTwice(StoreKind kind) throws Exception {
    try (TestNode primary = new TestNode(dir, kind);
        TestNode replica = primary.replica()) {
      primary.serve(NO_TRIMMING);
      replica.serve(NO_TRIMMING);
      primary.write("ann", "k", text(ANNS));
      primary.put("bob", 0, 5);
      replica.awaitCaughtUpWith(primary);
      primary.awaitCaughtUpWith(primary);
      primary.rows().flush();
      replica.rows().flush();
      assertThat(filesWith(primary.home(), ANNS)).hasSize(2);
      assertThat(filesWith(replica.home(), ANNS)).hasSize(1);

      primary.erased.add("ann");
      replica.purge(Throttle.NONE);
      primary.put("bob", 5, 10);
      replica.awaitCaughtUpWith(primary);

      assertThat(filesWith(replica.home(), ANNS)).isEmpty();
      replica.close();
      replica.serve(NO_TRIMMING);
      assertThat(replica.keysOf("bob")).isEqualTo(keys(0, 10));
    }
  }

  @Test
  void nothingIsBorrowedWhileTheLastReleaseMayOpenTheFolder() throws Exception {
    try (TestNode primary = new TestNode(dir, KIND);
        TestNode replica = primary.replica()) {
      replica.level = Levels.OF_0_6 - 1;
      primary.serve(NO_TRIMMING);
      replica.serve(NO_TRIMMING);
      primary.write("ann", "k", text(ANNS));
      replica.awaitCaughtUpWith(primary);
      assertThat(filesWith(replica.home(), ANNS)).hasSize(2);
    }
    try (var shard = new ThreeCopies(dir.resolve("three"), KIND, NO_TRIMMING)) {
      TestNode primary = shard.primary();
      primary.level = Levels.OF_0_6 - 1;
      primary.write("ann", "k", text(ANNS));
      primary.awaitCaughtUpWith(primary);
      assertThat(filesWith(primary.home(), ANNS)).hasSize(2);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND_LOG", "SEARCH"})
  void valuesOutlastTheLogAndComeBackWithABackup(StoreKind kind) throws Exception {
    try (var shard = new ThreeCopies(dir, kind, EAGER_TRIMMING)) {
      TestNode primary = shard.primary();
      primary.put("bob", 0, 200);
      // The log is kept from the older of two backups.
      primary.store().backup().get();
      primary.store().backup().get();
      until(() -> primary.store().status().logStartOffset() > 50);
      primary.put("bob", 200, 400);
      assertThat(primary.keysOf("bob")).isEqualTo(keys(0, 400));

      primary.close();
      TestNode.delete(primary.layout().data());
      shard.start(primary);
      primary.awaitCaughtUpWith(shard.primary());
      assertThat(keysIn(primary)).isEqualTo(keys(0, 400));
    }
  }

  @ParameterizedTest(name = "{0}, log trimmed: {1}, data moved away: {2}")
  @CsvSource({
    "KEY_VALUE,false,false",
    "KEY_VALUE,true,false",
    "APPEND_LOG,false,false",
    "APPEND_LOG,true,false",
    "KEY_VALUE,false,true",
    "KEY_VALUE,true,true",
    "APPEND_LOG,false,true",
    "APPEND_LOG,true,true"
  })
  void aBadBlockInTheLogAndDataAndBackupsOfOneCopyCostsNoRow(
      StoreKind kind, boolean trimmed, boolean byHand) throws Exception {
    try (var shard = new ThreeCopies(dir, kind, trimmed ? EAGER_TRIMMING : NO_TRIMMING)) {
      TestNode primary = shard.primary();
      TestNode hurt = shard.followers().get(0);
      // A follower that lags would put all the rows into one segment, which cannot be trimmed.
      for (int row = 0; row < 60; row += 10) {
        hurt.awaitNextSegment();
        primary.put("bob", row, row + 10);
        hurt.awaitCaughtUpWith(primary);
      }
      hurt.store().backup().get();
      hurt.store().backup().get();
      until(() -> !trimmed || hurt.store().status().logStartOffset() > 5);
      TestNode.damage(hurt.layout().data().resolve("current/rows/borrowed"), IN_THIRD_ROW);
      assertThat(filesWith(hurt.home(), IN_THIRD_ROW)).isEmpty();

      Runnable letPrimaryBackUp = primary.hangUpkeep();
      assertThatThrownBy(hurt.store().backup()::get).hasMessageContaining("rows are damaged");
      assertThat(hurt.alerts()).contains("DAMAGED_ROWS", "data folder away");
      if (byHand) {
        hurt.close();
        TestNode.delete(hurt.layout().data());
        shard.start(hurt);
      }
      letPrimaryBackUp.run();

      awaitMended(hurt);
      assertThat(keysIn(hurt)).isEqualTo(keys(0, 60));
      shard.erased.add("gone");
      hurt.purge(Throttle.NONE);
    }
  }

  @Test
  void twoDamagedCopiesKeepTheirLogsAndAreMendedByTheThird() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.KEY_VALUE, NO_TRIMMING)) {
      TestNode first = shard.primary();
      List<TestNode> hurt = List.of(shard.followers().get(0), first);
      first.put("bob", 0, 60);
      shard.nodes.forEach(node -> node.awaitCaughtUpWith(first));
      List<Long> logs = logIds(shard);
      for (TestNode node : hurt) {
        TestNode.damage(node.layout().data().resolve("current/rows/borrowed"), IN_THIRD_ROW);
      }

      // The primary finds its own damage when it is asked for its rows.
      assertThatThrownBy(hurt.get(0).store().backup()::get).hasMessageContaining("are damaged");

      for (TestNode node : hurt) {
        awaitMended(node);
        assertThat(keysIn(node)).isEqualTo(keys(0, 60));
      }
      shard.awaitInSync(3);
      assertThat(logIds(shard)).hasSameElementsAs(logs);
    }
  }

  @Test
  void aPurgeThatMeetsABadBlockHasTheCopyMended() throws Exception {
    try (var shard = new ThreeCopies(dir, StoreKind.APPEND_LOG, NO_TRIMMING)) {
      TestNode primary = shard.primary();
      TestNode hurt = shard.followers().get(0);
      primary.put("bob", 0, 5);
      primary.write("ann", "k", text(ANNS));
      hurt.awaitCaughtUpWith(primary);
      shard.erased.add("gone");
      // This moves the values into the engine's own files, so the log will have no bad block.
      hurt.purge(Throttle.NONE);
      TestNode.damage(hurt.layout().data(), IN_THIRD_ROW);
      shard.erased.add("ann");

      assertThatThrownBy(() -> hurt.purge(Throttle.NONE)).isInstanceOf(IOException.class);

      until(() -> !hurt.custody().backups().backups().isEmpty());
      awaitMended(hurt);
      assertThat(keysIn(hurt)).isEqualTo(keys(0, 5));
      hurt.purge(Throttle.NONE);
    }
  }

  private static List<Long> logIds(ThreeCopies shard) {
    return shard.authority.state().getInSyncList().stream().map(CopyProcess::getLogId).toList();
  }

  private static void awaitMended(TestNode node) {
    Awaitility.await()
        .ignoreExceptions()
        .atMost(Duration.ofMinutes(1))
        .until(() -> node.alerts().isEmpty() && !Iterables.isEmpty(keysIn(node)));
    node.awaitServing();
  }

  @Test
  void aLogThatIsNotYetPurgedLendsNothingToDataThatIs() throws Exception {
    try (var shard = new ThreeCopies(dir, KIND, NO_TRIMMING)) {
      TestNode primary = shard.primary();
      TestNode restored = shard.followers().get(0);
      // The first write may have a segment to itself. Ann's row shares the next with those
      // replayed.
      primary.put("bob", 0, 3);
      primary.write("ann", "k", text(ANNS));
      restored.awaitCaughtUpWith(primary);
      restored.store().backup().get();
      primary.put("bob", 3, 8);
      restored.awaitCaughtUpWith(primary);
      shard.erased.add("ann");
      restored.store().scrub().get();

      restored.close();
      TestNode.delete(restored.layout().data());
      shard.start(restored);
      restored.awaitCaughtUpWith(primary);

      assertThat(keysIn(restored)).isEqualTo(keys(0, 8));
      assertThat(filesWith(restored.layout().writes(), ANNS)).isNotEmpty();
      assertThat(filesWith(restored.layout().data(), ANNS)).isEmpty();
    }
  }

  /** The keys of Bob's rows in a copy that need not lead. It reads their values too. */
  private static Iterable<String> keysIn(TestNode node) throws Exception {
    return node.rows().list("bob", "", 1000, subject -> 0).rows().stream()
        .map(row -> row.key())
        .sorted()
        .toList();
  }

  /** The files that hold a text, each counted once however many names it has. */
  private static Set<Object> filesWith(Path folder, String text) throws IOException {
    return LiveFiles.inOnePass(
        () -> {
          Set<Object> files = new HashSet<>();
          for (Path file : LiveFiles.holding(folder, text)) {
            files.add(Files.getAttribute(file, "unix:ino"));
          }
          return files;
        });
  }
}
