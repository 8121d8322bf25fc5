package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.SweepPass;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** What the parts of a {@link Maintenance} share. */
public record MaintenanceContext(
    Identity identity,
    FenceLog fences,
    Executor freshFences,
    SweepPass.Tools tools,
    Receipts receipts,
    Lapses lapses,
    Function<String, Loop> loops,
    MeterRegistry metrics) {

  /** The saga's loop. */
  Loop loop() {
    return tools.engineWorker().home();
  }

  Worker newWorker(String name) {
    return new Worker(loops.apply(name), loop());
  }

  /** See {@link FreshFences}. */
  void withFreshFences(Runnable task) {
    freshFences.execute(task);
  }
}
