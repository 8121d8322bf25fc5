package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/**
 * How {@link Workers} run.
 *
 * @param concurrency jobs in progress at once, shared evenly among the queue's shards; each shard
 *     gets at least one
 * @param visibility how long a job may take before the queue hands it out again. A job whose
 *     handler has run for that long no longer counts as in progress.
 * @param executor where handlers start
 */
public record WorkerOptions(
    int concurrency, Duration visibility, Executor executor, WorkerListener listener) {
  public WorkerOptions {
    checkArgument(concurrency > 0, "The concurrency must be positive");
    checkArgument(visibility.toMillis() > 0, "The visibility must be at least 1 ms");
  }

  /** Jobs stay hidden for a minute, and run on the common pool, so handlers must not block. */
  public static WorkerOptions of(int concurrency) {
    return new WorkerOptions(
        concurrency, Duration.ofMinutes(1), ForkJoinPool.commonPool(), new WorkerListener() {});
  }
}
