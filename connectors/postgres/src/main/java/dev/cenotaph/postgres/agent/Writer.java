package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.catalog.Sql;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * An open transaction that has locked a personal table for writing.
 *
 * @param name how an operator can find it
 * @param announced the subjects that it has announced by locks. See announce in judge.sql.
 * @param lists the number under which it lists further ones, or -1
 */
record Writer(String id, String name, Set<Integer> announced, int lists) {
  private static final int EVERYONE = 0;

  /** One that has a stronger lock too may be adding a table, whose rows nothing has announced. */
  private static final String OPEN =
      """
      SELECT virtualtransaction,
        coalesce('process ' || min(pid), 'a prepared transaction' || coalesce(' named ' || quote_literal(min(gid)), '')),
        array_remove(array_agg(DISTINCT CASE
          WHEN here AND locktype = 'advisory' AND classid = 'cenotaph.heartbeat'::regclass AND objsubid = 2
            THEN objid::integer
          WHEN personal AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
            THEN 0 END), NULL),
        coalesce(min(objid::bigint) FILTER (WHERE here AND locktype = 'advisory'
          AND classid = 'cenotaph.listed'::regclass AND objsubid = 2), -1)
      FROM (SELECT l.*, l.database = d.oid AS here, l.database = d.oid
          AND relation IN (SELECT relation FROM cenotaph.member) AS personal
        FROM pg_locks l, pg_database d WHERE granted AND datname = current_database()) held
      LEFT JOIN pg_prepared_xacts ON transaction = transactionid
      GROUP BY virtualtransaction HAVING bool_or(personal AND mode = 'RowExclusiveLock')""";

  static List<Writer> list(Sql sql) throws SQLException {
    return sql.list(
        OPEN,
        row ->
            new Writer(
                row.getString(1),
                row.getString(2),
                Set.of((Integer[]) row.getArray(3).getArray()),
                row.getInt(4)));
  }

  boolean mayWriteAnyOf(Set<Integer> announcements) {
    return announced.contains(EVERYONE) || !Collections.disjoint(announced, announcements);
  }

  /** Why an erasure waits. */
  String delay() {
    return "Waiting for %s to end, which has written %s"
        .formatted(
            name,
            announced.contains(EVERYONE)
                ? "rows and locked a whole table, so it may be adding any subject's"
                : "rows that may be this subject's");
  }
}
