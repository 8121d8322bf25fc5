package dev.cenotaph.iceberg;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.util.Collection;
import java.util.Iterator;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs work on files on all of the hub's cores, and gives the results to the calling thread. */
final class Workers implements AutoCloseable {
  interface Work<T, R> {
    R on(T item) throws IOException, InterruptedException;
  }

  interface Taker<T, R> {
    void take(T item, R result) throws IOException, InterruptedException;
  }

  private record Done<T, R>(T item, R result) {}

  /** A node's JVM is told of only a few cores, to keep its own pools small. */
  static final int CORES =
      Integer.getInteger("cenotaph.cores", Runtime.getRuntime().availableProcessors());

  private final int threads;
  private final ExecutorService pool;

  Workers(int threads) {
    this.threads = threads;
    pool =
        Executors.newFixedThreadPool(
            threads, new ThreadFactoryBuilder().setNameFormat("lake-%d").setDaemon(true).build());
  }

  /** The first failure ends it, once the work that has begun is over. */
  <T, R> void each(Collection<? extends T> items, Work<T, R> work, Taker<T, R> taker)
      throws IOException, InterruptedException {
    CompletionService<Done<T, R>> results = new ExecutorCompletionService<>(pool);
    AtomicBoolean ended = new AtomicBoolean();
    Iterator<? extends T> waiting = items.iterator();
    int running = 0;
    try {
      while (waiting.hasNext() || running > 0) {
        // Those that wait in the pool keep it busy while the caller commits.
        for (; waiting.hasNext() && running < 4 * threads; running++) {
          T item = waiting.next();
          results.submit(
              () -> {
                if (ended.get()) {
                  throw new CancellationException();
                }
                return new Done<>(item, work.on(item));
              });
        }
        Future<Done<T, R>> next = results.take();
        running--;
        taker.take(next.get().item, next.get().result);
      }
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    } finally {
      // An interrupt would close the fence log's files under the whole hub.
      ended.set(true);
      for (; running > 0; running--) {
        results.take();
      }
    }
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
