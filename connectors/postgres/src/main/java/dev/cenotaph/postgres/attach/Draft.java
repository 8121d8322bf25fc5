package dev.cenotaph.postgres.attach;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableMap;
import dev.cenotaph.core.Io;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A first description of a database, for its team to correct.
 *
 * @param undecided tables that are in neither list, so that attach refuses the file, each with why
 * @param notes the guesses behind the two lists
 */
public record Draft(
    String url,
    List<PostgresConfig.Listed> tables,
    List<String> impersonal,
    Map<String, String> undecided,
    List<String> notes) {
  /** The file, with one table to a line. */
  public String json() {
    return "{\"url\": %s,\n \"tables\": %s,\n \"impersonal\": %s}"
        .formatted(json(url), lines(tables.stream().map(Draft::entry).toList()), lines(impersonal));
  }

  private static Map<String, Object> entry(PostgresConfig.Listed table) {
    Map<String, Object> entry = new LinkedHashMap<>();
    entry.put("name", table.name());
    putOneOrMany(entry, "subject", table.subject());
    putOneOrMany(
        entry,
        "via",
        table.via().stream()
            .map(via -> ImmutableMap.of("table", via.table(), "on", via.on()))
            .toList());
    return entry;
  }

  private static void putOneOrMany(Map<String, Object> entry, String field, List<?> values) {
    if (!values.isEmpty()) {
      entry.put(field, values.size() == 1 ? values.get(0) : values);
    }
  }

  private static String lines(List<?> items) {
    return items.stream().map(item -> "\n   " + json(item)).collect(joining(",", "[", "]"));
  }

  private static String json(Object value) {
    return Io.call(() -> Json.MAPPER.writeValueAsString(value));
  }
}
