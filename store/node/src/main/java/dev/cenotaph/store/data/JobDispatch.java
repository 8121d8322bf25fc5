package dev.cenotaph.store.data;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.participant.ReadFilter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a queue's jobs, and holds the takers that found none. Waiting takers share one passage
 * of the gate and are served in order, so a new job does not wake thousands of them. Its state
 * belongs to the engine loop.
 *
 * <p>Each passage has one {@link WorkBudget}. If that is spent on jobs that cannot be handed out,
 * the search goes on in further passages, for as long as anyone waits.
 */
final class JobDispatch {
  private static final int MAX_WAITING = 50_000;

  /** What a take costs apart from the jobs that it visits. */
  private static final int TAKE_ROWS = 16;

  /** Nothing announces that a taken job has become visible again, so waiting takers also poll. */
  private static final Duration TICK = Duration.ofMillis(50);

  /** While the search goes on, even a taker that would not wait is held for this long. */
  private static final long SEARCH_NANOS = Duration.ofSeconds(2).toNanos();

  /** Runs work on the engine loop, behind the gate and after every acknowledged write. */
  interface Gated {
    CompletableFuture<Boolean> run(
        CompletableFuture<Void> leads, Function<ReadFilter, Boolean> work);
  }

  private record Taker(
      Supplier<CompletableFuture<Void>> leads,
      int max,
      Duration visibility,
      long sinceNanos,
      long waitNanos,
      BooleanSupplier hasRoom,
      CompletableFuture<List<StoredRow>> jobs) {}

  private final JobQueue queue;
  private final Loop loop;
  private final Gated gated;
  private final Deque<Taker> waiting = new ArrayDeque<>();
  private boolean ticking;
  private boolean offering;
  private boolean offerAgain;

  /** Whether the last take ran out of budget, so that jobs may wait beyond where it stopped. */
  private boolean searching;

  private CompletableFuture<?> logged = CompletableFuture.completedFuture(null);
  private DeadLetterLog deadLetters = jobs -> CompletableFuture.completedFuture(null);

  JobDispatch(JobQueue queue, Loop loop, Gated gated) {
    this.queue = queue;
    this.loop = loop;
    this.gated = gated;
  }

  /** Any thread may call. It takes effect before any later {@link #take}. */
  void lead(LongUnaryOperator idOfOffset, DeadLetterLog log) {
    loop.execute(
        () -> {
          queue.lead(idOfOffset);
          deadLetters = log;
          logOldDeadLetters(0);
        });
  }

  /** Otherwise a restore or another copy would hand them out again. The next spell goes on. */
  private void logOldDeadLetters(long after) {
    List<Long> old = Io.call(() -> queue.unloggedDeadLetters(after));
    if (!old.isEmpty()) {
      logged = deadLetters.log(old);
      var unused = logged.thenRunAsync(() -> logOldDeadLetters(old.get(old.size() - 1)), loop);
    }
  }

  CompletableFuture<List<StoredRow>> take(
      Supplier<CompletableFuture<Void>> leads,
      int max,
      Duration visibility,
      Duration wait,
      BooleanSupplier hasRoom) {
    var taker =
        new Taker(
            leads,
            max,
            visibility,
            loop.nanos(),
            wait.toNanos(),
            hasRoom,
            new CompletableFuture<>());
    gated
        .run(leads.get(), filter -> arrive(taker, filter))
        .whenComplete(
            (ignored, error) -> {
              if (error != null) {
                taker.jobs().completeExceptionally(error);
              }
            });
    return taker.jobs();
  }

  /** Says that there may be new jobs. */
  void offer() {
    loop.checkOnLoop();
    if (offering) {
      offerAgain = true;
    } else if (!waiting.isEmpty()) {
      offering = true;
      // A taker that joins meanwhile has just passed a barrier of its own.
      gated
          .run(waiting.element().leads().get(), this::serveWaiting)
          .whenCompleteAsync((served, error) -> offered(error), loop);
    }
  }

  /** Once the loop has stopped. */
  void abandon(Consumer<CompletableFuture<?>> end) {
    waiting.forEach(taker -> end.accept(taker.jobs()));
  }

  /** A taker joins a search that is under way, so that many takers do not each take a step. */
  private boolean arrive(Taker taker, ReadFilter filter) {
    boolean joins = searching && !waiting.isEmpty();
    if (joins || !serve(taker, filter, WorkBudget.oneStep())) {
      hold(taker);
      if (searching) {
        offer();
      }
    }
    return true;
  }

  private boolean serveWaiting(ReadFilter filter) {
    loop.checkOnLoop();
    WorkBudget budget = WorkBudget.oneStep();
    while (!waiting.isEmpty() && !budget.isSpent() && serve(waiting.element(), filter, budget)) {
      waiting.remove();
      budget.spendUpTo(TAKE_ROWS);
    }
    searching = budget.isSpent();
    offerAgain = searching;
    return true;
  }

  private void offered(@Nullable Throwable error) {
    offering = false;
    while (error != null && !waiting.isEmpty()) {
      waiting.remove().jobs().completeExceptionally(error);
    }
    if (offerAgain) {
      offer();
    }
  }

  /** Returns whether the taker needs nothing more. */
  private boolean serve(Taker taker, ReadFilter filter, WorkBudget budget) {
    if (!taker.jobs().isDone() && !taker.hasRoom().getAsBoolean()) {
      taker.jobs().complete(List.of());
    }
    if (!taker.jobs().isDone()) {
      List<StoredRow> jobs =
          Io.call(() -> queue.take(taker.max(), taker.visibility(), filter, budget));
      searching = budget.isSpent();
      List<Long> exhausted = queue.exhausted();
      if (!exhausted.isEmpty()) {
        logged = deadLetters.log(exhausted);
      }
      if (!jobs.isEmpty()) {
        answer(taker, jobs);
        return true;
      }
    }
    return taker.jobs().isDone();
  }

  /** The answer waits for the dead letters found so far, so that a listing after it shows them. */
  private void answer(Taker taker, List<StoredRow> jobs) {
    logged.whenComplete((committed, error) -> taker.jobs().complete(jobs));
  }

  private void hold(Taker taker) {
    loop.checkOnLoop();
    if (waiting.size() >= MAX_WAITING) {
      throw new GateClosedException(
          GateClosedException.Kind.OVERLOADED, "Too many takers are waiting for jobs");
    }
    if (!expire(taker, loop.nanos())) {
      waiting.add(taker);
      keepTicking();
    }
  }

  private boolean expire(Taker taker, long nowNanos) {
    if (nowNanos - taker.sinceNanos()
        >= Math.max(taker.waitNanos(), searching ? SEARCH_NANOS : 0)) {
      answer(taker, List.of());
      return true;
    }
    return taker.jobs().isDone();
  }

  private void keepTicking() {
    if (!ticking && !waiting.isEmpty()) {
      ticking = true;
      loop.schedule(TICK, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    long nowNanos = loop.nanos();
    waiting.removeIf(taker -> expire(taker, nowNanos));
    offer();
    keepTicking();
  }
}
