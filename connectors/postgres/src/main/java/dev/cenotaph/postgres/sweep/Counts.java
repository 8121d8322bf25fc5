package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Blanks;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.Retained;
import java.sql.SQLException;
import java.util.List;

/** Counts the rows that name each target, beneath row-level security, and any {@link Remnants}. */
public final class Counts {
  private static final String ALL = "SELECT w.n, (SELECT count(*) FROM (%s) t) FROM w";
  private static final String LEFT =
      """
      SELECT w.n, count(*) - count(due), count(due),
        ceil(extract(epoch FROM min(due)) * 1000)::bigint, ceil(extract(epoch FROM max(dates[2])) * 1000)::bigint
      FROM w, LATERAL (%s OFFSET 0) t, LATERAL (SELECT dates[1] AS due) first GROUP BY w.n""";

  /** A row counts as kept only once it has been blanked. */
  private static final String DUE = "CASE WHEN NOT %s THEN (%s)::timestamptz END";

  /**
   * When the agent must look at the row again, and its rule's own date. They differ only for a row
   * that waits for the authority's word, which is looked at within minutes.
   */
  private static final String DATES =
      """
      (SELECT ARRAY[" due", CASE WHEN " due" < now() + '5 minutes'
          THEN coalesce(%2$s, cenotaph_private.erased_at(%3$s, %4$s), " due") ELSE " due" END]
        FROM (SELECT %1$s AS " due" OFFSET 0) " next") AS dates""";

  private Counts() {}

  public static long[] all(Sql sql, Schema schema, Targets targets) throws SQLException {
    List<Table> parts = Table.all(sql, schema);
    long[] rows = new long[targets.list().size()];
    for (PersonalTable table : schema.tables) {
      OwnedRows.followIndexes(sql, table);
      targets.query(
          sql,
          ALL.formatted(OwnedRows.named(table, parts, "1")),
          row -> rows[row.getInt(1)] += row.getLong(2));
    }
    return rows;
  }

  /** Whether one subject owns more rows than this. It reads no more of any table. */
  public static boolean exceeds(Sql sql, Schema schema, Targets subject, long most)
      throws SQLException {
    long rows = 0;
    for (PersonalTable table : schema.tables) {
      OwnedRows.followIndexes(sql, table);
      String some = OwnedRows.owned(table, table.name, "1") + " LIMIT " + (most + 1);
      rows += subject.query(sql, ALL.formatted(some), row -> row.getLong(2)).get(0);
    }
    return rows > most;
  }

  /** As {@link #all}, with the rows that a rule keeps set apart. */
  public static List<Finding> left(Sql sql, Schema schema, Targets targets) throws SQLException {
    List<Table> parts = Table.all(sql, schema);
    long remnants = remnants(sql, parts);
    List<Finding.Builder> findings =
        targets.list().stream().map(each -> Finding.newBuilder().setRows(remnants)).toList();
    Retention retention = Retention.of(schema);
    for (PersonalTable table : schema.tables) {
      OwnedRows.followIndexes(sql, table);
      targets.query(
          sql,
          LEFT.formatted(OwnedRows.named(table, parts, dates(table, retention))),
          row -> {
            Finding.Builder finding = findings.get(row.getInt(1));
            if (row.getLong(3) > 0) {
              finding.addRetained(
                  Retained.newBuilder()
                      .setTable(table.name)
                      .setRows(row.getLong(3))
                      .setWhy(retention.why(table))
                      .setFirstDueMs(row.getLong(4))
                      .setUntilMs(row.getLong(5)));
            }
            return finding.setRows(finding.getRows() + row.getLong(2));
          });
    }
    Spellings.find(sql, schema, targets).forEach((n, id) -> findings.get(n).addStoredAs(id));
    return findings.stream().map(Finding.Builder::build).toList();
  }

  private static String dates(PersonalTable table, Retention retention) {
    return retention.mayKeep(table)
        ? DATES.formatted(
            DUE.formatted(Blanks.owed(table, "t"), Fates.due(table, retention)),
            retention.withoutHolds().due(table, "t"),
            Owners.of(table, "t"),
            table.id)
        : "NULL::timestamptz[] AS dates";
  }

  private static long remnants(Sql sql, List<Table> parts) throws SQLException {
    sql.followIndexes();
    long rows = 0;
    for (Table part : parts) {
      rows += Remnants.count(sql, part);
    }
    return rows;
  }
}
