package dev.cenotaph.postgres.attach;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.state.Catalog.Entry;
import dev.cenotaph.postgres.Unclassified.Impersonal;
import dev.cenotaph.postgres.agent.KnownRules;
import dev.cenotaph.postgres.agent.Surveyor;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.ReservedIds;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.catalog.Unclassified;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.fence.FenceScript;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.sweep.Spellings;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL that takes a database from the state that it is in to what its file describes. */
final class AttachScript {
  private static final int NAMES_IN_AN_ERROR = 20;

  private static final String FORMAT_1_TABLES =
      """
      SELECT row_number() OVER (ORDER BY relation)::integer, relation::oid::bigint, relation::text, subject
      FROM cenotaph.attached""";

  private static final String LAST_ID = "SELECT last_table_id FROM cenotaph.state";

  private static final String IS_A_PART =
      "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = ?::bigint)";

  private final Sql sql;
  private final PostgresConfig config;
  private final int format;
  private final List<Schema.Entry> earlier;
  private final Migration migration;
  private final Renames.Followed renamed;
  private final RuleChoice choice;
  private final LeftBehind leftBehind;

  /** The format is 0 for a database that is not attached. */
  AttachScript(Sql sql, PostgresConfig config, int format, Migration migration)
      throws SQLException {
    this.sql = sql;
    this.config = config;
    this.format = format;
    this.migration = migration;
    renamed = migration.renames().followedBy(config);
    earlier =
        renamed.in(format == 0 ? List.of() : format == 1 ? format1Tables() : Schema.entries(sql));
    choice = new RuleChoice(sql, earlier, format < 2 ? earlier.size() : (int) sql.number(LAST_ID));
    leftBehind = new LeftBehind(sql, format);
  }

  String sql() throws SQLException {
    Schema schema = choice.schema(config.tables());
    requireSameTables(schema);
    List<Impersonal> impersonal = impersonal(schema);
    requireClassified(schema, impersonal);
    RuleCheck.require(sql, schema);
    StringBuilder lastChecks = new StringBuilder();
    for (PersonalTable table : schema.tables) {
      Schema.Entry was = choice.earlier(table.oid, table.name);
      LooseRows.requireColumns(table, was);
      if (was != null && !config.accept().contains(table.name)) {
        choice.newParents.requireNoneForgotten(table);
        ChangedLinks.requireOwners(
            sql, leftBehind, table, was.rule(), migration.renames().replaced(table, renamed));
        if (leftBehind.anyErased) {
          lastChecks.append(ChangedLinks.requireAsManyHidden(sql, format, schema, table, was));
        }
      }
      if (format < 3 || was == null || !table.directLinks().stream().allMatch(was::has)) {
        ReservedIds.requireNone(sql, table);
      }
      for (Link.Direct link : table.directLinks()) {
        if (was != null && was.rule().retyped(link.column())) {
          Spellings.requireStillFenced(sql, link);
        }
      }
    }

    StringBuilder script =
        new StringBuilder(
            """
            SET LOCAL search_path = pg_catalog, pg_temp;
            SET LOCAL lock_timeout = '2s';
            SET LOCAL client_min_messages = warning;
            SET LOCAL cenotaph.changing = on;

            """);
    script.append(
        TableLocks.on(
            Stream.concat(
                Schema.presentNames(earlier), schema.tables.stream().map(table -> table.name))));
    sharedScripts().forEach(name -> script.append(Sql.resource(name)).append('\n'));
    if (format > 0) {
      script.append(StoredIds.unescapeFences(sql, schema));
    }
    if (format > 1) {
      // No agent may have seen the fault that this mends.
      script.append(Surveyor.NOTE_REPAIR + " AND " + Faults.MAY_HOLD_ERASED_ROWS + ";\n");
      script.append(
          "SELECT cenotaph_private.take_in(relation, id) FROM cenotaph_private.damaged WHERE relation <> ALL ('{%s}'::oid[]);\n"
              .formatted(String.join(",", migration.untouched())));
    }
    if (format > 2) {
      script.append(
          """
          SELECT cenotaph_private.take_in(relation, id) FROM cenotaph.member JOIN pg_class c ON c.oid = relation
            WHERE relation <> root AND relkind <> 'f' AND relation NOT IN (SELECT j.relation FROM cenotaph.judged j);
          """);
    }
    script.append(
        """
        SELECT cenotaph_private.unguard_all();
        DELETE FROM cenotaph.judged;
        DELETE FROM cenotaph.attached;
        DELETE FROM cenotaph.impersonal;
        DELETE FROM cenotaph.accepted;
        DELETE FROM cenotaph.left_behind;
        DELETE FROM cenotaph.cleared;
        CREATE SCHEMA cenotaph_rules;

        """);
    script.append(renamed.relink());
    for (Impersonal table : impersonal) {
      script.append(
          "INSERT INTO cenotaph.impersonal VALUES (%s, %s);\n"
              .formatted(Quote.text(table.schema()), Quote.text(table.name())));
    }
    for (String name : config.accept()) {
      script.append("INSERT INTO cenotaph.accepted VALUES (%s);\n".formatted(Quote.text(name)));
    }
    script.append(DeletedAccounts.functions(sql, schema));
    for (PersonalTable table : schema.tables) {
      script.append(new FenceScript(schema, table, wasStamped(table)).sql());
      script.append(takeInRows(schema, table));
    }
    if (format == 2) {
      // It let a key's next holder have an erased subject's rows, and confirmed that erasure.
      script.append(Surveyor.NOTE_REPAIR + ";\n");
      for (PersonalTable table : schema.tables) {
        script.append("SELECT %s(NULL, false);\n".formatted(table.object("find_heirs")));
      }
    }
    return script.append(lastChecks)
        + KnownRules.noteAttached(config)
        + Sql.resource("attach/privileges.sql")
        + ClearedRows.NOTE_KEYS
        + ";\n"
        + EnumLabels.NOTE
        + ";\n"
        + """
        UPDATE cenotaph.attached a SET fenced_by = (SELECT names FROM cenotaph_private.fenced_columns f WHERE f.id = a.id);
        INSERT INTO cenotaph.judged SELECT DISTINCT relation, id FROM cenotaph.member;
        INSERT INTO cenotaph.dating (attached, link, part) TABLE cenotaph_private.arrived;
        UPDATE cenotaph.state SET last_table_id = greatest(last_table_id, (SELECT max(id) FROM cenotaph.attached));
        DELETE FROM cenotaph.dating WHERE attached NOT IN (SELECT id FROM cenotaph.attached);
        SELECT cenotaph.pad(), cenotaph_private.find_undated(), cenotaph_private.mend();
        SELECT cenotaph_private.bind_views(), cenotaph.renew_link();
        """;
  }

  private List<String> sharedScripts() {
    List<String> scripts = new ArrayList<>();
    if (format < 2) {
      scripts.addAll(List.of(format == 0 ? "state.sql" : "leave-format-1.sql", "format-2.sql"));
    }
    if (format < 3) {
      scripts.add("format-3.sql");
    }
    scripts.addAll(
        List.of(
            "lease.sql",
            "link.sql",
            "judge.sql",
            "tables.sql",
            "vacant-keys.sql",
            "fenced-columns.sql",
            "undated.sql",
            "shared-rows.sql",
            "subscriptions.sql",
            "enum-labels.sql",
            "kept-rows.sql",
            "repair.sql",
            "event-triggers.sql"));
    return scripts;
  }

  /** Whether its rows have stamps that a fence gave them, as a new parent's may. */
  private boolean wasStamped(PersonalTable table) throws SQLException {
    Schema.Entry was = choice.earlier(table.oid, table.name);
    return (was == null || was.rule().stamped())
        && Schema.storedColumns(sql, table.oid).containsKey(Rule.STAMP.name());
  }

  /** Deals with the rows that were written while this rule's fence did not stand. */
  private String takeInRows(Schema schema, PersonalTable table) throws SQLException {
    Schema.Entry was = choice.earlier(table.oid, table.name);
    String ifItHasRows = "EXISTS (SELECT FROM " + table.name + ")";
    Map<String, Column> columns = Schema.storedColumns(sql, table.oid);
    StringBuilder script = new StringBuilder();
    for (Link.Via link : table.viaLinks()) {
      if (was != null && LeftBehind.lostItsKeys(link, was)) {
        // These hold keys as texts, which may be no values of the new type.
        link.forms().forEach(form -> script.append(FormerKeys.dropUnreadable(form)));
        script.append(
            """
            DELETE FROM cenotaph.hint WHERE regexp_replace(kind, '^shared ', '') IN (%1$s);
            """
                .formatted(Quote.list(link.forms(), form -> Quote.text(form.kind()))));
      }
    }
    for (Link link : table.links) {
      if (lacksGenerations(link, was, columns)) {
        script.append(
            "INSERT INTO cenotaph.dating (attached, link) SELECT %d, %s WHERE %s;\n"
                .formatted(table.id, UndatedRows.ownName(link), ifItHasRows));
      }
    }
    if (was != null) {
      script.append(anonymizeFurther(table, was.rule()));
    }
    if (!config.accept().contains(table.name)) {
      script.append(leftBehind.note(schema, table, was, columns));
    }
    if (format > 0
        && (was == null
            || was.oid() != table.oid
            || !was.rule().listed().equals(table.rule.listed())
            || columns.values().stream().anyMatch(was.rule()::retyped))) {
      script.append(Surveyor.NOTE_REPAIR + " AND " + ifItHasRows + ";\n");
    }
    return script.toString();
  }

  /** No sweep finds an anonymized row again, so it loses the rule's new columns here. */
  private static String anonymizeFurther(PersonalTable table, Rule was) {
    List<String> before = was.listed().anonymize();
    List<Column> more =
        table.anonymized().stream()
            .filter(column -> before != null && !before.contains(column.name()))
            .toList();
    if (more.isEmpty()) {
      return "";
    }
    String rows =
        "num_nonnulls(%s) > 0 AND EXISTS (SELECT FROM cenotaph.key k WHERE k.hash = %s)"
            .formatted(
                Quote.list(more, column -> column.in("t")), KeyedHash.of(table.anonymizedKey("t")));
    String update =
        "UPDATE %s t SET %s WHERE %s"
            .formatted(table.name, Quote.list(more, column -> column.sql() + " = NULL"), rows);
    String body =
        "BEGIN IF EXISTS (SELECT FROM %s t WHERE %s) THEN PERFORM cenotaph_private.quietly(%d, %s); END IF; END"
            .formatted(table.name, rows, table.id, Quote.text(update));
    return "DO " + Quote.body(body) + ";\n";
  }

  /** A generation column is restored with its rows. Nothing else that dates a row is. */
  private static boolean lacksGenerations(
      Link link, Schema.@Nullable Entry was, Map<String, Column> columns) {
    if (link instanceof Link.Direct direct && direct.generation() != null) {
      return !columns.containsKey(direct.generation().name()) || (was != null && !was.has(link));
    }
    return was == null
        || was.oid() != link.table().oid
        || !was.has(link)
        || (link instanceof Link.Direct && isFiledOtherwise(link.table(), was.rule()));
  }

  /** Whether the generations that were filed under its rows' identities no longer match them. */
  private static boolean isFiledOtherwise(PersonalTable table, Rule was) {
    return !was.identity().equals(table.rule.identity())
        || table.identity().stream().anyMatch(was::retyped);
  }

  private List<Schema.Entry> format1Tables() throws SQLException {
    return sql.list(
        FORMAT_1_TABLES,
        row -> {
          String subject = row.getString(4);
          Rule rule =
              Rule.draft(
                  PostgresConfig.Listed.of(row.getString(3), subject),
                  Map.of(subject, Rule.GENERATION),
                  List.of());
          return new Schema.Entry(row.getInt(1), row.getLong(2), row.getString(3), rule);
        });
  }

  /** Leaving a table out of the file must not quietly take it out of the promise. */
  private void requireSameTables(Schema schema) throws SQLException {
    for (Schema.Entry was : earlier) {
      checkArgument(
          was.isGone()
              || schema.tables.stream().anyMatch(table -> table.oid == was.oid())
              || sql.holds(IS_A_PART, was.oid()),
          "%s is attached, so it must stay listed",
          was.name());
    }
  }

  /** A table may be declared before it is created, so that no erasure has to wait for that. */
  private List<Impersonal> impersonal(Schema schema) throws SQLException {
    List<Impersonal> tables = new ArrayList<>();
    for (String name : config.impersonal()) {
      String exact = name.endsWith(".*") ? name.substring(0, name.length() - 1) + "\"*\"" : name;
      List<String> parts =
          sql.one("SELECT parse_ident(?) AS parts", row -> Sql.texts(row, "parts"), exact);
      checkArgument(parts.size() == 2, "Write the impersonal %s as SCHEMA.TABLE or SCHEMA.*", name);
      long oid = sql.number("SELECT to_regclass(?)::oid::bigint", exact);
      checkArgument(
          schema.tables.stream().noneMatch(table -> table.oid == oid),
          "%s is listed as both personal and impersonal",
          name);
      tables.add(new Impersonal(parts.get(0), parts.get(1)));
    }
    return tables.stream().distinct().toList();
  }

  private void requireClassified(Schema schema, List<Impersonal> impersonal) throws SQLException {
    List<String> left =
        Unclassified.tables(
                sql, schema.tables.stream().map(table -> table.oid).toList(), impersonal)
            .stream()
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
