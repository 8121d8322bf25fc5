package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FenceLogTest {
  @TempDir Path folder;

  @Test
  void keepsEveryShapeOfIdExactly() {
    String uuid = "123e4567-e89b-12d3-a456-426614174000";
    List<Fence> fences =
        List.of(
            fence(uuid, 2),
            fence("123E4567-E89B-12D3-A456-426614174000", 2),
            fence("../x", 2),
            fence("~".repeat(128), 2),
            fence(uuid, 3));
    try (FenceLog log = open()) {
      log.append(fences);
    }
    try (FenceLog log = open()) {
      assertThat(log.read(1, 5)).isEqualTo(fences);
      assertThat(log.generation(uuid)).isEqualTo(3);
      assertThat(log.history(uuid)).containsExactly(1, 5);
      assertThat(log.generation("../X")).isEqualTo(1);
      assertThat(log.latest(uuid)).isEqualTo(5);
      assertThat(log.latest("../X")).isZero();
    }
  }

  @Test
  void findsAnIdAmongOtherBytes() {
    byte[] bytes = "joanna".getBytes(StandardCharsets.US_ASCII);
    try (FenceLog log = open()) {
      log.append(List.of(fence("ann", 2)));
      assertThat(log.generation(bytes, 2, 3)).isEqualTo(2);
      assertThat(log.generation(bytes, 2, 4)).isEqualTo(1);
    }
  }

  @Test
  void aFullFilterStillPassesEveryHashThatItWasGiven() {
    var filter = new FenceFilter();
    new SplittableRandom(1).longs(100_000).forEach(filter::add);
    assertThat(new SplittableRandom(2).longs(10_000).filter(filter::mayHold)).hasSizeLessThan(200);
    new SplittableRandom(3).longs(1_100_000).forEach(filter::add);
    assertThat(new SplittableRandom(3).longs(1_100_000).allMatch(filter::mayHold)).isTrue();
  }

  @Test
  void aLookUpOfALongHistoryAllocatesInProportionToIt() {
    int length = 2000;
    try (FenceLog log = open()) {
      log.append(LongStream.range(2, length + 2).mapToObj(next -> fence("ann", next)).toList());
      assertThat(log.history("ann")).hasSize(length).isSorted();
      var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long before = threads.getCurrentThreadAllocatedBytes();

      long latest = log.latest("ann");

      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100L * length);
      assertThat(latest).isEqualTo(length);
    }
  }

  @Test
  void aTombstoneStandsUntilItsOwnSubjectIsReopened() {
    try (FenceLog log = open()) {
      log.append(List.of(fence("ann", 2), fence("bo", 2)));
      assertThat(log.surelyStands("ann", 1)).isTrue();
      log.append(List.of(fence("ann", 3)));
      assertThat(log.surelyStands("ann", 1)).isFalse();
      assertThat(log.surelyStands("bo", 2)).isTrue();
    }
    try (FenceLog log = open()) {
      assertThat(log.surelyStands("ann", 1)).isFalse();
    }
  }

  @Test
  void findsEveryTombstoneAndNoOtherAcrossSegments() {
    int count = FenceSegment.CAPACITY + 1000;
    List<Fence> fences = IntStream.range(0, count).mapToObj(i -> fence(id(i), 2)).toList();
    LogHead early;
    try (FenceLog log = open()) {
      log.append(fences.subList(0, 100));
      early = log.head();
      try (FenceLog other = new FenceLog(new FolderDisk(folder.resolve("other")), "cluster")) {
        other.append(fences);
        assertThat(log.appendIfItGives(fences.subList(101, count), other.head())).isFalse();
        assertThat(log.head()).isEqualTo(early);
        assertThat(log.appendIfItGives(fences.subList(100, count), other.head())).isTrue();
        assertThat(log.head()).isEqualTo(other.head());
      }
    }
    try (FenceLog log = open()) {
      assertThat(log.headAt(100)).isEqualTo(early);
      assertThat(log.read(count - 1500, count)).isEqualTo(fences.subList(count - 1501, count));
      assertThat(IntStream.range(0, 2 * count).filter(i -> log.generation(id(i)) == 2).toArray())
          .isEqualTo(IntStream.range(0, count).toArray());
    }
  }

  @Test
  void readersMissNoTombstoneWhileTheTablesGrowAndLeaveTheHeap() {
    try (FenceLog log = open()) {
      log.append(List.of(fence(id(0), 2)));
      CompletableFuture<?> writer =
          CompletableFuture.runAsync(
              () -> {
                for (int i = 1; i < 800_000; i += 1000) {
                  log.append(IntStream.range(i, i + 1000).mapToObj(n -> fence(id(n), 2)).toList());
                }
              });
      SplittableRandom random = new SplittableRandom(1);
      while (!writer.isDone()) {
        int erased = random.nextInt((int) log.position());
        assertThat(log.generation(id(erased))).isEqualTo(2);
        assertThat(log.generation(id(-1 - erased))).isEqualTo(1);
      }
      writer.join();
    }
  }

  @Test
  void aClosedLogNeverCallsASubjectLive() {
    FenceLog log = open();
    log.append(List.of(fence("ann", 2)));
    log.close();
    assertThatThrownBy(() -> log.generation("ann")).isInstanceOf(UncheckedIOException.class);
    assertThatThrownBy(() -> log.generation("bo")).isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void dropsATornTailAndCarriesOn() throws IOException {
    try (FenceLog log = open()) {
      log.append(List.of(fence("a", 2), fence("b", 2)));
    }
    Path file = folder.resolve("fences-0");
    byte[] whole = Files.readAllBytes(file);
    for (int cut = 1; cut <= 7; cut++) {
      Files.write(file, Arrays.copyOf(Arrays.copyOf(whole, whole.length - cut), whole.length + 9));
      try (FenceLog log = open()) {
        assertThat(log.position()).isEqualTo(1);
        log.append(List.of(fence("b", 2)));
      }
      assertThat(file).hasBinaryContent(whole);
    }
  }

  @Test
  void startsAfreshWhereverTheHeaderIsTorn() throws IOException {
    open().close();
    Path file = folder.resolve("fences-0");
    byte[] header = Files.readAllBytes(file);
    for (int kept = 0; kept < header.length; kept++) {
      Files.write(file, Arrays.copyOf(Arrays.copyOf(header, kept), header.length + 9));
      open().close();
      assertThat(file).hasBinaryContent(header);
    }
  }

  @Test
  void refusesALaterFormat() throws IOException {
    Files.writeString(folder.resolve("fences-0"), "cenotaph fences 2\n" + "x".repeat(99));
    assertThatIllegalStateException().isThrownBy(this::open).withMessageContaining("later release");
  }

  @Test
  void aGenerationNeverGoesBack() {
    try (FenceLog log = open()) {
      log.append(List.of(fence("a", 2), fence("a", 3)));
      assertThatIllegalStateException().isThrownBy(() -> log.append(List.of(fence("a", 2))));
    }
  }

  private FenceLog open() {
    return new FenceLog(new FolderDisk(folder), "cluster");
  }

  static String id(int i) {
    return new UUID(i * 0x9e3779b97f4a7c15L, i).toString();
  }

  static Fence fence(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }

  @Test
  void damageAtAnyByteIsAnErrorWhileOpenAndLeavesATruePrefixAfterwards() throws IOException {
    List<Fence> fences = IntStream.range(0, 70).mapToObj(i -> fence("s" + i, 2)).toList();
    try (FenceLog log = open()) {
      log.append(fences.subList(0, 30));
      log.append(fences.subList(30, 70));
    }
    Path file = folder.resolve("fences-0");
    byte[] whole = Files.readAllBytes(file);
    SplittableRandom random = new SplittableRandom(1);
    for (int at = "cenotaph fences 1\n".length() + 32; at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(8));
      Files.write(file, whole);
      try (FenceLog log = open()) {
        Files.write(file, flipped);
        assertThatThrownBy(() -> fences.forEach(fence -> log.generation(fence.getSubject())))
            .hasMessageContaining("damaged");
      }
      for (byte[] bad : List.of(flipped, Arrays.copyOf(whole, at))) {
        Files.write(file, bad);
        try (FenceLog log = open()) {
          assertThat(log.position()).isLessThan(70);
          assertThat(log.read(1, log.position()))
              .isEqualTo(fences.subList(0, (int) log.position()));
        }
      }
    }
  }
}
