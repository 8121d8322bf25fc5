package dev.cenotaph.bench.measure;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.cenotaph.launcher.LocalNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Shows which wait of a write is slow, from the nodes' own histograms. */
public final class WaitMeter {
  private static final Pattern BUCKET =
      Pattern.compile(
          "(?m)^cenotaph_(barrier_round_trip|log_sync|loop_delay)_seconds_bucket"
              + "\\{.*le=\"([^\"]+)\"} (\\S+)$");

  private final List<LocalNode> nodes;
  private final List<Table<String, Double, Double>> before;

  /** Starts to count. */
  public WaitMeter(List<LocalNode> nodes) {
    this.nodes = nodes;
    before = read();
  }

  /**
   * For each wait, the bounds in ms within which these shares of it ended. Over 10 s gives none.
   */
  public Map<String, Map<String, Double>> sinceStart() {
    List<Table<String, Double, Double>> now = read();
    Map<String, NavigableMap<Double, Double>> byWait = new TreeMap<>();
    for (int node = 0; node < nodes.size(); node++) {
      for (Table.Cell<String, Double, Double> bucket : now.get(node).cellSet()) {
        double count = Objects.requireNonNull(bucket.getValue());
        double earlier =
            Objects.requireNonNullElse(
                before.get(node).get(bucket.getRowKey(), bucket.getColumnKey()), 0.0);
        // A node that has restarted counts from zero again.
        byWait
            .computeIfAbsent(bucket.getRowKey(), wait -> new TreeMap<>())
            .merge(bucket.getColumnKey(), count < earlier ? count : count - earlier, Double::sum);
      }
    }
    Map<String, Map<String, Double>> figures = new LinkedHashMap<>();
    byWait.forEach((wait, buckets) -> figures.put(wait, bounds(buckets)));
    return figures;
  }

  private static Map<String, Double> bounds(NavigableMap<Double, Double> countWithin) {
    double all = countWithin.lastEntry().getValue();
    Map<String, Double> bounds = new LinkedHashMap<>();
    for (String percent : List.of("50", "90", "99", "99.9")) {
      countWithin.headMap(Double.POSITIVE_INFINITY).entrySet().stream()
          .filter(bucket -> 100 * bucket.getValue() >= Double.parseDouble(percent) * all)
          .findFirst()
          .ifPresent(bucket -> bounds.put("p" + percent, 1000 * bucket.getKey()));
    }
    return bounds;
  }

  private List<Table<String, Double, Double>> read() {
    return nodes.stream().map(node -> buckets(node.metrics().orElse(""))).toList();
  }

  private static Table<String, Double, Double> buckets(String metrics) {
    Table<String, Double, Double> buckets = HashBasedTable.create();
    for (Matcher line = BUCKET.matcher(metrics); line.find(); ) {
      double bound = Double.parseDouble(line.group(2).replace("Inf", "Infinity"));
      buckets.row(line.group(1)).merge(bound, Double.parseDouble(line.group(3)), Double::sum);
    }
    return buckets;
  }
}
