package dev.cenotaph.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A cluster that exists only on paper, and small workloads. */
public final class Fixtures {
  private Fixtures() {}

  /** Three authority nodes and the standard stores, of which the ledger has two shards. */
  public static ClusterMap cluster() {
    return cluster(2, 1);
  }

  public static ClusterMap cluster(int ledgerShards, int copies) {
    List<StoreSpec> stores =
        Topology.standard(3, Map.of("ledger", ledgerShards)).withCopies(copies).stores();
    List<NodeSpec> nodes = new ArrayList<>();
    for (int number = 0; number < 3; number++) {
      nodes.add(new NodeSpec("authority-" + number, null, number, "", "", List.of(), "", ""));
    }
    for (StoreSpec store : stores) {
      for (int number = 0; number < store.nodeCount(); number++) {
        nodes.add(
            new NodeSpec(store.nodeName(number), store.name(), number, "", "", List.of(), "", ""));
      }
    }
    return new ClusterMap("paper", stores, nodes);
  }

  /** A second of writes, with any further top-level fields, each led by a comma. */
  public static Workload workload(String moreFields) {
    String json =
        """
        {"duration_s": 1, "subjects": {"count": 1000, "zipf": 0.9, "already_erased": 100},
         "writes": {"per_s": 2000, "mix": {"ledger": 3, "warehouse": 1}, "value_bytes": [32, 400],
                    "overwrite_share": 0.2, "stale_share": 0.1}%s}
        """
            .formatted(moreFields);
    return Json.parse(json.getBytes(UTF_8), Workload.class);
  }
}
