package dev.cenotaph.client;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.v1.Row;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A job taken from a queue. Whatever it writes carries the generation that it was queued with. */
public final class Job {
  private final Row row;
  private final JobWrites writes;
  private final long requestedAtNanos;
  private final AtomicBoolean hasSlot = new AtomicBoolean(true);
  private volatile @Nullable Long begunAtNanos;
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
    writes = new JobWrites(options, this::notAccepted);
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
   *
   * <p>Writes to one row apply in the order of the calls, as do all writes to an append log or a
   * queue. If one fails, so do the later ones. Futures complete on the common pool.
   */
  public CompletableFuture<Void> put(StoreClient store, String key, ByteString value) {
    return writes.send(store, Write.put(subject(), generation(), key, value));
  }

  /** Removes a row of the job's subject, as {@link #put} writes one. */
  public CompletableFuture<Void> delete(StoreClient store, String key) {
    return writes.send(store, Write.delete(subject(), generation(), key));
  }

  Job begin() {
    begunAtNanos = System.nanoTime();
    return this;
  }

  /** How long ago its handler began, which is 0 while the job waits for the executor. */
  long nanosInHandler() {
    Long begun = begunAtNanos;
    return begun == null ? 0 : System.nanoTime() - begun;
  }

  boolean hasSlot() {
    return hasSlot.get();
  }

  /** True for the first call alone. */
  boolean leaveSlot() {
    return hasSlot.getAndSet(false);
  }

  Result result(boolean handlerSucceeded) {
    if (dropped) {
      return Result.DROPPED;
    }
    return handlerSucceeded && !lostWrite ? Result.DONE : Result.FAILED;
  }

  private void notAccepted(Outcome outcome) {
    if (outcome instanceof Outcome.Erased || outcome instanceof Outcome.Stale) {
      dropped = true;
    } else {
      lostWrite = true;
    }
  }
}
