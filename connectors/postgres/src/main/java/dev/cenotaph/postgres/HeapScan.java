package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.Ids;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.LongStream;

/** The patrol's scan: each table's pages in turn, with no index, in the order of a sweep. */
final class HeapScan implements RowScan {
  private static final int ROWS_PER_PAGE = 64;
  private static final int ROWS_PER_REMOVAL = 1024;

  private static final String SIZE =
      "SELECT pg_relation_filenode(r)::bigint,"
          + " pg_relation_size(r) / current_setting('block_size')::bigint"
          + " FROM CAST(?::bigint AS regclass) r";

  private static final String ROWS =
      "SELECT %1$s, t.cenotaph_generation, t.ctid::text FROM ONLY %2$s t"
          + " WHERE t.ctid >= ?::tid AND t.ctid < ?::tid AND %1$s IS NOT NULL";

  private static final String REMOVE =
      """
      WITH gone AS (DELETE FROM ONLY %s t
        USING unnest(?::text[], ?::text[], ?::bigint[]) w (place, subject, generation)
        WHERE t.ctid = w.place::tid AND %s = w.subject AND t.cenotaph_generation = w.generation
          AND %s RETURNING 1)
      SELECT count(*) FROM gone""";

  /** A rewritten table has a new file, and is begun again. */
  private record Place(long table, long file, long page, long pages) {
    static Place parse(String cursor) {
      checkArgument(cursor.matches("\\d{1,10}(:\\d{1,10}){3}"), "Malformed cursor");
      long[] n = Splitter.on(':').splitToStream(cursor).mapToLong(Long::parseLong).toArray();
      return new Place(n[0], n[1], n[2], n[3]);
    }

    static Place start(Sql sql, Table table) throws SQLException {
      return sql.one(
          SIZE, row -> new Place(table.oid(), row.getLong(1), 0, row.getLong(2)), table.oid());
    }

    String cursor() {
      return table + ":" + file + ":" + page + ":" + pages;
    }
  }

  private final Database.Link scans;
  private final Database.Link sweeps;

  HeapScan(Database database, Database.Link sweeps) throws IOException {
    scans = database.link("patrol");
    this.sweeps = sweeps;
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    Place saved = cursor.isEmpty() ? new Place(0, 0, 0, 0) : Place.parse(cursor);
    return scans.transaction(
        sql -> {
          List<Table> tables = SweepOrder.tables(sql);
          int at = Math.max(0, tables.stream().map(Table::oid).toList().indexOf(saved.table));
          for (; at < tables.size(); at++) {
            Table table = tables.get(at);
            // Keeps the file from being replaced between reading its name and its rows.
            sql.script("LOCK ONLY " + table.name() + " IN ACCESS SHARE MODE");
            Place start = Place.start(sql, table);
            Place from = start.table == saved.table && start.file == saved.file ? saved : start;
            if (from.page < from.pages) {
              long end = Math.min(from.pages, from.page + Math.max(1, limit / ROWS_PER_PAGE));
              String next = new Place(from.table, from.file, end, from.pages).cursor();
              double covered = (at + (double) end / from.pages) / tables.size();
              return new Stretch(rows(sql, table, from.page, end), next, next, covered);
            }
          }
          return Stretch.last(List.of());
        });
  }

  private static List<Row> rows(Sql sql, Table table, long page, long end) throws SQLException {
    List<Row> rows =
        sql.list(
            ROWS.formatted(table.subject(), table.name()),
            row ->
                new Row(
                    row.getString(1),
                    row.getLong(2),
                    ByteString.copyFromUtf8(table.oid() + row.getString(3))),
            "(" + page + ",0)",
            "(" + end + ",0)");
    rows.removeIf(row -> Ids.flaw(row.subject()) != null);
    return rows;
  }

  /** A sweep comes first, because other rows of the subject may refer to these. */
  @Override
  public long remove(List<Row> rows) throws IOException {
    List<Target> targets =
        rows.stream().map(row -> new Target(row.subject(), row.generation())).distinct().toList();
    long removed = 0;
    long batch;
    do {
      batch =
          LongStream.of(sweeps.transaction(sql -> Sweeper.sweep(sql, targets, ROWS_PER_REMOVAL)))
              .sum();
      removed += batch;
    } while (batch >= ROWS_PER_REMOVAL);
    return removed + sweeps.transaction(sql -> removeByPlace(sql, rows));
  }

  private static long removeByPlace(Sql sql, List<Row> rows) throws SQLException {
    long removed = 0;
    List<Table> tables = SweepOrder.tables(sql);
    Sweeper.begin(sql);
    for (Table table : tables) {
      ByteString prefix = ByteString.copyFromUtf8(table.oid() + "(");
      List<Row> here = rows.stream().filter(row -> row.locator().startsWith(prefix)).toList();
      removed +=
          sql.number(
              REMOVE.formatted(table.name(), table.subject(), Sweeper.NOT_LIVE),
              here.stream()
                  .map(row -> row.locator().substring(prefix.size() - 1).toStringUtf8())
                  .toArray(String[]::new),
              here.stream().map(Row::subject).toArray(String[]::new),
              here.stream().mapToLong(Row::generation).toArray());
    }
    return removed;
  }
}
