package dev.cenotaph.core;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Loops that take their threads from the process's pool. */
class BorrowedThreadTest {
  @Test
  void aThousandLoopsThatWorkInTurnShareAFewThreads() throws Exception {
    Set<Thread> used = ConcurrentHashMap.newKeySet();
    List<ThreadLoop> loops = loops(1000);
    for (ThreadLoop loop : loops) {
      loop.schedule(Duration.ofMinutes(1), () -> {});
      CompletableFuture.runAsync(() -> used.add(Thread.currentThread()), loop).get(30, SECONDS);
    }
    loops.forEach(ThreadLoop::close);

    assertThat(used).hasSizeLessThan(200);
  }

  @Test
  void eachLoopKeepsItsOrderWhileItsThreadChanges() {
    List<ThreadLoop> loops = loops(100);
    List<List<Integer>> seen = Stream.<List<Integer>>generate(ArrayList::new).limit(100).toList();
    List<Integer> numbers = IntStream.range(0, 200).boxed().toList();
    for (int number : numbers) {
      for (int i = 0; i < loops.size(); i++) {
        ThreadLoop loop = loops.get(i);
        List<Integer> own = seen.get(i);
        loop.execute(
            () -> {
              loop.checkOnLoop();
              own.add(number);
            });
      }
    }
    loops.forEach(ThreadLoop::close);

    assertThat(seen).containsOnly(numbers);
  }

  @Test
  void loopsThatHangHoldUpNoOtherAndNoTimer() throws Exception {
    CompletableFuture<Void> mended = new CompletableFuture<>();
    List<ThreadLoop> hung = loops(100);
    hung.forEach(loop -> loop.schedule(Duration.ZERO, mended::join));
    try (ThreadLoop other = new ThreadLoop("other")) {
      CompletableFuture<String> ran = new CompletableFuture<>();
      other.schedule(Duration.ofMillis(1), () -> ran.complete(Thread.currentThread().getName()));

      assertThat(ran.get(30, SECONDS)).isEqualTo("other");
      assertThatThrownBy(other::checkOnLoop).isInstanceOf(IllegalStateException.class);
    } finally {
      mended.complete(null);
      hung.forEach(ThreadLoop::close);
    }
  }

  private static List<ThreadLoop> loops(int count) {
    return Stream.generate(() -> new ThreadLoop("test")).limit(count).toList();
  }
}
