package dev.cenotaph.http;

import dev.cenotaph.protocol.Release;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** What the parts of one node share: its configuration, the tokens it accepts, and its meters. */
public record Node(NodeConfig config, Grants grants, PrometheusMeterRegistry meters) {
  public static Node of(NodeConfig config) {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    meters.config().meterFilter(new Histograms());
    Gauge.builder("cenotaph.build.info", () -> 1)
        .description("Always 1. The label names the release that this node runs.")
        .tag("version", Release.VERSION)
        .register(meters);
    return new Node(config, SavedTokens.load(config), meters);
  }
}
