package dev.cenotaph.postgres.online;

import com.google.common.base.Stopwatch;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Goes through a table a few pages at a time, and commits each batch by itself. */
public final class Pages {
  /** An app that wants a row of a batch waits about this long. */
  private static final Duration BATCH_TIME = Duration.ofMillis(100);

  private static final int FIRST_BATCH = 16;
  private static final int LARGEST_BATCH = 256;

  private static final String PARTS =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT ?::bigint::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT oid::bigint, oid::regclass::text, pg_relation_size(oid) / current_setting('block_size')::bigint
      FROM pg_class WHERE oid IN (TABLE tree) AND relkind = 'r' ORDER BY 1""";

  /** A table or partition that holds rows itself. */
  record Part(long oid, String name, long pages) {}

  /** One transaction's work. */
  public interface Batch {
    /** The condition selects the batch's rows {@code t} in the part, which is a FROM item. */
    void run(Sql sql, String part, String condition) throws SQLException;
  }

  private Pages() {}

  static List<Part> parts(Sql sql, long table) throws SQLException {
    return sql.list(
        PARTS, row -> new Part(row.getLong(1), row.getString(2), row.getLong(3)), table);
  }

  public static long count(Sql sql, PersonalTable table) throws SQLException {
    return parts(sql, table.oid).stream().mapToLong(Part::pages).sum();
  }

  /** Its parts, each as a FROM item. */
  public static List<String> names(Sql sql, PersonalTable table) throws SQLException {
    return parts(sql, table.oid).stream().map(part -> "ONLY " + part.name).toList();
  }

  /** Says where one of the rows {@code t} is that these FROM and WHERE clauses give. */
  public static Optional<String> anyRow(Sql sql, String from) throws SQLException {
    sql.script(
        "DECLARE found CURSOR FOR SELECT format('the row of %s with ctid = %L', t.tableoid::regclass, t.ctid) FROM "
            + from
            + " LIMIT 1");
    List<String> rows = sql.texts("FETCH found");
    sql.script("CLOSE found");
    return rows.stream().findAny();
  }

  /** That the row {@code t} is on one of these pages, of which the last is left out. */
  public static String between(long page, long end) {
    return "t.ctid >= '(" + page + ",0)' AND t.ctid < '(" + end + ",0)'";
  }

  /** It misses a row that an app moves to a page which it has passed, or to a new one. */
  public static void each(Session session, PersonalTable table, Batch batch) throws IOException {
    List<Part> parts = session.transaction(sql -> parts(sql, table.oid));
    long total = parts.stream().mapToLong(Part::pages).sum();
    long done = 0;
    for (Part part : parts) {
      int size = FIRST_BATCH;
      for (long page = 0; page < part.pages; ) {
        long end = Math.min(page + size, part.pages);
        String condition = between(page, end);
        Stopwatch took = Stopwatch.createStarted();
        boolean committed =
            session
                .givingWay(
                    sql -> {
                      // A later step's commit makes these durable.
                      sql.script(session.isAtomic() ? "" : "SET LOCAL synchronous_commit = off");
                      batch.run(sql, "ONLY " + part.name, condition);
                      return true;
                    })
                .isPresent();
        page = committed ? end : page;
        // It grows slowly, because pages that need no work can be followed by full ones.
        size =
            committed && took.elapsed().compareTo(BATCH_TIME) < 0
                ? Math.min(LARGEST_BATCH, size + size / 4 + 1)
                : Math.max(1, size / 2);
        session.report(
            (done + page) * 100 / total
                + "% of "
                + table.name
                + (committed ? "" : ", waiting for a row that an app has locked"));
      }
      done += part.pages;
    }
  }
}
