package dev.cenotaph.hub.s3;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Runs the calls of one batch at once, since S3 takes one subject at a time. */
record SideBySide(ExecutorService threads) {
  private static final long PATIENCE_S = 10;

  interface Task<T> extends Callable<T> {
    @Override
    T call() throws StoreFailure;
  }

  interface Step<A, R> {
    R apply(A item) throws StoreFailure;
  }

  <A, R> List<R> map(List<A> items, Step<A, R> step) throws StoreFailure {
    return run(items.stream().<Task<R>>map(item -> () -> step.apply(item)).toList());
  }

  /** It waits for every task. If any may still run, so says the failure. */
  <T> List<T> run(List<Task<T>> tasks) throws StoreFailure {
    List<T> results = new ArrayList<>();
    StoreFailure worst = null;
    try {
      for (Future<T> task : threads.invokeAll(tasks, PATIENCE_S, TimeUnit.SECONDS)) {
        try {
          results.add(task.get());
        } catch (ExecutionException e) {
          Throwable cause = requireNonNull(e.getCause());
          Throwables.throwIfUnchecked(cause);
          worst = worst != null && worst.mayStillRun() ? worst : (StoreFailure) cause;
        }
      }
    } catch (CancellationException e) {
      throw new StoreFailure(
          "the bucket did not finish within " + PATIENCE_S + " s", /* timedOut= */ true);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw StoreFailure.unanswered("the hub is stopping");
    }
    if (worst != null) {
      throw worst;
    }
    return results;
  }
}
