package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Table;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A row that a sweep has locked, so that it keeps its place and nothing new can refer to it.
 *
 * @param owner the target's owner that the row has
 * @param loud taking that owner off it changes a column of the team's
 */
record LockedRow(Table table, String place, Target target, String owner, boolean loud) {
  /** Takes the places of some rows of one table. */
  static final String AT_PLACES = "t.ctid = ANY (?::text[]::tid[])";

  static Map<Table, List<LockedRow>> byTable(Collection<LockedRow> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(LockedRow::table, LinkedHashMap::new, Collectors.toList()));
  }

  static Object places(List<LockedRow> rows) {
    return rows.stream().map(LockedRow::place).toArray(String[]::new);
  }

  static Object owners(List<LockedRow> rows) {
    return rows.stream().map(LockedRow::owner).toArray(String[]::new);
  }

  /** Two erased owners of one row both find it. */
  static List<LockedRow> distinct(List<LockedRow> rows) {
    Set<String> seen = new HashSet<>();
    return rows.stream().filter(row -> seen.add(row.id())).toList();
  }

  /** Tells it from the rows of every table. */
  String id() {
    return table.oid() + place;
  }
}
