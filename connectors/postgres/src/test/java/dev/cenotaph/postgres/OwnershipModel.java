package dev.cenotaph.postgres;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.postgres.RandomSchema.Path;
import dev.cenotaph.postgres.RandomSchema.Shape;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the manual says that an erasure does, on rows in memory. It shares no code with the store.
 */
final class OwnershipModel {
  enum Fate {
    UNTOUCHED,
    DELETED,
    ANONYMIZED,
    KEPT,
    SHARED
  }

  static final class Row {
    final Shape table;
    final Map<String, @Nullable Integer> values;
    boolean anonymized;

    private final Set<Integer> anonymizedFor = new HashSet<>();

    /** An erased owner stays an owner after the rows that led to it have gone. */
    private final Map<Path, Set<Integer>> erasedOwners = new HashMap<>();

    private Row(Shape table, Map<String, @Nullable Integer> values) {
      this.table = table;
      this.values = new LinkedHashMap<>(values);
    }

    int id() {
      return requireNonNull(values.get("id"));
    }

    private boolean matches(String column, Row other, String otherColumn) {
      Integer value = values.get(column);
      return value != null && value.equals(other.values.get(otherColumn));
    }
  }

  final List<Row> rows = new ArrayList<>();
  final Set<Integer> erased = new HashSet<>();
  private final RandomSchema schema;

  OwnershipModel(RandomSchema schema) {
    this.schema = schema;
    schema.tables.forEach(table -> table.rows.forEach(row -> rows.add(new Row(table, row))));
  }

  List<Row> rows(Predicate<Row> which) {
    return rows.stream().filter(which).toList();
  }

  Set<Integer> owners(Row row) {
    Set<Integer> owners = new HashSet<>();
    row.table.paths.forEach(path -> owners.addAll(owners(row, path)));
    return owners;
  }

  Set<Integer> owners(Row row, Path path) {
    Set<Integer> owners = new HashSet<>(row.erasedOwners.getOrDefault(path, Set.of()));
    Integer value = row.values.get(path.column());
    if (path.table() == null && value != null) {
      owners.add(value);
    }
    rows(other -> other.table == path.table() && row.matches(path.column(), other, path.other()))
        .forEach(other -> owners.addAll(owners(other)));
    return owners;
  }

  boolean visible(Row row) {
    return !allErased(owners(row));
  }

  /** The row's links that lead to erased owners alone. */
  List<Path> deadPaths(Row row) {
    return row.table.paths.stream().filter(path -> allErased(owners(row, path))).toList();
  }

  private boolean allErased(Set<Integer> owners) {
    return !owners.isEmpty() && erased.containsAll(owners);
  }

  /** What a sweep would now do to each row. */
  Map<Row, Fate> fates() {
    Set<Row> kept = new HashSet<>();
    rows(row -> row.table.keep && !isDue(row)).forEach(row -> keep(row, kept));
    Map<Row, Fate> fates = new LinkedHashMap<>();
    for (Row row : rows) {
      if (kept.contains(row)) {
        fates.put(row, Fate.KEPT);
      } else if (!mustChange(row) && !losesAnOwner(row)) {
        fates.put(row, Collections.disjoint(owners(row), erased) ? Fate.UNTOUCHED : Fate.SHARED);
      } else if (!row.table.anonymize.isEmpty()) {
        fates.put(row, Fate.ANONYMIZED);
      } else {
        fates.put(row, visible(row) ? Fate.SHARED : Fate.DELETED);
      }
    }
    return fates;
  }

  /**
   * A row that stays for another owner changes only if it has a column that leads to the erased.
   */
  private boolean mustChange(Row row) {
    return !visible(row)
        || deadPaths(row).stream()
            .anyMatch(path -> !path.onOwnKey() || !row.table.anonymize.isEmpty());
  }

  /** A row is anonymized when any owner is erased, even if its key stays another's. */
  private boolean losesAnOwner(Row row) {
    return !row.table.anonymize.isEmpty()
        && owners(row).stream()
            .anyMatch(owner -> erased.contains(owner) && !row.anonymizedFor.contains(owner));
  }

  private static boolean isDue(Row row) {
    return Integer.valueOf(RandomSchema.LONG_AGO).equals(row.values.get("at"));
  }

  private void keep(Row row, Set<Row> kept) {
    if (mustChange(row) && kept.add(row)) {
      referredToBy(row).forEach(parent -> keep(parent, kept));
    } else if (losesAnOwner(row)) {
      kept.add(row);
    }
  }

  private List<Row> referredToBy(Row row) {
    return rows(
        parent ->
            schema.references.stream()
                .anyMatch(
                    key ->
                        key.from() == row.table
                            && key.to() == parent.table
                            && row.matches(key.column(), parent, key.key())));
  }

  /** Sweeps, and returns false if a row that stays refers to one that must go. */
  boolean sweep() {
    Map<Row, Fate> fates = fates();
    Map<Row, List<Path>> dead = new HashMap<>();
    for (Row row : rows) {
      dead.put(row, deadPaths(row));
      for (Path path : row.table.paths) {
        Set<Integer> owners = owners(row, path);
        owners.retainAll(erased);
        row.erasedOwners.put(path, owners);
      }
    }
    fates.forEach(
        (row, fate) -> {
          if (fate == Fate.ANONYMIZED) {
            row.table.anonymize.forEach(column -> row.values.put(column, null));
            row.anonymized = true;
            row.anonymizedFor.addAll(erased);
          }
          if (fate == Fate.ANONYMIZED || fate == Fate.SHARED) {
            requireNonNull(dead.get(row)).forEach(path -> cut(row, path));
          }
        });
    Predicate<Row> goes = row -> fates.get(row) == Fate.DELETED;
    boolean blocked =
        rows(goes.negate()).stream().flatMap(row -> referredToBy(row).stream()).anyMatch(goes);
    rows.removeIf(goes);
    return !blocked;
  }

  private static void cut(Row row, Path path) {
    row.erasedOwners.remove(path);
    if (!path.onOwnKey()) {
      row.values.put(path.column(), null);
    }
  }
}
