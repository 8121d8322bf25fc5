package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.model.ValueType;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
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
 * @param from where to look: a list of places, or the hash of the first join key
 */
public record Targets(List<Target> list, ToLongFunction<Target> room, Function<Target, String> from) {
  private static final String RELATION =
      """
      WITH w AS MATERIALIZED (SELECT * FROM unnest(?::integer[], ?::text[], ?::bigint[], ?::bigint[],
        ?::text[], ?::text[]::bigint[], ?::text[]::numeric[], ?::text[]::uuid[])
        w (n, subject, through, room, "from", as_bigint, as_numeric, as_uuid))
      """;

  public static final Pattern NUMBER = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,3})?");

  /** As PostgreSQL reads one: in either case, in braces or not, with hyphens or not. */
  public static final Pattern UUID =
      Pattern.compile("(?i)([0-9a-f]{4}-?){7}[0-9a-f]{4}|\\{([0-9a-f]{4}-?){7}[0-9a-f]{4}}");

  public static Targets of(List<Target> list) {
    return new Targets(list, target -> Long.MAX_VALUE, target -> "{}");
  }

  public static Targets allOf(String subject) {
    return of(List.of(new Target(subject, Long.MAX_VALUE)));
  }

  /** The id in {@code w} as a value of this type, which is null if it is no such value. */
  public static String id(ValueType type) {
    return switch (type.name()) {
      case "bigint", "numeric", "uuid" -> "w.as_" + type.name();
      default -> "w.subject";
    };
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
      texts(from),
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
