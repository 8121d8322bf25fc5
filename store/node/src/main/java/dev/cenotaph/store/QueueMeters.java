package dev.cenotaph.store;

import com.google.common.base.Suppliers;
import dev.cenotaph.engines.JobQueue;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The depth of one shard of a queue. It is counted only when it is scraped, and only by the
 * primary.
 */
final class QueueMeters {
  private static final long MOST_COUNTED = 1_000_000;
  private static final Duration COUNT_LIFE = Duration.ofSeconds(5);

  /** A scrape that has waited this long shows the count before. */
  private static final long PATIENCE_MS = 200;

  private final NodeCopies node;
  private final int shard;
  private CompletableFuture<Optional<JobQueue.Depth>> counting =
      CompletableFuture.completedFuture(Optional.empty());
  private Optional<JobQueue.Depth> last = Optional.empty();

  private QueueMeters(NodeCopies node, int shard) {
    this.node = node;
    this.shard = shard;
  }

  static void bind(NodeCopies node, int shard, MeterRegistry meters) {
    Supplier<Optional<JobQueue.Depth>> depth =
        Suppliers.memoizeWithExpiration(new QueueMeters(node, shard)::count, COUNT_LIFE);
    Gauge.builder(
            "cenotaph.queue.depth",
            () -> depth.get().map(now -> (double) now.open()).orElse(Double.NaN))
        .description(
            "Jobs that wait or are taken, up to a million. NaN unless this copy is the primary.")
        .tag("shard", Integer.toString(shard))
        .register(meters);
    Gauge.builder(
            "cenotaph.queue.dead.letters",
            () -> depth.get().map(now -> (double) now.dead()).orElse(Double.NaN))
        .description("Jobs that were delivered too often. NaN unless this copy is the primary.")
        .tag("shard", Integer.toString(shard))
        .register(meters);
  }

  private synchronized Optional<JobQueue.Depth> count() {
    Store copy = node.copy(shard);
    if (copy == null || !copy.leads()) {
      return Optional.empty();
    }
    if (counting.isDone()) {
      last = counting.join();
      counting =
          copy.read(
                  (engine, filter, budget) -> ((JobQueue) engine).depth(MOST_COUNTED, budget),
                  () -> true)
              .handle((depth, failure) -> Optional.ofNullable(depth));
    }
    return counting.copy().completeOnTimeout(last, PATIENCE_MS, TimeUnit.MILLISECONDS).join();
  }
}
