package dev.cenotaph.postgres.catalog;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.ValueType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The personal tables, the links that lead from their rows to subjects, and their foreign keys. */
public final class Schema {
  private static final String COLUMNS = Sql.resource("catalog/columns.sql");
  private static final String FOREIGN_KEYS = Sql.resource("catalog/foreign-keys.sql");

  private static final String TRAITS = Sql.resource("catalog/traits.sql");

  private static final String ATTACHED =
      "SELECT id, relation::oid::bigint, relation::text, rule::text FROM cenotaph.attached ORDER BY id";

  /** A table and its rule. The name is the table's present one, and the rule has its listed one. */
  public record Entry(int id, long oid, String name, Rule rule) {
    /** The server prints the oid of a table that no longer exists. */
    public boolean isGone() {
      return name.equals(Long.toString(oid));
    }

    public Entry with(Rule other) {
      return new Entry(id, oid, name, other);
    }
  }

  /**
   * What else a table's fence depends on.
   *
   * @param key the columns of its primary key
   * @param timings BEFORE and AFTER, if the team has such triggers for a row's update or delete
   */
  public record Traits(List<String> key, List<String> timings) {}

  /** Each comes after those that it has its owners through. */
  public final List<PersonalTable> tables = new ArrayList<>();

  public final List<ForeignKey> foreignKeys;
  private final Map<Long, Traits> traits = new HashMap<>();
  private final Map<String, PersonalTable> byListedName = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if a rule does not fit the tables. */
  public Schema(Sql sql, List<Entry> entries) throws SQLException {
    Object oids = entries.stream().mapToLong(Entry::oid).toArray();
    Map<Long, Map<String, Column>> columns = columns(sql, oids);
    Map<Long, PersonalTable> byOid = new HashMap<>();
    for (Entry entry : entries) {
      PersonalTable table =
          new PersonalTable(
              entry.id,
              entry.oid,
              entry.name,
              entry.rule,
              columns.getOrDefault(entry.oid, Map.of()));
      byOid.put(entry.oid, table);
      byListedName.put(entry.rule.listed().name(), table);
    }
    foreignKeys =
        sql.list(
            FOREIGN_KEYS,
            row ->
                new ForeignKey(
                    row.getString("name"),
                    row.getString("child_name"),
                    row.getString("child_from"),
                    byOid.get(row.getLong("child")),
                    requireNonNull(byOid.get(row.getLong("parent"))),
                    row.getString("parent_parts"),
                    Sql.texts(row, "child_columns"),
                    Sql.texts(row, "parent_columns"),
                    Sql.texts(row, "operators"),
                    row.getBoolean("enforced")),
            oids);
    sql.list(
            TRAITS,
            row ->
                Map.entry(
                    row.getLong(1), new Traits(Sql.texts(row, "key"), Sql.texts(row, "timings"))),
            oids)
        .forEach(entry -> traits.put(entry.getKey(), entry.getValue()));
    byListedName.values().forEach(table -> link(table, new HashSet<>()));
  }

  public static List<Entry> entries(Sql sql) throws SQLException {
    return sql.list(
        ATTACHED,
        row ->
            new Entry(
                row.getInt(1), row.getLong(2), row.getString(3), Rule.parse(row.getString(4))));
  }

  public static Stream<String> presentNames(List<Entry> entries) {
    return entries.stream().filter(entry -> !entry.isGone()).map(Entry::name);
  }

  /** Read anew for each use, because the team may attach again or change a table at any time. */
  public static Schema read(Sql sql) throws SQLException {
    List<Entry> entries = entries(sql);
    try {
      for (Entry entry : entries) {
        checkArgument(!entry.isGone(), "%s was dropped or restored", entry.rule.listed().name());
      }
      return new Schema(sql, entries);
    } catch (IllegalArgumentException e) {
      // With that cause, a caller would take it for a fault in its own request.
      throw new SQLException("The fence is broken: " + e.getMessage() + "; attach again");
    }
  }

  /** Those that the table has now, with none that attach has yet to add. */
  public static Map<String, Column> storedColumns(Sql sql, long oid) throws SQLException {
    return columns(sql, new long[] {oid}).getOrDefault(oid, Map.of());
  }

  public static Map<Long, Map<String, Column>> columns(Sql sql, Object oids) throws SQLException {
    Map<Long, Map<String, Column>> columns = new HashMap<>();
    sql.list(
        COLUMNS,
        row -> {
          Column column =
              new Column(
                  row.getString(2),
                  row.getString(3),
                  row.getBoolean(4),
                  row.getString(5),
                  row.getBoolean(6),
                  row.getString(7),
                  row.getBoolean(8),
                  row.getBoolean(9));
          columns
              .computeIfAbsent(row.getLong(1), oid -> new HashMap<>())
              .put(column.name(), column);
          return column;
        },
        oids);
    return columns;
  }

  /**
   * Throws if a rule or a foreign key has changed since this was read. A sweep asks last, when its
   * locks keep both from changing for the tables that it has touched.
   */
  public void requireCurrent(Sql sql) throws SQLException {
    sql.searchPath("pg_catalog, pg_temp");
    if (differsFrom(read(sql)) || !sql.holds("SELECT cenotaph_private.sweep_was_watched()")) {
      throw new SQLException("The tables changed during the sweep");
    }
  }

  public boolean differsFrom(Schema other) {
    return !other.outline().equals(outline());
  }

  private List<Object> outline() {
    return List.of(
        tables.stream().map(table -> List.of(table.oid, table.name, table.rule)).toList(),
        foreignKeys.stream().map(key -> key.from() + " " + key.refers("r", "t")).toList());
  }

  public Traits traits(PersonalTable table) {
    return requireNonNull(traits.get(table.oid));
  }

  public List<ForeignKey> keysTo(PersonalTable parent) {
    return foreignKeys.stream().filter(key -> key.parent() == parent).toList();
  }

  public List<Link.Join> joins() {
    return tables.stream().flatMap(table -> table.joins().stream()).toList();
  }

  public List<Link.Join> linksTo(PersonalTable target) {
    return joins().stream().filter(link -> link.target() == target).toList();
  }

  /** The table's columns that other tables join. */
  public Set<Column> joinedColumns(PersonalTable table) {
    Set<Column> joined = new LinkedHashSet<>();
    linksTo(table).forEach(link -> joined.addAll(link.targetColumns()));
    return joined;
  }

  /** Whether a foreign key sees to it that each row's joined row is there. */
  public boolean enforced(Link.Join link) {
    return foreignKeys.stream().anyMatch(key -> key.enforced() && key.backs(link));
  }

  private void link(PersonalTable table, Set<PersonalTable> begun) {
    if (tables.contains(table)) {
      return;
    }
    checkArgument(begun.add(table), "The via of %s leads back to it", table.name);
    for (Rule.Choice choice : table.rule.links()) {
      int number = table.links.size() + 1;
      PostgresConfig.Via via = choice.via();
      if (choice.kind() == Rule.Kind.SUBJECT || via == null) {
        table.links.add(new Link.Subject(table, number, choice));
        continue;
      }
      PersonalTable target = byListedName.get(via.table());
      checkArgument(
          target != null,
          "%s is owned via %s, which is not in \"tables\"",
          table.name,
          via.table());
      if (choice.owns() || target != table) {
        link(target, begun);
      }
      List<Link.Pair> pairs = pairs(table, target, via);
      table.links.add(
          choice.kind() == Rule.Kind.PARENT
              ? new Link.Parent(table, number, choice, target, pairs)
              : new Link.Referrer(table, number, choice, target, pairs));
    }
    // Each of these throws if the table lacks a column that its rule names.
    var unused = List.of(table.judgedColumns(), table.nulled());
    tables.add(table);
  }

  private static List<Link.Pair> pairs(
      PersonalTable table, PersonalTable target, PostgresConfig.Via via) {
    List<Link.Pair> pairs = new ArrayList<>();
    via.on()
        .forEach(
            (ownName, otherName) -> {
              Column own = table.column(ownName);
              Column other = target.column(otherName);
              ValueType type = ValueType.joining(own, other).orElse(null);
              checkArgument(
                  type != null,
                  "%s cannot be joined on %s, from the type %s to %s",
                  table.name,
                  ownName,
                  own.type(),
                  other.type());
              pairs.add(new Link.Pair(own, other, type));
            });
    return pairs;
  }
}
