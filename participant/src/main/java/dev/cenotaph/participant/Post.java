package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Function;

/** What the parts of a {@link Watch} share. */
record Post(
    Identity identity,
    FenceLog fences,
    SweepPass.Tools tools,
    Receipts receipts,
    Lapses lapses,
    Function<String, Loop> loops,
    MeterRegistry metrics) {
  /** The gate's loop. */
  Loop loop() {
    return tools.engineWorker().home();
  }

  Worker newWorker(String name) {
    return new Worker(loops.apply(name), loop());
  }
}
