package dev.cenotaph.authority.service;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A revision that only rises, and those who wait for it. Any thread may read the value, and only
 * its loop may do more.
 */
final class Watermark {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Loop loop;
  private final String whenLate;
  private final NavigableMap<Long, CompletableFuture<Long>> awaited = new TreeMap<>();
  private volatile long value = -1;

  Watermark(Loop loop, String whenLate) {
    this.loop = loop;
    this.whenLate = whenLate;
  }

  /** -1 until the first advance. */
  long value() {
    return value;
  }

  /** Gives the value once it has reached the revision. All who wait for one share a deadline. */
  CompletableFuture<Long> await(long revision) {
    loop.checkOnLoop();
    if (revision <= value) {
      return CompletableFuture.completedFuture(value);
    }
    return awaited.computeIfAbsent(
        revision,
        absent -> {
          loop.schedule(PATIENCE, () -> giveUp(revision));
          return new CompletableFuture<>();
        });
  }

  @Nullable Long lowestAwaitedAbove(long revision) {
    return awaited.higherKey(revision);
  }

  void advance(long revision) {
    loop.checkOnLoop();
    value = Math.max(value, revision);
    while (!awaited.isEmpty() && awaited.firstKey() <= value) {
      awaited.pollFirstEntry().getValue().complete(value);
    }
  }

  private void giveUp(long revision) {
    CompletableFuture<Long> late = awaited.remove(revision);
    if (late != null) {
      late.completeExceptionally(new UnavailableException(whenLate));
    }
  }
}
