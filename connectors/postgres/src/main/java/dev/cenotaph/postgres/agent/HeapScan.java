package dev.cenotaph.postgres.agent;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.catalog.Repairs;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.online.Pages;
import dev.cenotaph.postgres.sweep.LostOwners;
import dev.cenotaph.postgres.sweep.Remnants;
import dev.cenotaph.postgres.sweep.Sweeps;
import dev.cenotaph.postgres.sweep.Unnameable;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Row;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** The patrol's scan: each table's pages in turn, with no index. */
final class HeapScan implements RowScan {
  private static final int ROWS_PER_PAGE = 64;
  private static final int ROWS_PER_REMOVAL = 1024;

  private static final String SIZE =
      "SELECT pg_relation_filenode(r)::bigint,"
          + " pg_relation_size(r) / current_setting('block_size')::bigint"
          + " FROM CAST(?::bigint AS regclass) r";

  private static final String ROWS =
      """
      SELECT cenotaph_private.subject_of(owner), cenotaph_private.generation_of(owner), place::text FROM (
        SELECT t.ctid, cenotaph_private.tidy(${owners}) FROM ONLY ${table} t
        WHERE t.ctid >= ?::tid AND t.ctid < ?::tid AND NOT ${kept} OFFSET 0) t (place, owners), unnest(owners) owner
      WHERE owner <> '?'""";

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
  private final Sweeps sweeps;
  private final Unnameable unnameable;

  HeapScan(Database database, Sweeps sweeps, Unnameable unnameable) throws IOException {
    scans = database.yieldingLink("patrol");
    this.sweeps = sweeps;
    this.unnameable = unnameable;
  }

  @Override
  public Stretch scan(String cursor, int limit) throws IOException {
    Place saved = cursor.isEmpty() ? new Place(0, 0, 0, 0) : Place.parse(cursor);
    return scans.transaction(
        sql -> {
          Schema schema = Schema.read(sql);
          List<Table> tables = Table.all(sql, schema);
          int at = Math.max(0, tables.stream().map(Table::oid).toList().indexOf(saved.table));
          for (; at < tables.size(); at++) {
            Table table = tables.get(at);
            // Keeps the file from being replaced between reading its name and its rows.
            sql.script("LOCK ONLY " + table.name() + " IN ACCESS SHARE MODE");
            Place start = Place.start(sql, table);
            Place from = start.table == saved.table && start.file == saved.file ? saved : start;
            if (from.page < from.pages) {
              // They name no subject, so every erasure is verified again.
              if (from.page == 0 && Remnants.count(sql, table) > 0) {
                sql.run(Repairs.NOTE);
              }
              long end = Math.min(from.pages, from.page + Math.max(1, limit / ROWS_PER_PAGE));
              String next = new Place(from.table, from.file, end, from.pages).cursor();
              double covered = (at + (double) end / from.pages) / tables.size();
              return new Stretch(rows(sql, schema, table, from.page, end), next, next, covered);
            }
          }
          unnameable.passEnded();
          return Stretch.last(List.of());
        });
  }

  private List<Row> rows(Sql sql, Schema schema, Table table, long page, long end)
      throws SQLException {
    PersonalTable root = table.root();
    new LostOwners(sql, schema, root)
        .restore(sql, "ONLY " + table.name(), Pages.between(page, end));
    Retention retention = Retention.of(schema);
    String query =
        Template.of(ROWS)
            .with("owners", Owners.of(root.links, "t"))
            .with("table", table.name())
            .with(
                "kept",
                retention.mayKeep(root)
                    ? "CASE WHEN %s THEN %s ELSE false END"
                        .formatted(Owners.anyDead(root, "t"), retention.everKept(root, "t"))
                    : "false")
            .sql();
    Object[] places = {"(" + page + ",0)", "(" + end + ",0)"};
    sql.followIndexes();
    List<Row> rows =
        sql.list(
            query,
            row ->
                new Row(
                    row.getString(1), row.getLong(2), ByteString.copyFromUtf8(row.getString(3))),
            places);
    if (!root.subjectLinks().isEmpty()
        && rows.stream().anyMatch(row -> Ids.flaw(row.subject()) != null)) {
      unnameable.foundIn(root.name);
    }
    return rows.stream()
        .filter(row -> StoredIds.nameable(row.subject()))
        .map(row -> new Row(Ids.escape(row.subject()), row.generation(), row.locator()))
        .toList();
  }

  /** A sweep comes first, because other rows of the subject may refer to these. */
  @Override
  public long remove(List<Row> rows) throws IOException {
    Map<Target, Set<String>> places = new LinkedHashMap<>();
    for (Row row : rows) {
      places
          .computeIfAbsent(new Target(row.subject(), row.generation()), first -> new HashSet<>())
          .add(row.locator().toStringUtf8());
    }
    List<Target> targets = List.copyOf(places.keySet());
    long removed = 0;
    long batch;
    do {
      batch = LongStream.of(sweeps.sweep(targets, ROWS_PER_REMOVAL)).sum();
      removed += batch;
    } while (batch >= ROWS_PER_REMOVAL);
    return removed + sweeps.sweepPlaces(places);
  }
}
