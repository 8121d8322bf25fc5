package dev.cenotaph.postgres;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tables, rules and rows made from a seed. Every value is a small number, written as its type. In a
 * table whose key has two columns, each number that holds such a key is written as two.
 */
final class RandomSchema {
  static final int SUBJECTS = 5;

  /** The values of the column {@code at}, for rows that are kept for five years from it. */
  static final int LONG_AGO = 10;

  private static final int LATELY = 1;

  private static final List<List<String>> KEY_TYPES =
      List.of(
          List.of("smallint", "integer", "bigint"),
          List.of("text", "varchar(40)"),
          List.of("numeric"),
          List.of("uuid"),
          List.of("date"),
          List.of("bytea"));
  private static final List<String> ON_DELETE =
      List.of("NO ACTION", "RESTRICT", "CASCADE", "SET NULL");

  /**
   * How a row has owners: by the id in its column, or as the rows of {@code table} do whose {@code
   * other} column matches it. A link on the row's own key {@code k} leads to a row that refers to
   * it.
   */
  record Path(String column, @Nullable Shape table, String other) {
    boolean onOwnKey() {
      return column.equals("k");
    }
  }

  record Reference(Shape from, String column, Shape to, String key) {}

  /** One table. Each row has a number {@code id} that tells it from all others. */
  static final class Shape {
    final String name;
    final Map<String, String> types = new LinkedHashMap<>();
    final List<Path> paths = new ArrayList<>();
    final List<Map<String, @Nullable Integer>> rows = new ArrayList<>();
    final List<String> anonymize = new ArrayList<>();
    boolean keep;
    private final Set<String> split = new HashSet<>();
    private List<String> keyTypes = List.of();

    private Shape(String name) {
      this.name = name;
    }

    /** The columns that hold one value. */
    List<String> parts(String column) {
      return split.contains(column) ? List.of(column, column + "_high") : List.of(column);
    }

    String list(String column) {
      return String.join(", ", parts(column));
    }
  }

  final List<Shape> tables = new ArrayList<>();
  final List<Reference> references = new ArrayList<>();
  private final Random random;
  private final Random widths;
  private final boolean uuids;
  private final List<String> constraints = new ArrayList<>();
  private int lastRow;

  /** {@code widths} decides which keys have two columns. */
  RandomSchema(Random random, Random widths) {
    this.random = random;
    this.widths = widths;
    uuids = oneIn(4);
    int count = 3 + random.nextInt(5);
    while (tables.size() < count) {
      tables.add(table());
    }
  }

  String subject(int number) {
    return uuids ? uuid(number) : Integer.toString(number);
  }

  private Shape table() {
    Shape table = new Shape("t" + tables.size());
    table.keyTypes = any(KEY_TYPES);
    table.types.put("id", "integer");
    table.types.put("k", any(table.keyTypes));
    table.types.put("secret", "text");
    table.types.put("at", "timestamptz");
    if (widths.nextInt(3) == 0) {
      table.split.add("k");
    }
    table.keep = oneIn(5);
    if (oneIn(5)) {
      table.anonymize.add("secret");
    }
    int rows = tables.isEmpty() ? SUBJECTS : 4 + random.nextInt(7);
    for (int key = 1; key <= rows; key++) {
      Map<String, @Nullable Integer> row = new LinkedHashMap<>();
      row.put("id", ++lastRow);
      row.put("k", key);
      row.put("secret", lastRow);
      row.put("at", oneIn(6) ? null : Integer.valueOf(oneIn(2) ? LONG_AGO : LATELY));
      table.rows.add(row);
    }
    if (tables.isEmpty()) {
      table.types.put("s0", subjectType());
      table.rows.forEach(row -> row.put("s0", row.get("k")));
      table.paths.add(new Path("s0", null, ""));
      constraints.add("ALTER TABLE t0 ADD UNIQUE (s0)");
      return table;
    }
    int paths = oneIn(3) ? 2 + random.nextInt(2) : 1;
    while (table.paths.size() < paths) {
      Shape target = any(tables);
      int kind = random.nextInt(4);
      // To anonymize a shared row's reference would also take the row that it names from the
      // others.
      boolean mayRefer = target.anonymize.isEmpty() || target == tables.get(0);
      if (kind == 0) {
        addSubject(table);
      } else if (kind == 1 && mayRefer) {
        addReferenceFrom(target, table, paths > 1 || !table.anonymize.isEmpty());
      } else {
        addReferenceTo(target, table);
      }
    }
    return table;
  }

  private void addSubject(Shape table) {
    Shape root = tables.get(0);
    String column = "s" + table.paths.size();
    // Attach refuses to anonymize a column that a foreign key refers to.
    boolean enforced = oneIn(2) && root.anonymize.isEmpty();
    fill(table, column, enforced ? type(root, "s0") : subjectType(), SUBJECTS, 10);
    table.paths.add(new Path(column, null, ""));
    if (enforced) {
      enforce(new Reference(table, column, root, "s0"));
    }
  }

  private void addReferenceTo(Shape parent, Shape table) {
    String column = "c" + table.paths.size();
    boolean enforced = !oneIn(3);
    fill(table, column, any(parent.keyTypes), parent.rows.size() + (enforced ? 0 : 1), 12);
    table.paths.add(new Path(column, parent, "k"));
    splitLike(parent, table, column);
    if (enforced) {
      enforce(new Reference(table, column, parent, "k"));
    }
  }

  /** Attach demands the foreign key if the row must be able to outlive the link. */
  private void addReferenceFrom(Shape child, Shape table, boolean mustEnforce) {
    String column = "p_" + table.name + "_" + table.paths.size();
    fill(child, column, any(table.keyTypes), table.rows.size(), 4);
    table.paths.add(new Path("k", child, column));
    splitLike(table, child, column);
    if (!child.anonymize.isEmpty()) {
      child.anonymize.add(column);
    }
    if (mustEnforce || !oneIn(3)) {
      enforce(new Reference(child, column, table, "k"));
    }
  }

  private static void splitLike(Shape parent, Shape child, String column) {
    if (parent.split.contains("k")) {
      child.split.add(column);
    }
  }

  private void fill(Shape table, String column, String type, int values, int nullOneIn) {
    table.types.put(column, type);
    for (var row : table.rows) {
      row.put(column, oneIn(nullOneIn) ? null : Integer.valueOf(1 + random.nextInt(values)));
    }
  }

  private void enforce(Reference key) {
    references.add(key);
    constraints.add(
        "ALTER TABLE %s ADD FOREIGN KEY (%s) REFERENCES %s (%s) ON DELETE %s"
            .formatted(
                key.from.name,
                key.from.list(key.column),
                key.to.name,
                key.to.list(key.key),
                any(ON_DELETE)));
  }

  private String subjectType() {
    return any(
        uuids
            ? List.of("uuid", "text", "char(36)")
            : List.of("integer", "bigint", "numeric", "text", "varchar(9)", "char(4)"));
  }

  /** Creates and fills the tables. Call it once. */
  String sql() {
    List<String> statements = new ArrayList<>();
    for (Shape table : tables) {
      boolean partitioned = table != tables.get(0) && oneIn(5);
      statements.add(
          "CREATE TABLE %s (%s, %s (%s))%s"
              .formatted(
                  table.name,
                  table.types.entrySet().stream()
                      .flatMap(
                          c ->
                              table.parts(c.getKey()).stream()
                                  .map(
                                      part ->
                                          part
                                              + " "
                                              + c.getValue()
                                              + (c.getKey().equals("k") ? " NOT NULL" : "")))
                      .collect(joining(", ")),
                  oneIn(4) ? "UNIQUE" : "PRIMARY KEY",
                  table.list("k"),
                  partitioned ? " PARTITION BY HASH (k)" : ""));
      IntStream.range(0, partitioned ? 2 : 0)
          .mapToObj(
              part ->
                  "CREATE TABLE %1$s_%2$d PARTITION OF %1$s FOR VALUES WITH (MODULUS 2, REMAINDER %2$d)"
                      .formatted(table.name, part))
          .forEach(statements::add);
      table.rows.forEach(row -> statements.add(insert(table, row)));
    }
    statements.addAll(constraints);
    return String.join(";\n", statements);
  }

  String insert(Shape table, Map<String, @Nullable Integer> row) {
    return "INSERT INTO %s (%s) VALUES (%s)"
        .formatted(
            table.name,
            Quote.list(table.types.keySet(), table::list),
            table.types.keySet().stream()
                .map(c -> literal(table, c, row.get(c)))
                .collect(joining(", ")));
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
    } else if (column.matches("s\\d")) {
      return "'" + subject(value) + "'";
    }
    return switch (type(table, column)) {
      case "uuid" -> "'" + uuid(value) + "'";
      case "date" -> "date '2020-01-01' + " + value;
      case "timestamptz" -> "date_trunc('year', now()) - interval '" + value + " years'";
      default -> "'" + value + "'";
    };
  }

  /** The tables' entries in the file. */
  String entries() {
    return tables.stream().map(RandomSchema::entry).collect(joining(",\n")).replace('\'', '"');
  }

  private static String entry(Shape table) {
    List<String> subjects = new ArrayList<>();
    List<String> vias = new ArrayList<>();
    for (Path path : table.paths) {
      if (path.table == null) {
        subjects.add("'" + path.column + "'");
      } else {
        String on =
            Streams.zip(
                    table.parts(path.column).stream(),
                    path.table.parts(path.other).stream(),
                    "'%s': '%s'"::formatted)
                .collect(joining(", "));
        vias.add("{'table': 'public.%s', 'on': {%s}}".formatted(path.table.name, on));
      }
    }
    return "{'name': 'public.%s', 'subject': %s, 'via': %s%s%s}"
        .formatted(
            table.name,
            subjects,
            vias,
            table.anonymize.isEmpty()
                ? ""
                : ", 'anonymize': ['"
                    + table.anonymize.stream()
                        .flatMap(column -> table.parts(column).stream())
                        .collect(joining("', '"))
                    + "']",
            table.keep ? ", 'keep': {'for': '5 years', 'from': 'at', 'why': 'books'}" : "");
  }

  private static String type(Shape table, String column) {
    return table.types.getOrDefault(column, "");
  }

  private static String uuid(int number) {
    return "abcdef00-0000-4000-8000-%012d".formatted(number);
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
