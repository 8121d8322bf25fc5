package dev.cenotaph.core;

import static dev.cenotaph.core.FenceLogTest.fence;
import static dev.cenotaph.core.FenceLogTest.id;
import static dev.cenotaph.core.FenceSegment.CAPACITY;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashCacheTest {
  private static final int COUNT = CAPACITY + 10;
  private static final int[] STOPS = {1, 63, 64, 65, CAPACITY - 1, CAPACITY, COUNT};

  @TempDir Path folder;
  private Path cache;
  private List<LogHead> heads;

  @BeforeEach
  void fillASegment() {
    cache = folder.resolve("fences-0.seal");
    heads = fill(folder, 0);
  }

  @Test
  void aCacheThatFitsIsUsedAndLeftAlone() throws IOException {
    Path link = Files.createLink(folder.resolve("link"), cache);
    assertWhole();
    assertThat(Files.isSameFile(link, cache)).isTrue();
  }

  @Test
  void aMissingTornOrChangedCacheIsMadeAgain() throws IOException {
    byte[] good = Files.readAllBytes(cache);
    Files.delete(cache);
    assertWhole();
    assertThat(cache).hasBinaryContent(good);
    for (byte[] bad :
        List.of(
            Arrays.copyOf(good, 100),
            new byte[good.length],
            flipped(good, "cenotaph fence seal ".length()),
            flipped(good, 30),
            flipped(good, good.length - 5))) {
      Files.write(cache, bad);
      assertWhole();
      assertThat(cache).hasBinaryContent(good);
    }
  }

  @Test
  void anotherLogsCacheIsReplacedWithoutChangingASnapshotThatSharesIt() throws IOException {
    Path other = folder.resolve("other");
    fill(other, COUNT);
    Files.copy(other.resolve("fences-0.seal"), cache, REPLACE_EXISTING);
    Path link = Files.createLink(folder.resolve("link"), cache);
    assertWhole();
    assertThat(link).hasSameBinaryContentAs(other.resolve("fences-0.seal"));
  }

  @Test
  void aCacheDoesNotHideDamageToItsSegment() throws IOException {
    Path segment = folder.resolve("fences-0");
    byte[] good = Files.readAllBytes(segment);
    Files.write(segment, flipped(good, good.length - 10));
    try (FenceLog log = open(folder)) {
      assertThat(log.head()).isEqualTo(heads.get(4));
      assertThat(folder.resolve("fences-1")).doesNotExist();
      log.append(fences(CAPACITY - 1, COUNT));
    }
    aCacheThatFitsIsUsedAndLeftAlone();
  }

  /** A start takes a cache as proof that its segment was synced. */
  @Test
  void aStoreNodeCachesAFullSegmentOnlyAtItsNextSync() {
    Path copy = folder.resolve("copy");
    try (FenceLog log = open(copy)) {
      assertThat(log.appendIfItGives(fences(0, COUNT), heads.get(STOPS.length - 1))).isTrue();
      assertThat(copy.resolve("fences-0.seal")).doesNotExist();
      log.sync();
      assertThat(copy.resolve("fences-0.seal")).hasSameBinaryContentAs(cache);
    }
  }

  private void assertWhole() {
    try (FenceLog log = open(folder)) {
      assertThat(IntStream.of(STOPS).mapToObj(log::headAt)).isEqualTo(heads);
      assertThat(log.read(1, COUNT)).isEqualTo(fences(0, COUNT));
      for (int i = 0; i < 2 * COUNT; i += 97) {
        assertThat(log.generation(subject(i))).isEqualTo(i < COUNT ? 2 : 1);
      }
    }
  }

  /** Returns the head as it was at each stop. */
  private static List<LogHead> fill(Path folder, int firstId) {
    List<LogHead> heads = new ArrayList<>();
    try (FenceLog log = open(folder)) {
      for (int stop : STOPS) {
        log.append(fences(firstId + (int) log.position(), firstId + stop));
        heads.add(log.head());
      }
    }
    return heads;
  }

  private static FenceLog open(Path folder) {
    return new FenceLog(new FolderDisk(folder), "cluster");
  }

  private static List<Fence> fences(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> fence(subject(i), 2)).toList();
  }

  private static String subject(int i) {
    return i % 3 == 1 ? "cus-" + i : id(i);
  }

  private static byte[] flipped(byte[] bytes, int at) {
    byte[] copy = bytes.clone();
    copy[at] ^= 1;
    return copy;
  }
}
