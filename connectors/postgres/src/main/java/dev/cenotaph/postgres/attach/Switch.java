package dev.cenotaph.postgres.attach;

import com.google.common.collect.Lists;
import dev.cenotaph.postgres.catalog.Descriptions;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Repairs;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.StoredIds;
import dev.cenotaph.postgres.fence.FenceScript;
import dev.cenotaph.postgres.fence.SharedScripts;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.postgres.online.NewIndex;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** The SQL that puts the rules in force, for a transaction that has every table locked. */
final class Switch {
  /** For a fence that stands. No agent may have seen the fault that the attach mends. */
  static final String TAKE_IN =
      Repairs.NOTE
          + " AND "
          + Faults.MAY_HOLD_ERASED_ROWS
          + """
          ;
          SELECT cenotaph_private.take_in(relation, id) FROM cenotaph_private.damaged;
          SELECT cenotaph_private.take_in(relation, id) FROM cenotaph.member JOIN pg_class c ON c.oid = relation
            WHERE relation <> root AND relkind <> 'f' AND relation NOT IN (SELECT j.relation FROM cenotaph.judged j);
          """;

  private static final String TAKE_OFF =
      "SELECT cenotaph_private.unguard_all();\nDELETE FROM cenotaph.attached;\n";

  private static final String FINISH =
      """
      DELETE FROM cenotaph.preparing;
      DELETE FROM cenotaph.dating WHERE attached NOT IN (SELECT id FROM cenotaph.attached);
      UPDATE cenotaph.state SET attaching = false WHERE attaching;
      SELECT cenotaph_private.bind_views(), cenotaph.renew_link();
      """;

  /** Nothing says which generation the rows of such a table are of. */
  private static final String GAINED_COLUMNS =
      "EXISTS (SELECT FROM cenotaph.preparing, unnest(added) name WHERE relation = %s::regclass AND name <> 'cenotaph_anonymized')";

  private Switch() {}

  /** A new database goes through every format, so that it equals an upgraded one. */
  static String install() {
    return Sql.resource("attach/state.sql")
        + fromFormat(1)
        + "UPDATE cenotaph.state SET attaching = true;\n"
        + SharedScripts.privileges();
  }

  /** Brings Cenotaph's own tables and functions up to date. */
  static String fromFormat(int format) {
    return (format < 2 ? Sql.resource("attach/format-2.sql") : "")
        + (format < 3 ? Sql.resource("attach/format-3.sql") : "")
        + SharedScripts.FORMAT_4
        + Preparing.TABLE
        + SharedScripts.functions();
  }

  /** Takes the fence off, runs the statements, and puts the same rules back. */
  static String again(Sql sql, String statements) throws SQLException {
    Schema schema = Schema.read(sql);
    return TAKE_IN
        + TAKE_OFF
        + statements
        + FenceScript.enforce(schema)
        + SharedScripts.privileges();
  }

  static String script(Sql sql, Change change) throws SQLException {
    Schema schema = change.schema();
    StringBuilder script = new StringBuilder();
    if (change.format() > 0) {
      script.append(StoredIds.unescapeFences(sql, schema));
    }
    script.append(TAKE_OFF).append(declarations(change));
    for (PersonalTable table : schema.tables) {
      script.append(tidy(change, table)).append(takeInRows(change, table));
    }
    return script
        + FenceScript.enforce(schema)
        + Descriptions.noteAttached(change.config())
        + SharedScripts.privileges()
        + FINISH;
  }

  private static String declarations(Change change) {
    return "DELETE FROM cenotaph.impersonal;\nDELETE FROM cenotaph.accepted;\n"
        + Quote.join(
            change.impersonal(),
            "",
            table ->
                "INSERT INTO cenotaph.impersonal VALUES (%s, %s);\n"
                    .formatted(Quote.text(table.schema()), Quote.text(table.name())))
        + "INSERT INTO cenotaph.accepted SELECT unnest(%s::text[]);\n"
            .formatted(array(change.config().accept()));
  }

  private static String tidy(Change change, PersonalTable table) {
    Schema schema = change.schema();
    Schema.Entry was = change.was(table);
    List<FenceScript.Check> checks = new FenceScript(schema, table).checks();
    List<String> dropped = new ArrayList<>(was == null ? List.of() : was.rule().addedColumns());
    dropped.removeAll(table.rule.addedColumns());
    List<String> indexes =
        schema.tables.stream()
            .flatMap(each -> Preparation.indexes(schema, each).stream())
            .filter(index -> index.table() == table)
            .map(NewIndex::name)
            .toList();
    String block =
        Template.read("attach/tidy.sql")
            .with("table", Quote.text(table.name))
            .with("check_names", array(Lists.transform(checks, FenceScript.Check::name)))
            .with("conditions", array(Lists.transform(checks, FenceScript.Check::condition)))
            .with("index_names", Quote.text(NewIndex.NAMES))
            .with("indexes", array(indexes))
            .with("dropped", array(dropped))
            .sql();
    return "DO " + Quote.body(block) + ";\n";
  }

  /** Deals with the rows that were written while this rule's fence did not stand. */
  private static String takeInRows(Change change, PersonalTable table) {
    Schema.Entry was = change.was(table);
    boolean upgrading = change.format() > 0 && change.format() < Format.CURRENT;
    String gained = GAINED_COLUMNS.formatted(Quote.text(table.name));
    boolean changed =
        was == null
            || upgrading
            || was.oid() != table.oid
            || !was.rule().listed().equals(table.rule.listed())
            || table.judgedColumns().stream().anyMatch(was.rule()::retyped);
    return (upgrading ? "" : date(table, gained))
        + (change.earlier().isEmpty() ? "" : verifyAgain(table, changed ? "true" : gained));
  }

  /** Has the agent look for the rows of reopened subjects, if the condition holds. */
  static String date(PersonalTable table, String condition) {
    return "INSERT INTO cenotaph.dating (attached) SELECT "
        + table.id
        + " WHERE "
        + withRows(table, condition);
  }

  /** Has every erasure verified again, if the condition holds. */
  static String verifyAgain(PersonalTable table, String condition) {
    return Repairs.NOTE + " AND " + withRows(table, condition);
  }

  private static String withRows(PersonalTable table, String condition) {
    return condition + " AND EXISTS (SELECT FROM " + table.name + ");\n";
  }

  static String array(List<String> texts) {
    return "ARRAY[" + Quote.list(texts, Quote::text) + "]::text[]";
  }
}
