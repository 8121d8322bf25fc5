package dev.cenotaph.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How many rows of one subject the stores really hold, hidden ones included.
 *
 * @param rows by store, for those that answered
 * @param unknown the stores that did not
 */
public record RowCounts(String subject, Map<String, Long> rows, List<String> unknown) {
  static RowCounts of(JsonNode preview) {
    Map<String, Long> rows = new TreeMap<>();
    List<String> unknown = new ArrayList<>();
    preview
        .path("stores")
        .forEachEntry(
            (store, count) -> {
              if (count.hasNonNull("rows")) {
                rows.put(store, count.get("rows").asLong());
              } else {
                unknown.add(store);
              }
            });
    return new RowCounts(preview.path("subject").asText(), rows, unknown);
  }

  public long total() {
    return rows.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Such as "cus-7: 5 rows: ledger 3, search 2". */
  public String describe() {
    String found =
        rows.entrySet().stream()
            .filter(store -> store.getValue() > 0)
            .map(store -> store.getKey() + " " + store.getValue())
            .collect(Collectors.joining(", "));
    return subject
        + ": "
        + (total() == 0 ? "no rows found" : total() + (total() == 1 ? " row: " : " rows: ") + found)
        + (unknown.isEmpty() ? "" : "; no answer from " + String.join(", ", unknown));
  }
}
