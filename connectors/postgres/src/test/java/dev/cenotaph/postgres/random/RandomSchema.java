package dev.cenotaph.postgres.random;

import dev.cenotaph.postgres.random.Shape.ForeignKey;
import dev.cenotaph.postgres.random.Shape.Kind;
import dev.cenotaph.postgres.random.Shape.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Tables, rules and first rows made from a seed. A table's links lead to earlier tables. */
final class RandomSchema {
  static final int SUBJECTS = 5;

  /** The values of the column {@code at}, in years ago. Rows are kept for five years from it. */
  static final int LONG_AGO = 10;

  static final int LATELY = 1;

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

  final List<Shape> tables = new ArrayList<>();
  final List<ForeignKey> foreignKeys = new ArrayList<>();
  final List<Row> firstRows = new ArrayList<>();
  final boolean uuids;

  /** Whether the rules now keep rows for no time at all. */
  boolean everythingIsDue;

  private final Random random;
  private final Map<Shape, List<String>> keyTypes = new HashMap<>();

  RandomSchema(Random random) {
    this.random = random;
    uuids = oneIn(4);
    int count = 3 + random.nextInt(5);
    while (tables.size() < count) {
      tables.add(table());
    }
  }

  String subject(int number) {
    return uuids ? SchemaSql.uuid(number) : Integer.toString(number);
  }

  private Shape table() {
    Shape table = new Shape("t" + tables.size());
    boolean root = tables.isEmpty();
    List<String> types = any(KEY_TYPES);
    keyTypes.put(table, types);
    table.types.put("id", "integer");
    table.types.put("k", any(types));
    table.types.put("secret", "text");
    table.types.put("at", "timestamptz");
    if (oneIn(3)) {
      table.split.add("k");
    }
    table.keep = oneIn(5);
    table.moves = !root && oneIn(2);
    table.partitioned = !root && oneIn(4);
    if (oneIn(5)) {
      table.anonymize.add("secret");
    }
    int rows = root ? SUBJECTS : 3 + random.nextInt(SUBJECTS);
    for (int key = 1; key <= rows; key++) {
      Map<String, @Nullable Integer> row = new HashMap<>();
      row.put("id", firstRows.size() + 1);
      row.put("k", key);
      row.put("secret", firstRows.size() + 1);
      row.put("at", oneIn(6) ? null : Integer.valueOf(oneIn(2) ? LONG_AGO : LATELY));
      firstRows.add(new Row(table, row));
    }
    if (!table.partitioned && (root || oneIn(3))) {
      table.types.put("mail", "text");
      rowsOf(table).forEach(row -> row.values.put("mail", row.values.get("k")));
    }
    if (oneIn(4)) {
      fill(table, "friend", subjectType(), SUBJECTS, 2);
    }
    if (root) {
      table.types.put("s0", subjectType());
      rowsOf(table).forEach(row -> row.values.put("s0", row.values.get("k")));
      table.links.add(new Link(Kind.SUBJECT, "s0", null, "", null, false));
    }
    int links = root || !oneIn(3) ? 1 : 2 + random.nextInt(2);
    while (table.links.size() < links) {
      addLink(table, any(tables));
    }
    Link last = table.links.get(links - 1);
    boolean namedOnce = table.links.stream().filter(l -> l.target() == last.target()).count() == 1;
    if (table.anonymize.isEmpty() && table.mayShare() && namedOnce && oneIn(2)) {
      table.secretOf = last;
    }
    return table;
  }

  private void addLink(Shape table, Shape target) {
    int kind = random.nextInt(5);
    // To anonymize a shared row's pointer would also take the row that it names from the others.
    boolean mayPoint = target.anonymize.isEmpty() || target == tables.get(0);
    if (kind == 0) {
      addSubject(table);
    } else if (kind == 1 && mayPoint) {
      addReferrer(table, target);
    } else if (kind == 2 && target.has("mail")) {
      String column = "c" + table.links.size();
      fill(table, column, "text", rowsOf(target).size(), 12);
      Kind reused = oneIn(2) ? Kind.TRUSTED : Kind.CARRIED;
      table.links.add(new Link(reused, column, target, "mail", null, false));
    } else {
      addParent(table, target);
    }
  }

  private void addSubject(Shape table) {
    Shape root = tables.get(0);
    String column = "s" + table.links.size();
    // Attach refuses to anonymize a column that a foreign key refers to.
    boolean enforced = oneIn(2) && root.anonymize.isEmpty();
    fill(table, column, enforced ? SchemaSql.type(root, "s0") : subjectType(), SUBJECTS, 10);
    table.links.add(new Link(Kind.SUBJECT, column, null, "", null, false));
    if (enforced) {
      foreignKeys.add(new ForeignKey(table, column, root, "s0", any(ON_DELETE)));
    }
  }

  private void addParent(Shape table, Shape parent) {
    String column = "c" + table.links.size();
    String condition = oneIn(6) ? "kind" + table.links.size() : null;
    fillWithKeys(table, column, parent, 12);
    table.links.add(new Link(Kind.PARENT, column, parent, "k", condition, false));
    if (condition != null) {
      fill(table, condition, "integer", 2, 12);
    } else if (!oneIn(3)) {
      foreignKeys.add(new ForeignKey(table, column, parent, "k", any(ON_DELETE)));
    }
  }

  private void addReferrer(Shape table, Shape referrer) {
    String column = "p_" + table.name + "_" + table.links.size();
    fillWithKeys(referrer, column, table, 4);
    List<Row> pointing = rowsOf(referrer);
    int rows = rowsOf(table).size();
    boolean strangers = referrer != tables.get(0) || rows > pointing.size() || oneIn(3);
    for (int key = 1; !strangers && key <= rows; key++) {
      pointing.get(key - 1).values.put(column, key);
    }
    table.links.add(new Link(Kind.REFERRER, "k", referrer, column, null, strangers));
    if (!referrer.anonymize.isEmpty()) {
      referrer.anonymize.add(column);
    }
    foreignKeys.add(new ForeignKey(referrer, column, table, "k", any(ON_DELETE)));
  }

  private void fillWithKeys(Shape table, String column, Shape keyed, int nullOneIn) {
    String type = any(keyTypes.getOrDefault(keyed, List.of()));
    fill(table, column, type, rowsOf(keyed).size(), nullOneIn);
    if (keyed.split.contains("k")) {
      table.split.add(column);
    }
  }

  private void fill(Shape table, String column, String type, int values, int nullOneIn) {
    table.types.put(column, type);
    for (Row row : rowsOf(table)) {
      row.values.put(column, oneIn(nullOneIn) ? null : Integer.valueOf(1 + random.nextInt(values)));
    }
  }

  private List<Row> rowsOf(Shape table) {
    return firstRows.stream().filter(row -> row.table == table).toList();
  }

  private String subjectType() {
    return any(
        uuids
            ? List.of("uuid", "text", "char(36)")
            : List.of("integer", "bigint", "numeric", "text", "varchar(9)", "char(4)"));
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
