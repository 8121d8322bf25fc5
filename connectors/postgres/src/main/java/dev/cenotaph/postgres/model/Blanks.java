package dev.cenotaph.postgres.model;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The SQL for a table's {@code blank}. In a text, <code>{id}</code> stands for the row's own id, or
 * any other column.
 */
public final class Blanks {
  private static final Pattern SLOT = Pattern.compile("\\{(\\w+)}");

  private Blanks() {}

  /** The whole row as it should be. The server gives each value its column's type. */
  public static String of(PersonalTable table, String row) {
    String values =
        Quote.join(
            table.rule.listed().blank().entrySet(),
            " || ",
            blank ->
                "jsonb_build_object(%s, %s)"
                    .formatted(Quote.text(blank.getKey()), value(table, blank.getValue(), row)));
    return "jsonb_populate_record(%s.*, %s)".formatted(row, values);
  }

  /** That the row has a column which is yet to be blanked. */
  public static String owed(PersonalTable table, String row) {
    return table.blanked().isEmpty()
        ? "false"
        : "(SELECT %s <> %s FROM %s \" b\")"
            .formatted(blanked(table, row), blanked(table, "\" b\""), of(table, row));
  }

  /** As text, since some types have no equality. */
  private static String blanked(PersonalTable table, String row) {
    return "ROW(" + Quote.list(table.blanked(), column -> column.in(row)) + ")::text";
  }

  /** The columns whose values go into this one. */
  public static List<Column> sources(PersonalTable table, JsonNode value) {
    return SLOT.matcher(value.asText()).results().map(slot -> table.column(slot.group(1))).toList();
  }

  private static String value(PersonalTable table, JsonNode value, String row) {
    List<Column> sources = sources(table, value);
    return sources.isEmpty()
        ? Quote.text(value.toString()) + "::jsonb"
        : "format(%s, %s)"
            .formatted(
                Quote.text(SLOT.matcher(value.asText().replace("%", "%%")).replaceAll("%s")),
                Quote.list(sources, column -> column.in(row)));
  }
}
