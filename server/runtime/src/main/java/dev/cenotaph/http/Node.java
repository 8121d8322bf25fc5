package dev.cenotaph.http;

import dev.cenotaph.protocol.Release;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What the parts of one node share: its configuration, the tokens it accepts, its meters, and the
 * cluster's feature level.
 *
 * @param trouble why this process cannot even begin to serve, or empty. The authority is told.
 */
public record Node(
    NodeConfig config,
    Grants grants,
    PrometheusMeterRegistry meters,
    FeatureLevel level,
    AtomicReference<String> trouble) {
  /** A node that knows no feature level yet. */
  public Node(NodeConfig config, Grants grants, PrometheusMeterRegistry meters) {
    this(config, grants, meters, new FeatureLevel(0));
  }

  /** A node with no trouble so far. */
  public Node(
      NodeConfig config, Grants grants, PrometheusMeterRegistry meters, FeatureLevel level) {
    this(config, grants, meters, level, new AtomicReference<>(""));
  }

  public static Node of(NodeConfig config) {
    var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    meters.config().meterFilter(new Histograms()).meterFilter(new MetricHelp());
    Gauge.builder("cenotaph.build.info", () -> 1)
        .description("Always 1. The label names the release that this node runs.")
        .tag("version", Release.VERSION)
        .register(meters);
    FeatureLevel level = FeatureLevel.load(config);
    Gauge.builder("cenotaph.feature.level", level::get)
        .description("The cluster's feature level, as far as this node knows.")
        .register(meters);
    return new Node(config, SavedTokens.load(config), meters, level);
  }
}
