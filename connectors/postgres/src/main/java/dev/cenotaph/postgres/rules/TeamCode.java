package dev.cenotaph.postgres.rules;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PersonalTable;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Reads the team's triggers and rules on the personal tables from the catalogue. */
final class TeamCode {
  private static final String TRIGGERS = Sql.resource("rules/triggers.sql");

  private static final String NAMES =
      """
      WITH RECURSIVE tree (root, relation) AS (
        SELECT root, root FROM unnest(?::bigint[]::oid[]) root
        UNION SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT root::bigint, nspname, relname
      FROM tree JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace""";

  /**
   * The code of the team's functions and views by some names, or null if it cannot be read. A
   * function in C is taken to see only its arguments, and to write nothing.
   */
  private static final String NAMED =
      """
      WITH given (names) AS (SELECT ?::text[])
      SELECT CASE WHEN lanname IN ('sql', 'plpgsql') THEN concat(prosrc, pg_get_function_sqlbody(p.oid)) END
      FROM given, pg_proc p JOIN pg_language l ON l.oid = prolang
      WHERE p.oid >= 16384 AND lower(proname::text COLLATE "default") = ANY (names) AND lanname NOT IN ('c', 'internal')
        AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
        AND pronamespace::regnamespace::text NOT IN ('cenotaph', 'cenotaph_private', 'cenotaph_rules')
      UNION ALL
      SELECT pg_get_viewdef(oid) FROM given, pg_class
      WHERE oid >= 16384 AND relkind = 'v' AND lower(relname::text COLLATE "default") = ANY (names)
        AND relnamespace::regnamespace::text NOT IN ('cenotaph', 'cenotaph_private', 'cenotaph_rules')""";

  /**
   * A trigger or a rule.
   *
   * @param function the name by which the team accepts it, if it cannot be read
   * @param kind its language, or the name of its function in C
   * @param onEveryRow it runs before each update of the table that sets one of {@code onlyOf}
   */
  record Trigger(
      PersonalTable table,
      String origin,
      String function,
      String kind,
      String code,
      String condition,
      List<String> arguments,
      List<String> transitions,
      boolean isBefore,
      boolean onDelete,
      boolean onEveryRow,
      List<String> onlyOf) {

    /** Its arguments are the column to make, a configuration, and the columns to make it from. */
    boolean makesSearchColumn() {
      return kind.startsWith("tsvector_update_trigger") && arguments.size() > 2;
    }

    List<String> searched() {
      return arguments.subList(2, arguments.size());
    }
  }

  private record Name(PersonalTable table, String schema, String name) {}

  private final Sql sql;
  private final Map<Long, PersonalTable> byOid = new HashMap<>();
  final List<Trigger> triggers;
  private final List<Name> names;

  TeamCode(Sql sql, List<PersonalTable> tables) throws SQLException {
    this.sql = sql;
    tables.forEach(table -> byOid.put(table.oid, table));
    Object oids = tables.stream().mapToLong(table -> table.oid).toArray();
    triggers = sql.list(TRIGGERS, this::trigger, oids);
    names =
        triggers.isEmpty()
            ? List.of()
            : sql.list(
                NAMES,
                row ->
                    new Name(
                        table(row), Tokens.fold(row.getString(2)), Tokens.fold(row.getString(3))),
                oids);
  }

  private PersonalTable table(ResultSet row) throws SQLException {
    return Objects.requireNonNull(byOid.get(row.getLong(1)));
  }

  private Trigger trigger(ResultSet row) throws SQLException {
    return new Trigger(
        table(row),
        row.getString("origin"),
        row.getString("function"),
        row.getString("kind"),
        row.getString("code"),
        row.getString("condition"),
        Sql.texts(row, "arguments"),
        Sql.texts(row, "transitions"),
        row.getBoolean("is_before"),
        row.getBoolean("on_delete"),
        row.getBoolean("on_every_row"),
        Sql.texts(row, "only_of"));
  }

  Reach reach(Trigger trigger) throws SQLException {
    Reach reach = new Reach(trigger.table, (schema, name) -> named(trigger, schema, name));
    if (trigger.makesSearchColumn()) {
      reach.makes(trigger.arguments.get(0), Reach.How.OWN_ROW, trigger.searched());
    } else if (trigger.kind.equals("moddatetime") && trigger.arguments.size() == 1) {
      reach.makes(trigger.arguments.get(0), Reach.How.CLOCK, List.of());
    } else if (trigger.kind.matches("sql|plpgsql")) {
      Tokens code = new Tokens(trigger.code);
      reach.addRowUse(code, trigger.isBefore);
      reach.addStatements(code);
      trigger.arguments.forEach(argument -> reach.words.add(Tokens.fold(argument)));
    } else {
      reach.unreadable = !trigger.kind.equals("suppress_redundant_updates_trigger");
    }
    Tokens condition = new Tokens(trigger.condition);
    reach.addRowUse(condition, false);
    reach.addStatements(condition);

    Set<String> followed = new HashSet<>();
    while (!followed.containsAll(reach.words)) {
      Object fresh = reach.words.stream().filter(followed::add).toArray(String[]::new);
      for (String code : sql.texts(NAMED, fresh)) {
        reach.unreadable |= code == null;
        reach.addStatements(new Tokens(Objects.requireNonNullElse(code, "")));
      }
    }
    return reach;
  }

  private List<PersonalTable> named(Trigger trigger, String schema, String name) {
    return trigger.transitions.stream().map(Tokens::fold).anyMatch(name::equals)
        ? List.of(trigger.table)
        : names.stream()
            .filter(
                each -> each.name.equals(name) && (schema.isEmpty() || each.schema.equals(schema)))
            .map(Name::table)
            .toList();
  }
}
