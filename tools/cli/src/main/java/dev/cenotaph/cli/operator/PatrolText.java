package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** The patrol's coverage in words. */
final class PatrolText {
  private static final String ROW = "%-24s %7s %11s %11s  %s";

  private PatrolText() {}

  /** A line for each store that is not retired, from the HTTP API's list of stores. */
  static String table(JsonNode stores) {
    List<String> lines = new ArrayList<>();
    lines.add(
        ROW.formatted("PATROL", "PASSES", "LATEST PASS", "OPEN LAPSES", "ALL ROWS SEEN SINCE"));
    for (JsonNode store : stores) {
      JsonNode patrol = store.path("patrol");
      if (!store.hasNonNull("retired_at")) {
        lines.add(
            ROW.formatted(
                store.path("name").asText(),
                patrol.path("passes").asLong(),
                (int) (100 * patrol.path("covered").asDouble()) + "%",
                patrol.path("open_lapses").asLong(),
                patrol.path("covered_since").asText("never")));
      }
    }
    return String.join("\n", lines);
  }
}
