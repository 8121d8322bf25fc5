package dev.cenotaph.postgres.fence;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Anonymized;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.Template;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The SQL that fences one table, in the steps that let apps go on writing: its columns, its
 * indexes, the triggers that stamp new rows, its constraints, and at last the policies.
 */
public final class FenceScript {
  private static final String ATTACHED =
      """
      INSERT INTO cenotaph.attached (id, relation, rule, columns, triggers, checks, policy_script, trigger_script, sweep_script)
      VALUES (${id}, ${name}, ${rule}, ARRAY[${columns}], ARRAY[${triggers}], ARRAY[${checks}]::name[],
      ${policy_script},
      ${trigger_script},
      ${sweep_script});
      """;
  private static final String CAN_BE_EXTENDED =
      """
      SELECT columns @> ARRAY[${columns}]::name[] AND columns <@ ARRAY[${columns}]::name[] AND checks = ARRAY[${checks}]::name[]
        AND policy_script = ${policy_script} AND sweep_script = ${sweep_script}
        AND starts_with(${trigger_script}, rtrim(trigger_script, chr(10)))
      FROM cenotaph.attached WHERE id = ${id}""";

  private static final String EXTEND =
      """
      SELECT cenotaph_private.for_tree(relation, substr(${trigger_script}, length(rtrim(trigger_script, chr(10))) + 1))
      FROM cenotaph.attached WHERE id = ${id};
      UPDATE cenotaph.attached SET triggers = ARRAY[${triggers}], trigger_script = ${trigger_script} WHERE id = ${id};
      """;

  private static final String GUARD =
      """
      SELECT cenotaph_private.guard(relation, id) FROM cenotaph.member WHERE ${chosen};
      UPDATE cenotaph.attached a SET fenced_by = (SELECT names FROM cenotaph_private.fenced_columns f WHERE f.id = a.id) WHERE ${chosen};
      DELETE FROM cenotaph.judged WHERE (SELECT ${chosen} FROM (SELECT attached) own (id));
      INSERT INTO cenotaph.judged SELECT DISTINCT relation, id FROM cenotaph.member WHERE ${chosen};
      UPDATE cenotaph.state SET last_table_id = newest, fenced_at = pg_current_wal_insert_lsn()
      FROM (SELECT max(id) FROM cenotaph.attached) a (newest) WHERE newest > last_table_id;
      SELECT cenotaph_private.find_undated();
      """;

  private static final String IF_ON_TRIAL = "SELECT cenotaph_private.outlast_migrations();\n";

  /**
   * An index that the fence needs.
   *
   * @param suffix tells it from the table's other such indexes, and changes with its definition
   * @param definition what follows the table's name in CREATE INDEX
   */
  public record Index(PersonalTable table, String suffix, boolean unique, String definition) {}

  /** A CHECK constraint that the fence needs. Its name changes with its meaning. */
  public record Check(String name, String condition) {}

  private final Schema schema;
  private final PersonalTable table;

  public FenceScript(Schema schema, PersonalTable table) {
    this.schema = schema;
    this.table = table;
  }

  /** Fences every table. No table may have a rule in {@code cenotaph.attached}, or a policy. */
  public static String enforce(Schema schema) {
    return "CREATE SCHEMA IF NOT EXISTS cenotaph_rules;\n"
        + Quote.join(schema.tables, "", table -> new FenceScript(schema, table).rule())
        + Template.of(GUARD).with("chosen", "true").sql()
        + "SELECT cenotaph.pad(), cenotaph_private.mend();\n";
  }

  /**
   * Fences this table, in place of any rule that it has, and locks no other. Its parents must be
   * fenced, and the links of its children must be {@link #following followed}.
   */
  public String enforceAlone() {
    return Template.read("fence/table/take-off.sql").with("id", table.id).sql()
        + rule()
        + Template.of(GUARD).with("chosen", "id = " + table.id).sql();
  }

  private String rule() {
    return functions() + dropDefaults() + withRecord(ATTACHED);
  }

  private String functions() {
    return "-- "
        + table.name.replaceAll("\\R", " ")
        + "\n"
        + (schema.linksTo(table).isEmpty() ? "" : Followers.view(schema, table))
        + stampingFunctions()
        + Upkeep.functions(schema, table)
        + UnlinkedRows.functions(table)
        + SharedRowGuard.function(schema, table)
        + KeptRowGuard.function(schema, table);
  }

  /**
   * A query for whether the table's fence differs only in its functions, and in lacking triggers.
   */
  public String canBeExtended() {
    return withRecord(CAN_BE_EXTENDED);
  }

  /**
   * Brings such a fence up to date. It waits for no reader, and for writers only to add a trigger.
   */
  public String extend() {
    return functions() + withRecord(EXTEND);
  }

  /**
   * Adds the columns, and rewrites no row. Older rows read as of the first generation. {@link
   * #stamping} drops that default, so that a row which has not met the judge is refused.
   */
  public String columns() {
    List<String> added = new ArrayList<>();
    table
        .subjectLinks()
        .forEach(link -> added.add(link.generation().sql() + " bigint NOT NULL DEFAULT 1"));
    table.links.forEach(link -> added.add(link.stamp().sql() + " text[] COLLATE pg_catalog.\"C\""));
    if (table.marksRows()) {
      added.add(Rule.ANONYMIZED.sql() + " boolean NOT NULL DEFAULT false");
    }
    if (table.flagsMoves()) {
      added.add(Rule.MOVED.sql() + " boolean NOT NULL DEFAULT false");
    }
    return "ALTER TABLE %s %s;\n"
        .formatted(table.name, Quote.list(added, column -> "ADD IF NOT EXISTS " + column));
  }

  private String dropDefaults() {
    return Quote.join(
        table.subjectLinks(),
        "",
        link ->
            "ALTER TABLE %s ALTER %s DROP DEFAULT;\n"
                .formatted(table.name, link.generation().sql()));
  }

  /**
   * One on each stamp, and a unique one on each parent's key and its signs of a move. That makes a
   * change of owners a change of key, which the server orders against a child's FOR KEY SHARE. A
   * subject column cannot serve: before a trigger, the server takes its strongest lock for any
   * update that sets an indexed column, even to its old value.
   */
  public List<Index> indexes() {
    Set<Index> indexes = new LinkedHashSet<>();
    for (Link link : table.links) {
      String stamp = link.stamp().sql();
      String definition =
          link.many()
              ? "USING gin (%s) WITH (fastupdate = off)".formatted(stamp)
              : (link instanceof Link.Subject ? "(%1$s) WHERE %1$s IS NOT NULL" : "(%s)")
                  .formatted(stamp);
      indexes.add(new Index(table, "owner_" + digest(definition), false, definition));
    }
    for (Link.Parent link : table.parentLinks()) {
      Set<Column> columns = new TreeSet<>(Comparator.comparing(Column::name));
      columns.addAll(link.targetColumns());
      Set<Column> all = new LinkedHashSet<>(columns);
      all.addAll(link.target().moveSigns());
      String definition = "(" + Quote.list(all, Column::sql) + ")";
      indexes.add(new Index(link.target(), "key_" + digest(definition), true, definition));
    }
    if (Anonymized.canBeChecked(table)) {
      String definition = Anonymized.index(table);
      indexes.add(new Index(table, "undone_" + digest(definition), false, definition));
    }
    return List.copyOf(indexes);
  }

  /** That every row has its stamps, and ids that a request can name. They bind partitions too. */
  public List<Check> checks() {
    List<Check> checks = new ArrayList<>();
    for (Link link : table.links) {
      String stamp = link.stamp().sql();
      String name = link.stamp().name();
      if (link instanceof Link.Subject subject) {
        String column = subject.column().sql();
        checks.add(
            new Check(
                name + "_empty_until_cleared",
                "cardinality(%1$s) = 0 OR (%2$s IS NULL AND cardinality(%1$s) = 1)"
                    .formatted(stamp, column)));
        if (subject.type().isText()) {
          checks.add(
              new Check(name + "_can_be_named", "cenotaph.can_be_named(" + column + "::text)"));
        }
      } else if (link.many()) {
        checks.add(new Check(name + "_is_set", stamp + " IS NOT NULL"));
      } else {
        checks.add(
            new Check(
                name + "_is_one", "%1$s IS NOT NULL AND cardinality(%1$s) <= 1".formatted(stamp)));
      }
    }
    return checks;
  }

  private String stampingFunctions() {
    return new WriteJudge(schema, table).functions()
        + Followers.functions(table)
        + ClearedLinks.functions(schema, table);
  }

  /** Has a change of owners in the link's target handed on. It locks only that table. */
  public String following(Link.Join link) {
    return Followers.view(schema, link.target())
        + Followers.functions(table)
        + create(link.target(), Followers.targetTriggers(schema, link))
        + IF_ON_TRIAL;
  }

  /**
   * Has every write stamped and judged from here on, and hides nothing. The tables that it joins
   * must have their stamps, and be followed. It locks only this table, and may be repeated.
   */
  public String stamping() {
    return stampingFunctions() + create(table, stampingTriggers()) + dropDefaults() + IF_ON_TRIAL;
  }

  private Map<String, String> stampingTriggers() {
    Map<String, String> triggers = new WriteJudge(schema, table).triggers();
    triggers.putAll(Followers.ownTriggers(table));
    triggers.putAll(ClearedLinks.triggers(table));
    return triggers;
  }

  private static String create(PersonalTable on, Map<String, String> triggers) {
    return "SELECT cenotaph_private.for_tree(%s, %s);\n"
        .formatted(Quote.text(on.name), script(triggers));
  }

  private static String script(Map<String, String> triggers) {
    return Scripts.format(
        Quote.join(
            triggers.entrySet(), "", each -> Scripts.trigger(each.getKey(), each.getValue())));
  }

  /** New kinds of trigger come last, so that an older fence can be extended by them. */
  private String withRecord(String statement) {
    Map<String, String> triggers = stampingTriggers();
    triggers.putAll(Upkeep.triggers(schema, table));
    schema.linksTo(table).forEach(link -> triggers.putAll(Followers.targetTriggers(schema, link)));
    triggers.putAll(Upkeep.deleteTrigger(table));
    triggers.putAll(UnlinkedRows.triggers(schema, table));
    return Template.of(statement)
        .with("id", table.id)
        .with("name", Quote.text(table.name))
        .with("rule", Quote.text(table.rule.json()))
        .with("columns", Quote.list(neededColumns(), column -> Quote.text(column.name())))
        .with("triggers", Quote.list(triggers.keySet(), Quote::text))
        .with("checks", Quote.list(checks(), check -> Quote.text(check.name())))
        .with("policy_script", Scripts.format(Policies.script(schema, table)))
        .with("trigger_script", script(triggers))
        .with("sweep_script", Scripts.format(Upkeep.sweepTrigger(table)))
        .sql();
  }

  private Set<Column> neededColumns() {
    Set<Column> needed = table.judgedColumns();
    needed.addAll(schema.joinedColumns(table));
    needed.addAll(table.nulled());
    needed.addAll(table.blanked());
    PostgresConfig.Keep keep = table.keep();
    if (keep != null && keep.from() != null) {
      needed.add(table.column(keep.from()));
    }
    return needed;
  }

  private static String digest(String definition) {
    return Hashing.sha256().hashString(definition, UTF_8).toString().substring(0, 8);
  }
}
