package dev.cenotaph.postgres.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** All of a database's tables and foreign keys, and what their names suggest. */
final class Catalog {
  private static final Pattern OF_A_PERSON =
      Pattern.compile(
          "(first|last|sur|given|family|full|middle|user|holder)name|birth|^dob$|password|passport|^ssn$");
  private static final Pattern CONTACT =
      Pattern.compile("mail|phone|mobile|address(?!id$)|street|postal|postcode|^zip|iban|^ip$");

  /**
   * A table, with its partitions and children.
   *
   * @param bareName without its schema or quotes
   * @param opaque the columns whose types can hold a whole row or a document
   */
  record Relation(
      long oid,
      String name,
      String bareName,
      boolean fenceable,
      List<String> columns,
      List<String> required,
      List<String> opaque,
      List<String> key,
      List<List<String>> uniqueKeys) {
    List<String> personColumns() {
      return named(OF_A_PERSON);
    }

    List<String> contactColumns() {
      return named(CONTACT);
    }

    List<String> named(Pattern pattern) {
      return columns.stream().filter(column -> pattern.matcher(fold(column)).find()).toList();
    }

    /**
     * The columns that may hold the id of a row of any table, each with the column that says which.
     * Rails calls them NAME_id and NAME_type, and Django object_id and content_type_id.
     */
    Map<String, String> polymorphicColumns() {
      Map<String, String> found = new LinkedHashMap<>();
      for (String id : columns) {
        String stem = fold(id).replaceAll("(id|pk)$", "");
        String django = stem.replaceAll("object$", "") + "contenttype";
        List<String> kinds = List.of(stem + "type", stem + "typeid", django, django + "id");
        columns.stream()
            .filter(kind -> !stem.isEmpty() && !stem.equals(fold(id)) && kinds.contains(fold(kind)))
            .findFirst()
            .ifPresent(kind -> found.put(id, kind));
      }
      return found;
    }

    /** Whether another table's column is named as one that refers to this column would be. */
    boolean isMeantBy(String other, String column) {
      String table = fold(bareName);
      String own = fold(column);
      String name = fold(other);
      return Stream.of(
              table,
              table.replaceAll("ies$", "y"),
              table.replaceAll("e?s$", ""),
              table.replaceAll("s$", ""))
          .anyMatch(stem -> name.equals(stem + own) || (name.equals(own) && own.startsWith(stem)));
    }
  }

  /** A join from some columns of one table to as many of another. */
  record Join(String from, List<String> columns, String to, List<String> toColumns) {
    Join reversed() {
      return new Join(to, toColumns, from, columns);
    }

    PostgresConfig.Via via() {
      Map<String, String> on = new LinkedHashMap<>();
      for (int i = 0; i < columns.size(); i++) {
        on.put(columns.get(i), toColumns.get(i));
      }
      return PostgresConfig.Via.of(to, on);
    }

    String text() {
      return String.join(", ", columns) + " to " + to;
    }
  }

  private final Map<String, Relation> tables = new LinkedHashMap<>();
  private final ListMultimap<String, Join> keysFrom = ArrayListMultimap.create();
  private final ListMultimap<String, Join> keysTo = ArrayListMultimap.create();
  private final ListMultimap<String, Join> keysWithin = ArrayListMultimap.create();
  private final Set<Join> oneToOne = new HashSet<>();

  Catalog(Sql sql) throws SQLException {
    sql.list(
            Sql.resource("attach/catalog-tables.sql"),
            row ->
                new Relation(
                    row.getLong("oid"),
                    row.getString("name"),
                    row.getString("relname"),
                    row.getBoolean("fenceable"),
                    Sql.texts(row, "columns"),
                    Sql.texts(row, "required"),
                    Sql.texts(row, "opaque"),
                    Sql.texts(row, "key"),
                    Stream.of(
                            Json.parse(
                                row.getString("unique_keys").getBytes(UTF_8), String[][].class))
                        .map(List::of)
                        .toList()))
        .forEach(table -> tables.put(table.name, table));
    List<Join> keys =
        sql.list(
            Sql.resource("attach/catalog-keys.sql"),
            row -> {
              Join key =
                  new Join(
                      row.getString("child"),
                      Sql.texts(row, "child_columns"),
                      row.getString("parent"),
                      Sql.texts(row, "parent_columns"));
              if (row.getBoolean("one_to_one")) {
                oneToOne.add(key);
              }
              return key;
            });
    for (Join key : keys) {
      if (key.from.equals(key.to)) {
        keysWithin.put(key.from, key);
      } else if (has(key.from) && has(key.to)) {
        keysFrom.put(key.from, key);
        keysTo.put(key.to, key);
      }
    }
  }

  /** Makes customer_id and CustomerId the same. */
  static String fold(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[\\s_-]", "");
  }

  Collection<Relation> tables() {
    return tables.values();
  }

  boolean has(String name) {
    return tables.containsKey(name);
  }

  Relation table(String name) {
    return requireNonNull(tables.get(name));
  }

  /** Its foreign keys to other tables. */
  List<Join> keysFrom(String table) {
    return keysFrom.get(table);
  }

  /** Its foreign keys to itself. */
  List<Join> keysWithin(String table) {
    return keysWithin.get(table);
  }

  /** Whether no two rows may refer to the same row by this key. */
  boolean isUnique(Join key) {
    return oneToOne.contains(key);
  }

  List<Join> keysTo(String table) {
    return keysTo.get(table);
  }
}
