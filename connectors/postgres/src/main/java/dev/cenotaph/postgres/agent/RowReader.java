package dev.cenotaph.postgres.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.fence.SharedRowGuard;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.sweep.OwnedRows;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A subject's rows for an export, as JSON objects. A row's key is a JSON array of its table and its
 * primary key, or its place in the table if it has none. A cursor is the last key given, or for a
 * table with no primary key, a place in {@link HeldRows}. For a table's partitions together, that
 * place follows an empty text.
 */
final class RowReader {
  private static final int PAGE_BYTES = 4 << 20;
  private static final int INLINE_BYTES = 8 << 20;
  private static final String CATALOG = "pg_catalog";

  private static final int MOST_ROWS_AT_ONE_TIME = 50_000;
  private static final String BEYOND = "SELECT FROM w, LATERAL (%s OFFSET %d LIMIT 1) t";

  private static final String KEY_COLUMNS =
      """
      SELECT quote_ident(attname), format_type(atttypid, atttypmod),
        (SELECT opcnamespace::regnamespace FROM pg_opclass WHERE oid = indclass[n - 1])
      FROM pg_index, unnest(indkey) WITH ORDINALITY k (number, n), pg_attribute
      WHERE indrelid = ?::bigint AND indisprimary AND n <= indnkeyatts
        AND attrelid = indrelid AND attnum = number ORDER BY n""";

  private static final String ROWS =
      """
      SELECT to_json(ARRAY[%s, %s])::text, t." generation", (to_jsonb(t." row") - %s::text[])::text
      FROM w, LATERAL (SELECT * FROM (%s) t WHERE %s ORDER BY %s LIMIT ?) t ORDER BY %6$s""";

  /** A joined row has no generation of its own. */
  private static final String LIVE_GENERATION =
      "coalesce((SELECT generation FROM cenotaph.fence f WHERE f.subject = w.subject), 1)";

  /** {@code schema} is where the operators are that order it. */
  private record KeyPart(String name, String type, String schema) {
    String compared(String comparison) {
      return "t.%s OPERATOR(%s.%s) ?::%s".formatted(name, schema, comparison, type);
    }
  }

  /** One subject's rows whose keys compare so with {@code key}, or all if it is empty. */
  private record Range(String subject, String comparison, List<String> key, long limit) {}

  private record Query(String subject, String text, List<Object> values) {
    void stream(Sql sql, Sql.Reader<Boolean> wantsMore) throws SQLException {
      Targets.allOf(subject).stream(sql, text, wantsMore, values);
    }
  }

  private static final List<KeyPart> BY_PLACE = List.of(new KeyPart("ctid", "tid", CATALOG));

  private final HeldRows held = new HeldRows();
  private final Database.Link link;

  RowReader(Database database) throws IOException {
    link = database.link("reads");
  }

  RowPage list(String subject, String cursor, int limit) throws IOException {
    List<String> after = cursor.isEmpty() ? List.of() : parse(cursor);
    Page page = new Page(limit);
    return link.acrossTables(
        sql -> {
          UndatedRows.requireNone(sql, subject);
          Schema schema = Schema.read(sql);
          sql.followIndexes();
          List<Table> tables = byRoot(Table.all(sql, schema));
          boolean together = !after.isEmpty() && after.get(0).isEmpty();
          List<String> key = together ? after.subList(1, after.size()) : after;
          int next = key.isEmpty() ? 0 : indexOf(tables, key);
          while (next < tables.size() && !page.full()) {
            Table table = tables.get(next);
            Range range = new Range(subject, ">", key, limit);
            List<Table> parts =
                tables.stream().filter(each -> each.root() == table.root()).toList();
            if (key.isEmpty() ? table.equals(parts.get(0)) && fit(sql, range, parts) : together) {
              fillFromCopy(sql, page, parts, range, List.of("", table.name()));
              next = tables.indexOf(parts.get(0)) + parts.size();
            } else {
              fill(sql, page, table, range);
              next++;
            }
            key = List.of();
          }
          return page.build();
        });
  }

  Optional<Row> get(String subject, String key) throws IOException {
    List<String> parts = parse(key);
    return link.acrossTables(
        sql -> {
          UndatedRows.requireNone(sql, subject);
          List<Table> tables = Table.all(sql, Schema.read(sql));
          sql.followIndexes();
          List<Row> rows = new ArrayList<>();
          Table table = tables.get(indexOf(tables, parts));
          query(table, keyOf(sql, table), new Range(subject, "=", parts, 1)).stream(
              sql, found -> rows.add(row(subject, found)));
          return rows.stream().findFirst();
        });
  }

  /** Lets go of the listings whose readers have gone. */
  void dropAbandoned() throws IOException {
    for (String name : held.idle()) {
      link.transaction(sql -> held.close(sql, name));
    }
  }

  /** Lets go of those that may hold erased rows. */
  void dropErased() throws IOException {
    link.transaction(held::closeErased);
  }

  private static List<Table> byRoot(List<Table> tables) {
    return List.copyOf(Multimaps.index(tables, table -> table.root().id).values());
  }

  /**
   * Whether to read these partitions at one time, since an update can move a row from one to
   * another. A copy of many more rows would outlast the call for the first page, and a call for one
   * row only probes the store.
   */
  private static boolean fit(Sql sql, Range range, List<Table> parts) throws SQLException {
    if (parts.size() == 1 || range.limit == 1) {
      return false;
    }
    PersonalTable root = parts.get(0).root();
    String rows =
        new OwnedRows(new Claims(), OwnedRows.Scope.LIVE)
            .select(root, root.name, link -> "1", "true");
    return Targets.allOf(range.subject)
        .query(sql, BEYOND.formatted(rows, MOST_ROWS_AT_ONE_TIME), row -> true)
        .isEmpty();
  }

  private void fill(Sql sql, Page page, Table table, Range range) throws SQLException {
    List<KeyPart> key = keyOf(sql, table);
    if (key.equals(BY_PLACE)) {
      fillFromCopy(sql, page, List.of(table), range, List.of(table.name()));
    } else {
      query(table, key, range).stream(sql, found -> page.add(row(range.subject, found)));
    }
  }

  /** {@code label} begins the cursor. */
  private void fillFromCopy(Sql sql, Page page, List<Table> parts, Range range, List<String> label)
      throws SQLException {
    Sql.Reader<Boolean> add = found -> page.add(row(range.subject, found));
    HeldRows.Place from;
    if (range.key.isEmpty()) {
      List<Query> all = new ArrayList<>();
      for (Table part : parts) {
        all.add(
            query(
                part, keyOf(sql, part), new Range(range.subject, ">", List.of(), Long.MAX_VALUE)));
      }
      from =
          held.hold(
              sql,
              range.subject,
              Quote.join(all, " UNION ALL ", each -> "(" + each.text + ")"),
              all.stream().flatMap(each -> each.values.stream()).toList());
    } else {
      checkArgument(
          range.key.size() == 3 && range.key.get(2).matches("\\d{1,18}"), "Malformed cursor");
      from = new HeldRows.Place(range.key.get(1), Long.parseLong(range.key.get(2)));
    }
    List<String> next = new ArrayList<>(label);
    next.addAll(List.of(from.name(), "" + held.read(sql, range.subject, from, add)));
    page.rows.setNext(Io.call(() -> Json.MAPPER.writeValueAsString(next)));
  }

  private static List<KeyPart> keyOf(Sql sql, Table table) throws SQLException {
    List<KeyPart> key =
        sql.list(
            KEY_COLUMNS,
            row -> new KeyPart(row.getString(1), row.getString(2), row.getString(3)),
            table.oid());
    return key.isEmpty() ? BY_PLACE : key;
  }

  private static Query query(Table table, List<KeyPart> key, Range range) {
    String order = Quote.list(key, part -> "t." + part.name);
    List<Object> values = new ArrayList<>();
    String bound = "true";
    if (!range.key.isEmpty()) {
      checkArgument(range.key.size() == key.size() + 1, "That is no key of %s", table.name());
      bound = bound(key, range.comparison, range.key.subList(1, range.key.size()), values);
    }
    values.add(range.limit);
    PersonalTable root = table.root();
    Claims claims = new Claims();
    String rows =
        new OwnedRows(claims, OwnedRows.Scope.LIVE)
            .select(
                root,
                "ONLY " + table.name(),
                link ->
                    "%s, CASE WHEN %s THEN t.*::%s END AS \" row\", %s AS \" generation\""
                        .formatted(
                            order,
                            SharedRowGuard.check(root),
                            table.name(),
                            link instanceof Link.Direct direct
                                ? claims.generation(direct, "t")
                                : LIVE_GENERATION),
                "true");
    String query =
        ROWS.formatted(
            Quote.text(table.name()),
            Quote.list(key, part -> "t." + part.name + "::text COLLATE \"C\""),
            "ARRAY[" + Quote.list(root.rule.addedColumns(), Quote::text) + "]",
            rows,
            bound,
            order);
    return new Query(range.subject, query, values);
  }

  private static Row row(String subject, ResultSet found) throws SQLException {
    ByteString value = ByteString.copyFromUtf8(found.getString(3));
    return Row.newBuilder()
        .setSubject(subject)
        .setKey(found.getString(1))
        .setGeneration(found.getLong(2))
        .setValue(value)
        .setSize(value.size())
        .build();
  }

  /**
   * That a row's key compares so with the given one, whose parts it adds to {@code values}. A
   * comparison of whole keys finds only the built-in operators, so citext would be compared as
   * text.
   */
  private static String bound(
      List<KeyPart> key, String comparison, List<String> given, List<Object> values) {
    if (key.stream().allMatch(part -> part.schema.equals(CATALOG))) {
      values.addAll(given);
      return "(%s) %s (%s)"
          .formatted(
              Quote.list(key, part -> "t." + part.name),
              comparison,
              Quote.list(key, part -> "?::" + part.type));
    }
    KeyPart first = key.get(0);
    values.add(given.get(0));
    if (key.size() == 1) {
      return first.compared(comparison);
    }
    String start = first.compared("=") + " AND (";
    if (comparison.equals(">")) {
      values.add(given.get(0));
      start = first.compared(">=") + " AND (" + first.compared(">") + " OR ";
    }
    return start
        + bound(key.subList(1, key.size()), comparison, given.subList(1, given.size()), values)
        + ")";
  }

  private static List<String> parse(String key) {
    List<String> parts = List.of(Json.parse(key.getBytes(UTF_8), String[].class));
    checkArgument(parts.size() > 1, "A key names a table and a row");
    return parts;
  }

  private static int indexOf(List<Table> tables, List<String> key) {
    int index = tables.stream().map(Table::name).toList().indexOf(key.get(0));
    checkArgument(index >= 0, "No fenced table is named %s", key.get(0));
    return index;
  }

  private static final class Page {
    private final RowPage.Builder rows = RowPage.newBuilder();
    private final int limit;
    private long bytes;

    Page(int limit) {
      this.limit = limit;
    }

    boolean add(Row row) {
      Row listed = row.getSize() > INLINE_BYTES ? row.toBuilder().clearValue().build() : row;
      rows.addRows(listed).setNext(row.getKey());
      bytes += listed.getSerializedSize();
      return !full();
    }

    boolean full() {
      return rows.getRowsCount() >= limit || bytes >= PAGE_BYTES;
    }

    RowPage build() {
      return (full() ? rows : rows.clearNext()).build();
    }
  }
}
