package dev.cenotaph.authority.service;

import dev.cenotaph.protocol.config.ClusterIds;
import dev.cenotaph.protocol.config.ClusterMap;
import java.time.Duration;

/**
 * Says when an authority with empty disks may take itself for a new one. Machines that are
 * installed afresh from their first bundles look just as they did on the first day, so only the
 * date tells the two apart.
 */
final class Founding {
  static final String WAITING =
      "The authority's disks are empty, but by this machine's clock \"cenotaph init\" did not create"
          + " the cluster within a day of now. If the cluster has run before, give these machines"
          + " their present bundles, or run \"cenotaph recover\". If it has never run, run"
          + " \"cenotaph hold confirm\"";

  private static final Duration WINDOW = Duration.ofDays(1);

  private Founding() {}

  /** A cluster that "up" made has no TLS, and no bundles from which it could be installed twice. */
  static boolean needsOperator(ClusterMap cluster, long nowMs) {
    return cluster.authority().stream().anyMatch(node -> node.http().startsWith("https:"))
        && ClusterIds.createdAtMs(cluster.id()).stream()
            .noneMatch(createdMs -> Math.abs(nowMs - createdMs) < WINDOW.toMillis());
  }
}
