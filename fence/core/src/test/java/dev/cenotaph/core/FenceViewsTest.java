package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.v1.Fence;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The views through which a node's copies share one fence log. */
class FenceViewsTest {
  @TempDir Path folder;
  private FenceLog original;
  private FenceLog node;

  @BeforeEach
  void open() {
    original = new FenceLog(new FolderDisk(folder.resolve("original")), "test");
    node = new FenceLog(new FolderDisk(folder.resolve("node")), "test");
  }

  @AfterEach
  void close() {
    original.close();
    node.close();
  }

  @Test
  void aViewSeesNothingOfAnothersFencesUntilItCatchesUp() {
    FenceLog ahead = view();
    FenceLog behind = view();
    original.append(List.of(fence("ann", 2), fence("bo", 2), fence("ann", 3)));
    fetch(behind, 1);
    fetch(ahead, 3);

    assertThat(behind.generation("ann")).isEqualTo(2);
    assertThat(behind.generation(new byte[] {'b', 'o'}, 0, 2)).isEqualTo(1);
    assertThat(behind.history("ann")).containsExactly(1);
    assertThat(behind.latest("bo")).isZero();
    assertThat(behind.surelyStands("ann", 1)).isTrue();

    assertThat(behind.catchUp()).containsExactly(fence("bo", 2), fence("ann", 3));
    assertThat(behind.head()).isEqualTo(original.head());
    assertThat(behind.generation("ann")).isEqualTo(3);
  }

  @Test
  void aViewTakesNoHeadOfAnotherHistory() {
    FenceLog late = view();
    original.append(List.of(fence("ann", 2), fence("bo", 2)));
    fetch(view(), 2);

    try (FenceLog forked = new FenceLog(new FolderDisk(folder.resolve("forked")), "test")) {
      forked.append(List.of(fence("cy", 2), fence("bo", 2), fence("di", 2)));
      for (int end = 1; end <= 3; end++) {
        assertThat(late.appendIfItGives(forked.read(1, end), forked.headAt(end))).isFalse();
      }
    }
    assertThat(late.position()).isZero();
    assertThat(view().head()).isEqualTo(original.head());
  }

  @Test
  void viewsThatFetchOverlappingStretchesAtOnceEndWithTheOriginal() {
    List<Fence> all = IntStream.range(0, 20_000).mapToObj(n -> fence("s" + n, 2)).toList();
    original.append(all);
    FenceLog idle = view();

    List<FenceLog> views = IntStream.range(0, 4).mapToObj(n -> view()).toList();
    IntStream.range(0, views.size())
        .parallel()
        .forEach(
            n -> {
              FenceLog view = views.get(n);
              while (view.position() < all.size()) {
                fetch(view, Math.min(all.size(), view.position() + 37 + 11L * n));
              }
            });

    assertThat(views).allMatch(view -> view.head().equals(original.head()));
    assertThat(idle.catchUp()).isEqualTo(all);
  }

  private FenceLog view() {
    return node.view(() -> {});
  }

  private void fetch(FenceLog view, long through) {
    List<Fence> fences = original.read(view.position() + 1, through);
    assertThat(view.appendIfItGives(fences, original.headAt(through))).isTrue();
  }

  private static Fence fence(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }
}
