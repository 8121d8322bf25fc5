package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.barrier.Barrier;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs a task once the node holds every fence acknowledged before the call. Without that, the new
 * row of a subject that was just reopened could be mistaken for an erased one. Gate loop only.
 */
public record FreshFences(Barrier barrier, Loop loop) implements Executor {
  private static final Duration POLL = Duration.ofMillis(10);

  @Override
  public void execute(Runnable task) {
    long round = barrier.nextRound();
    barrier.request();
    once(round, task);
  }

  private void once(long round, Runnable task) {
    if (barrier.passed() >= round) {
      task.run();
    } else {
      loop.schedule(POLL, () -> once(round, task));
    }
  }
}
