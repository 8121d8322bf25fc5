package dev.cenotaph.gate;

import dev.cenotaph.gate.HubGate.Answer;
import dev.cenotaph.gate.HubGate.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the calls that threads make at the same time as one. A call joins only a batch that has yet
 * to leave, so its verdict is never older than it. The first caller of each batch sends it.
 */
final class MergedCalls {
  private static final int MOST_MERGED = 1000;
  private static final int IN_FLIGHT = 2;

  /** A hub that hangs holds up only the calls that were sent to it. */
  private static final Duration LONGEST_WAIT = Duration.ofMillis(50);

  private static final class Batch {
    final List<Write> writes = new ArrayList<>();
    final List<String> reads = new ArrayList<>();

    /** It is cancelled if its sender is interrupted, and the others then ask again. */
    final CompletableFuture<Answer> answer = new CompletableFuture<>();
  }

  private final BiFunction<List<Write>, List<String>, Answer> send;
  private final long longestWaitMs;
  private final Queue<Batch> latest = new ArrayDeque<>();
  private @Nullable Batch open;

  /** {@code send} answers for every subject, or throws. */
  MergedCalls(BiFunction<List<Write>, List<String>, Answer> send) {
    this(send, LONGEST_WAIT);
  }

  MergedCalls(BiFunction<List<Write>, List<String>, Answer> send, Duration longestWait) {
    this.send = send;
    longestWaitMs = longestWait.toMillis();
  }

  Answer call(List<Write> writes, List<String> reads) {
    if (writes.size() + reads.size() > MOST_MERGED) {
      return send.apply(writes, reads);
    }
    Batch batch;
    Batch ahead = null;
    boolean leads;
    int firstWrite;
    int firstRead;
    synchronized (this) {
      leads = open == null || open.writes.size() + open.reads.size() >= MOST_MERGED;
      batch = open == null || leads ? new Batch() : open;
      if (leads) {
        open = batch;
        latest.add(batch);
        ahead = latest.size() > IN_FLIGHT ? latest.remove() : null;
      }
      firstWrite = batch.writes.size();
      firstRead = batch.reads.size();
      batch.writes.addAll(writes);
      batch.reads.addAll(reads);
    }
    Answer all = leads ? lead(batch, ahead) : follow(batch);
    return all == null
        ? call(writes, reads)
        : new Answer(
            all.writes().subList(firstWrite, firstWrite + writes.size()),
            all.reads().subList(firstRead, firstRead + reads.size()),
            all.stamp(),
            all.closed());
  }

  private Answer lead(Batch batch, @Nullable Batch ahead) {
    try {
      if (ahead != null) {
        awaitBriefly(ahead);
      }
      synchronized (this) {
        open = batch.equals(open) ? null : open;
      }
      Answer answer = send.apply(batch.writes, batch.reads);
      batch.answer.complete(answer);
      return answer;
    } catch (GateException e) {
      if (!Thread.currentThread().isInterrupted()) {
        batch.answer.completeExceptionally(e);
      }
      throw e;
    } finally {
      batch.answer.cancel(false);
    }
  }

  private void awaitBriefly(Batch ahead) {
    try {
      var unused = ahead.answer.handle((a, e) -> true).get(longestWaitMs, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      // This batch goes beside it.
    }
  }

  private static @Nullable Answer follow(Batch batch) {
    try {
      return batch.answer.get();
    } catch (CancellationException e) {
      return null;
    } catch (ExecutionException e) {
      throw (GateException) e.getCause();
    } catch (InterruptedException e) {
      throw Hubs.interrupted();
    }
  }
}
