package dev.cenotaph.postgres.sweep;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Sql;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the rows that were cleared ahead of a subject's sweep. Its erasure could otherwise report
 * that no row was found.
 */
final class Credits {
  private static final String ADD =
      """
      INSERT INTO cenotaph.credit AS c SELECT subject, room FROM w
      ON CONFLICT (subject) DO UPDATE SET rows = c.rows + excluded.rows""";
  private static final String REDEEM =
      """
      , used AS (SELECT w.n, c.subject, c.rows, least(c.rows, w.room) AS taken
        FROM w JOIN cenotaph.credit c ON c.subject = w.subject),
      spent AS (DELETE FROM cenotaph.credit c USING used WHERE c.subject = used.subject AND taken = used.rows),
      lessened AS (UPDATE cenotaph.credit c SET rows = c.rows - taken FROM used WHERE c.subject = used.subject AND taken < used.rows)
      SELECT n, taken FROM used""";

  private Credits() {}

  static void add(Sql sql, Map<Target, Long> rows) throws SQLException {
    List<Target> targets = List.copyOf(rows.keySet());
    Targets.of(targets).with(targets, target -> rows.getOrDefault(target, 0L)).run(sql, ADD);
  }

  /** Uses up as many as each target has room for, and says how many that was. */
  static Map<Target, Long> redeem(Sql sql, Targets targets) throws SQLException {
    Map<Target, Long> used = new HashMap<>();
    targets.query(
        sql,
        REDEEM,
        row -> used.merge(targets.list().get(row.getInt(1)), row.getLong(2), Long::sum));
    return used;
  }
}
