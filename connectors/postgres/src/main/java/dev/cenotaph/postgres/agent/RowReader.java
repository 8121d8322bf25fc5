package dev.cenotaph.postgres.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.sweep.Counts;
import dev.cenotaph.postgres.sweep.ExportQuery;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.Closeable;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * A subject's rows for an export, as JSON objects. A row's key is a JSON array of its table and its
 * primary key, or its place in the table if it has none.
 *
 * <p>All the pages of a listing come from one query, and so from one snapshot. A cursor is a place
 * in {@link HeldRows}.
 */
final class RowReader implements Closeable {
  /** A subject with more rows than this is left to {@link LargeListings}. */
  private static final int MOST_ROWS_AT_ONCE = 20_000;

  private static final int PAGE_BYTES = 4 << 20;
  private static final int INLINE_BYTES = 8 << 20;

  private final HeldRows held = new HeldRows();
  private final LargeListings large;
  private final Database.Link link;

  RowReader(Database database) throws IOException {
    link = database.link("reads");
    large = new LargeListings(database);
  }

  /**
   * A cursor is a place, or else an empty text, the key that a probe has given, and the subject.
   */
  RowPage list(String subject, String cursor, int limit) throws IOException {
    List<String> after = cursor.isEmpty() ? List.of("", "", subject) : parse(cursor);
    Page page = new Page(limit);
    Set<String> sharers = new HashSet<>();
    Sql.Reader<Boolean> add =
        found -> {
          sharers.addAll(Sql.texts(found, "sharers"));
          return page.add(row(subject, found));
        };
    if (after.get(0).isEmpty()) {
      checkArgument(after.equals(List.of("", after.get(1), subject)), "Malformed cursor");
      // A call for one row usually only probes the store, so nothing is held until it goes on.
      boolean probe = cursor.isEmpty() && limit == 1;
      return link.acrossTables(sql -> begin(sql, subject, after.get(1), probe, page));
    }
    checkArgument(after.size() == 2 && after.get(1).matches("\\d{1,18}"), "Malformed cursor");
    HeldRows.Place from = new HeldRows.Place(after.get(0), Long.parseLong(after.get(1)));
    OptionalLong given =
        large.has(from)
            ? large.read(subject, from, add)
            : OptionalLong.of(link.transaction(sql -> held.read(sql, subject, from, add)));
    requireNoneErased(sharers);
    return given.isEmpty()
        ? Page.yetToCome(after)
        : page.build(List.of(from.name(), "" + given.getAsLong()));
  }

  private RowPage begin(Sql sql, String subject, String givenKey, boolean probe, Page page)
      throws SQLException, IOException {
    ExportQuery.requireOwnersKnown(sql, subject);
    Sql.Reader<Boolean> add = found -> page.add(row(subject, found));
    Sql.Work<String> rest = each -> ExportQuery.everyRow(each) + " WHERE key <> ?";
    if (Counts.exceeds(sql, Schema.read(sql), Targets.allOf(subject), MOST_ROWS_AT_ONCE)) {
      return Page.yetToCome(
          probe
              ? List.of("", "", subject)
              : List.of(large.begin(subject, rest, List.of(givenKey)).name(), "0"));
    } else if (probe) {
      Targets.allOf(subject).query(sql, ExportQuery.everyRow(sql) + " LIMIT 1", add);
      return page.build(List.of("", page.full() ? page.rows.getRows(0).getKey() : "", subject));
    }
    HeldRows.Place from = held.hold(sql, subject, rest.run(sql), List.of(givenKey));
    return page.build(List.of(from.name(), "" + held.read(sql, subject, from, add)));
  }

  Optional<Row> get(String subject, String key) throws IOException {
    List<String> parts = parse(key);
    return link.acrossTables(
        sql -> {
          UndatedRows.requireNone(sql, subject);
          List<Row> rows = new ArrayList<>();
          Targets.allOf(subject).stream(
              sql,
              ExportQuery.oneRow(sql, parts.get(0), parts.size() - 1),
              found -> rows.add(row(subject, found)),
              List.copyOf(parts.subList(1, parts.size())));
          return rows.stream().findFirst();
        });
  }

  /** Lets go of the listings whose readers have gone. */
  void dropAbandoned() throws IOException {
    for (String name : held.idle()) {
      link.transaction(sql -> held.close(sql, name));
    }
    large.dropAbandoned();
  }

  /** Lets go of those that may hold erased rows. */
  void dropErased() throws IOException {
    link.transaction(held::closeErased);
    large.dropErased();
  }

  @Override
  public void close() {
    large.close();
  }

  /** A page of an earlier snapshot must not show an owner who has been erased since. */
  private void requireNoneErased(Set<String> sharers) throws IOException {
    Object owners = sharers.toArray(String[]::new);
    if (!sharers.isEmpty()
        && link.transaction(
            sql -> sql.holds("SELECT cenotaph_private.erased(?::text[]) <> '{}'", owners))) {
      throw new IOException(
          "An owner of a shared row was erased during the listing; start it again");
    }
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

  private static List<String> parse(String key) {
    List<String> parts = List.of(Json.parse(key.getBytes(UTF_8), String[].class));
    checkArgument(parts.size() > 1, "A key names a table and a row");
    return parts;
  }

  private static final class Page {
    private final RowPage.Builder rows = RowPage.newBuilder();
    private final int limit;
    private long bytes;

    Page(int limit) {
      this.limit = limit;
    }

    static RowPage yetToCome(List<String> next) throws IOException {
      return RowPage.newBuilder().setNext(Json.MAPPER.writeValueAsString(next)).build();
    }

    boolean add(Row row) {
      Row listed = row.getSize() > INLINE_BYTES ? row.toBuilder().clearValue().build() : row;
      rows.addRows(listed);
      bytes += listed.getSerializedSize();
      return !full();
    }

    boolean full() {
      return rows.getRowsCount() >= limit || bytes >= PAGE_BYTES;
    }

    RowPage build(List<String> next) throws IOException {
      return rows.setNext(full() ? Json.MAPPER.writeValueAsString(next) : "").build();
    }
  }
}
