package dev.cenotaph.postgres.agent;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The purge. A plain VACUUM leaves a dead row's bytes in its page, so this rewrites every fenced
 * table and the planner's statistics, and then overwrites the write-ahead log. A table is locked
 * while it is rewritten, so nothing is purged, or said to be, unless the team has allowed it.
 */
final class Rewrite implements Purger {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration BETWEEN_REMINDERS = Duration.ofMinutes(10);

  /** ANALYZE keeps the old samples of a table that is now empty. */
  private static final String DROP_SAMPLES =
      """
      DELETE FROM pg_statistic WHERE starelid IN (SELECT relation FROM cenotaph.member UNION
        SELECT indexrelid FROM pg_index JOIN cenotaph.member ON relation = indrelid);
      DELETE FROM pg_statistic_ext_data WHERE stxoid IN (
        SELECT oid FROM pg_statistic_ext JOIN cenotaph.member ON relation = stxrelid)""";

  /** A rewrite copies the deleted rows that any of these could still see. */
  private static final String HORIZON_PASSED =
      """
      SELECT coalesce(max(age(held)) + coalesce(current_setting('vacuum_defer_cleanup_age', true),
        '0')::integer < age(?::xid8::xid), true) FROM (
        SELECT backend_xid FROM pg_stat_activity
        UNION ALL SELECT backend_xmin FROM pg_stat_activity
          WHERE datname IS NULL OR datname = current_database()
        UNION ALL SELECT transaction FROM pg_prepared_xacts
        UNION ALL SELECT unnest(ARRAY[xmin, catalog_xmin]) FROM pg_replication_slots) all_ (held)""";

  /** A segment's name is its timeline, and then its number. */
  private static final String SEGMENTS =
      "SELECT substr(name, 9, 16) FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}(.partial)?$'"
          + " ORDER BY substr(name, 9, 16) COLLATE \"C\"";

  private final Database.Link link;
  private final Database.Link control;
  private final boolean allowed;
  private final RowReader reader;
  private boolean reminded;

  /**
   * A purge that has rewritten the tables, and waits for this WAL segment and those before it to
   * go.
   */
  private record Rewritten(Positions swept, String lastSegment) {}

  private @Nullable Rewritten unfinished;

  Rewrite(Database database, boolean allowed, RowReader reader) throws IOException {
    this.reader = reader;
    control = database.control();
    link = allowed ? database.patientLink("purge") : control;
    this.allowed = allowed;
  }

  @Override
  public void purge(Positions swept, Tombstones tombstones, Throttle throttle) throws IOException {
    if (!allowed) {
      decline(throttle);
    }
    if (!link.transaction(sql -> sql.holds("SELECT current_setting('is_superuser')::boolean"))) {
      throw new IOException("A purge rewrites the catalogue's statistics, so it needs a superuser");
    }
    Rewritten done;
    do {
      Rewritten work = unfinished == null ? rewrite(swept, throttle) : unfinished;
      unfinished = work;
      link.stepwise(sql -> overwriteLog(sql, work.lastSegment, throttle));
      unfinished = null;
      done = work;
    } while (!done.swept.equals(swept));
    link.save("purged = ?", Database.encode(swept));
  }

  private Rewritten rewrite(Positions swept, Throttle throttle) throws IOException {
    reader.dropErased();
    List<Table> tables = link.transaction(Rewrite::resample);
    return link.stepwise(
        sql -> {
          awaitOldSnapshots(sql, throttle);
          for (Table table : tables) {
            throttle.rest();
            sql.script("VACUUM (FULL) " + table.name());
          }
          sql.script("VACUUM (FULL) pg_statistic, pg_statistic_ext_data");
          return new Rewritten(swept, finishSegment(sql));
        });
  }

  private void decline(Throttle throttle) throws IOException {
    Stopwatch waited = Stopwatch.createStarted();
    while (reminded && waited.elapsed().compareTo(BETWEEN_REMINDERS) < 0) {
      pause(throttle);
    }
    reminded = true;
    throw new IOException("A purge locks each table, so it needs \"purge_by_rewriting\": true");
  }

  private static List<Table> resample(Sql sql) throws SQLException {
    sql.script(DROP_SAMPLES);
    for (String table : sql.texts("SELECT DISTINCT relation::text FROM cenotaph.member")) {
      sql.script("ANALYZE " + table);
    }
    return Table.all(sql, Schema.read(sql));
  }

  private static void awaitOldSnapshots(Sql sql, Throttle throttle)
      throws SQLException, IOException {
    String now = sql.texts("SELECT pg_current_xact_id()").get(0);
    Stopwatch waited = Stopwatch.createStarted();
    while (!sql.holds(HORIZON_PASSED, now)) {
      if (waited.elapsed().compareTo(PATIENCE) > 0) {
        throw new IOException("An old transaction or a replication slot still needs swept rows");
      }
      pause(throttle);
    }
  }

  /** A checkpoint keeps old segments for reuse, bytes and all. A switch fills one with zeros. */
  private static boolean overwriteLog(Sql sql, String tainted, Throttle throttle)
      throws SQLException, IOException {
    Stopwatch waited = Stopwatch.createStarted();
    List<String> segments = afterACheckpoint(sql);
    for (int pauses = 5; segments.get(0).compareTo(tainted) <= 0; pauses += 5) {
      if (waited.elapsed().compareTo(PATIENCE) > 0) {
        throw new IOException("Old WAL is kept for a slot, the archiver or wal_keep_size");
      }
      for (int n = 0; n < pauses; n++) {
        pause(throttle);
      }
      segments = afterACheckpoint(sql);
    }
    String last = segments.get(segments.size() - 1);
    do {
      throttle.rest();
    } while (finishSegment(sql).compareTo(last) < 0);
    return true;
  }

  private static List<String> afterACheckpoint(Sql sql) throws SQLException {
    sql.script("CHECKPOINT");
    return sql.texts(SEGMENTS);
  }

  private static String finishSegment(Sql sql) throws SQLException {
    // An empty segment is not switched.
    sql.run("SELECT pg_logical_emit_message(false, 'cenotaph', '')");
    return sql.texts("SELECT substr(pg_walfile_name(pg_switch_wal()), 9)").get(0);
  }

  private static void pause(Throttle throttle) {
    throttle.rest();
    Uninterruptibles.sleepUninterruptibly(POLL);
  }

  @Override
  public Positions purged() throws IOException {
    return Database.decode(
        control.transaction(
            sql -> sql.one("SELECT purged FROM cenotaph.state", row -> row.getBytes(1))));
  }
}
