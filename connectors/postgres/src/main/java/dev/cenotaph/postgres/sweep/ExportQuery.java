package dev.cenotaph.postgres.sweep;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Multimaps;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.fence.SharedRowGuard;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.rules.MadeColumns;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The queries for the rows of the subject {@code w}, as an export gives them. Each row has a {@code
 * key}, a generation, its columns as JSON, and the {@code sharers} whose erasure would change it.
 */
public final class ExportQuery {
  private static final String KEY_COLUMNS =
      """
      SELECT quote_ident(attname), format_type(atttypid, atttypmod),
        (SELECT opcnamespace::regnamespace FROM pg_opclass WHERE oid = indclass[n - 1])
      FROM pg_index, unnest(indkey) WITH ORDINALITY k (number, n), pg_attribute
      WHERE indrelid = ?::bigint AND indisprimary AND n <= indnkeyatts AND attrelid = indrelid AND attnum = number
      ORDER BY n""";

  private static final String ROWS =
      """
      (SELECT to_json(ARRAY[${name}, ${key_texts}])::text AS key, t." generation", ${json},
        t." sharers"
      FROM w, LATERAL (${rows}) t WHERE ${condition} ORDER BY ${key})""";

  /** A row that also has one of the subject's earlier generations is the newest one's. */
  private static final String FIELDS =
      """
      ${key}, CASE WHEN ${is_whole} THEN t.*::${table} END AS " row", ${sharers} AS " sharers", ${others} AS " others",
      (SELECT max(cenotaph_private.generation_of(" o")) FROM unnest(${owners}) " o"
        WHERE cenotaph_private.subject_of(" o") = w.subject) AS " generation"\
      """;

  /** {@code schema} is where its operators are. */
  private record KeyPart(String name, String type, String schema) {}

  private static final List<KeyPart> BY_PLACE = List.of(new KeyPart("ctid", "tid", "pg_catalog"));

  private ExportQuery() {}

  /** Throws if nothing tells which rows are the subject's. */
  public static void requireOwnersKnown(Sql sql, String subject) throws SQLException, IOException {
    try {
      UndatedRows.requireNone(sql, subject);
      Blockers.requireAgreement(sql, Schema.read(sql), Targets.allOf(subject));
    } catch (IOException doubt) {
      throw new StoreFaultException(String.valueOf(doubt.getMessage()));
    }
  }

  /** Its parameters are the parts of the row's key. */
  public static String oneRow(Sql sql, String tableName, int keyParts) throws SQLException {
    Schema schema = Schema.read(sql);
    Table table =
        Table.all(sql, schema).stream()
            .filter(each -> each.name().equals(tableName))
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("No fenced table is named " + tableName));
    List<KeyPart> key = keyOf(sql, table);
    checkArgument(keyParts == key.size(), "That is no key of %s", tableName);
    OwnedRows.followIndexes(sql, table.root());
    return query(
        sql,
        schema,
        table,
        key,
        Quote.all(
            key, part -> "t.%s OPERATOR(%s.=) ?::%s".formatted(part.name, part.schema, part.type)));
  }

  public static String everyRow(Sql sql) throws SQLException {
    Schema schema = Schema.read(sql);
    List<String> queries =
        new ArrayList<>(
            List.of("(SELECT '' AS key, 0::bigint, '', NULL::text[] AS sharers WHERE false)"));
    List<Table> tables = Table.all(sql, schema);
    for (Table table : Multimaps.index(tables, each -> each.root().id).values()) {
      queries.add(query(sql, schema, table, keyOf(sql, table), "true"));
    }
    sql.followIndexes(true);
    return "SELECT * FROM (" + String.join(" UNION ALL ", queries) + ") every_row";
  }

  private static List<KeyPart> keyOf(Sql sql, Table table) throws SQLException {
    List<KeyPart> key =
        sql.list(
            KEY_COLUMNS,
            row -> new KeyPart(row.getString(1), row.getString(2), row.getString(3)),
            table.oid());
    return key.isEmpty() ? BY_PLACE : key;
  }

  private static String query(
      Sql sql, Schema schema, Table table, List<KeyPart> key, String condition)
      throws SQLException {
    PersonalTable root = table.root();
    String order = Quote.list(key, part -> "t." + part.name);
    String fields =
        Template.of(FIELDS)
            .with("key", order)
            .with("sharers", sharers(root))
            .with("others", othersColumns(sql, table))
            .with("is_whole", SharedRowGuard.check(schema, root))
            .with("table", table.name())
            .with("owners", Owners.of(root, "t"))
            .sql();
    return Template.of(ROWS)
        .with("name", Quote.text(table.name()))
        .with("key_texts", Quote.list(key, part -> "t." + part.name + "::text COLLATE \"C\""))
        .with("json", json(root))
        .with("rows", OwnedRows.owned(root, "ONLY " + table.name(), fields))
        .with("condition", condition)
        .with("key", order)
        .sql();
  }

  private static String json(PersonalTable table) {
    String leftOut =
        "ARRAY[%s] || t.\" others\"".formatted(Quote.list(table.rule.addedColumns(), Quote::text));
    return table.mayHoldJson()
        ? "cenotaph_private.as_json(t.\" row\", %s)".formatted(leftOut)
        : "(to_jsonb(t.\" row\") - (%s))::text".formatted(leftOut);
  }

  /**
   * The names of the columns of the row {@code t} that are someone else's alone, or made of those.
   */
  private static String othersColumns(Sql sql, Table part) throws SQLException {
    List<Link> links = part.root().links;
    List<String> names = new ArrayList<>();
    for (Column column :
        links.stream().flatMap(link -> link.owned().stream()).distinct().toList()) {
      String isOwn =
          OwnedRows.has(links.stream().filter(link -> link.owned().contains(column)).toList());
      for (String name : MadeColumns.of(sql, part.root()).with(List.of(column))) {
        names.add("CASE WHEN NOT %s THEN %s END".formatted(isOwn, Quote.text(name)));
      }
    }
    return "array_remove(ARRAY[" + String.join(", ", names) + "]::text[], NULL)";
  }

  /** The live owners whose erasure would change the row {@code t}. */
  private static String sharers(PersonalTable table) {
    return !SharedRowGuard.guards(table)
        ? Owners.NOBODY
        : "cenotaph_private.minus(%1$s, cenotaph_private.erased(%1$s))"
            .formatted(Owners.of(SharedRowGuard.clearing(table), "t"));
  }
}
