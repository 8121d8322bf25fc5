package dev.cenotaph.postgres;

import dev.cenotaph.participant.Target;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.ToLongFunction;

/** One batch of a sweep, inside the caller's transaction. It locks only the rows it deletes. */
final class Sweeper {
  /** Read in the snapshot that finds the rows, so a late sweep spares a reopened subject's. */
  static final String NOT_LIVE =
      """
      t.cenotaph_generation <> coalesce((SELECT f.generation FROM cenotaph.fence f
        WHERE f.subject = w.subject COLLATE "C" AND NOT f.erased), -1)""";

  private static final String DELETE =
      """
      %s AS (DELETE FROM ONLY %2$s t WHERE ctid = ANY (ARRAY(
        SELECT found.ctid FROM unnest(?::text[], ?::bigint[], ?::bigint[]) w (subject, through, room),
        LATERAL (SELECT t.ctid FROM ONLY %2$s t
          WHERE %3$s AND t.cenotaph_generation <= w.through AND %4$s LIMIT w.room) found))
        RETURNING %5$s AS subject)""";

  /** What the team's own triggers expect. The agent still bypasses row-level security. */
  private static final String SWEEPING =
      "SET LOCAL cenotaph.sweeping = on; SET LOCAL row_security = on; SET LOCAL search_path TO DEFAULT";

  private final Map<String, Long> through = new HashMap<>();
  private final Map<String, Long> removed = new HashMap<>();
  private final int limit;

  private Sweeper(List<Target> targets, int limit) {
    targets.forEach(each -> through.merge(each.subject(), each.throughGeneration(), Math::max));
    this.limit = limit;
  }

  /** A subject reaches a table only once it has no rows left in the tables that refer to it. */
  static long[] sweep(Sql sql, List<Target> targets, int limit) throws SQLException {
    Sweeper sweeper = new Sweeper(targets, limit);
    List<SweepOrder.Step> steps = SweepOrder.read(sql);
    begin(sql);
    for (SweepOrder.Step step : steps) {
      for (Table table : step.tables()) {
        sweeper.delete(sql, List.of(table), step.removable(table), sweeper::room);
      }
      if (step.cyclic()) {
        // What is left of a subject that still has room is a loop or a chain, which goes as a
        // whole.
        sweeper.delete(sql, step.tables(), "true", subject -> Long.MAX_VALUE);
      }
    }
    long[] counts = new long[targets.size()];
    for (int i = 0; i < counts.length; i++) {
      Long rows = sweeper.removed.remove(targets.get(i).subject());
      counts[i] = rows == null ? 0 : rows;
    }
    return counts;
  }

  /** Readies the transaction for deleting. The catalog must have been read by then. */
  static void begin(Sql sql) throws SQLException {
    sql.script(SWEEPING);
  }

  private void delete(Sql sql, List<Table> tables, String condition, ToLongFunction<String> most)
      throws SQLException {
    StringJoiner deletes = new StringJoiner(", ", "WITH ", "");
    StringJoiner results = new StringJoiner(" UNION ALL ");
    List<Object> values = new ArrayList<>();
    for (Table table : tables) {
      List<String> ids =
          through.keySet().stream().filter(id -> room(id) > 0 && table.type().canHold(id)).toList();
      if (!ids.isEmpty()) {
        String name = "gone" + table.oid();
        deletes.add(
            DELETE.formatted(
                name,
                table.name(),
                table.belongsTo("w.subject"),
                NOT_LIVE + " AND " + condition,
                table.subject()));
        results.add("TABLE " + name);
        values.add(ids.toArray(String[]::new));
        values.add(ids.stream().mapToLong(id -> through.getOrDefault(id, 0L)).toArray());
        values.add(ids.stream().mapToLong(most).toArray());
      }
    }
    if (!values.isEmpty()) {
      sql.list(
          deletes + " SELECT subject, count(*) FROM (" + results + ") gone GROUP BY subject",
          row -> removed.merge(row.getString(1), row.getLong(2), Long::sum),
          values.toArray());
    }
  }

  private long room(String subject) {
    return limit - removed.getOrDefault(subject, 0L);
  }
}
