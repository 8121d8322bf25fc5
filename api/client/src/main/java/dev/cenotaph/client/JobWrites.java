package dev.cenotaph.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one job's writes, and retries them while the job is still ours.
 *
 * <p>A retry could pass a later write. So each line has one batch under way, and the writes behind
 * it wait until that is accepted, or fail unsent. A line is a row, or a whole store that shows the
 * order of its rows.
 */
final class JobWrites {
  private static final long FIRST_BACKOFF_MS = 5;
  private static final long MAX_BACKOFF_MS = 200;
  private static final int BATCH_WRITES = 512;

  /** Not the handlers' executor, all of whose threads may be waiting for these writes. */
  private static final Executor COMPLETIONS = new GroupedTasks(ForkJoinPool.commonPool());

  private record LineName(String store, String key) {}

  private record Waiting(Write write, CompletableFuture<Void> accepted) {}

  private final WorkerListener listener;
  private final long visibleAtNanos;
  private final Consumer<Outcome> notAccepted;
  private final Map<LineName, Line> lines = new ConcurrentHashMap<>(2);

  /**
   * @param notAccepted is told of a failure before the write's future fails
   */
  JobWrites(WorkerOptions options, Consumer<Outcome> notAccepted) {
    listener = options.listener();
    visibleAtNanos = System.nanoTime() + options.visibility().toNanos();
    this.notAccepted = notAccepted;
  }

  CompletableFuture<Void> send(StoreClient store, Write write) {
    LineName name = new LineName(store.name(), store.replacesRows() ? write.key() : "");
    Waiting waiting = new Waiting(write, new CompletableFuture<>());
    lines.computeIfAbsent(name, first -> new Line(store)).add(waiting);
    return waiting.accepted;
  }

  private final class Line {
    private final StoreClient store;

    /** Those under way come first. */
    private final Deque<Waiting> writes = new ArrayDeque<>(1);

    private @Nullable Throwable failure;

    Line(StoreClient store) {
      this.store = store;
    }

    void add(Waiting waiting) {
      synchronized (this) {
        if (failure != null) {
          waiting.accepted.completeExceptionally(failure);
          return;
        }
        writes.add(waiting);
        if (writes.size() > 1) {
          return;
        }
      }
      attempt(/* urgent= */ false, FIRST_BACKOFF_MS);
    }

    private void attempt(boolean urgent, long backoffMs) {
      Attempt attempt = new Attempt(urgent, backoffMs);
      store.writer().tryWriteTogether(first(), urgent, attempt::watch);
      attempt.countDown();
    }

    private synchronized List<Write> first() {
      return writes.size() == 1
          ? List.of(writes.element().write)
          : writes.stream().limit(BATCH_WRITES).map(Waiting::write).toList();
    }

    /** One sending of the line's first writes. A listener that throws fails the line. */
    private final class Attempt {
      private final boolean urgent;
      private final long backoffMs;
      private final List<Outcome> outcomes = new ArrayList<>(1);

      /** The writes with no outcome, and one more until all have been sent. */
      private int open = 1;

      private volatile @Nullable Throwable broken;

      Attempt(boolean urgent, long backoffMs) {
        this.urgent = urgent;
        this.backoffMs = backoffMs;
      }

      Consumer<Outcome> watch(Write write) {
        int place = reserve();
        Consumer<Outcome> watcher = watcherOf(write);
        return outcome -> {
          try {
            watcher.accept(outcome);
          } catch (Throwable e) {
            broken = e;
          }
          ended(place, outcome);
        };
      }

      private Consumer<Outcome> watcherOf(Write write) {
        try {
          return listener.sending(store.name(), write);
        } catch (Throwable e) {
          broken = e;
          return outcome -> {};
        }
      }

      private synchronized int reserve() {
        open++;
        outcomes.add(Outcomes.CLOSED);
        return outcomes.size() - 1;
      }

      private synchronized void ended(int place, Outcome outcome) {
        outcomes.set(place, outcome);
        countDown();
      }

      synchronized void countDown() {
        if (--open == 0) {
          Throwable cause = broken;
          COMPLETIONS.execute(
              cause == null ? () -> answered(outcomes, urgent, backoffMs) : () -> fail(cause));
        }
      }
    }

    /**
     * The rest are sent again only if none of them was stored, since the order is lost if one was.
     */
    private void answered(List<Outcome> outcomes, boolean urgent, long backoffMs) {
      int stored = 0;
      while (stored < outcomes.size() && outcomes.get(stored) instanceof Outcome.Accepted) {
        stored++;
      }
      List<Outcome> rest = outcomes.subList(stored, outcomes.size());
      boolean more = accept(stored);
      if (rest.isEmpty()) {
        if (more) {
          // They have waited already, so they do not linger too.
          attempt(/* urgent= */ true, FIRST_BACKOFF_MS);
        }
      } else if (rest.stream().allMatch(Outcome::retryable)
          && System.nanoTime() - visibleAtNanos < 0) {
        CompletableFuture.delayedExecutor(backoffMs, TimeUnit.MILLISECONDS, COMPLETIONS)
            .execute(() -> attempt(urgent, Math.min(MAX_BACKOFF_MS, 2 * backoffMs)));
      } else {
        rest.stream()
            .filter(outcome -> !(outcome instanceof Outcome.Accepted))
            .forEach(notAccepted);
        fail(new Job.WriteException(rest.get(0)));
      }
    }

    /** Says whether any write is left. What a handler does next may block, so each has a task. */
    private synchronized boolean accept(int count) {
      for (int i = 0; i < count; i++) {
        Waiting done = writes.remove();
        COMPLETIONS.execute(() -> done.accepted.complete(null));
      }
      return !writes.isEmpty();
    }

    private synchronized void fail(Throwable cause) {
      failure = cause;
      writes.forEach(lost -> COMPLETIONS.execute(() -> lost.accepted.completeExceptionally(cause)));
      writes.clear();
    }
  }
}
