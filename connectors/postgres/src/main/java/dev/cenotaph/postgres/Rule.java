package dev.cenotaph.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * What attach decided for a table, as it is kept in {@code cenotaph.attached}.
 *
 * @param listed the table's entry in the file, with tables named as the server prints them
 * @param generations each subject column's generation column. It is empty if there are none.
 * @param identity the columns that tell one row from another: its primary key, or one that was
 *     added
 * @param stamped each row has the position of the fence log at which it was written
 * @param nulled the joins whose columns a foreign key sets to null
 * @param loose the joins that have a column of {@link LooseRows}
 * @param types how each column that decides whose a row is was compared and hashed. Format 2 has
 *     none.
 * @param kinds those under which the table's join keys may have been recorded so far
 * @param renamed the present names of its joined columns, by the names that they had
 * @param firstNames the names that its subject columns were first attached under, by present ones
 */
record Rule(
    PostgresConfig.Listed listed,
    Map<String, String> generations,
    List<String> identity,
    boolean stamped,
    List<Map<String, String>> nulled,
    List<Map<String, String>> loose,
    Map<String, ValueType> types,
    List<String> kinds,
    Map<String, String> renamed,
    Map<String, String> firstNames) {
  static final String GENERATION = "cenotaph_generation";
  static final Column STAMP = Column.added("cenotaph_since", "bigint");
  static final Column ROW_ID = Column.added("cenotaph_row", "uuid");

  Rule {
    nulled = requireNonNullElse(nulled, List.of());
    loose = requireNonNullElse(loose, List.of());
    types = requireNonNullElse(types, Map.of());
    kinds = requireNonNullElse(kinds, List.of());
    renamed = requireNonNullElse(renamed, Map.of());
    firstNames = requireNonNullElse(firstNames, Map.of());
  }

  /** With none of what depends on the other tables. */
  static Rule draft(
      PostgresConfig.Listed listed, Map<String, String> generations, List<String> identity) {
    return new Rule(
        listed,
        generations,
        identity,
        false,
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        Map.of(),
        Map.of());
  }

  Rule withListed(PostgresConfig.Listed other) {
    return new Rule(
        other, generations, identity, stamped, nulled, loose, types, kinds, renamed, firstNames);
  }

  Rule withLooseRows(List<Map<String, String>> byKeys, List<Map<String, String>> withColumns) {
    return new Rule(
        listed,
        generations,
        identity,
        stamped,
        byKeys,
        withColumns,
        types,
        kinds,
        renamed,
        firstNames);
  }

  String firstName(String subjectColumn) {
    return firstNames.getOrDefault(subjectColumn, subjectColumn);
  }

  /** Whether the column's values are no longer compared and hashed as they were. */
  boolean retyped(Column column) {
    ValueType was = types.get(column.name());
    return was != null && !was.equals(ValueType.of(column));
  }

  static Rule parse(String json) {
    return Json.parse(json.getBytes(UTF_8), Rule.class);
  }

  /** The names of the columns that attach may have added. */
  List<String> addedColumns() {
    List<String> added = new ArrayList<>(generations.values());
    Collections.addAll(added, STAMP.name(), ROW_ID.name());
    LooseRows.columns(this).forEach(column -> added.add(column.name()));
    return added;
  }

  String json() {
    return Io.call(() -> Json.MAPPER.writeValueAsString(this));
  }
}
