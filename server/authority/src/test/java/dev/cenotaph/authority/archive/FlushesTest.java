package dev.cenotaph.authority.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FlushesTest {
  private final Queue<Runnable> thread = new ArrayDeque<>();
  private final List<CompletableFuture<?>> madeWhileShipping = new ArrayList<>();
  private Flushes flushes;

  @Test
  void aChangeWaitsForAShipmentThatBeganAfterIt() {
    flushes =
        new Flushes(
            thread::add, () -> madeWhileShipping.add(flushes.request()), Duration.ofHours(1));
    List<CompletableFuture<?>> first = List.of(flushes.request(), flushes.request());
    assertThat(first).noneMatch(CompletableFuture::isDone);

    thread.remove().run();
    assertThat(first).allMatch(CompletableFuture::isDone);
    assertThat(madeWhileShipping.get(0)).isNotDone();

    thread.remove().run();
    assertThat(madeWhileShipping.get(0)).isDone();
  }

  @Test
  void aHungArchiveDelaysChangesOnlyOnce() {
    flushes = new Flushes(thread::add, () -> {}, Duration.ofMillis(50));
    flushes.request().join();

    assertThat(flushes.request()).isDone();
    assertThat(thread).hasSize(1);
  }
}
