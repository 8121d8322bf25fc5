package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.keys;
import static dev.cenotaph.store.TestNode.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.contract.Residue;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Purging a node's log and leftovers. The engines here store text as it is. */
class PurgeTest {
  static final String MARKER = "marker-of-ann";
  private static final ByteString LARGE =
      ByteString.copyFromUtf8(MARKER.repeat(Limits.VALUE_BYTES / 8));

  @TempDir Path dir;

  @Test
  void anIdleNodeTakesACheckpointOfItsSweeps() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.KEY_VALUE)) {
      node.serve(new Tuning(8192, Long.MAX_VALUE, Long.MAX_VALUE, Duration.ZERO, Long.MAX_VALUE));
      Path checkpoint = new DataFolder(node.layout().data()).current().resolve("checkpoint");
      byte[] before = Files.readAllBytes(checkpoint);
      node.erased.add("ann");

      node.sweep();

      TestNode.until(() -> !Arrays.equals(Files.readAllBytes(checkpoint), before));
    }
  }

  @Test
  void keepsEveryOffsetForABackupAnEmptyFolderAndAReplicaThatWasAway() throws Exception {
    try (TestNode primary = new TestNode(dir, StoreKind.APPEND_LOG);
        TestNode replica = primary.replica()) {
      primary.serve(NO_TRIMMING);
      replica.serve(NO_TRIMMING);
      interleave(primary, 0, 20);
      primary.store().backup().get();
      replica.awaitCaughtUpWith(primary);
      replica.close();
      interleave(primary, 20, 40);
      primary.write("ann", MARKER, null);
      long end = primary.store().status().durableOffset();

      primary.erased.add("ann");
      primary.purge(Throttle.NONE);

      assertThat(residue(primary)).isEmpty();
      assertThat(primary.store().status().durableOffset()).isEqualTo(end);
      replica.serve(NO_TRIMMING);
      replica.awaitCaughtUpWith(primary);
      assertThat(replica.keysOf("bob")).isEqualTo(keys(0, 40));
      // It followed the log: a reseed would have replayed less.
      assertThat(replica.store().status().replayedRecords()).isEqualTo(20);
      replica.purge(Throttle.NONE);
      assertThat(residue(replica)).isEmpty();

      primary.close();
      primary.serve(NO_TRIMMING);
      assertThat(purged(primary)).isEqualTo(Positions.of(1));
      primary.put("bob", 40, 45);
      primary.close();
      Restore.newest(primary.config());
      primary.serve(NO_TRIMMING);
      assertThat(primary.keysOf("bob")).isEqualTo(keys(0, 45));
      assertThat(residue(primary)).isNotEmpty();
      assertThat(purged(primary)).isEqualTo(Positions.NONE);
      primary.purge(Throttle.NONE);
      assertThat(residue(primary)).isEmpty();
    }
  }

  @Test
  void anOlderCopyOfTheLogRewindsWhatIsPurged() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      node.erased.add("ann");
      TestNode.copy(node.layout().writes(), dir.resolve("old-log"));
      node.purge(Throttle.NONE);
      node.close();

      TestNode.copy(dir.resolve("old-log"), node.layout().writes());
      node.serve(NO_TRIMMING);

      assertThat(purged(node)).isEqualTo(Positions.NONE);
    }
  }

  /** The log is copied at every rest, as a killed process would leave it, and must replay whole. */
  @Test
  void aCrashAtAnyStepLeavesALogThatRollsForwardAndPurges() throws Exception {
    AtomicInteger steps = new AtomicInteger();
    try (TestNode node = new TestNode(dir, StoreKind.BLOB)) {
      node.serve(NO_TRIMMING);
      node.write("ann", "large", stage(node, "ann", LARGE));
      interleave(node, 0, 14);
      node.erased.add("ann");
      node.purge(() -> Io.run(() -> copyLog(node, steps)));
    }
    assertThat(steps.get()).isGreaterThan(28);
    for (int step = 0; step < steps.get(); step++) {
      try (TestNode node = new TestNode(dir.resolve("crash-" + step), StoreKind.APPEND_LOG)) {
        node.erased.add("ann");
        node.serve(NO_TRIMMING);
        assertThat(node.keysOf("bob")).as("step %s", step).isEqualTo(keys(0, 14));
        assertThat(node.store().status().durableOffset()).isEqualTo(29);
        node.purge(Throttle.NONE);
        assertThat(residue(node)).as("step %s", step).isEmpty();
      }
    }
  }

  @Test
  void sideFilesLeftByACrashAfterTheRewriteGoNextTime() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.BLOB)) {
      node.serve(NO_TRIMMING);
      node.write("ann", "large", stage(node, "ann", LARGE));
      ByteString bobs = ByteString.copyFrom(new byte[LARGE.size()]);
      node.write("bob", "large", stage(node, "bob", bobs));
      node.erased.add("ann");
      node.purge(Throttle.NONE);
      node.close();
      Files.write(node.layout().writes().resolve("values/1"), LARGE.toByteArray());
      TestNode.delete(node.layout().data());

      node.serve(NO_TRIMMING);
      node.purge(Throttle.NONE);

      assertThat(residue(node)).isEmpty();
      assertThat(node.keysOf("bob")).containsExactly("large");
    }
  }

  @Test
  void writesAndAFollowingReplicaCarryOnThroughPurges() throws Exception {
    try (TestNode primary = new TestNode(dir, StoreKind.BLOB);
        TestNode replica = primary.replica()) {
      primary.serve(NO_TRIMMING);
      replica.serve(NO_TRIMMING);
      AtomicBoolean stop = new AtomicBoolean();
      var written = CompletableFuture.supplyAsync(() -> writeUntil(stop, primary));
      for (int i = 0; i < 6; i++) {
        primary.write("ann" + i, "large", stage(primary, "ann" + i, LARGE));
        primary.write("ann" + i, "small", text(MARKER));
        primary.erased.add("ann" + i);
        primary.purge(Throttle.NONE);
      }
      stop.set(true);

      List<String> expected = keys(0, written.get());
      replica.awaitCaughtUpWith(primary);
      replica.purge(Throttle.NONE);
      assertThat(replica.keysOf("bob")).isEqualTo(expected);
      assertThat(residue(primary)).isEmpty();
      assertThat(residue(replica)).isEmpty();
      assertThat(primary.custody().backups().backups()).as("a reseed takes a backup").isEmpty();
    }
  }

  @Test
  void emptiesAnErasedSubjectsOpenUploadAndSparesOthers() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.BLOB)) {
      node.serve(NO_TRIMMING);
      try (Upload anns = node.store().upload("ann", 1);
          Upload bobs = node.store().upload("bob", 1)) {
        anns.append(LARGE);
        bobs.append(ByteString.copyFrom(new byte[LARGE.size()]));
        node.erased.add("ann");

        node.purge(Throttle.NONE);
        anns.append(LARGE);

        assertThat(residue(node)).isEmpty();
        assertThat(node.write("ann", "k", anns.finish())).isEqualTo(TestNode.REFUSED);
        Value kept = bobs.finish();
        assertThat(kept.size()).isEqualTo(LARGE.size());
        assertThat(node.write("bob", "k", kept)).isEqualTo(TestNode.ACCEPTED);
      }
    }
  }

  @Test
  void leavesErasedBytesOfALostLogOnlyInAFolderThatCertificatesList() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.APPEND_LOG)) {
      node.replicas = List.of();
      node.serve(NO_TRIMMING);
      interleave(node, 0, 5);
      node.close();
      Files.delete(node.layout().writes().resolve("history.json"));
      node.erased.add("ann");
      node.start(NO_TRIMMING);
      node.awaitLoss();
      assertThatThrownBy(() -> node.purgeSwept(Throttle.NONE)).isInstanceOf(IOException.class);

      Path remains = Path.of(node.store().acceptLoss(RepairOptions.NONE).get().setAside());
      node.awaitServing();
      node.purge(Throttle.NONE);

      assertThat(node.custody().backups().backups())
          .filteredOn(listed -> remains.endsWith(listed.id()))
          .singleElement()
          .matches(listed -> listed.purged().isEmpty());
      TestNode.delete(remains);

      assertThat(residue(node)).isEmpty();
      assertThat(node.keysOf("bob")).isEqualTo(keys(0, 5));
    }
  }

  @Test
  void closingTheNodeStopsAPurge() throws Exception {
    TestNode node = new TestNode(dir, StoreKind.BLOB);
    CompletableFuture<Void> purge;
    try (node) {
      node.serve(NO_TRIMMING);
      // A sealed upload that never reaches the gate keeps the purge waiting.
      stage(node, "bob", LARGE);
      CompletableFuture<Void> waiting = new CompletableFuture<>();
      purge =
          CompletableFuture.runAsync(
              () -> Io.run(() -> node.purgeSwept(() -> waiting.complete(null))));
      waiting.get();
    }
    assertThatThrownBy(purge::join).hasRootCauseInstanceOf(CancellationException.class);
  }

  /** Writes one marked row of ann's after each of bob's. */
  static void interleave(TestNode node, int from, int to) throws Exception {
    for (int i = from; i < to; i++) {
      node.put("bob", i, i + 1);
      node.write("ann", "k" + i, text(MARKER));
    }
  }

  private static int writeUntil(AtomicBoolean stop, TestNode node) {
    int count = 0;
    try {
      for (; !stop.get() && count < 900; count++) {
        node.put("bob", count, count + 1);
      }
      return count;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private void copyLog(TestNode node, AtomicInteger steps) throws IOException {
    Path log =
        Files.createDirectories(dir.resolve("crash-" + steps.getAndIncrement() + "/main-0/log"));
    TestNode.copy(node.layout().writes(), log.resolve("writes"));
  }

  private static Value stage(TestNode node, String subject, ByteString value) throws IOException {
    try (Upload upload = node.store().upload(subject, 1)) {
      upload.append(value);
      return upload.finish();
    }
  }

  private static Positions purged(TestNode node) throws IOException {
    return node.custody().purger().purged();
  }

  private static List<String> residue(TestNode node) throws IOException {
    List<String> found = Residue.find(node.layout().data(), MARKER, Residue.Decoder.NONE);
    found.addAll(Residue.find(node.layout().log(), MARKER, Residue.Decoder.NONE));
    return found;
  }
}
