package dev.cenotaph.client;

import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.Row;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes, runs and acknowledges the jobs of one shard. One take and one acknowledgement are in
 * flight at a time, so each call carries all that has become ready since the last.
 */
final class ShardWorker {
  private static final Logger LOG = LoggerFactory.getLogger(ShardWorker.class);
  private static final Duration TAKE_WAIT = Duration.ofMillis(500);
  private static final Duration SLOW_TAKE = Duration.ofSeconds(3);
  private static final Executor AFTER_PAUSE =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final StoreClient queue;
  private final int shard;
  private final WorkerOptions options;
  private final Workers.Handler handler;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final Deque<Job> toAck = new ArrayDeque<>();
  private final CallPacer takes = new CallPacer(Duration.ofMillis(15));
  private final CallPacer acknowledgements = new CallPacer(Duration.ofMillis(25));
  private final FailureLog failures;
  private int pageJobs = Limits.PAGE_ROWS;
  private int running;
  private boolean taking;
  private boolean acking;
  private boolean stopping;

  ShardWorker(StoreClient queue, int shard, WorkerOptions options, Workers.Handler handler) {
    this.queue = queue;
    this.shard = shard;
    this.options = options;
    this.handler = handler;
    failures = new FailureLog(queue.name());
  }

  /** This shard's part of the concurrency, which a split halves. */
  private int slots() {
    return Math.max(1, (options.concurrency() + shard) / queue.knownShards());
  }

  CompletableFuture<Void> stop() {
    synchronized (this) {
      stopping = true;
    }
    advance();
    return stopped;
  }

  /** Makes whichever calls are now due. */
  void advance() {
    int room = 0;
    List<Job> acks = new ArrayList<>();
    boolean idle;
    synchronized (this) {
      if (!taking && !stopping && toAck.size() <= slots()) {
        room = Math.min(slots() - running, pageJobs);
        taking = room > 0;
      }
      while (!acking && !toAck.isEmpty() && acks.size() < Limits.PAGE_ROWS) {
        acks.add(toAck.remove());
      }
      acking |= !acks.isEmpty();
      idle = stopping && !taking && !acking && running == 0;
    }
    if (room > 0) {
      int asked = room;
      long now = System.nanoTime();
      queue
          .take(shard, room, options.visibility(), TAKE_WAIT)
          .whenComplete(
              (rows, failure) -> {
                boolean quick = failure == null && System.nanoTime() - now < SLOW_TAKE.toNanos();
                fitPage(failure == null ? rows.size() : 0, quick);
                taken(rows, asked, now, failure);
              });
    }
    if (!acks.isEmpty()) {
      ack(acks);
    }
    if (idle) {
      stopped.complete(null);
    }
  }

  /**
   * A page that outlasts its deadline counts as delivered, and would in the end be dead letters.
   */
  private synchronized void fitPage(int received, boolean quick) {
    pageJobs = quick ? Math.min(Limits.PAGE_ROWS, pageJobs + received) : Math.max(1, received / 2);
  }

  private void taken(
      List<Row> rows, int asked, long requestedAtNanos, @Nullable Throwable failure) {
    if (failure != null) {
      recover(failure, () -> taken(List.of(), asked, requestedAtNanos, null));
      return;
    }
    synchronized (this) {
      running += rows.size();
    }
    start(rows, requestedAtNanos);
    // A large take that got all it asked for has left jobs waiting, and was worth its cost.
    if (rows.size() >= asked && asked * 16 >= Math.min(slots(), Limits.PAGE_ROWS)) {
      mayTake();
    } else {
      takes.next(this::mayTake);
    }
  }

  /** One timer serves all of a take's jobs, and ends with the last of them. */
  private void start(List<Row> rows, long requestedAtNanos) {
    List<Job> jobs = new ArrayList<>(rows.size());
    CompletableFuture<?>[] ends = new CompletableFuture<?>[rows.size()];
    for (Row row : rows) {
      Job job = new Job(row, requestedAtNanos, options);
      ends[jobs.size()] =
          CompletableFuture.completedFuture(job)
              .thenComposeAsync(due -> handler.handle(due.begin()), options.executor())
              .whenComplete((done, thrown) -> finished(job, thrown));
      jobs.add(job);
    }
    CompletableFuture.allOf(ends)
        .handle((done, thrown) -> false)
        .completeOnTimeout(true, options.visibility().toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(
            late -> {
              if (late) {
                // Each by itself, since the listener may throw.
                jobs.forEach(job -> CompletableFuture.runAsync(() -> overdue(job), Runnable::run));
              }
            });
  }

  /**
   * The queue now hands the job out again, so one that hangs would take slot after slot. If it does
   * succeed later, it is still acknowledged. A job that waits for the executor keeps its slot,
   * since no further job could begin either.
   */
  private void overdue(Job job) {
    long nanosLeft = options.visibility().toNanos() - job.nanosInHandler();
    if (nanosLeft > 0 && job.hasSlot()) {
      CompletableFuture.delayedExecutor(nanosLeft, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> overdue(job));
      return;
    }
    if (!job.leaveSlot()) {
      return;
    }
    try {
      Throwable cause =
          new TimeoutException(
              "The handler has not ended within " + options.visibility().toMillis() + " ms");
      failures.log(job, Job.Result.FAILED, cause);
      options.listener().failed(job, cause);
    } finally {
      synchronized (this) {
        running--;
      }
      advance();
    }
  }

  private void mayTake() {
    synchronized (this) {
      taking = false;
    }
    advance();
  }

  private void mayAck() {
    synchronized (this) {
      acking = false;
    }
    advance();
  }

  private void finished(Job job, @Nullable Throwable thrown) {
    boolean hadSlot = job.leaveSlot();
    Job.Result result = job.result(thrown == null);
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    boolean refused = result == Job.Result.DROPPED && cause instanceof Job.WriteException;
    try {
      if (result == Job.Result.FAILED || (cause != null && !refused)) {
        failures.log(job, result, cause);
      }
      if (cause != null && !refused) {
        options.listener().failed(job, cause);
      }
      options.listener().finished(job, result);
    } finally {
      synchronized (this) {
        running -= hadSlot ? 1 : 0;
        if (result != Job.Result.FAILED) {
          toAck.add(job);
        }
      }
      advance();
    }
  }

  private void ack(List<Job> jobs) {
    queue
        .ack(jobs)
        .whenComplete(
            (done, failure) -> {
              // A shard may not know the ids from before a repair. It hands those jobs out again.
              if (failure != null
                  && Status.fromThrowable(failure).getCode() != Status.Code.NOT_FOUND) {
                recover(failure, () -> ack(jobs));
                return;
              }
              try {
                if (failure == null) {
                  jobs.forEach(options.listener()::acknowledged);
                }
              } finally {
                paceAcks(jobs.size());
              }
            });
  }

  private void paceAcks(int sent) {
    if (sent * 2 >= Math.min(slots(), Limits.PAGE_ROWS)) {
      mayAck();
    } else {
      acknowledgements.next(this::mayAck);
    }
  }

  private void recover(Throwable failure, Runnable retry) {
    if (queue.closed()) {
      stopped.complete(null);
    } else if (Futures.transientFailure(failure)) {
      failures.retrying(shard, failure);
      AFTER_PAUSE.execute(retry);
    } else {
      LOG.error("The workers of {} have stopped", queue.name(), failure);
      synchronized (this) {
        stopping = true;
      }
      stopped.completeExceptionally(failure);
    }
  }
}
