package dev.cenotaph.store;

import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.protocol.config.StoreKind;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Publishes a node's {@link StoreStatus} as metrics. */
final class StoreMeters {
  private StoreMeters() {}

  /** Takes one time for each frame, which all the writes in it share. */
  static LongConsumer logSyncs(MeterRegistry meters) {
    Timer syncs = meters.timer("cenotaph.log.sync");
    return nanos -> syncs.record(nanos, TimeUnit.NANOSECONDS);
  }

  static void bind(StoreNode node, MeterRegistry meters) {
    Supplier<StoreStatus> status = () -> NodeStatus.of(node.copies());
    Gauge.builder("cenotaph.store.ready", () -> status.get().notServing() == null ? 1 : 0)
        .register(meters);
    Gauge.builder("cenotaph.log.durable.offset", () -> status.get().durableOffset())
        .register(meters);
    Gauge.builder("cenotaph.log.applied.offset", () -> status.get().appliedOffset())
        .register(meters);
    Gauge.builder("cenotaph.log.start.offset", () -> status.get().logStartOffset())
        .register(meters);
    FunctionCounter.builder("cenotaph.replay.records", node, n -> status.get().replayedRecords())
        .tag("verdict", "applied")
        .register(meters);
    FunctionCounter.builder(
            "cenotaph.replay.records", node, n -> status.get().replayRefusedRecords())
        .tag("verdict", "refused")
        .register(meters);
    DiskBudget disk = DiskBudget.node();
    Gauge.builder("cenotaph.background.bytes.per.second", disk::bytesPerSecond).register(meters);
    Gauge.builder("cenotaph.background.debt", disk::debt).register(meters);
    FunctionCounter.builder("cenotaph.background.bytes", disk, DiskBudget::totalBytes)
        .register(meters);
    node.onEachCopy(copy -> bind(node, copy.shard(), meters));

    if (node.spec().primary() != null) {
      TimeGauge.builder(
              "cenotaph.replica.lag", () -> status.get().replicaLagMs(), TimeUnit.MILLISECONDS)
          .register(meters);
      Gauge.builder("cenotaph.replica.following", () -> status.get().notFollowing() == null ? 1 : 0)
          .register(meters);
    }
  }

  /** A shard may move away and come back, so each gauge looks its copy up. */
  private static void bind(NodeCopies node, int shard, MeterRegistry meters) {
    if (node.spec().kind() == StoreKind.QUEUE) {
      QueueMeters.bind(node, shard, meters);
    }
    Map<String, Function<Store, Number>> gauges =
        Map.of(
            "cenotaph.copy.ready", copy -> copy.status().notServing() == null ? 1 : 0,
            "cenotaph.copy.primary", copy -> copy.leads() ? 1 : 0,
            "cenotaph.copy.durable.offset", copy -> copy.status().durableOffset(),
            "cenotaph.copy.applied.offset", copy -> copy.status().appliedOffset());
    gauges.forEach(
        (name, value) ->
            Gauge.builder(
                    name, () -> Optional.ofNullable(node.copy(shard)).map(value).orElse(Double.NaN))
                .tag("shard", "" + shard)
                .register(meters));
  }
}
