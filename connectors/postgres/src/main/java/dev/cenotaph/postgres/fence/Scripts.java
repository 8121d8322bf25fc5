package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.model.Template;
import java.util.Collection;

/** What the classes that write one table's SQL have in common. */
final class Scripts {
  /** Stands for the table or partition in the scripts that are kept for later partitions. */
  static final String MEMBER = "\0";

  /** The same, as a value. */
  static final String MEMBER_OID = MEMBER + MEMBER + "::regclass";

  static final String AT_COMMIT = "DEFERRABLE INITIALLY DEFERRED";

  static final String VALIDATING = "cenotaph_private.validating(" + MEMBER_OID + ")";

  /**
   * Asked once for each statement: the subjects whose fences its snapshot lacks. See judge.sql. It
   * is null for a role that is shown no fence.
   */
  static final String UNSEEN =
      "(SELECT cenotaph_private.unseen(\" f\".position) FROM cenotaph_private.fence \" f\" WHERE \" f\".position = 0)";

  /** Encloses a function's body. It is longer than any name of the team's can be. */
  private static final String QUOTE =
      "$cenotaph_________________________________________________________$";

  private Scripts() {}

  /** A file of the folder {@code table}, with the slots that all of them may use. */
  static Template template(String name, PersonalTable table) {
    return withTable(Template.read("fence/table/" + name + ".sql"), table);
  }

  static Template withTable(Template template, PersonalTable table) {
    return template
        .with("quote", QUOTE)
        .with("member", MEMBER)
        .with("table", table.tracked())
        .with("name", Quote.text(table.name))
        .with("id", table.id);
  }

  /** That an update leaves these columns as they were, byte for byte. */
  static String same(Collection<Column> columns) {
    return "pg_catalog.record_image_eq(ROW(%s), ROW(%s))"
        .formatted(Quote.list(columns, c -> c.in("OLD")), Quote.list(columns, c -> c.in("NEW")));
  }

  /** All that the new row's links say, as one text. */
  static String links(PersonalTable table) {
    return "ROW(" + Quote.list(table.judgedColumns(), column -> column.in("NEW")) + ")::text";
  }

  /** That a sweep has cleared columns of the row. */
  static String marked(PersonalTable table, String row) {
    return table.marksRows() ? Rule.ANONYMIZED.in(row) : "false";
  }

  /** A trigger for rows, which partitions inherit. A deferred one runs at the commit. */
  static String trigger(String name, String definition) {
    return Template.of(
            """
            DROP TRIGGER IF EXISTS ${name} ON ${member};
            CREATE ${kind} ${name} ${definition};
            ALTER TABLE ${member} ENABLE ALWAYS TRIGGER ${name};
            """)
        .with("name", Quote.name(name))
        .with("member", MEMBER)
        .with(
            "kind",
            definition.contains(MEMBER + " " + AT_COMMIT) ? "CONSTRAINT TRIGGER" : "TRIGGER")
        .with("definition", definition)
        .sql();
  }

  /** A partition inherits no trigger for statements, so each gets these with its policies. */
  static String statementTrigger(String name, String events, String condition, String call) {
    return Template.of(
            """
            ;
            CREATE OR REPLACE TRIGGER ${name} ${events} ON ${member} ${condition} EXECUTE FUNCTION ${call};
            ALTER TABLE ONLY ${member} ENABLE ALWAYS TRIGGER ${name}""")
        .with("name", name)
        .with("events", events)
        .with("member", MEMBER)
        .with("condition", condition.isEmpty() ? "" : "WHEN (" + condition + ")")
        .with("call", call)
        .sql();
  }

  /** A script as an argument of SQL's format(). A doubled {@link #MEMBER} becomes a literal. */
  static String format(String script) {
    return Quote.body(
        script.replace("%", "%%").replace(MEMBER + MEMBER, "%1$L").replace(MEMBER, "%1$s"));
  }
}
