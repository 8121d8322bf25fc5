package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.v1.Row;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A job taken from a queue. Whatever it writes carries the generation that it was queued with. */
public final class Job {
  private static final long FIRST_BACKOFF_MS = 5;
  private static final long MAX_BACKOFF_MS = 200;

  private final Row row;
  private final WorkerOptions options;
  private final long requestedAtNanos;
  private final long visibleAtNanos;
  private volatile boolean dropped;
  private volatile boolean lostWrite;

  /** How a job ended. */
  public enum Result {
    /** Its handler succeeded, and it is acknowledged. */
    DONE,
    /** A write was refused because its subject has been erased, and it is acknowledged. */
    DROPPED,
    /** Its handler or a write failed. The queue will hand it out again. */
    FAILED
  }

  /** A job's write ended in something other than acceptance. */
  public static final class WriteException extends RuntimeException {
    private static final long serialVersionUID = 1;

    WriteException(Outcome outcome) {
      super(outcome.toString(), null, false, false);
    }
  }

  Job(Row row, long requestedAtNanos, WorkerOptions options) {
    this.requestedAtNanos = requestedAtNanos;
    this.row = row;
    this.options = options;
    visibleAtNanos = System.nanoTime() + options.visibility().toNanos();
  }

  public long id() {
    return row.getOffset();
  }

  public String subject() {
    return row.getSubject();
  }

  public long generation() {
    return row.getGeneration();
  }

  public String key() {
    return row.getKey();
  }

  public ByteString value() {
    return row.getValue();
  }

  /**
   * The {@link System#nanoTime} at which the worker asked for the job. The gate checked it after
   * that.
   */
  public long requestedAtNanos() {
    return requestedAtNanos;
  }

  /** How many times the job has been handed out, this one included. */
  public int deliveries() {
    return row.getDeliveries();
  }

  /**
   * Writes a row of the job's subject, retrying what is retryable while the job is still ours. Any
   * other outcome fails the future with a {@link WriteException} and decides the job's result.
   */
  public CompletableFuture<Void> put(StoreClient store, String key, ByteString value) {
    return send(store, Write.put(subject(), generation(), key, value));
  }

  /** Removes a row of the job's subject, as {@link #put} writes one. */
  public CompletableFuture<Void> delete(StoreClient store, String key) {
    return send(store, Write.delete(subject(), generation(), key));
  }

  Result result(boolean handlerSucceeded) {
    if (dropped) {
      return Result.DROPPED;
    }
    return handlerSucceeded && !lostWrite ? Result.DONE : Result.FAILED;
  }

  private CompletableFuture<Void> send(StoreClient store, Write write) {
    CompletableFuture<Void> accepted = new CompletableFuture<>();
    attempt(store, write, FIRST_BACKOFF_MS, accepted);
    return accepted;
  }

  private void attempt(
      StoreClient store, Write write, long backoffMs, CompletableFuture<Void> accepted) {
    Consumer<Outcome> watcher = options.listener().sending(store.name(), write);
    CompletableFuture<Outcome> answered = new CompletableFuture<>();
    store.tryWrite(write, false, answered::complete);
    answered
        .thenAcceptAsync(
            outcome -> {
              watcher.accept(outcome);
              if (outcome.retryable() && System.nanoTime() - visibleAtNanos < 0) {
                long nextMs = Math.min(MAX_BACKOFF_MS, 2 * backoffMs);
                CompletableFuture.delayedExecutor(
                        backoffMs, TimeUnit.MILLISECONDS, options.executor())
                    .execute(() -> attempt(store, write, nextMs, accepted));
              } else {
                end(outcome, accepted);
              }
            },
            options.executor())
        .exceptionally(
            failure -> {
              accepted.completeExceptionally(failure);
              return null;
            });
  }

  private void end(Outcome outcome, CompletableFuture<Void> accepted) {
    if (outcome instanceof Outcome.Accepted) {
      accepted.complete(null);
      return;
    }
    if (outcome instanceof Outcome.Erased || outcome instanceof Outcome.Stale) {
      dropped = true;
    } else {
      lostWrite = true;
    }
    accepted.completeExceptionally(new WriteException(outcome));
  }
}
