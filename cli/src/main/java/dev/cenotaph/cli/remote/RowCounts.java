package dev.cenotaph.cli.remote;

import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * How many rows of one subject the stores really hold, hidden ones included.
 *
 * @param rows by store, for those that answered
 * @param unknown the stores that did not
 */
public record RowCounts(String subject, Map<String, Long> rows, List<String> unknown) {
  public static CompletableFuture<RowCounts> of(
      CenotaphClient client, List<StoreSpec> stores, String subject) {
    CompletableFuture<RowCounts> all =
        CompletableFuture.completedFuture(
            new RowCounts(subject, new LinkedHashMap<>(), new ArrayList<>()));
    for (StoreSpec store : stores) {
      CompletableFuture<Optional<Long>> count =
          client
              .store(store.name())
              .count(subject)
              .handle((rows, failure) -> Optional.ofNullable(rows));
      all = all.thenCombine(count, (counts, rows) -> counts.add(store.name(), rows));
    }
    return all;
  }

  private RowCounts add(String store, Optional<Long> count) {
    count.ifPresentOrElse(known -> rows.put(store, known), () -> unknown.add(store));
    return this;
  }

  public long total() {
    return rows.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Such as "5 rows: ledger 3, search 2". */
  public String describe() {
    String found =
        rows.entrySet().stream()
            .filter(store -> store.getValue() > 0)
            .map(store -> store.getKey() + " " + store.getValue())
            .collect(Collectors.joining(", "));
    return (total() == 0
            ? "no rows found"
            : total() + (total() == 1 ? " row: " : " rows: ") + found)
        + (unknown.isEmpty() ? "" : "; no answer from " + String.join(", ", unknown));
  }
}
