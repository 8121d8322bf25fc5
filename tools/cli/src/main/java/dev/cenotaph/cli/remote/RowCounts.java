package dev.cenotaph.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.Generations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How many rows of one subject the stores really hold, hidden ones included.
 *
 * @param rows by store, for those that answered
 * @param unknown the stores that did not
 * @param details what would become of each table's rows, and what would hold that up
 * @param warnings the API's names for what looks like a mistake
 */
public record RowCounts(
    String subject,
    Map<String, Long> rows,
    List<String> unknown,
    long generation,
    boolean erased,
    List<String> warnings,
    List<String> details) {
  private static final Map<String, String> WARNINGS =
      Map.of(
          "not_found",
          "found nowhere, so check for a typo",
          "large",
          "unusually large",
          "other_spelling",
          "stored under another spelling",
          "blocked",
          "blocked by other rows",
          "store_fault",
          "held up by a fault in a store",
          "uncounted",
          "not counted by every store",
          "waiting",
          "waiting already in an earlier batch, where the request will stay",
          "held",
          "under a legal hold, so the request will wait");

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
    return new RowCounts(
        preview.path("subject").asText(),
        rows,
        unknown,
        preview.path("generation").asLong(),
        preview.path("erased").asBoolean(),
        preview.path("warnings").valueStream().map(JsonNode::asText).toList(),
        InspectionText.preview(preview));
  }

  public static List<RowCounts> of(HttpApi api, List<String> subjects) throws IOException {
    JsonNode page = api.post("/v1/previews", Map.of("subjects", subjects));
    return page.path("items").valueStream().map(RowCounts::of).toList();
  }

  /** The totals of a batch, and a line for each kind of warning in it. */
  public static String summarise(List<RowCounts> all) {
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%,d subjects, %,d rows.",
                all.size(),
                all.stream().mapToLong(RowCounts::total).sum()));
    all.stream()
        .flatMap(counts -> counts.warnings.stream())
        .collect(Collectors.groupingBy(RowCounts::inWords, TreeMap::new, Collectors.counting()))
        .forEach(
            (warning, count) ->
                text.append(String.format(Locale.ROOT, "\n  %,d %s", count, warning)));
    return text.toString();
  }

  private static String inWords(String warning) {
    return WARNINGS.getOrDefault(warning, warning);
  }

  public boolean reopened() {
    return !erased && generation > Generations.FIRST;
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
        + (unknown.isEmpty() ? "" : "; no answer from " + String.join(", ", unknown))
        + (erased ? "; erased already" : "")
        + (reopened() ? " [reopened after an earlier erasure]" : "")
        + warnings.stream().map(w -> " [" + inWords(w) + "]").collect(Collectors.joining())
        + details.stream().map(line -> "\n  " + line).collect(Collectors.joining());
  }
}
