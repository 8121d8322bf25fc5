package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.until;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.levels.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeValueTest {
  private static final int PIECE_BYTES = 300_000;

  @TempDir Path dir;
  private final ByteString large = random(10 * PIECE_BYTES);

  @Test
  void reachesAReplicaAndSurvivesAnEmptyDataFolder() throws Exception {
    try (TestNode primary = new TestNode(dir, StoreKind.BLOB);
        TestNode replica = primary.replica()) {
      primary.serve(NO_TRIMMING);
      Value staged = stage(primary);
      assertThat(staged).isInstanceOf(Value.InFile.class);
      assertThat(primary.write("ann", "scan", staged)).isEqualTo(TestNode.ACCEPTED);
      replica.serve(NO_TRIMMING);
      until(() -> MoreFiles.listFiles(replica.layout().log().resolve("received")).isEmpty());
      assertThat(holdsIt(replica)).isTrue();

      primary.close();
      TestNode.delete(primary.layout().data());
      primary.serve(NO_TRIMMING);
      assertThat(holdsIt(primary)).isTrue();

      primary.close();
      TestNode.delete(primary.layout().data());
      Files.write(primary.layout().writes().resolve("values/1"), new byte[large.size()]);
      primary.start(NO_TRIMMING);
      assertThat(primary.awaitLoss()).contains("missing or damaged");
    }
  }

  @Test
  void anOnlyCopysLogHasBlocksOfItsOwn() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.BLOB)) {
      node.serve(NO_TRIMMING);
      assertThat(node.write("ann", "scan", stage(node))).isEqualTo(TestNode.ACCEPTED);

      assertThat(holdsIt(node)).isTrue();
      assertThat(namesOfValuesInLog(node)).containsExactly(1);
    }
  }

  @Test
  void eachOfThreeCopiesWritesItOnce() throws Exception {
    try (var copies = new ThreeCopies(dir, StoreKind.BLOB, NO_TRIMMING)) {
      TestNode first = copies.primary();
      assertThat(first.write("ann", "scan", stage(first))).isEqualTo(TestNode.ACCEPTED);

      for (TestNode node : copies.nodes) {
        until(() -> namesOfValuesInLog(node).equals(List.of(2)));
      }
      assertThat(holdsIt(first)).isTrue();
    }
  }

  @Test
  void aFollowerHasItBeforeItsFrameAndIsNotSentItAgain() throws Exception {
    try (var copies = new ThreeCopies(dir, StoreKind.BLOB, NO_TRIMMING)) {
      TestNode primary = copies.primary();
      TestNode follower = onlyFollower(copies);

      // A primary does not wait long for a follower, so a slow machine may need another upload.
      until(
          () -> {
            Value staged = stage(primary);
            // A link keeps another file from being given this one's number.
            Path ahead = Files.createTempDirectory(dir, "ahead").resolve("value");
            for (Path file : MoreFiles.listFiles(follower.layout().staging())) {
              Files.deleteIfExists(ahead);
              Files.createLink(ahead, file);
            }
            assertThat(primary.write("ann", "scan", staged)).isEqualTo(TestNode.ACCEPTED);

            assertThat(valueInLog(follower)).hasBinaryContent(large.toByteArray());
            return Files.exists(ahead) && Files.isSameFile(valueInLog(follower), ahead);
          });
    }
  }

  @Test
  void aFollowerThatHasLostItMeanwhileIsSentItWithItsFrame() throws Exception {
    try (var copies = new ThreeCopies(dir, StoreKind.BLOB, NO_TRIMMING)) {
      TestNode primary = copies.primary();
      TestNode follower = onlyFollower(copies);
      Value staged = stage(primary);

      follower.erased.add("ann");
      follower.purge(Throttle.NONE);
      follower.erased.clear();

      assertThat(primary.write("ann", "scan", staged)).isEqualTo(TestNode.ACCEPTED);
      assertThat(valueInLog(follower)).hasBinaryContent(large.toByteArray());
    }
  }

  @Test
  void belowLevel6ItTravelsOnlyWithItsFrame() throws Exception {
    try (var copies = new ThreeCopies(dir, StoreKind.BLOB, NO_TRIMMING)) {
      TestNode primary = copies.primary();
      TestNode follower = onlyFollower(copies);
      primary.level = Levels.OF_0_6 - 1;

      Value staged = stage(primary);

      assertThat(follower.layout().staging()).isEmptyDirectory();
      assertThat(primary.write("ann", "scan", staged)).isEqualTo(TestNode.ACCEPTED);
      assertThat(valueInLog(follower)).hasBinaryContent(large.toByteArray());
    }
  }

  private static TestNode onlyFollower(ThreeCopies copies) throws Exception {
    List<TestNode> followers = copies.followers();
    followers.get(1).close();
    copies.awaitInSync(2);
    return followers.get(0);
  }

  private static Path valueInLog(TestNode node) throws IOException {
    return Collections.max(
        MoreFiles.listFiles(node.layout().writes().resolve("values")),
        Comparator.comparingLong(file -> Long.parseLong(MoreFiles.getNameWithoutExtension(file))));
  }

  private static List<Object> namesOfValuesInLog(TestNode node) throws IOException {
    return LiveFiles.inOnePass(
        () -> {
          List<Object> links = new ArrayList<>();
          for (Path file : MoreFiles.listFiles(node.layout().writes().resolve("values"))) {
            links.add(Files.getAttribute(file, "unix:nlink"));
          }
          return links;
        });
  }

  @Test
  void leavesNothingWhenRefusedOrAbandoned() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.BLOB)) {
      node.serve(NO_TRIMMING);
      node.erased.add("bob");
      assertThat(node.write("bob", "scan", stage(node))).isEqualTo(TestNode.REFUSED);
      assertThat(node.write("ann", "a key", stage(node)).name()).isEqualTo("INVALID");
      try (Upload abandoned = node.store().upload("ann", 1)) {
        abandoned.append(large);
      }
      until(() -> MoreFiles.listFiles(node.layout().staging()).isEmpty());
      assertThat(node.layout().writes().resolve("values")).isEmptyDirectory();
      assertThat(node.store().status().durableOffset()).isZero();
    }
  }

  @Test
  void isTurnedAwayOutsideABlobStore() throws Exception {
    try (TestNode node = new TestNode(dir, StoreKind.KEY_VALUE)) {
      node.serve(NO_TRIMMING);
      assertThat(node.write("ann", "k", new Value.InMemory(large)).name()).isEqualTo("TOO_LARGE");
      try (Upload upload = node.store().upload("ann", 1)) {
        assertThat(upload.append(large.substring(0, Limits.VALUE_BYTES))).isTrue();
        assertThat(upload.append(large.substring(0, 1))).isFalse();
        assertThat(node.write("ann", "k", upload.finish())).isEqualTo(TestNode.ACCEPTED);
      }
    }
  }

  private Value stage(TestNode node) throws IOException {
    try (Upload upload = node.store().upload("ann", 1)) {
      for (int at = 0; at < large.size(); at += PIECE_BYTES) {
        assertThat(upload.append(large.substring(at, at + PIECE_BYTES))).isTrue();
      }
      return upload.finish();
    }
  }

  private boolean holdsIt(TestNode node) throws Exception {
    return node.store()
        .read(
            (engine, filter, budget) ->
                engine.get("ann", "scan", filter).orElseThrow().value().load(),
            () -> true)
        .get()
        .equals(large);
  }

  private static ByteString random(int size) {
    byte[] bytes = new byte[size];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
