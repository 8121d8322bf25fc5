package dev.cenotaph.authority.service;

import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.core.Positions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Copies the controls' events to the audit log, in order. One round runs at a time and serves every
 * caller that arrived before it began, so its cost does not depend on how many are waiting.
 */
final class EventCopier {
  /** An event is under 2 KiB, so these make a command of a megabyte at most. */
  private static final int EVENTS_AT_ONCE = 512;

  private static final int MAX_WAITING = 16_384;

  private record Backlog(List<Event> oldest, long last) {}

  private final Access access;
  private final Function<List<Event>, CompletableFuture<Void>> log;
  private final Budget waiting =
      new Budget(MAX_WAITING, () -> UnavailableException.tooMany("audited changes"));

  private boolean copying;

  /**
   * The future of the next round, shared by the callers that arrived since the last round began.
   */
  private @Nullable CompletableFuture<Void> next;

  EventCopier(Access access, Function<List<Event>, CompletableFuture<Void>> log) {
    this.access = access;
    this.log = log;
  }

  /**
   * Completes once every event committed before the call is in the audit log. Any thread may call.
   */
  CompletableFuture<Void> copied() {
    CompletableFuture<Void> copied = waiting.spend(1, this::nextRound);
    beginRound();
    return copied;
  }

  private synchronized CompletableFuture<Void> nextRound() {
    if (next == null) {
      next = new CompletableFuture<>();
    }
    return next;
  }

  private void beginRound() {
    CompletableFuture<Void> round;
    synchronized (this) {
      if (copying || next == null) {
        return;
      }
      copying = true;
      round = next;
      next = null;
    }
    copy(Long.MAX_VALUE, round)
        .whenComplete(
            (done, failure) -> {
              if (failure != null) {
                round.completeExceptionally(failure);
              }
              synchronized (this) {
                copying = false;
              }
              beginRound();
            });
  }

  /** The callers need not wait for the progress to be saved, but the next round does. */
  private CompletableFuture<Void> copy(long through, CompletableFuture<Void> round) {
    return access
        .readUnchecked(view -> backlog(view.controls(), through))
        .thenCompose(
            backlog -> {
              if (backlog.oldest.isEmpty()) {
                round.complete(null);
                return round;
              }
              long reached = backlog.oldest.get(backlog.oldest.size() - 1).getNumber();
              return log.apply(backlog.oldest)
                  .thenCompose(
                      stored -> {
                        if (reached == backlog.last) {
                          round.complete(null);
                        }
                        return saveProgress(reached);
                      })
                  .thenCompose(saved -> round.isDone() ? round : copy(backlog.last, round));
            });
  }

  private CompletableFuture<?> saveProgress(long audited) {
    return access.commit(
        Change.newBuilder().setControl(Control.newBuilder().setAudited(audited)).build());
  }

  private static Backlog backlog(ControlView controls, long through) {
    long last = Math.min(through, controls.saved().getEvents());
    Positions owed = Positions.range(controls.saved().getAudited() + 1, last);
    return new Backlog(controls.events(owed.lowest(EVENTS_AT_ONCE)), last);
  }
}
