package dev.cenotaph.store;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Publishes a node's {@link StoreStatus} as metrics. */
final class StoreMeters {
  private StoreMeters() {}

  /** Takes one time for each frame, which all the writes in it share. */
  static LongConsumer logSyncs(MeterRegistry meters) {
    Timer syncs = meters.timer("cenotaph.log.sync");
    return nanos -> syncs.record(nanos, TimeUnit.NANOSECONDS);
  }

  static void bind(Store store, MeterRegistry meters) {
    Gauge.builder("cenotaph.store.ready", () -> store.status().notServing() == null ? 1 : 0)
        .register(meters);
    Gauge.builder("cenotaph.log.durable.offset", () -> store.status().durableOffset())
        .register(meters);
    Gauge.builder("cenotaph.log.applied.offset", () -> store.status().appliedOffset())
        .register(meters);
    Gauge.builder("cenotaph.log.start.offset", () -> store.status().logStartOffset())
        .register(meters);
    FunctionCounter.builder("cenotaph.replay.records", store, s -> s.status().replayedRecords())
        .tag("verdict", "applied")
        .register(meters);
    FunctionCounter.builder(
            "cenotaph.replay.records", store, s -> s.status().replayRefusedRecords())
        .tag("verdict", "refused")
        .register(meters);
    if (store.spec().primary() != null) {
      TimeGauge.builder(
              "cenotaph.replica.lag", () -> store.status().replicaLagMs(), TimeUnit.MILLISECONDS)
          .register(meters);
      Gauge.builder(
              "cenotaph.replica.following", () -> store.status().notFollowing() == null ? 1 : 0)
          .register(meters);
    }
  }
}
