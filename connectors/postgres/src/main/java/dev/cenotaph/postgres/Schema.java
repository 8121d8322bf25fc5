package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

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
final class Schema {
  private static final String COLUMNS = Sql.resource("columns.sql");
  private static final String FOREIGN_KEYS = Sql.resource("foreign-keys.sql");

  private static final String ATTACHED =
      "SELECT id, relation::oid::bigint, relation::text, rule::text FROM cenotaph.attached ORDER BY id";

  /** A table and its rule. The name is the table's present one, and the rule has its listed one. */
  record Entry(int id, long oid, String name, Rule rule) {
    /** The server prints the oid of a table that no longer exists. */
    boolean isGone() {
      return name.equals(Long.toString(oid));
    }

    Entry with(Rule other) {
      return new Entry(id, oid, name, other);
    }

    /** Whether this rule has a link of a later rule for the same table. */
    boolean has(Link link) {
      if (link instanceof Link.Direct direct) {
        return rule.listed().subject().contains(direct.column().name());
      }
      if (!link.listed()) {
        return LooseRows.columns(rule).containsAll(link.columns());
      }
      PostgresConfig.Listed later = link.table().rule.listed();
      return rule.listed()
          .via()
          .contains(later.via().get(link.number() - later.subject().size() - 1));
    }
  }

  /** Each comes after those that it has its owners through. */
  final List<PersonalTable> tables = new ArrayList<>();

  final List<ForeignKey> foreignKeys;
  private final Map<String, PersonalTable> byListedName = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if a rule does not fit the tables. */
  Schema(Sql sql, List<Entry> entries) throws SQLException {
    Object oids = entries.stream().mapToLong(Entry::oid).toArray();
    Map<Long, Map<String, Column>> columns = columns(sql, oids);
    Map<Long, PersonalTable> byOid = new HashMap<>();
    for (Entry entry : entries) {
      Map<String, Column> own = new HashMap<>(columns.getOrDefault(entry.oid, Map.of()));
      entry
          .rule
          .generations()
          .values()
          .forEach(name -> own.put(name, Column.added(name, "bigint")));
      own.put(Rule.STAMP.name(), Rule.STAMP);
      own.put(Rule.ROW_ID.name(), Rule.ROW_ID);
      LooseRows.columns(entry.rule).forEach(key -> own.put(key.name(), key));
      PersonalTable table = new PersonalTable(entry, own);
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
    byListedName.values().forEach(table -> link(table, new HashSet<>()));
  }

  static List<Entry> entries(Sql sql) throws SQLException {
    return sql.list(
        ATTACHED,
        row ->
            new Entry(
                row.getInt(1), row.getLong(2), row.getString(3), Rule.parse(row.getString(4))));
  }

  static Stream<String> presentNames(List<Entry> entries) {
    return entries.stream().filter(entry -> !entry.isGone()).map(Entry::name);
  }

  /** Read anew for each use, because the team may attach again or change a table at any time. */
  static Schema read(Sql sql) throws SQLException {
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
  static Map<String, Column> storedColumns(Sql sql, long oid) throws SQLException {
    return columns(sql, new long[] {oid}).getOrDefault(oid, Map.of());
  }

  static Map<Long, Map<String, Column>> columns(Sql sql, Object oids) throws SQLException {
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
  void requireCurrent(Sql sql) throws SQLException {
    sql.searchPath("pg_catalog, pg_temp");
    if (differsFrom(read(sql)) || !sql.holds("SELECT cenotaph_private.sweep_was_watched()")) {
      throw new SQLException("The tables changed during the sweep");
    }
  }

  boolean differsFrom(Schema other) {
    return !other.outline().equals(outline());
  }

  private List<Object> outline() {
    return List.of(
        tables.stream().map(table -> List.of(table.oid, table.name, table.rule)).toList(),
        foreignKeys.stream().map(key -> key.from() + " " + key.refers("r", "t")).toList());
  }

  List<ForeignKey> keysTo(PersonalTable parent) {
    return foreignKeys.stream().filter(key -> key.parent() == parent).toList();
  }

  List<Link.Via> viaLinks() {
    return tables.stream().flatMap(table -> table.viaLinks().stream()).toList();
  }

  List<Link.Via> linksTo(PersonalTable target) {
    return viaLinks().stream().filter(link -> link.target() == target).toList();
  }

  /** Whether the link can give one row several owners. */
  boolean mayShare(Link.Via link) {
    PersonalTable target = link.target();
    return !enforced(link)
        || target.links.size() > 1
        || target.viaLinks().stream().anyMatch(this::mayShare);
  }

  /** The table's columns that other tables join. */
  Set<Column> joinedColumns(PersonalTable table) {
    Set<Column> joined = new LinkedHashSet<>();
    linksTo(table).forEach(link -> link.pairs().forEach(pair -> joined.add(pair.other())));
    return joined;
  }

  /** Whether a foreign key sees to it that each row's joined row is there. */
  boolean enforced(Link.Via link) {
    return !enforcing(link).isEmpty();
  }

  List<ForeignKey> enforcing(Link.Via link) {
    return foreignKeys.stream().filter(key -> key.enforced() && key.backs(link)).toList();
  }

  private void link(PersonalTable table, Set<PersonalTable> begun) {
    if (tables.contains(table)) {
      return;
    }
    checkArgument(begun.add(table), "The via of %s leads back to it", table.name);
    for (String name : table.rule.listed().subject()) {
      String generation = table.rule.generations().get(name);
      table.links.add(
          new Link.Direct(
              table,
              table.links.size() + 1,
              table.column(name),
              generation == null ? null : table.column(generation)));
    }
    for (PostgresConfig.Via via : table.rule.listed().via()) {
      PersonalTable target = byListedName.get(via.table());
      checkArgument(
          target != null,
          "%s is owned via %s, which is not in \"tables\"",
          table.name,
          via.table());
      link(target, begun);
      table.links.add(join(table, target, via));
    }
    LooseRows.columns(table.rule).forEach(key -> table.links.add(LooseRows.link(table, key)));
    tables.add(table);
  }

  private Link.Via join(PersonalTable table, PersonalTable target, PostgresConfig.Via via) {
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
    int number = table.links.size() + 1;
    Link.Via uncut = new Link.Via(table, number, target, pairs, List.of(), true);
    if (foreignKeys.stream().anyMatch(key -> key.opposes(uncut))) {
      return uncut;
    }
    // One null cuts a join, and a column such as a tenant's may be part of other links too.
    List<Column> cutBy =
        uncut.columns().stream().filter(own -> !own.notNull() && uses(table, own) == 1).toList();
    return new Link.Via(table, number, target, pairs, cutBy, true);
  }

  private static long uses(PersonalTable table, Column column) {
    PostgresConfig.Listed listed = table.rule.listed();
    return listed.via().stream().filter(via -> via.on().containsKey(column.name())).count()
        + (listed.subject().contains(column.name()) ? 1 : 0);
  }
}
