package dev.cenotaph.store.writable;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Holds a primary's confirmations until the authority has heard a mark that reaches them. No
 * machine might otherwise know of them, if the disks that have them were put back. Thread-safe.
 */
final class HeardAnswers {
  /** As long as a write waits for the barrier before its commit. Its outcome is then unknown. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** Once the copy no longer leads, its callers had better ask the one that does. */
  private static final Duration PARTING_PATIENCE = Duration.ofSeconds(1);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private record Held(
      List<Write> writes,
      Outcomes client,
      BooleanSupplier leads,
      CompletableFuture<Void> heard,
      long sinceNanos) {}

  /** A frame whose mark left before its commit. */
  private record Ahead(LogMark end, CompletableFuture<Void> heard) {}

  private final Loop loop;
  private final Supplier<CompletableFuture<Void>> tell;
  private final Queue<Held> held = new ArrayDeque<>();
  private final Queue<Ahead> ahead = new ArrayDeque<>();
  private CompletableFuture<Void> heard = CompletableFuture.completedFuture(null);
  private boolean untold = true;
  private boolean looking;

  /** {@code tell} completes once the authority has heard the marks so far. */
  HeardAnswers(Loop loop, Supplier<CompletableFuture<Void>> tell) {
    this.loop = loop;
    this.tell = tell;
  }

  /** Sends the mark of a frame that is yet to be committed, so that all the syncs overlap. */
  synchronized void written(LogMark end) {
    ahead.add(new Ahead(end, tell.get()));
  }

  /** Call it at a commit, before that commit's writes are answered. */
  synchronized void committed(LogMark end) {
    untold = true;
    while (!ahead.isEmpty() && !reaches(ahead.element().end, end)) {
      ahead.remove();
    }
    if (!ahead.isEmpty()) {
      await(ahead.element().heard);
    }
  }

  private static boolean reaches(LogMark one, LogMark other) {
    return one.getEpochId() == other.getEpochId() && one.getOffset() >= other.getOffset();
  }

  private void await(CompletableFuture<Void> mark) {
    untold = false;
    heard = mark;
    if (!mark.isDone() || !held.isEmpty()) {
      var unused = mark.thenRunAsync(() -> release(this::isLate), loop);
    }
  }

  Outcomes holding(Outcomes client, BooleanSupplier leads) {
    return new Outcomes() {
      @Override
      public boolean permitted() {
        return client.permitted();
      }

      @Override
      public void accepted(List<Write> writes) {
        hold(writes, client, leads);
      }

      @Override
      public void refused(Write write, Refused refused) {
        client.refused(write, refused);
      }

      @Override
      public void turnedAway(List<Write> writes, TurnedAway why) {
        client.turnedAway(writes, why);
      }
    };
  }

  private synchronized void hold(List<Write> writes, Outcomes client, BooleanSupplier leads) {
    if (untold) {
      await(tell.get());
    }
    held.add(new Held(writes, client, leads, heard, loop.nanos()));
    release(this::isLate);
  }

  private boolean isLate(Held answer) {
    Duration patience = answer.leads.getAsBoolean() ? PATIENCE : PARTING_PATIENCE;
    return loop.nanos() - answer.sinceNanos >= patience.toNanos();
  }

  private synchronized void release(Predicate<Held> givenUp) {
    while (!held.isEmpty() && (held.element().heard.isDone() || givenUp.test(held.element()))) {
      Held next = held.remove();
      if (next.heard.isDone()) {
        next.client.accepted(next.writes);
      } else {
        next.client.turnedAway(
            next.writes,
            TurnedAway.newBuilder()
                .setCause(TurnedAway.Cause.OUTCOME_UNKNOWN)
                .setDetail("The write is logged, and cannot be confirmed without the authority")
                .build());
      }
    }
    if (!held.isEmpty() && !looking) {
      looking = true;
      loop.schedule(LOOK_EVERY, this::lookAgain);
    }
  }

  private synchronized void lookAgain() {
    looking = false;
    release(this::isLate);
  }

  /** Completes once all that is held so far has an answer, for a copy that has ceased to lead. */
  synchronized CompletableFuture<Void> finish() {
    if (held.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long now = loop.nanos();
    return heard
        .copy()
        .completeOnTimeout(null, PARTING_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .thenRun(() -> release(answer -> answer.sinceNanos - now <= 0));
  }
}
