package dev.cenotaph.cli.controls;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import dev.cenotaph.cli.ClusterCommand;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A command that prints one of the authority's lists, as a table or as lines of JSON. */
abstract class ListCommand extends ClusterCommand {
  /** Prints up to {@code most} items, with a column for each of these members. */
  final void list(String path, long most, String... members) throws IOException {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Stream.of(members).map(name -> name.replace('_', ' ').toUpperCase(Locale.ROOT)).toList());
    boolean more =
        httpApi()
            .list(
                path,
                most,
                item -> {
                  if (json) {
                    print(item, "");
                  } else {
                    rows.add(Stream.of(members).map(name -> cell(column(item, name))).toList());
                  }
                });
    if (!json) {
      remarks().println(rows.size() == 1 ? "None." : table(rows));
    }
    if (more) {
      remarks().println("There may be more; raise --limit to see them.");
    }
  }

  /** What a table shows of an item under this heading. */
  JsonNode column(JsonNode item, String name) {
    return item.path(name);
  }

  /** A query string of the parameters, given as names and values, that are not null. */
  static String query(@Nullable Object... namesAndValues) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (int i = 0; i < namesAndValues.length; i += 2) {
      Object value = namesAndValues[i + 1];
      if (value != null) {
        query.add(namesAndValues[i] + "=" + URLEncoder.encode(value.toString(), UTF_8));
      }
    }
    return query.toString();
  }

  private static String cell(JsonNode value) {
    String text =
        value.isArray()
            ? value.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "))
            : value.isBoolean() ? (value.asBoolean() ? "yes" : "no") : value.asText("");
    return text.isEmpty() ? "-" : CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }

  private static String table(List<List<String>> rows) {
    String format =
        IntStream.range(0, rows.get(0).size())
            .map(i -> rows.stream().mapToInt(row -> row.get(i).length()).max().orElseThrow())
            .mapToObj(width -> "%-" + width + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining("\n"));
  }
}
