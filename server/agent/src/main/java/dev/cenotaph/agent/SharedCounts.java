package dev.cenotaph.agent;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.Closeable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Counts subjects' rows on threads of its own. A count may walk the whole store, so those that wait
 * share one call. The gate's memory budget bounds what waits. Thread-safe.
 */
final class SharedCounts implements Closeable {
  /** Two, so that one huge subject does not hold up every other count. */
  private static final int THREADS = 2;

  private static final int MOST_IN_A_CALL = 512;

  private record Asked(AgentIncarnation of, String subject, CompletableFuture<Long> rows) {}

  private final Queue<Asked> waiting = new ArrayDeque<>();
  private final ExecutorService counters =
      Executors.newFixedThreadPool(
          THREADS, new ThreadFactoryBuilder().setNameFormat("count-%d").setDaemon(true).build());

  /** The count begins after this call. */
  CompletableFuture<Long> count(AgentIncarnation of, String subject) {
    Asked asked = new Asked(of, subject, new CompletableFuture<>());
    synchronized (this) {
      waiting.add(asked);
    }
    counters.execute(() -> answer(take()));
    return asked.rows;
  }

  /** The oldest counts, as far as they are of one incarnation. */
  private synchronized List<Asked> take() {
    List<Asked> batch = new ArrayList<>();
    while (!waiting.isEmpty()
        && batch.size() < MOST_IN_A_CALL
        && (batch.isEmpty() || waiting.element().of.equals(batch.get(0).of))) {
      batch.add(waiting.remove());
    }
    return batch;
  }

  private static void answer(List<Asked> batch) {
    if (batch.isEmpty()) {
      return;
    }
    try {
      Verifier verifier = batch.get(0).of.store().verifier();
      List<String> subjects = batch.stream().map(Asked::subject).distinct().toList();
      List<Target> targets = subjects.stream().map(one -> new Target(one, Long.MAX_VALUE)).toList();
      long[] rows = Io.call(() -> verifier.count(targets));
      batch.forEach(asked -> asked.rows.complete(rows[subjects.indexOf(asked.subject)]));
    } catch (RuntimeException failure) {
      if (batch.size() == 1) {
        batch.get(0).rows.completeExceptionally(failure);
      } else {
        // One subject's trouble must not cost the others their counts.
        answer(batch.subList(0, batch.size() / 2));
        answer(batch.subList(batch.size() / 2, batch.size()));
      }
    }
  }

  @Override
  public void close() {
    counters.shutdownNow();
  }
}
