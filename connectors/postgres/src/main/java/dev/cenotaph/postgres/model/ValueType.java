package dev.cenotaph.postgres.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Optional;
import java.util.Set;

/**
 * How the values of a subject column, or of two joined columns, are compared.
 *
 * @param name the SQL type that both sides are cast to
 * @param schema where its equality is defined
 * @param blindCollation the case-blind collation that applies, or empty
 */
public record ValueType(String name, String schema, String blindCollation) {
  private static final String CATALOG = "pg_catalog";
  private static final Set<String> NUMBERS = Set.of("bigint", "numeric");
  private static final Set<String> OTHER_IDS = Set.of("uuid", "text", "bpchar");
  private static final Set<String> TIMES =
      Set.of("date", "timestamp without time zone", "timestamp with time zone");
  private static final Set<String> OTHER_KEYS = Set.of("bytea", "boolean", "inet");

  public static ValueType of(Column column) {
    String name =
        switch (column.type()) {
          case "smallint", "integer", "bigint" -> "bigint";
          case "text", "character varying", "name" -> "text";
          case "character" -> "bpchar";
          default -> column.type();
        };
    return new ValueType(
        name,
        column.citextSchema().isEmpty() ? CATALOG : column.citextSchema(),
        column.caseBlind() ? column.collation() : "");
  }

  /** The looser of two columns' comparisons, so that a join misses no row that a query finds. */
  public static Optional<ValueType> joining(Column own, Column other) {
    ValueType one = of(own);
    ValueType two = of(other);
    if (one.equals(two)) {
      boolean known = one.holdsIds() || one.isTime() || OTHER_KEYS.contains(one.name);
      return known || own.isEnum() ? Optional.of(one) : Optional.empty();
    } else if (!one.holdsIds() || !two.holdsIds()) {
      return Optional.empty();
    } else if (one.caseBlind() || two.caseBlind()) {
      return Optional.of(two.caseBlind() ? two : one);
    }
    boolean numbers = NUMBERS.contains(one.name) && NUMBERS.contains(two.name);
    return Optional.of(new ValueType(numbers ? "numeric" : "text", CATALOG, ""));
  }

  public boolean holdsIds() {
    return NUMBERS.contains(name) || OTHER_IDS.contains(name) || isCitext();
  }

  @JsonIgnore
  public boolean isTime() {
    return TIMES.contains(name);
  }

  public boolean caseBlind() {
    return isCitext() || !blindCollation.isEmpty();
  }

  @JsonIgnore
  public boolean isCitext() {
    return !schema.equals(CATALOG);
  }

  @JsonIgnore
  public boolean isText() {
    return name.equals("text") || name.equals("bpchar") || isCitext();
  }

  /** A value of either column as this type, such that DISTINCT and UNION agree with the join. */
  public String cast(String value) {
    String collation = blindCollation.isEmpty() ? "pg_catalog.\"default\"" : blindCollation;
    return "(%s::%s%s)".formatted(value, name, isText() ? " COLLATE " + collation : "");
  }

  /** A value of either column, such that equal ones print alike. */
  public String canonical(String value) {
    String cast = cast(value);
    return isText()
        ? (caseBlind() ? "lower(%s::text)" : "%s::text").formatted(cast)
        : (name.equals("numeric") ? "trim_scale(%s)" : "%s").formatted(cast);
  }

  /** That a row's column equals a value, in a form that the column's index can serve. */
  public String equal(Column column, String row, String value) {
    // Integers of all widths compare as they are, and a cast would hide the column from its index.
    String side = column.in(row) + (name.equals("bigint") ? "" : "::" + name);
    String collation = blindCollation.isEmpty() ? column.collation() : blindCollation;
    return indexed(column, row, value)
        + "%s OPERATOR(%s.=) %s::%s%s"
            .formatted(
                side,
                schema,
                value,
                name,
                isText() && !collation.isEmpty() ? " COLLATE " + collation : "");
  }

  /**
   * A key that is compared as text is hidden from its index. So the text is also read as the key's
   * type, if it is spelt as such a key prints.
   */
  private String indexed(Column column, String row, String value) {
    String key = of(column).name;
    String readable =
        switch (name.equals("text") ? key : "") {
          case "bigint" ->
              "CASE WHEN ${text} ~ '^-{0,1}[0-9]{1,19}$' THEN ${text}::numeric BETWEEN -9223372036854775808 AND 9223372036854775807 END";
          case "uuid" -> "${text} ~ '^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$'";
          default -> "";
        };
    return readable.isEmpty()
        ? ""
        : Template.of("${column} = (CASE WHEN " + readable + " THEN ${text} END)::${key} AND ")
            .with("column", column.in(row))
            .with("text", value + "::text")
            .with("key", key)
            .sql();
  }

  /** A target's id as a value of this type, which is null if it is no such value. */
  public String idOf(String target) {
    return target + (NUMBERS.contains(name) || name.equals("uuid") ? ".as_" + name : ".subject");
  }
}
