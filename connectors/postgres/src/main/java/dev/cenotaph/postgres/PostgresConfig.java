package dev.cenotaph.postgres;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.cenotaph.protocol.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/**
 * A team's description of its database.
 *
 * @param url a JDBC URL, straight to the primary and not through a pooler
 * @param tables those whose rows belong to subjects
 * @param impersonal all the others, each as SCHEMA.TABLE or SCHEMA.*
 * @param accept the objects that the team vouches for, each named as the doctor names it
 * @param purgeByRewriting lets a purge rewrite the tables, which locks each one meanwhile
 */
public record PostgresConfig(
    String url,
    List<Listed> tables,
    List<String> impersonal,
    @Nullable List<String> accept,
    boolean purgeByRewriting) {
  /**
   * A personal table. Tables are named as in SQL, and columns exactly.
   *
   * @param subject the columns that hold an owner's id
   * @param anonymize if given, an erased row stays, with these columns set to null
   * @param generationColumn whether attach adds one. By default it does, unless that would break a
   *     trigger which copies whole rows.
   */
  public record Listed(
      String name,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> subject,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Via> via,
      @Nullable List<String> anonymize,
      @Nullable Keep keep,
      @Nullable Boolean generationColumn) {
    public Listed {
      subject = given(subject, "subject");
      via = given(via, "via");
      anonymize = anonymize == null ? null : given(anonymize, "anonymize");
      checkArgument(
          name != null && subject.size() + via.size() > 0,
          "a table needs a name, and a subject or a via");
    }

    /** The same with other names for its own table and those that it joins. */
    Listed naming(UnaryOperator<String> names) {
      List<Via> joins =
          via.stream().map(each -> new Via(names.apply(each.table()), each.on())).toList();
      return new Listed(names.apply(name), subject, joins, anonymize, keep, generationColumn);
    }

    /** A table with one subject column, whose erased rows are deleted. */
    public static Listed of(String name, String subject) {
      return new Listed(name, List.of(subject), List.of(), null, null, null);
    }
  }

  /** A row belongs to whoever owns the rows of {@code table} that it joins {@code on} columns. */
  public record Via(String table, Map<String, String> on) {
    public Via {
      checkArgument(
          table != null
              && on != null
              && !on.isEmpty()
              && on.values().stream().allMatch(Objects::nonNull),
          "a via needs a table, and \"on\", which maps this table's columns to that table's");
      on = new TreeMap<>(on);
    }
  }

  /**
   * An erased row stays, hidden, for a PostgreSQL interval after the time in the column {@code
   * from}. Without that time, the interval runs from the erasure.
   */
  public record Keep(@JsonProperty("for") String period, @Nullable String from, String why) {
    public Keep {
      checkArgument(
          period != null && why != null && !why.isBlank(), "a keep needs \"for\" and \"why\"");
    }
  }

  public PostgresConfig {
    // The driver would quote a bad URL, password and all: in its error, or in a log for the
    // slashes.
    checkArgument(
        url != null
            && url.matches("jdbc:postgresql:(//[^/?]*/)?[^/?]*(\\?.*)?")
            && Driver.parseURL(url, null) != null,
        "url must be like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
    tables = given(tables, "tables");
    checkArgument(!tables.isEmpty(), "tables must list at least one table");
    impersonal = given(impersonal, "impersonal");
    accept = accept == null ? List.of() : given(accept.stream().distinct().toList(), "accept");
  }

  public static PostgresConfig read(Path file) {
    return Json.read(file, PostgresConfig.class);
  }

  @Override
  public List<String> accept() {
    return requireNonNull(accept);
  }

  private static <T> List<T> given(@Nullable List<T> list, String field) {
    if (list == null) {
      return List.of();
    }
    checkArgument(
        list.stream().filter(Objects::nonNull).distinct().count() == list.size(),
        "%s has a null, or the same thing twice",
        field);
    return List.copyOf(list);
  }
}
