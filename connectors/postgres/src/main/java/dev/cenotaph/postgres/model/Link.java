package dev.cenotaph.postgres.model;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One way in which a table's rows name subjects. An owner is a generation and a subject, such as
 * {@code 1:ann}, and each link has a stamp on the row, which is an array of owners.
 */
public sealed interface Link {
  PersonalTable table();

  /** From 1, within its table. */
  int number();

  Rule.Choice choice();

  /** The table's own columns that make the link. */
  List<Column> columns();

  /** Those that are set to null when a row that stays has lost the link's last owner. */
  List<Column> cutBy();

  /** Whether it can give one row several owners. */
  boolean many();

  /** False for a reference, whose subjects are only mentioned. */
  default boolean owns() {
    return choice().owns();
  }

  default Column stamp() {
    return Column.added(choice().stamp(), "text[]");
  }

  /** What the file's {@code owned} calls it. */
  default String name() {
    return Quote.join(columns(), ",", Column::name);
  }

  /** The columns that the file's {@code owned} says are this link's subjects' alone. */
  default List<Column> owned() {
    Map<String, List<String>> owned = table().rule.listed().owned();
    List<String> names = owned == null ? List.of() : owned.getOrDefault(name(), List.of());
    return names.stream().map(table()::column).toList();
  }

  /** The columns that are set to null when a row loses one of the link's owners, and stays. */
  default List<Column> cleared() {
    return Stream.concat(owned().stream(), owns() ? table().anonymized().stream() : Stream.of())
        .distinct()
        .toList();
  }

  /** That the link applies to the row, and has no null in its columns. It is never null. */
  default String present(String row) {
    return Quote.all(columns(), column -> column.in(row) + " IS NOT NULL");
  }

  /** Tells it from every other link of the database, in the names of generated objects. */
  default String id() {
    return table().id + "_" + number();
  }

  /** A column that holds a subject's id. Its stamp has no owner until that column is cleared. */
  record Subject(PersonalTable table, int number, Rule.Choice choice) implements Link {
    public Column column() {
      return table.column(requireNonNull(choice.subject()));
    }

    public Column generation() {
      return Column.added(requireNonNull(choice.generation()), "bigint");
    }

    @Override
    public List<Column> columns() {
      return List.of(column());
    }

    @Override
    public List<Column> cutBy() {
      return columns();
    }

    @Override
    public boolean many() {
      return false;
    }

    public ValueType type() {
      return ValueType.of(column());
    }

    /**
     * That the row's column has exactly the id of a target, in a form that its index serves. The
     * target has the id as {@code subject}, and as each type that it can be read as.
     */
    public String names(String row, String target) {
      return "%s AND %s = %s.subject".formatted(matches(row, target), subject(row), target);
    }

    /** The same by the column's own rules, which may take several spellings for one. */
    public String matches(String row, String target) {
      return type().equal(column(), row, type().idOf(target));
    }

    /** The row's subject, to be compared byte for byte. */
    public String subject(String row) {
      return "(" + column().in(row) + "::pg_catalog.text COLLATE pg_catalog.\"C\")";
    }
  }

  /** A column of this table, and the column of the target that it joins. */
  record Pair(Column own, Column other, ValueType type) {}

  /** A join to another personal table, from whose rows the stamp is copied. */
  sealed interface Join extends Link {
    PersonalTable target();

    List<Pair> pairs();

    default PostgresConfig.Via via() {
      return requireNonNull(choice().via());
    }

    @Override
    default List<Column> columns() {
      return pairs().stream().map(Pair::own).toList();
    }

    default List<Column> targetColumns() {
      return pairs().stream().map(Pair::other).toList();
    }

    /** The row's key, as the record of swept keys has it. */
    default String digest(String row) {
      return digestOf(key(pair -> pair.own.in(row)));
    }

    /** The same for the key of a row of the target. */
    default String targetDigest(String targetRow) {
      return digestOf(targetKey(targetRow));
    }

    /** That key before it is digested. */
    default String targetKey(String targetRow) {
      return key(pair -> pair.other.in(targetRow));
    }

    private static String digestOf(String key) {
      return "cenotaph_private.digest(" + key + ")";
    }

    private String key(Function<Pair, String> side) {
      List<Pair> inOrder =
          pairs().stream().sorted(Comparator.comparing(pair -> pair.other.name())).toList();
      return "ROW(%s)"
          .formatted(Quote.list(inOrder, pair -> pair.type.canonical(side.apply(pair))));
    }

    /** The columns that its {@code where} tests. */
    default List<Column> conditionColumns() {
      return via().where().keySet().stream().map(table()::column).toList();
    }

    /** That the row meets its {@code where}. It is never null. */
    default String applies(String row) {
      return Quote.all(
          conditionColumns(),
          column ->
              "(%s::text = %s) IS TRUE"
                  .formatted(
                      column.in(row),
                      Quote.text(String.valueOf(via().where().get(column.name())))));
    }

    @Override
    default String present(String row) {
      return via().where().isEmpty()
          ? Link.super.present(row)
          : "(" + Link.super.present(row) + " AND " + applies(row) + ")";
    }

    /** That a row of the target has the row's key, in a form that the target's index serves. */
    default String finds(String row, String targetRow) {
      return Quote.all(pairs(), pair -> pair.type.equal(pair.other, targetRow, pair.own.in(row)))
          + (via().where().isEmpty() ? "" : " AND " + applies(row));
    }

    /** The same, in a form that this table's index serves. */
    default String foundBy(String row, String targetRow) {
      return Quote.all(pairs(), pair -> pair.type.equal(pair.own, row, pair.other.in(targetRow)))
          + (via().where().isEmpty() ? "" : " AND " + applies(row));
    }
  }

  /** The row's columns are a unique key of the target, and it has that row's owners. */
  record Parent(
      PersonalTable table, int number, Rule.Choice choice, PersonalTable target, List<Pair> pairs)
      implements Join {
    public Reuse reuse() {
      return choice.reuse();
    }

    /** One null cuts a join, and a column such as a tenant's may be part of other links too. */
    @Override
    public List<Column> cutBy() {
      return columns().stream().filter(own -> !own.notNull() && !needsToo(own)).toList();
    }

    /** Links with conditions take turns at their columns. */
    private boolean needsToo(Column column) {
      return table.links.stream()
          .filter(link -> link.number() != number && link.columns().contains(column))
          .anyMatch(link -> !(link instanceof Join join) || join.via().where().isEmpty());
    }

    @Override
    public boolean many() {
      return target.mayShare();
    }
  }

  /**
   * The target's foreign key points at the row, which has its present or last referrers' owners.
   */
  record Referrer(
      PersonalTable table, int number, Rule.Choice choice, PersonalTable target, List<Pair> pairs)
      implements Join {
    @Override
    public List<Column> cutBy() {
      return List.of();
    }

    @Override
    public boolean many() {
      return true;
    }

    @Override
    public String name() {
      return via().table();
    }
  }
}
