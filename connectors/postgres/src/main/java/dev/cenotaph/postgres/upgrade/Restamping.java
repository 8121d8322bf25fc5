package dev.cenotaph.postgres.upgrade;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.online.Pages;
import dev.cenotaph.postgres.online.Step;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps one table's new columns true while the old fence is in force.
 *
 * <p>A write that may outdate a row's stamps puts a mark in place of the first of them, where that
 * stamp's index finds it. A write that may change the owners of other tables' rows queues its key,
 * and those rows are marked in their turn.
 */
final class Restamping {
  /** The row has been written. */
  private static final String WRITTEN = "!written";

  /** The row's owners may have changed above it, and so may those of the rows below it. */
  private static final String REACHED = "!reached";

  private static final String IN_DOUBT = "!doubt";

  private static final int ROWS_PER_BATCH = 1000;
  private static final int KEYS_PER_BATCH = 200;

  /** Turns off the team's triggers, and has the old fence's let the statement pass. */
  private static final String QUIETLY =
      """
      SET LOCAL session_replication_role = replica; SET LOCAL cenotaph.upgrading = on;
      SET LOCAL enable_seqscan = off; SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
      """;

  private static final String MARK_WRITES =
      """
      BEGIN
        IF current_setting('cenotaph.upgrading', true) = 'on' AND cenotaph.is_agent() THEN
          RETURN NEW;
        ELSIF TG_OP = 'INSERT' THEN
          ${new} := CASE WHEN ${new} = ${reached} THEN ${new} ELSE ${written} END;
        ELSIF ${old} = ${reached} THEN
          ${new} := ${old};
        ELSIF ${every_update} OR ${changed} OR cenotaph.sweeping() THEN
          ${new} := ${written};
        END IF;
        RETURN NEW;
      END""";

  private static final String QUEUE_KEYS =
      """
      BEGIN
        IF TG_OP <> 'UPDATE' OR ${changed} OR ${stamped_again} THEN
          INSERT INTO ${queue} SELECT ${old_key} WHERE TG_OP <> 'INSERT' UNION SELECT ${new_key} WHERE TG_OP <> 'DELETE';
        END IF;
        RETURN NULL;
      END""";

  /**
   * A row that an app has changed meanwhile has a new place, and a mark, so it is left for later.
   */
  private static final String STAMP =
      """
      WITH " new" AS MATERIALIZED (
        SELECT t.ctid AS " place", ${marked_values} FROM ${part} t, LATERAL (${values}) n WHERE ${rows}),
      " done" AS (UPDATE ${part} t SET (${columns}) = ROW(${new_columns}) FROM " new" n
        WHERE t.ctid = n." place" AND ROW(${old_columns}) IS DISTINCT FROM ROW(${new_columns}) RETURNING 1)
      SELECT count(*) >= ${full} FROM " done\"""";

  private static final String MARK_REACHED =
      """
      WITH k AS (DELETE FROM ${queue} WHERE ctid = ANY (ARRAY(SELECT ctid FROM ${queue} LIMIT ${limit})) RETURNING *),
      " done" AS (UPDATE ${table} t SET ${stamp} = ${reached} FROM k WHERE ${found} AND t.${stamp} IS DISTINCT FROM ${reached})
      SELECT count(*) = ${limit} FROM k""";

  /** A partition that has been away and has come back has another row in pg_inherits. */
  private static final String PARTS =
      """
      SELECT 'ONLY ' || relation, concat(' ', relation::oid, ' ', (SELECT max(xmin::text) FROM pg_inherits WHERE inhrelid = relation))
      FROM cenotaph.member WHERE root = ?::bigint::oid""";

  private final Mapping mapping;
  private final PersonalTable table;
  private final Link first;
  private final Function<PersonalTable, Mapping> mappings;

  Restamping(Mapping mapping, Function<PersonalTable, Mapping> mappings) {
    this.mapping = mapping;
    this.mappings = mappings;
    table = mapping.table;
    first = table.links.get(0);
  }

  PersonalTable table() {
    return table;
  }

  private static String mark(String name) {
    return "'{" + name + "}'::text[]";
  }

  private String isMarked(String name) {
    return Owners.stamped(first, "t", Quote.text(name));
  }

  List<Link.Join> joins() {
    return mapping.sources.stream().flatMap(source -> Stream.ofNullable(source.join())).toList();
  }

  /** Until every row has been stamped, any update may move a row behind the back of that pass. */
  String markingFunction(boolean everyUpdate) {
    Set<String> deciding = new LinkedHashSet<>(decidingColumns(mapping));
    mapping.columns().forEach(column -> deciding.add(column.name()));
    deciding.addAll(mapping.old.anonymized());
    return function(
        table.object("upgrade_mark"),
        Template.of(MARK_WRITES)
            .with("new", first.stamp().in("NEW"))
            .with("old", first.stamp().in("OLD"))
            .with("reached", mark(REACHED))
            .with("written", mark(WRITTEN))
            .with("every_update", everyUpdate)
            .with("changed", changed(deciding))
            .sql());
  }

  String markingTrigger(Map<String, String> parts) {
    return "DELETE FROM cenotaph.upgrade_passes WHERE attached = %s AND (digest IN (%s) OR NOT starts_with(digest, '%s'));\n"
            .formatted(table.id, Quote.list(parts.values(), Quote::text), digest())
        + markingFunction(true)
        + trigger(
            "aaa_cen_upgrade", "BEFORE INSERT OR UPDATE", table, table.object("upgrade_mark"));
  }

  /** The children of a deleted parent keep their owners, so only a referrer's delete counts. */
  String queueingTrigger(Link.Join join) {
    Mapping target = mappings.apply(join.target());
    Set<String> deciding = new LinkedHashSet<>(decidingColumns(target));
    join.targetColumns().forEach(column -> deciding.add(column.name()));
    Column stamp = join.target().links.get(0).stamp();
    String function = "cenotaph_rules.upgrade_queue_" + join.id();
    return Template.of(
                """
                CREATE UNLOGGED TABLE IF NOT EXISTS ${queue} AS SELECT ${key} FROM ${target} WITH NO DATA;
                ALTER TABLE ${queue} ENABLE ROW LEVEL SECURITY;
                """)
            .with("queue", queue(join))
            .with("key", Quote.list(join.targetColumns(), Column::sql))
            .with("target", join.target().name)
            .sql()
        + function(
            function,
            Template.of(QUEUE_KEYS)
                .with("changed", changed(deciding))
                .with(
                    "stamped_again",
                    (mapping.readsStamps(join) ? "%1$s[1] LIKE '!%%'" : "%1$s = %3$s")
                        .concat(" AND %1$s IS DISTINCT FROM %2$s")
                        .formatted(stamp.in("OLD"), stamp.in("NEW"), mark(REACHED)))
                .with("queue", queue(join))
                .with("old_key", Quote.list(join.targetColumns(), column -> column.in("OLD")))
                .with("new_key", Quote.list(join.targetColumns(), column -> column.in("NEW")))
                .sql())
        + trigger(
            "aaa_cen_upgrade_" + join.id(),
            "AFTER INSERT OR UPDATE" + (join instanceof Link.Referrer ? " OR DELETE" : ""),
            join.target(),
            function);
  }

  private static List<String> decidingColumns(Mapping mapping) {
    List<String> columns = new ArrayList<>(mapping.code.columns());
    mapping.table.links.forEach(link -> link.columns().forEach(c -> columns.add(c.name())));
    mapping.table.joins().forEach(join -> columns.addAll(join.via().where().keySet()));
    return columns;
  }

  private static String changed(Collection<String> columns) {
    return "ROW(%s)::text <> ROW(%s)::text"
        .formatted(
            Quote.list(columns, name -> "OLD." + Quote.name(name)),
            Quote.list(columns, name -> "NEW." + Quote.name(name)));
  }

  private static String queue(Link.Join join) {
    return "cenotaph.upgrade_keys_" + join.id();
  }

  private static String function(String name, String body) {
    return "CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql\nSECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %s;\n"
        .formatted(name, Quote.body(body));
  }

  /** The old agent would take any other name for a trigger of the team's. */
  private static String trigger(String name, String events, PersonalTable on, String function) {
    return """
        GRANT EXECUTE ON FUNCTION %4$s TO PUBLIC;
        CREATE OR REPLACE TRIGGER %1$s %2$s ON %3$s FOR EACH ROW EXECUTE FUNCTION %4$s();
        ALTER TABLE %3$s ENABLE ALWAYS TRIGGER %1$s;
        """
        .formatted(name, events, on.name, function);
  }

  /**
   * The table's parts whose rows have yet to be stamped, each with what its pass is recorded as. An
   * attach by the older release drops the triggers, another file may give other stamps, and no
   * trigger sees a partition come.
   */
  Map<String, String> partsToPass(Sql sql) throws SQLException {
    Map<String, String> parts = allParts(sql);
    if (sql.holds("SELECT to_regproc(?) IS NOT NULL", table.object("upgrade_mark"))) {
      parts
          .values()
          .removeAll(
              sql.texts("SELECT digest FROM cenotaph.upgrade_passes WHERE attached = ?", table.id));
    }
    return parts;
  }

  Map<String, String> allParts(Sql sql) throws SQLException {
    String digest = digest();
    Map<String, String> parts = new HashMap<>();
    sql.list(PARTS, row -> Map.entry(row.getString(1), digest + row.getString(2)), table.oid)
        .forEach(part -> parts.put(part.getKey(), part.getValue()));
    return parts;
  }

  private String digest() {
    return Hashing.sha256().hashString(mapping.values(), UTF_8).toString();
  }

  /** Stamps every row of these parts that has no mark. */
  Step firstPass(Map<String, String> parts) {
    String unmarked =
        " AND (%s NOT IN (%s, %s)) IS NOT FALSE"
            .formatted(first.stamp().in("t"), mark(WRITTEN), mark(REACHED));
    return new Step(
        "Stamping the rows of " + table.name,
        QUIETLY + stamp(table.name, "true") + ";",
        session -> {
          Pages.each(
              session,
              table,
              (sql, part, rows) ->
                  sql.script(
                      parts.containsKey(part) ? QUIETLY + stamp(part, rows + unmarked) : ""));
          session.patiently(
              markingFunction(false)
                  + "INSERT INTO cenotaph.upgrade_passes SELECT %s, unnest(ARRAY[%s])"
                      .formatted(table.id, Quote.list(parts.values(), Quote::text)));
        });
  }

  private String stamp(String part, String rows) {
    List<Column> columns = mapping.columns();
    return Template.of(STAMP)
        .with(
            "marked_values",
            Quote.list(
                columns,
                column ->
                    column.equals(first.stamp())
                        ? "CASE WHEN n.\" doubt\" THEN %s ELSE %s END AS %s"
                            .formatted(mark(IN_DOUBT), column.in("n"), column.sql())
                        : column.in("n")))
        .with("part", part)
        .with("values", mapping.values())
        .with("rows", rows)
        .with("columns", Quote.list(columns, Column::sql))
        .with("old_columns", Quote.list(columns, column -> column.in("t")))
        .with("new_columns", Quote.list(columns, column -> column.in("n")))
        .with("full", ROWS_PER_BATCH)
        .sql();
  }

  /** Marks the rows of these owners, whose records the old agent has changed. */
  String markOwners(String owners) {
    return Quote.join(
        table.joins(),
        "",
        join ->
            QUIETLY
                + "UPDATE %s t SET %s = %s FROM unnest(%s) o (owner) WHERE %s;\n"
                    .formatted(
                        table.name,
                        first.stamp().sql(),
                        mark(REACHED),
                        owners,
                        Owners.stamped(join, "t", "o.owner")));
  }

  /**
   * Each of these does a batch of the work that writes have left, and says whether it was a full
   * one.
   */
  List<Sql.Work<Boolean>> chores(Sql sql) throws SQLException {
    List<String> statements = new ArrayList<>();
    for (Link.Join join : joins()) {
      statements.add(
          Template.of(MARK_REACHED)
              .with("queue", queue(join))
              .with("limit", KEYS_PER_BATCH)
              .with("table", table.name)
              .with("stamp", first.stamp().sql())
              .with("reached", mark(REACHED))
              .with("found", join.foundBy("t", "k"))
              .sql());
    }
    for (String part : Pages.names(sql, table)) {
      statements.add(
          stamp(
              part,
              "t.ctid = ANY (ARRAY(SELECT t.ctid FROM %s t WHERE %s OR %s LIMIT %s FOR NO KEY UPDATE SKIP LOCKED))"
                  .formatted(part, isMarked(WRITTEN), isMarked(REACHED), "" + ROWS_PER_BATCH)));
    }
    return statements.stream().map(Restamping::quietly).toList();
  }

  private static Sql.Work<Boolean> quietly(String query) {
    return sql -> {
      sql.script(QUIETLY);
      return sql.holdsPlain(query);
    };
  }

  /** Refuses the upgrade if a row would be in doubt. It reads the table, and changes nothing. */
  void requireNoDoubtAhead(Sql sql) throws SQLException {
    if (joins().stream().noneMatch(mapping::readsStamps)) {
      refuseAny(sql, "LATERAL (" + mapping.values() + ") n WHERE n.\" doubt\"");
    }
  }

  /** The same for the rows that have been stamped. */
  void requireNoDoubt(Sql sql) throws SQLException {
    refuseAny(sql, "(SELECT) n WHERE " + isMarked(IN_DOUBT));
  }

  /** With no writer, any mark that is left is a doubt. */
  void requireNoMark(Sql sql) throws SQLException {
    refuseAny(
        sql, "(SELECT) n WHERE " + Quote.any(List.of(IN_DOUBT, WRITTEN, REACHED), this::isMarked));
  }

  private void refuseAny(Sql sql, String rest) throws SQLException {
    Optional<String> row = Pages.anyRow(sql, table.name + " t, " + rest);
    checkArgument(row.isEmpty(), Obstacles.IN_DOUBT, table.name, row.orElse(""));
  }
}
