package dev.cenotaph.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What attach decided for a table, as it is kept in {@code cenotaph.attached}.
 *
 * @param listed the table's entry in the file, with tables named as the server prints them
 * @param generations each subject column's generation column. It is empty if there are none.
 * @param identity the columns that tell one row from another: its primary key, or one that was
 *     added
 * @param stamped each row has the position of the fence log at which it was written
 */
record Rule(
    PostgresConfig.Listed listed,
    Map<String, String> generations,
    List<String> identity,
    boolean stamped) {
  static final String GENERATION = "cenotaph_generation";
  static final Column STAMP = Column.added("cenotaph_since", "bigint");
  static final Column ROW_ID = Column.added("cenotaph_row", "uuid");

  static Rule parse(String json) {
    return Json.parse(json.getBytes(UTF_8), Rule.class);
  }

  /** The names of the columns that attach may have added. */
  List<String> addedColumns() {
    return Stream.concat(generations.values().stream(), Stream.of(STAMP.name(), ROW_ID.name()))
        .toList();
  }

  String json() {
    return Io.call(() -> Json.MAPPER.writeValueAsString(this));
  }
}
