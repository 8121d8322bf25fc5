package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.model.Quote;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The subjects of a query, as its relation {@code w}. Each has its place in the list as {@code n},
 * and its id as every type of subject column would read it, so that an index can find its rows.
 *
 * <p>{@code owners} has an owner for each of its generations up to {@code through}. {@code
 * reopened} is its live owner, or empty if it has no fence or is erased, and {@code erased} has the
 * others. Both are read in the snapshot that finds the rows, so a late sweep spares new rows.
 *
 * @param places where to look, if no index is to be trusted
 */
public record Targets(
    List<Target> list, ToLongFunction<Target> room, Map<Target, Set<String>> places) {
  private static final String RELATION =
      """
      WITH w AS MATERIALIZED (SELECT given.*, owners, reopened, array_remove(owners, reopened) AS erased
        FROM unnest(?::integer[], ?::text[], ?::bigint[], ?::bigint[],
          ?::text[], ?::text[]::bigint[], ?::text[]::numeric[], ?::text[]::uuid[])
          given (n, subject, through, room, places, as_bigint, as_numeric, as_uuid),
        LATERAL (SELECT (SELECT f.generation FROM cenotaph.fence f WHERE f.subject = given.subject COLLATE "C") OFFSET 0) f (newest),
        LATERAL (SELECT ARRAY(SELECT generation || ':' || given.subject FROM generate_series(
            1, CASE WHEN through > 65536 THEN least(through, coalesce(newest, 1)) ELSE through END, 2) generation),
          CASE WHEN newest % 2 = 1 THEN newest || ':' || given.subject ELSE '' END OFFSET 0) o (owners, reopened))
      """;

  public static final Pattern NUMBER =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,3})?");

  /** As PostgreSQL reads one: in either case, in braces or not, with hyphens or not. */
  public static final Pattern UUID =
      Pattern.compile("(?i)([0-9a-f]{4}-?){7}[0-9a-f]{4}|\\{([0-9a-f]{4}-?){7}[0-9a-f]{4}}");

  public static Targets of(List<Target> list) {
    return new Targets(list, target -> Long.MAX_VALUE, Map.of());
  }

  static Targets at(Map<Target, Set<String>> places) {
    return new Targets(List.copyOf(places.keySet()), target -> Long.MAX_VALUE, places);
  }

  /** Some of these, each with room for so many rows. */
  Targets with(List<Target> some, ToLongFunction<Target> most) {
    return new Targets(some, most, places);
  }

  boolean byPlace() {
    return !places.isEmpty();
  }

  public static Targets allOf(String subject) {
    return of(List.of(new Target(subject, Long.MAX_VALUE)));
  }

  /** Runs a query that follows the WITH clause of {@code w}. */
  public <T> List<T> query(Sql sql, String query, Sql.Reader<T> reader) throws SQLException {
    return list.isEmpty() ? List.of() : sql.list(RELATION + query, reader, values(sql));
  }

  public void run(Sql sql, String statement) throws SQLException {
    if (!list.isEmpty()) {
      sql.run(RELATION + statement, values(sql));
    }
  }

  public void stream(Sql sql, String query, Sql.Reader<Boolean> wantsMore, List<Object> more)
      throws SQLException {
    sql.stream(RELATION + query, wantsMore, values(sql, more));
  }

  /** Opens a cursor that outlasts the transaction. */
  public void declare(Sql sql, String cursor, String query, List<Object> more) throws SQLException {
    sql.run(
        "DECLARE " + cursor + " SCROLL CURSOR WITH HOLD FOR " + RELATION + query,
        values(sql, more));
  }

  private Object[] values(Sql sql, List<Object> more) throws SQLException {
    List<Object> values = new ArrayList<>(List.of(values(sql)));
    values.addAll(more);
    return values.toArray();
  }

  public String[] subjects() {
    return texts(Target::subject);
  }

  private Object[] values(Sql sql) throws SQLException {
    return new Object[] {
      IntStream.range(0, list.size()).toArray(),
      StoredIds.of(sql).stored(subjects()),
      list.stream().mapToLong(Target::throughGeneration).toArray(),
      list.stream().mapToLong(room).toArray(),
      texts(
          target ->
              "{"
                  + Quote.list(places.getOrDefault(target, Set.of()), place -> '"' + place + '"')
                  + "}"),
      texts(target -> asInteger(target.subject())),
      texts(target -> NUMBER.matcher(target.subject()).matches() ? target.subject() : null),
      texts(target -> UUID.matcher(target.subject()).matches() ? target.subject() : null)
    };
  }

  private String[] texts(Function<Target, @Nullable String> each) {
    return list.stream().map(each).toArray(String[]::new);
  }

  private static @Nullable String asInteger(String id) {
    try {
      return NUMBER.matcher(id).matches() ? "" + new BigDecimal(id).longValueExact() : null;
    } catch (ArithmeticException notAnInteger) {
      return null;
    }
  }
}
