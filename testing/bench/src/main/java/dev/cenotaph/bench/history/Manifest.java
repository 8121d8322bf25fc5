package dev.cenotaph.bench.history;

import static java.util.Objects.requireNonNullElse;

import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.config.ClusterMap;
import java.util.List;
import java.util.Map;

/**
 * The facts about a run that are not in its events. It is written last, so a history without one is
 * unfinished.
 *
 * @param run the tag in the run's subject ids
 * @param places each shard's nodes when the run began, by store. Empty for a fresh cluster
 */
public record Manifest(
    int format,
    int run,
    Workload workload,
    ClusterMap cluster,
    Map<String, List<List<String>>> places,
    List<Outage> outages,
    List<Disturbance> disturbances) {
  public static final int FORMAT = 3;

  /** A time throughout which a node certainly could not hear from the authority. */
  public record Outage(String node, long fromUs, long toUs) {}

  /** A time in which a store had a fault or a takeover, so that a client may have resent writes. */
  public record Disturbance(int store, long fromUs, long toUs) {}

  public Manifest {
    places = requireNonNullElse(places, Map.of());
    if (format == 1) {
      disturbances = List.of();
    } else if (format != 2) {
      Formats.check(format, FORMAT);
    }
  }

  /** Whether the history has an {@link Event.Resent} for each resend. */
  public boolean countsResends() {
    return format >= 3;
  }
}
