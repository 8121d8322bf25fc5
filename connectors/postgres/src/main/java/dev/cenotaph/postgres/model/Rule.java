package dev.cenotaph.postgres.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What attach decided for a table, as it is kept in {@code cenotaph.attached}.
 *
 * @param listed the table's entry in the file, with tables named as the server prints them
 * @param links one for each subject, via and reference of that entry
 * @param types how each column that a link uses was compared
 */
public record Rule(PostgresConfig.Listed listed, List<Choice> links, Map<String, ValueType> types) {
  public static final String GENERATION = "cenotaph_generation";
  public static final String STAMP = "cenotaph_owner";
  public static final Column ANONYMIZED = Column.added("cenotaph_anonymized", "boolean");
  public static final Column MOVED = Column.added("cenotaph_moved", "boolean");

  /** Where a link takes its owners from. See {@link Link}. */
  public enum Kind {
    SUBJECT,
    PARENT,
    REFERRER
  }

  /**
   * One link. It is kept, so that a later change to a foreign key cannot change its meaning.
   *
   * @param subject the column with the id, for a subject link
   * @param via the join, for the others
   * @param owns false for a reference
   * @param stamp the name of its stamp column
   * @param generation the name of a subject link's generation column
   */
  public record Choice(
      Kind kind,
      @Nullable String subject,
      PostgresConfig.@Nullable Via via,
      boolean owns,
      String stamp,
      @Nullable String generation,
      Reuse reuse) {
    public static Choice subject(String column, boolean owns, String stamp, String generation) {
      return new Choice(Kind.SUBJECT, column, null, owns, stamp, generation, Reuse.TRUST);
    }

    public static Choice parent(PostgresConfig.Via via, String stamp, Reuse reuse) {
      return new Choice(Kind.PARENT, null, via, !via.reference(), stamp, null, reuse);
    }

    public static Choice referrer(PostgresConfig.Via via, String stamp) {
      return new Choice(Kind.REFERRER, null, via, true, stamp, null, Reuse.NEVER);
    }
  }

  public static Rule parse(String json) {
    return Json.parse(json.getBytes(UTF_8), Rule.class);
  }

  public String json() {
    return Io.call(() -> Json.MAPPER.writeValueAsString(this));
  }

  /** Whether the column's values are no longer compared as they were. */
  public boolean retyped(Column column) {
    ValueType was = types.get(column.name());
    return was != null && !was.equals(ValueType.of(column));
  }

  /** The names of the columns that attach may have added. */
  public List<String> addedColumns() {
    return Stream.concat(
            links.stream().flatMap(link -> Stream.of(link.stamp, link.generation)),
            Stream.of(ANONYMIZED.name(), MOVED.name()))
        .filter(Objects::nonNull)
        .toList();
  }
}
