package dev.cenotaph.postgres.sweep;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.protocol.Ids;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Deletes rows that refer to each other, in one statement, so that no foreign key's action fires.
 */
final class CycleRemoval {
  private static final String REFERENCES =
      "SELECT r.tableoid::text || r.ctid, t.tableoid::text || t.ctid FROM ONLY %s t, %s r WHERE %s AND %s";

  private static final String ERASED_REFERRERS =
      """
      SELECT DISTINCT f.subject, f.generation / 2 * 2 FROM ONLY %s t, %s r, unnest(%s) " o", LATERAL (
        SELECT subject, generation FROM cenotaph.fence WHERE subject = cenotaph_private.subject_of(" o") OFFSET 0) f
      WHERE %s AND %s AND cenotaph_private.generation_of(" o") < f.generation""";

  private CycleRemoval() {}

  /** The erased subjects that have rows which refer to these. */
  static List<Target> erasedReferrers(Sql sql, Schema schema, List<LockedRow> rows)
      throws SQLException {
    List<Target> found = new ArrayList<>();
    for (var part : LockedRow.byTable(rows).entrySet()) {
      for (ForeignKey key : schema.keysTo(part.getKey().root())) {
        PersonalTable child = key.child();
        if (child != null) {
          sql.list(
              ERASED_REFERRERS.formatted(
                  part.getKey().name(),
                  key.from(),
                  Owners.of(child, "r"),
                  LockedRow.AT_PLACES,
                  key.refers("r", "t")),
              row -> found.add(new Target(Ids.escape(row.getString(1)), row.getLong(2))),
              LockedRow.places(part.getValue()));
        }
      }
    }
    return found;
  }

  /** Spares each row that a row which stays refers to, and returns the others. */
  static List<LockedRow> delete(Sql sql, Schema schema, List<LockedRow> locked)
      throws SQLException {
    Map<String, LockedRow> going = new LinkedHashMap<>();
    locked.forEach(row -> going.putIfAbsent(row.id(), row));
    ListMultimap<String, String> refersTo = ArrayListMultimap.create();
    for (var part : LockedRow.byTable(going.values()).entrySet()) {
      for (ForeignKey key : schema.keysTo(part.getKey().root())) {
        sql.list(
            REFERENCES.formatted(
                part.getKey().name(), key.from(), LockedRow.AT_PLACES, key.refers("r", "t")),
            row -> refersTo.put(row.getString(1), row.getString(2)),
            LockedRow.places(part.getValue()));
      }
    }
    Deque<String> staying = new ArrayDeque<>();
    refersTo.keySet().stream().filter(row -> !going.containsKey(row)).forEach(staying::add);
    while (!staying.isEmpty()) {
      for (String referred : refersTo.get(staying.remove())) {
        if (going.remove(referred) != null) {
          staying.add(referred);
        }
      }
    }
    if (going.isEmpty()) {
      return List.of();
    }

    StringJoiner deletes = new StringJoiner(", ", "WITH ", " ");
    StringJoiner results = new StringJoiner(" UNION ALL ");
    List<Object> places = new ArrayList<>();
    LockedRow.byTable(going.values())
        .forEach(
            (table, rows) -> {
              deletes.add(
                  "gone%s AS (DELETE FROM ONLY %s t WHERE %s RETURNING t.tableoid::text || t.ctid)"
                      .formatted(table.oid(), table.name(), LockedRow.AT_PLACES));
              results.add("TABLE gone" + table.oid());
              places.add(LockedRow.places(rows));
            });
    return sql.texts(deletes.toString() + results, places.toArray()).stream()
        .map(going::get)
        .toList();
  }
}
