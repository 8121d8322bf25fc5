package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.cenotaph.postgres.catalog.Declarations;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Unclassified;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.ForeignKey;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.rules.LinkCheck;
import dev.cenotaph.postgres.rules.RuleCheck;
import dev.cenotaph.postgres.rules.TriggerRule;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules that a file asks for, beside those that the database has.
 *
 * @param format that of the database, or 0 if it is not attached
 */
record Change(
    PostgresConfig config,
    int format,
    List<Schema.Entry> earlier,
    RuleChoice choice,
    Schema schema,
    List<Unclassified.Impersonal> impersonal,
    boolean anyErased) {
  private static final int NAMES_IN_AN_ERROR = 20;

  private static final String LAST_ID = "SELECT last_table_id FROM cenotaph.state";

  private static final String ANY_ERASED =
      "SELECT EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1)";

  private static final String PUT_ASIDE =
      "SELECT name, renamed_to FROM cenotaph_private.rule_column WHERE id = ? AND replaced AND renamed_to IS NOT NULL";
  private static final String IS_A_PART =
      "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ?::bigint)";

  /** For these of the file's tables. It refuses rules that the tables do not allow. */
  static Change of(
      Sql sql,
      PostgresConfig config,
      int format,
      List<Schema.Entry> earlier,
      List<PostgresConfig.Listed> tables)
      throws SQLException {
    RuleChoice choice =
        new RuleChoice(sql, earlier, format < 2 ? earlier.size() : (int) sql.number(LAST_ID));
    Change change =
        new Change(
            config,
            format,
            earlier,
            choice,
            choice.schema(tables),
            impersonal(sql, config),
            format > 0 && sql.holds(ANY_ERASED));
    change.requireSameTables(sql);
    change.requireClassified(sql);
    change.requireNoColumnPutAside(sql);
    LinkCheck.require(sql, change.schema, change.schema.tables, change::accepts);
    Replication.requireNoneStopped(sql, change.schema);
    RuleCheck.require(sql, change.schema, change.schema.tables);
    new TriggerRule(sql, change.schema).require(config.accept());
    if (format >= Format.STAMPED) {
      Replication.requireSameLinks(sql, change);
    }
    KeepCheck.require(sql, change);
    return change;
  }

  Schema.@Nullable Entry was(PersonalTable table) {
    return choice.earlier(table.oid, table.name);
  }

  boolean accepts(PersonalTable table) {
    return config.accept().contains(table.name);
  }

  /** Whether each attached table is still there, with the same names and types as its rule has. */
  boolean keepsEveryTable(Sql sql) throws SQLException {
    return format == 0
        || (earlier.equals(Schema.entries(sql)) && earlier.stream().allMatch(this::isKept));
  }

  private boolean isKept(Schema.Entry was) {
    return schema.tables.stream()
        .anyMatch(
            table ->
                table.oid == was.oid()
                    && table.name.equals(was.rule().listed().name())
                    && Stream.concat(
                            table.judgedColumns().stream(), schema.joinedColumns(table).stream())
                        .noneMatch(was.rule()::retyped));
  }

  /** The attached tables that lose a link, or gain an owning one. */
  List<PersonalTable> relinked() {
    return schema.tables.stream().filter(this::isRelinked).toList();
  }

  private boolean isRelinked(PersonalTable table) {
    Schema.Entry was = was(table);
    if (was == null) {
      return false;
    }
    Map<String, Boolean> before =
        was.rule().links().stream().collect(toMap(Rule.Choice::stamp, Rule.Choice::owns));
    Map<String, Boolean> now =
        table.rule.links().stream()
            .filter(link -> link.owns() || before.containsKey(link.stamp()))
            .collect(toMap(Rule.Choice::stamp, Rule.Choice::owns));
    return !now.equals(before);
  }

  /**
   * The tables that are not attached, and all that their joins and foreign keys lead to, parents
   * first.
   */
  List<PersonalTable> newTablesAndThoseAbove() {
    Traverser<PersonalTable> upwards =
        Traverser.forGraph(
            table ->
                Stream.concat(
                        table.joins().stream().map(Link.Join::target),
                        schema.foreignKeys.stream()
                            .filter(key -> key.child() == table)
                            .map(ForeignKey::parent))
                    .toList());
    Set<PersonalTable> reached =
        Sets.newHashSet(
            upwards.breadthFirst(
                schema.tables.stream().filter(table -> was(table) == null).toList()));
    return schema.tables.stream().filter(reached::contains).toList();
  }

  /** Those tables, and all that have their owners through them, parents first. */
  List<PersonalTable> withThoseBelow(Collection<PersonalTable> tables) {
    List<PersonalTable> found = new ArrayList<>();
    for (PersonalTable table : schema.tables) {
      if (tables.contains(table)
          || table.joins().stream().anyMatch(link -> found.contains(link.target()))) {
        found.add(table);
      }
    }
    return found;
  }

  /**
   * An app's statement uses Cenotaph's own tables after it has locked its own, so those come first.
   */
  List<String> lockedTables(Sql sql) throws SQLException {
    return Stream.concat(
            schema.tables.stream().map(table -> table.name),
            Preparing.withAttachedTables(sql, earlier).stream())
        .distinct()
        .toList();
  }

  /** Leaving a table out of the file must not quietly take it out of the promise. */
  private void requireSameTables(Sql sql) throws SQLException {
    for (Schema.Entry was : earlier) {
      checkArgument(
          was.isGone()
              || schema.tables.stream().anyMatch(table -> table.oid == was.oid())
              || sql.holds(IS_A_PART, was.oid()),
          "%s is attached, so it must stay listed",
          was.name());
    }
  }

  /** The first half of a change of type leaves the values under a name that no rule clears. */
  private void requireNoColumnPutAside(Sql sql) throws SQLException {
    for (PersonalTable table : schema.tables) {
      if (format < Format.CURRENT) {
        continue;
      }
      List<String> cleared =
          Stream.concat(
                  table.links.stream().flatMap(link -> link.cleared().stream()),
                  table.blanked().stream())
              .map(Column::name)
              .toList();
      for (var column :
          sql.list(PUT_ASIDE, row -> Map.entry(row.getString(1), row.getString(2)), table.id)) {
        checkArgument(
            !cleared.contains(column.getKey()) || cleared.contains(column.getValue()),
            "The former %s of %s is now %s, which no erasure would clear. List that column too, or drop it",
            column.getKey(),
            table.name,
            column.getValue());
      }
    }
  }

  /** The same change, by the erasures that there have been until now. */
  Change now(Sql sql) throws SQLException {
    return new Change(config, format, earlier, choice, schema, impersonal, sql.holds(ANY_ERASED));
  }

  /** A table may be declared before it is created, so that no erasure has to wait for that. */
  private static List<Unclassified.Impersonal> impersonal(Sql sql, PostgresConfig config)
      throws SQLException {
    List<Long> personal = personal(sql, config);
    List<Unclassified.Impersonal> tables = new ArrayList<>();
    for (String name : config.impersonal()) {
      String exact = name.endsWith(".*") ? name.substring(0, name.length() - 1) + "\"*\"" : name;
      List<String> parts =
          sql.one("SELECT parse_ident(?) AS parts", row -> Sql.texts(row, "parts"), exact);
      checkArgument(parts.size() == 2, "Write the impersonal %s as SCHEMA.TABLE or SCHEMA.*", name);
      checkArgument(
          !personal.contains(oid(sql, exact)),
          "%s is listed as both personal and impersonal",
          name);
      tables.add(new Unclassified.Impersonal(parts.get(0), parts.get(1)));
    }
    return tables.stream().distinct().toList();
  }

  private static List<Long> personal(Sql sql, PostgresConfig config) throws SQLException {
    List<Long> oids = new ArrayList<>();
    for (PostgresConfig.Listed table : Declarations.withThoseOf(sql, config)) {
      oids.add(oid(sql, table.name()));
    }
    return oids;
  }

  /** It is 0 if there is no such table. */
  static long oid(Sql sql, String table) throws SQLException {
    return sql.number("SELECT to_regclass(?)::oid::bigint", table);
  }

  private void requireClassified(Sql sql) throws SQLException {
    List<String> left =
        Unclassified.tables(sql, personal(sql, config), impersonal).stream()
            .map(Unclassified::label)
            .toList();
    int more = left.size() - NAMES_IN_AN_ERROR;
    checkArgument(
        left.isEmpty(),
        "Every table must be in \"tables\" or \"impersonal\", and these are in neither: %s%s",
        String.join(", ", left.subList(0, Math.min(left.size(), NAMES_IN_AN_ERROR))),
        more > 0 ? " and " + more + " more" : "");
  }
}
