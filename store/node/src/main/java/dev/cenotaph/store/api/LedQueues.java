package dev.cenotaph.store.api;

import com.google.common.collect.Comparators;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.store.MisdirectedException;
import dev.cenotaph.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The shards of a queue that a node leads, as one queue for callers that name no shard. */
final class LedQueues {
  /** How long a taker waits at one shard before it moves to the next. */
  private static final Duration TURN = Duration.ofMillis(100);

  private final Router router;

  /** Each call begins at the next shard, so that a busy one starves no other. */
  private final AtomicInteger calls = new AtomicInteger();

  LedQueues(Router router) {
    this.router = router;
  }

  /** As {@link Store#take}. The jobs all come from one shard. */
  CompletableFuture<List<StoredRow>> take(
      int max, Duration visibility, Duration wait, BooleanSupplier hasRoom) {
    var taker = new Taker(max, visibility, wait, hasRoom);
    taker.next();
    return taker.jobs;
  }

  /** A job's id fits only the shard that gave it out. Completes with whether one of these did. */
  CompletableFuture<Boolean> ack(long id, Acker caller) {
    CompletableFuture<Boolean> known = CompletableFuture.completedFuture(false);
    for (Store copy : router.led()) {
      known =
          known.thenCompose(
              already ->
                  already
                      ? CompletableFuture.completedFuture(true)
                      : caller.ack(copy, NamedShard.NONE, List.of(id)).thenApply(List::isEmpty));
    }
    return known;
  }

  private final class Taker {
    final CompletableFuture<List<StoredRow>> jobs = new CompletableFuture<>();
    private final int max;
    private final Duration visibility;
    private final long untilNanos;
    private final BooleanSupplier hasRoom;
    private final int first = calls.getAndIncrement();
    private volatile boolean roomless;
    private int turns;

    Taker(int max, Duration visibility, Duration wait, BooleanSupplier hasRoom) {
      this.max = max;
      this.visibility = visibility;
      this.hasRoom = hasRoom;
      untilNanos = System.nanoTime() + wait.toNanos();
    }

    /** The first round waits nowhere, and is made however short the caller's wait is. */
    void next() {
      List<Store> led = router.led();
      Duration left = Duration.ofNanos(untilNanos - System.nanoTime());
      boolean firstRound = turns < led.size();
      if (led.isEmpty()) {
        jobs.completeExceptionally(leadsNone());
      } else if (roomless || jobs.isDone() || (!firstRound && left.isNegative())) {
        jobs.complete(List.of());
      } else {
        led.get(Math.floorMod(first + turns++, led.size()))
            .take(
                max,
                visibility,
                firstRound ? Duration.ZERO : Comparators.min(TURN, left),
                this::mayTake)
            .whenComplete(this::taken);
      }
    }

    private boolean mayTake() {
      roomless = jobs.isDone() || !hasRoom.getAsBoolean();
      return !roomless;
    }

    private void taken(List<StoredRow> taken, @Nullable Throwable failure) {
      if (failure != null) {
        jobs.completeExceptionally(new CompletionException(Failure.unwrap(failure)));
      } else if (taken.isEmpty()) {
        next();
      } else {
        jobs.complete(taken);
      }
    }

    private MisdirectedException leadsNone() {
      return MisdirectedException.notPrimary(
          "This node leads none of the queue's shards",
          router
              .node()
              .primaryOf(
                  router.node().copies().stream().mapToInt(Store::shard).findFirst().orElse(0)));
    }
  }
}
