package dev.cenotaph.postgres.random;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import dev.cenotaph.postgres.random.Shape.ForeignKey;
import dev.cenotaph.postgres.random.Shape.Kind;
import dev.cenotaph.postgres.random.Shape.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A generated schema and its rows as SQL, and its rules as entries of the description file. */
record SchemaSql(RandomSchema schema) {
  static String uuid(int number) {
    return String.format(Locale.ROOT, "abcdef00-0000-4000-8000-%012d", number);
  }

  static String type(Shape table, String column) {
    return requireNonNull(table.types.get(column));
  }

  static List<String> partitions(Shape table) {
    return table.partitioned ? List.of(table + "_0", table + "_1") : List.of();
  }

  static String bounds(String partition) {
    return "FOR VALUES WITH (MODULUS 2, REMAINDER " + partition.substring(3) + ")";
  }

  String tables(List<Row> rows) {
    List<String> statements = new ArrayList<>();
    for (Shape table : schema.tables) {
      List<String> parts = new ArrayList<>();
      table.types.forEach(
          (column, type) -> table.parts(column).forEach(part -> parts.add(part + " " + type)));
      parts.add("PRIMARY KEY (" + table.list("k") + ")");
      if (table.has("mail")) {
        parts.add("UNIQUE (mail)");
      }
      statements.add(
          "CREATE TABLE %s (%s)%s"
              .formatted(
                  table,
                  String.join(", ", parts),
                  table.partitioned ? " PARTITION BY HASH (k)" : ""));
      for (String part : partitions(table)) {
        statements.add("CREATE TABLE %s PARTITION OF %s %s".formatted(part, table, bounds(part)));
      }
    }
    rows.forEach(row -> statements.add(insert(row)));
    statements.add("ALTER TABLE t0 ADD UNIQUE (s0)");
    for (ForeignKey key : schema.foreignKeys) {
      statements.add(
          "ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s%s"
              .formatted(
                  key.from(),
                  key.from().list(key.column()),
                  key.to(),
                  key.to().list(key.key()),
                  key.onDelete(),
                  key.key().equals("s0") ? " ON UPDATE CASCADE" : ""));
    }
    return String.join(";\n", statements);
  }

  String insert(Row row) {
    Shape table = row.table;
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(
            table,
            table.types.keySet().stream().map(table::list).collect(joining(", ")),
            table.types.keySet().stream()
                .map(column -> literal(table, column, row.values.get(column)))
                .collect(joining(", ")));
  }

  String update(Row row, String column, @Nullable Integer value) {
    return "UPDATE %s SET (%s) = ROW (%s) WHERE id = %s"
        .formatted(row.table, row.table.list(column), literal(row.table, column, value), row.id());
  }

  String everyId() {
    return schema.tables.stream()
        .map(table -> "SELECT id FROM " + table)
        .collect(joining(" UNION ALL "));
  }

  /** It has as many parts as the column. */
  String literal(Shape table, String column, @Nullable Integer value) {
    if (!table.split.contains(column)) {
      return part(table, column, value);
    }
    return value == null
        ? "NULL, NULL"
        : part(table, column, value % 3) + ", " + part(table, column, value / 3);
  }

  private String part(Shape table, String column, @Nullable Integer value) {
    if (value == null) {
      return "NULL";
    } else if (column.matches("s\\d|friend")) {
      return "'" + schema.subject(value) + "'";
    }
    return switch (type(table, column)) {
      case "uuid" -> "'" + uuid(value) + "'";
      case "date" -> "date '2020-01-01' + " + value;
      case "timestamptz" -> "date_trunc('year', now()) - interval '" + value + " years'";
      default -> "'" + value + "'";
    };
  }

  String entries() {
    return schema.tables.stream().map(this::entry).collect(joining(",\n")).replace('\'', '"');
  }

  private String entry(Shape table) {
    List<String> subjects = new ArrayList<>();
    List<String> vias = new ArrayList<>();
    for (Link link : table.links) {
      if (link.kind() == Kind.SUBJECT) {
        subjects.add("'" + link.column() + "'");
      } else {
        vias.add(via(table, link));
      }
    }
    List<String> fields = new ArrayList<>();
    fields.add("'name': 'public." + table + "', 'subject': " + subjects + ", 'via': " + vias);
    if (table.moves) {
      fields.add("'moves': true");
    }
    if (table.has("friend")) {
      fields.add("'reference': ['friend']");
    }
    if (!table.anonymize.isEmpty()) {
      fields.add(
          table.anonymize.stream()
              .flatMap(column -> table.parts(column).stream())
              .collect(joining("', '", "'anonymize': ['", "']")));
    }
    if (table.anonymize.isEmpty() && table.mayShare()) {
      Link link = table.secretOf;
      fields.add(
          link == null ? "'owned': {}" : "'owned': {'" + name(table, link) + "': ['secret']}");
    }
    if (table.keep) {
      String period = schema.everythingIsDue ? "1 ms" : "5 years";
      fields.add("'keep': {'for': '" + period + "', 'from': 'at', 'why': 'books'}");
    }
    return "{" + String.join(", ", fields) + "}";
  }

  private static String name(Shape table, Link link) {
    return link.kind() == Kind.REFERRER
        ? "public." + link.target()
        : String.join(",", table.parts(link.column()));
  }

  private static String via(Shape table, Link link) {
    Shape target = requireNonNull(link.target());
    String on =
        Streams.zip(
                table.parts(link.column()).stream(),
                target.parts(link.other()).stream(),
                (own, its) -> "'" + own + "': '" + its + "'")
            .collect(joining(", "));
    String more =
        switch (link.kind()) {
          case TRUSTED -> ", 'reused': 'trust'";
          case CARRIED -> ", 'reused': 'carry'";
          case PARENT -> ", 'reused': 'never'";
          default -> link.strangers() ? ", 'strangers': true" : "";
        };
    if (link.condition() != null) {
      more += ", 'where': {'" + link.condition() + "': '1'}";
    }
    return "{'table': 'public.%s', 'on': {%s}%s}".formatted(target, on, more);
  }
}
