package dev.cenotaph.http;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import java.util.stream.DoubleStream;

/** Gives every timer the same few buckets, so that a scrape stays small. */
final class Histograms implements MeterFilter {
  private static final double NANOS_PER_MS = 1e6;

  @Override
  public DistributionStatisticConfig configure(Meter.Id id, DistributionStatisticConfig config) {
    if (id.getType() != Meter.Type.TIMER) {
      return config;
    }
    double[] bounds =
        DoubleStream.of(0.5, 1, 2.5, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
            .map(ms -> ms * NANOS_PER_MS)
            .toArray();
    return DistributionStatisticConfig.builder()
        .serviceLevelObjectives(bounds)
        .build()
        .merge(config);
  }
}
