package dev.cenotaph.store.data;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.GateClosedException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The threads that read one copy's engine, so shared that no large subject holds up the others.
 *
 * <p>Every read first gets one step of a {@link WorkBudget} on the shared threads, which is enough
 * for nearly all. One that needs more starts again as a <em>long read</em>, on a thread of its own.
 * Long reads take turns, a step at a time, and each ends as soon as its caller has gone.
 */
final class Readers implements AutoCloseable {
  static final int MOST_LONG_READS = 64;
  private static final int SHARED = Math.min(8, 2 * Runtime.getRuntime().availableProcessors());

  /** Asking after a caller can take a system call, so only a read that has waited does so. */
  private static final long LONG_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  /** It may be run twice, and the first run may be cut short by the budget. */
  interface Read<T> {
    T run(WorkBudget budget) throws IOException;
  }

  /** This kind of pool wakes the thread that ran last, whose caches are the warmest. */
  private final ExecutorService shared = new ForkJoinPool(SHARED, Readers::reader, null, true);

  private final ExecutorService own =
      new ThreadPoolExecutor(
          0,
          MOST_LONG_READS,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("long-read").build());

  private final Semaphore turns = new Semaphore(SHARED / 2, true);
  private volatile boolean closed;

  /** {@code wanted} says whether the caller still waits. It must not block. */
  <T> CompletableFuture<T> submit(Read<T> read, BooleanSupplier wanted) {
    try {
      return onSharedThread(read, wanted);
    } catch (RejectedExecutionException stopped) {
      return CompletableFuture.failedFuture(closing());
    }
  }

  private <T> CompletableFuture<T> onSharedThread(Read<T> read, BooleanSupplier wanted) {
    long submittedAt = System.nanoTime();
    return CompletableFuture.supplyAsync(
            () -> {
              if (System.nanoTime() - submittedAt > LONG_WAIT_NANOS) {
                require(wanted);
              }
              try {
                return CompletableFuture.completedFuture(
                    Io.call(() -> read.run(WorkBudget.oneStep())));
              } catch (WorkBudget.Overrun tooLong) {
                return asLongRead(read, wanted);
              }
            },
            shared)
        .thenCompose(result -> result);
  }

  /** Ends the long reads at their next step, and waits for every read. */
  @Override
  public void close() {
    closed = true;
    shared.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(shared);
    own.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(own);
  }

  static GateClosedException closing() {
    return new GateClosedException(
        GateClosedException.Kind.QUARANTINED, "The node is closing its data");
  }

  private <T> CompletableFuture<T> asLongRead(Read<T> read, BooleanSupplier wanted) {
    try {
      return CompletableFuture.supplyAsync(() -> inTurns(read, wanted), own);
    } catch (RejectedExecutionException full) {
      throw new GateClosedException(
          GateClosedException.Kind.OVERLOADED, "The node has too many long reads under way");
    }
  }

  private <T> T inTurns(Read<T> read, BooleanSupplier wanted) {
    Runnable nextTurn =
        () -> {
          turns.release();
          turns.acquireUninterruptibly();
          require(wanted);
        };
    turns.acquireUninterruptibly();
    try {
      require(wanted);
      return Io.call(() -> read.run(WorkBudget.inSteps(nextTurn)));
    } finally {
      turns.release();
    }
  }

  private void require(BooleanSupplier wanted) {
    if (closed) {
      throw closing();
    }
    if (!wanted.getAsBoolean()) {
      throw new GateClosedException(
          GateClosedException.Kind.OVERLOADED, "The caller left before its read had ended");
    }
  }

  private static ForkJoinWorkerThread reader(ForkJoinPool pool) {
    ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("read");
    return thread;
  }
}
