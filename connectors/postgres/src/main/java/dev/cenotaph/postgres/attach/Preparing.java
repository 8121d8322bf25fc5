package dev.cenotaph.postgres.attach;

import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The record of the tables that an attach has begun to change. By it, an attach that is run again
 * knows whether it can go on from there, and which rows have been given their generations.
 */
final class Preparing {
  static final String TABLE = Sql.resource("attach/preparing.sql");
  static final String UNDO = Sql.resource("attach/unprepare.sql");

  private static final String ALL =
      "SELECT relation::text, outline FROM cenotaph.preparing JOIN pg_class c ON c.oid = relation";

  private Preparing() {}

  static String note(PersonalTable table, List<String> added) {
    return TABLE
        + "INSERT INTO cenotaph.preparing VALUES (%s, %s, %s) ON CONFLICT DO NOTHING;\n"
            .formatted(Quote.text(table.name), Quote.text(outline(table)), Switch.array(added));
  }

  static String forget(PersonalTable table) {
    return "DELETE FROM cenotaph.preparing WHERE relation = %s::regclass;\n"
        .formatted(Quote.text(table.name));
  }

  /** The id that each of those tables was given, by its name. Its triggers and indexes have it. */
  static Map<String, Integer> ids(Sql sql) throws SQLException {
    return Maps.transformValues(
        outlines(sql), outline -> Integer.valueOf(outline.replaceFirst("(?s)\\D.*", "")));
  }

  /** The columns that {@link #UNDO} would take from the table. */
  static List<String> added(Sql sql, PersonalTable table) throws SQLException {
    return sql.texts(
        "SELECT unnest(added) FROM cenotaph.preparing WHERE relation = ?::bigint::oid", table.oid);
  }

  static boolean has(Sql sql, PersonalTable table) throws SQLException {
    return outlines(sql).containsKey(table.name);
  }

  static boolean isForOtherRules(Sql sql, Schema schema) throws SQLException {
    return !schema.tables.stream()
        .collect(toMap(table -> table.name, Preparing::outline))
        .entrySet()
        .containsAll(outlines(sql).entrySet());
  }

  static List<String> withAttachedTables(Sql sql, List<Schema.Entry> attached) throws SQLException {
    return Stream.concat(Schema.presentNames(attached), outlines(sql).keySet().stream()).toList();
  }

  private static Map<String, String> outlines(Sql sql) throws SQLException {
    Map<String, String> outlines = new TreeMap<>();
    if (sql.holds("SELECT to_regclass('cenotaph.preparing') IS NOT NULL")) {
      sql.list(ALL, row -> Map.entry(row.getString(1), row.getString(2)))
          .forEach(table -> outlines.put(table.getKey(), table.getValue()));
    }
    return outlines;
  }

  /** All that decides what its new columns hold. */
  private static String outline(PersonalTable table) {
    return table.id
        + (table.marksRows() ? " marked: " : ": ")
        + Quote.list(
            table.links,
            link ->
                String.join(
                    " ",
                    link.stamp().name(),
                    link.owns() ? "owns by" : "mentions by",
                    link instanceof Link.Join join
                        ? join.target().name + join.via().on() + join.via().where()
                        : link.name()));
  }
}
