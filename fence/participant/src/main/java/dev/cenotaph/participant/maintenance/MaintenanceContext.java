package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.barrier.Barrier;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.SweepPass;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.function.Function;

/** What the parts of a {@link Maintenance} share. */
public record MaintenanceContext(
    Identity identity,
    FenceLog fences,
    Barrier barrier,
    SweepPass.Tools tools,
    Receipts receipts,
    Lapses lapses,
    Function<String, Loop> loops,
    MeterRegistry metrics) {
  private static final Duration POLL = Duration.ofMillis(10);

  /** The gate's loop. */
  Loop loop() {
    return tools.engineWorker().home();
  }

  Worker newWorker(String name) {
    return new Worker(loops.apply(name), loop());
  }

  /**
   * Runs a task once the node holds every fence acknowledged before the call. Without that, the new
   * row of a subject that was just reopened could be mistaken for an erased one.
   */
  void withFreshFences(Runnable task) {
    long round = barrier.nextRound();
    barrier.request();
    once(round, task);
  }

  private void once(long round, Runnable task) {
    if (barrier.passed() >= round) {
      task.run();
    } else {
      loop().schedule(POLL, () -> once(round, task));
    }
  }
}
