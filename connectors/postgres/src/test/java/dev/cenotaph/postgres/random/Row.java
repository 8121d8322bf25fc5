package dev.cenotaph.postgres.random;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.postgres.random.Shape.Link;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A row as the model has it. Every value is a small number, whatever its column's type. */
final class Row {
  final Shape table;
  final Map<String, @Nullable Integer> values;
  private final Map<Link, Set<Owner>> stamps = new HashMap<>();

  /** Whom {@code friend} names. */
  @Nullable Owner mentioned;

  boolean anonymized;

  Row(Shape table, Map<String, @Nullable Integer> values) {
    this.table = table;
    this.values = new LinkedHashMap<>(values);
  }

  Row copy() {
    Row copy = new Row(table, values);
    copy.stamps.putAll(stamps);
    copy.mentioned = mentioned;
    copy.anonymized = anonymized;
    return copy;
  }

  int id() {
    return requireNonNull(values.get("id"));
  }

  /** The link's column, or null if its condition does not hold. */
  @Nullable Integer key(Link link) {
    boolean counts =
        link.condition() == null || Integer.valueOf(1).equals(values.get(link.condition()));
    return counts ? values.get(link.column()) : null;
  }

  boolean joins(Link link, Row other) {
    Integer key = key(link);
    return other.table == link.target()
        && key != null
        && key.equals(other.values.get(link.other()));
  }

  boolean refersTo(Shape.ForeignKey key, Row other) {
    Integer value = values.get(key.column());
    return table == key.from()
        && other.table == key.to()
        && value != null
        && value.equals(other.values.get(key.key()));
  }

  Set<Owner> owners(Link link) {
    return stamps.getOrDefault(link, Set.of());
  }

  Set<Owner> owners() {
    Set<Owner> all = new HashSet<>();
    stamps.values().forEach(all::addAll);
    return all;
  }

  boolean isNobodysForGood() {
    return anonymized && !table.anonymize.isEmpty() && owners().isEmpty();
  }

  void stamp(Link link, Set<Owner> owners) {
    stamps.put(link, Set.copyOf(owners));
  }

  @Override
  public String toString() {
    return table + " " + values + " of " + table.links.stream().map(this::owners).toList();
  }
}
