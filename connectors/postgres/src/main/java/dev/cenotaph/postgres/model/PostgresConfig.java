package dev.cenotaph.postgres.model;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;
import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import dev.cenotaph.protocol.Json;
import java.nio.file.Path;
import java.util.Collections;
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
 * @param standbys a JDBC URL straight to each read replica that is to serve
 */
public record PostgresConfig(
    String url,
    List<Listed> tables,
    List<String> impersonal,
    @Nullable List<String> accept,
    boolean purgeByRewriting,
    @Nullable List<String> standbys) {
  /** The fence has a sequence for each one's lease. */
  private static final int MOST_STANDBYS = 8;

  /**
   * A personal table. Tables are named as in SQL, and columns exactly.
   *
   * @param subject the columns that hold an owner's id
   * @param reference the columns that hold the id of a subject who does not own the row
   * @param owned for each link, by {@link Link#name}, the columns that are set to null when the row
   *     loses that owner and stays. An empty map states that there are none.
   * @param anonymize if given, an erased row stays, with these columns set to null
   * @param blank the values that an erased row's columns get while kept rows refer to it
   * @param moves an app's own update may give a row to another owner
   * @param generationColumn may only be true, as every subject column has one
   */
  public record Listed(
      String name,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> subject,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Via> via,
      @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> reference,
      @Nullable Map<String, List<String>> owned,
      @Nullable List<String> anonymize,
      @Nullable Keep keep,
      @Nullable Map<String, JsonNode> blank,
      @Nullable Boolean moves,
      @Nullable Boolean generationColumn) {
    public Listed {
      subject = given(subject, "subject");
      via = given(via, "via");
      reference = given(reference, "reference");
      owned =
          owned == null
              ? null
              : new TreeMap<>(Maps.transformValues(owned, columns -> given(columns, "owned")));
      anonymize = anonymize == null ? null : given(anonymize, "anonymize");
      blank = blank == null ? Map.of() : new TreeMap<>(blank);
      moves = Boolean.TRUE.equals(moves);
      checkArgument(
          name != null && subject.size() + via.size() + reference.size() > 0,
          "a table needs a name, and a subject, a via or a reference");
      checkArgument(
          Collections.disjoint(subject, reference),
          "%s has the same column as a subject and as a reference",
          name);
    }

    /** A table with one subject column, whose erased rows are deleted. */
    public static Listed of(String name, String subject) {
      return new Listed(
          name, List.of(subject), List.of(), List.of(), null, null, null, null, false, null);
    }

    /** The same with other names for its own table and those that it joins. */
    public Listed naming(UnaryOperator<String> names) {
      return new Listed(
          names.apply(name),
          subject,
          via.stream().map(each -> each.to(names.apply(each.table()))).toList(),
          reference,
          owned,
          anonymize,
          keep,
          blank,
          moves,
          generationColumn);
    }

    @Override
    public Map<String, JsonNode> blank() {
      return requireNonNull(blank);
    }

    @Override
    public Boolean moves() {
      return requireNonNull(moves);
    }
  }

  /**
   * A row belongs to whoever owns the rows of {@code table} that it joins {@code on} columns.
   *
   * @param where the values that the row's own columns must have for the link to apply
   * @param reused whether the key can pass to another subject. Attach has a default.
   * @param strangers a row that nothing refers to may be written, and is nobody's
   * @param reference the join only mentions those subjects, who do not own the row
   */
  public record Via(
      String table,
      Map<String, String> on,
      @Nullable Map<String, Object> where,
      @Nullable Reuse reused,
      @Nullable Boolean strangers,
      @Nullable Boolean reference) {
    public Via {
      checkArgument(
          table != null
              && on != null
              && !on.isEmpty()
              && on.values().stream().allMatch(Objects::nonNull),
          "a via needs a table, and \"on\", which maps this table's columns to that table's");
      on = new TreeMap<>(on);
      where = where == null ? Map.of() : new TreeMap<>(where);
      checkArgument(
          where.values().stream()
              .allMatch(v -> v instanceof String || v instanceof Number || v instanceof Boolean),
          "\"where\" maps columns to texts, numbers or booleans");
      strangers = Boolean.TRUE.equals(strangers);
      reference = Boolean.TRUE.equals(reference);
    }

    /** A join with no options. */
    public static Via of(String table, Map<String, String> on) {
      return new Via(table, on, null, null, false, false);
    }

    /** The same join to a table of another name. */
    public Via to(String other) {
      return new Via(other, on, where, reused, strangers, reference);
    }

    @Override
    public Map<String, Object> where() {
      return requireNonNull(where);
    }

    @Override
    public Boolean strangers() {
      return requireNonNull(strangers);
    }

    @Override
    public Boolean reference() {
      return requireNonNull(reference);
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
    checkUrl(url, "url");
    standbys = given(standbys, "standbys");
    standbys.forEach(standby -> checkUrl(standby, "each of standbys"));
    checkArgument(standbys.size() <= MOST_STANDBYS, "standbys may list %s at most", MOST_STANDBYS);
    tables = given(tables, "tables");
    checkArgument(!tables.isEmpty(), "tables must list at least one table");
    impersonal = given(impersonal, "impersonal");
    accept = accept == null ? List.of() : given(accept.stream().distinct().toList(), "accept");
  }

  /** With no standby. */
  public PostgresConfig(
      String url,
      List<Listed> tables,
      List<String> impersonal,
      @Nullable List<String> accept,
      boolean purgeByRewriting) {
    this(url, tables, impersonal, accept, purgeByRewriting, List.of());
  }

  /** The driver would quote a bad URL, password and all, in its error or in a log. */
  private static void checkUrl(@Nullable String url, String field) {
    checkArgument(
        url != null
            && url.matches("jdbc:postgresql:(//[^/?]*/)?[^/?]*(\\?.*)?")
            && Driver.parseURL(url, null) != null,
        "%s must be like jdbc:postgresql://HOST:5432/DATABASE?user=NAME",
        field);
  }

  @Override
  public List<String> standbys() {
    return requireNonNull(standbys);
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
