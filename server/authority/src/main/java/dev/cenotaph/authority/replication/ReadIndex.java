package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.wire.Standing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds an index that covers every command committed so far, in one round trip and with no clock: a
 * leader names it, and a majority says that it knows of no later term. Callers that arrive during
 * one round share the next.
 *
 * <p>Ratis's own read index will not do. Once a majority has confirmed a commit index it hands that
 * index out again unchecked, so an idle leader that has been deposed serves stale reads.
 */
final class ReadIndex {
  /** The answers to one poll. Only those of the {@code members} may say that they have polled. */
  record Round(List<CompletableFuture<Standing>> answers, int members) {}

  private final Supplier<Round> pollEveryMember;
  private @Nullable CompletableFuture<Long> asking;
  private @Nullable CompletableFuture<Long> waiting;
  private boolean overdue;

  ReadIndex(Supplier<Round> pollEveryMember) {
    this.pollEveryMember = pollEveryMember;
  }

  static Optional<Long> confirmed(List<Standing> answers, int members) {
    return answers.stream()
        .filter(leader -> leader.getLeads() && supporters(answers, leader.getTerm()) > members / 2)
        .map(Standing::getReadIndex)
        .findAny();
  }

  private static long supporters(List<Standing> answers, long term) {
    return answers.stream().filter(a -> a.getPolled() && a.getTerm() <= term).count();
  }

  /** The future is shared: callers must not complete it. */
  CompletableFuture<Long> find() {
    CompletableFuture<Long> batch;
    synchronized (this) {
      if (waiting == null || waiting.isDone()) {
        waiting = Deadlines.future("No leader could be confirmed in time");
      }
      batch = waiting;
    }
    advance();
    return batch;
  }

  /** Polls again for a batch that has been unanswered since the last call. */
  void retry() {
    CompletableFuture<Long> batch;
    synchronized (this) {
      batch = overdue ? asking : null;
      overdue = true;
    }
    if (batch != null && !batch.isDone()) {
      poll(batch);
    }
  }

  private void advance() {
    CompletableFuture<Long> batch;
    synchronized (this) {
      if (waiting == null || (asking != null && !asking.isDone())) {
        return;
      }
      batch = waiting;
      asking = batch;
      waiting = null;
      overdue = false;
    }
    batch.whenComplete((index, failure) -> advance());
    poll(batch);
  }

  private void poll(CompletableFuture<Long> batch) {
    Round round = pollEveryMember.get();
    Polls.decide(round.answers, heard -> confirmed(heard, round.members))
        .thenAccept(index -> index.ifPresent(batch::complete));
  }
}
