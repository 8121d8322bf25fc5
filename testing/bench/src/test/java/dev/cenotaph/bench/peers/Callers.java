package dev.cenotaph.bench.peers;

import static com.google.common.base.Verify.verify;

import dev.cenotaph.bench.measure.Latencies;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A closed loop: each caller sends its next batch from the callback that ends its last. */
final class Callers {
  /** What was answered in one stretch of time. */
  record Tally(Latencies batches, LongAdder accepted, LongAdder turnedAway) {
    Tally() {
      this(new Latencies(), new LongAdder(), new LongAdder());
    }
  }

  private final Work work;
  private final int batchWrites;
  private final CountDownLatch running;
  private final Executor afterBackoff = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
  private volatile Tally tally = new Tally();
  private volatile boolean stopping;
  private volatile @Nullable String wrongAnswer;

  Callers(Work work, int count, int batchWrites) {
    this.work = work;
    this.batchWrites = batchWrites;
    running = new CountDownLatch(count);
  }

  /** The callers take the clients in turn. */
  void start(List<StoreClient> clients) {
    for (int caller = (int) running.getCount() - 1; caller >= 0; caller--) {
      new Batch(clients.get(caller % clients.size())).start();
    }
  }

  /** Ends the tally in progress, and returns the one that takes its place. */
  Tally newTally() {
    Tally fresh = new Tally();
    tally = fresh;
    return fresh;
  }

  /** Waits for every answer, and throws if any was wrong. */
  void stop() throws InterruptedException {
    stopping = true;
    running.await();
    verify(wrongAnswer == null, "Wrong answer: %s", wrongAnswer);
  }

  private final class Batch {
    private final StoreClient store;
    private final long startedNanos = System.nanoTime();
    private final AtomicInteger unanswered = new AtomicInteger(batchWrites);

    Batch(StoreClient store) {
      this.store = store;
    }

    void start() {
      if (stopping) {
        running.countDown();
        return;
      }
      for (int i = 0; i < batchWrites; i++) {
        send(work.next());
      }
    }

    private void send(Write write) {
      store.tryWrite(write, outcome -> answered(write, outcome));
    }

    private void answered(Write write, Outcome outcome) {
      if (outcome instanceof Outcome.Overloaded) {
        tally.turnedAway.increment();
        afterBackoff.execute(() -> send(write));
        return;
      }
      if (!work.right(write, outcome)) {
        wrongAnswer = write + " ended as " + outcome;
        stopping = true;
      } else if (outcome instanceof Outcome.Accepted) {
        tally.accepted.increment();
      }
      if (unanswered.decrementAndGet() == 0) {
        tally.batches.add((System.nanoTime() - startedNanos) / 1000);
        new Batch(store).start();
      }
    }
  }
}
