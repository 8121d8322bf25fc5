package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.UndatedRows;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The SQL that fences one table: its columns, its view, its policy and its triggers. */
final class FenceScript {
  /** Stands for the table or partition in the scripts that are kept for later partitions. */
  static final String MEMBER = "\0";

  private final Schema schema;
  private final PersonalTable table;
  private final boolean wasStamped;

  FenceScript(Schema schema, PersonalTable table, boolean wasStamped) {
    this.schema = schema;
    this.table = table;
    this.wasStamped = wasStamped;
  }

  /** The tables that it has its owners through must come first. */
  String sql() {
    Map<String, String> triggers = triggers();
    return "-- "
        + table.name.replaceAll("\\R", " ")
        + "\n"
        + addColumns()
        + view()
        + new TableFunctions(schema, table).sql()
        + new KeyHolders(schema, table).functions()
        + VacantKeys.functions(schema, table)
        + LooseRows.functions(table)
        + new KeptRowGuard(schema, table).function()
        + UndatedRows.functions(table, gainsStamp())
        + """
        INSERT INTO cenotaph.attached VALUES (%d, %s, %s, ARRAY[%s], ARRAY[%s], %b,
        %s,
        %s,
        %s,
        ARRAY[%s]::name[], %s);
        SELECT cenotaph_private.guard(relation, id) FROM cenotaph.member WHERE id = %1$d;

        """
            .formatted(
                table.id,
                Quote.text(table.name),
                Quote.text(table.rule.json()),
                Quote.list(neededColumns(), column -> Quote.text(column.name())),
                Quote.list(triggers.keySet(), Quote::text),
                table.simple(),
                format(
                    new Policies(schema, table).script()
                        + new KeyHolders(schema, table).truncateTrigger()
                        + new KeptRowGuard(schema, table).truncateTrigger()
                        + VacantKeys.truncateTrigger(table)
                        + FirstCopies.trigger(table)),
                format(
                    Quote.join(
                        triggers.entrySet(),
                        "\n",
                        each -> trigger(each.getKey(), each.getValue()))),
                format(trigger("zzz_cen_sweep", sweepTrigger())),
                Quote.list(UndatedRows.unstated(table), UndatedRows::name),
                format(
                    "CREATE POLICY cenotaph_undated ON %s AS RESTRICTIVE USING (%s OR %s) WITH CHECK (true)"
                        .formatted(
                            MEMBER, TableFunctions.isDated(table, MEMBER), Policies.VALIDATING)))
        + (gainsStamp() ? Stamps.backdate(table) : "");
  }

  private boolean gainsStamp() {
    return table.rule.stamped() && !wasStamped;
  }

  /** A constant default rewrites no row. */
  private String addColumns() {
    List<String> added = new ArrayList<>();
    for (Link.Direct link : table.directLinks()) {
      if (link.generation() != null) {
        added.add(link.generation().sql() + " bigint NOT NULL DEFAULT 1");
      }
    }
    if (table.identity().contains(Rule.ROW_ID)) {
      added.add(Rule.ROW_ID.sql() + " uuid");
    }
    return Quote.join(
            added,
            "",
            column -> "ALTER TABLE %s ADD IF NOT EXISTS %s;\n".formatted(table.name, column))
        + (gainsStamp() ? Stamps.add(table) : "")
        + LooseRows.addColumns(table);
  }

  private Set<Column> neededColumns() {
    Set<Column> needed = new LinkedHashSet<>(table.judgedColumns());
    needed.addAll(schema.joinedColumns(table));
    needed.addAll(table.anonymized());
    needed.addAll(table.identity());
    PostgresConfig.Keep keep = table.keep();
    if (keep != null && keep.from() != null) {
      needed.add(table.column(keep.from()));
    }
    return needed;
  }

  /**
   * Other tables' policies join this view, which reads beneath every policy and needs no grant. It
   * is empty for a role that could also name it, such as a member of pg_read_all_data.
   */
  private String view() {
    Set<Column> columns = schema.joinedColumns(table);
    if (columns.isEmpty()) {
      return "";
    }
    columns.addAll(table.judgedColumns());
    return """
        CREATE VIEW %s AS SELECT %s FROM %s WHERE (SELECT NOT (has_schema_privilege('cenotaph_rules', 'USAGE')
          AND row_security_active('cenotaph.secret'::regclass))) WITH CHECK OPTION;
        """
        .formatted(table.rows(), Quote.list(columns, Column::sql), table.name);
  }

  /** Triggers fire in the order of their names, and zzz_cenotaph must see the final row. */
  private Map<String, String> triggers() {
    Map<String, String> triggers = new LinkedHashMap<>();
    for (Link.Direct link : table.directLinks()) {
      Column generation = link.generation();
      if (generation != null) {
        triggers.put(
            "aaa_cenotaph_" + link.number(),
            """
            BEFORE UPDATE OF %1$s ON %2$s FOR EACH ROW WHEN (NEW.%1$s <> 1)
            EXECUTE FUNCTION cenotaph_private.note_stated('%3$d_%4$d', %5$s, %6$s)"""
                .formatted(
                    generation.sql(),
                    MEMBER,
                    table.id,
                    link.number(),
                    Quote.text(link.column().name()),
                    Quote.text(generation.name())));
      }
    }
    if (table.anonymizes()) {
      String refilled = TableFunctions.refilled(table);
      String moved =
          Quote.any(
              table.identity(),
              c -> "OLD.%1$s::text IS DISTINCT FROM NEW.%1$s::text".formatted(c.sql()));
      String run = " EXECUTE FUNCTION " + table.object("anonymized") + "()";
      triggers.put(
          "zzz_cen_anonymized",
          "BEFORE UPDATE ON %s FOR EACH ROW WHEN (%s OR %s)".formatted(MEMBER, refilled, moved)
              + run);
      String filled = Quote.any(table.nulled(), c -> "num_nulls(" + c.in("NEW") + ") = 0");
      triggers.put(
          "zzz_cen_inserted",
          "BEFORE INSERT ON %s FOR EACH ROW WHEN (%s)".formatted(MEMBER, filled) + run);
      triggers.put("zzz_cen_deleted", "AFTER DELETE ON " + MEMBER + " FOR EACH ROW" + run);
    }
    String judge = " EXECUTE FUNCTION " + table.object("judge") + "()";
    if (table.simple()) {
      // The policy alone will not do, since a superuser's view skips it for any role.
      String each = "BEFORE %s ON " + MEMBER + " FOR EACH ROW WHEN (%s)%s";
      triggers.put("zzz_cen_update", each.formatted("UPDATE", announce("OLD", "NEW"), judge));
      triggers.put("zzz_cenotaph", each.formatted("INSERT", announce("NEW"), judge));
    } else {
      triggers.put(
          "zzz_cenotaph", "BEFORE INSERT OR UPDATE ON " + MEMBER + " FOR EACH ROW" + judge);
    }
    // Its condition does all the work, and is never true.
    triggers.put(
        "zzz_cen_announce",
        "AFTER DELETE ON %s FOR EACH ROW WHEN (NOT cenotaph.sweeping() AND %s IS NULL)%s"
            .formatted(MEMBER, announce("OLD"), judge));
    triggers.put(
        "zzz_cen_carried",
        """
        AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW
        WHEN (current_setting('cenotaph.carried', true) <> '') EXECUTE FUNCTION %s()"""
            .formatted(MEMBER, table.object("carried")));
    triggers.putAll(VacantKeys.triggers(table));
    triggers.putAll(new KeyHolders(schema, table).triggers(MEMBER));
    return triggers;
  }

  private String announce(String... rows) {
    return Announcements.call(schema, table, rows);
  }

  /** A rule's statements cannot be told from the sweep's own, so then it watches those too. */
  private String sweepTrigger() {
    return """
        BEFORE UPDATE OR DELETE ON %s FOR EACH ROW
        WHEN ((pg_trigger_depth() > 0 OR current_setting('cenotaph.ruled', true) = 'true') AND cenotaph.sweeping())
        EXECUTE FUNCTION %s()"""
        .formatted(MEMBER, table.object("spare"));
  }

  private static String trigger(String name, String definition) {
    return "CREATE TRIGGER %1$s %2$s;\nALTER TABLE %3$s ENABLE ALWAYS TRIGGER %1$s;"
        .formatted(name, definition, MEMBER);
  }

  /**
   * A partition inherits no trigger for statements, so each member gets these with its policies.
   */
  static String statementTrigger(String name, String events, String function) {
    return statementTrigger(name, "BEFORE " + events, "", function + "()");
  }

  static String statementTrigger(String name, String events, String condition, String call) {
    return """
        ;
        CREATE OR REPLACE TRIGGER %1$s %2$s ON %3$s %4$s EXECUTE FUNCTION %5$s;
        ALTER TABLE ONLY %3$s ENABLE ALWAYS TRIGGER %1$s"""
        .formatted(name, events, MEMBER, condition, call);
  }

  /** A script as an argument of SQL's format(). A doubled {@link #MEMBER} becomes a literal. */
  static String format(String script) {
    return Quote.body(
        script.replace("%", "%%").replace(MEMBER + MEMBER, "%1$L").replace(MEMBER, "%1$s"));
  }
}
