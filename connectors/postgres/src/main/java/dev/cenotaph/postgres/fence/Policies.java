package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;

/** Fills in table/policies.sql: one table's row-level security. */
final class Policies {
  private static final String MEMBER = Scripts.MEMBER;

  /**
   * The server also checks a new row by USING, which a fence may have overtaken since the row was
   * judged.
   */
  private static final String FENCE =
      """
      USING (CASE ${short_way}
          WHEN current_setting('cenotaph.withheld', true) <> '' THEN cenotaph_private.withhold(${id}, ${owners})
          ELSE cenotaph_private.shows(${owners}, ${unseen}) END
        OR ${validating} OR CASE WHEN ${unwritten} THEN cenotaph_private.admit_written(${owners}) ELSE false END)
      WITH CHECK (cenotaph_private.has_judge(${oid}) OR cenotaph_private.require_judge(${oid}, ${owners}))""";

  /** For a row with one owner, whose fence the statement's snapshot shows. It calls no function. */
  private static final String SHORT_WAY =
      """
      WHEN (${unseen} ? ${subject}) IS FALSE THEN coalesce(
            (SELECT " f".live FROM cenotaph_private.fence " f" WHERE " f".subject = ${subject}), 1)${is_its_generation}""";

  private Policies() {}

  /** A format, whose argument is the table or one of its partitions. */
  static String script(Schema schema, PersonalTable table) {
    String owners = Owners.of(table, MEMBER);
    boolean oneOwner = table.owningLinks().size() == 1 && !table.mayShare();
    String fence =
        Scripts.withTable(Template.of(FENCE), table)
            .with("short_way", oneOwner ? shortWay(table.owningLinks().get(0)) : "")
            .with("owners", owners)
            .with("unseen", oneOwner ? "NULL" : Scripts.UNSEEN)
            .with("validating", Scripts.VALIDATING)
            .with("unwritten", Scripts.UNWRITTEN)
            .with("oid", Scripts.MEMBER_OID)
            .sql();
    // See begin_write in link.sql.
    return Scripts.template("policies", table).with("fence", fence).with("owners", owners).sql()
        + SharedRowGuard.policy(schema, table)
        + Scripts.statementTrigger(
            "zzz_cen_writing",
            "BEFORE INSERT OR UPDATE OR DELETE",
            "",
            "cenotaph_private.begin_write(" + table.id + ")")
        + Scripts.statementTrigger(
            "aaa_cen_written",
            "AFTER UPDATE OR DELETE",
            "current_setting('cenotaph.withheld', true) <> ''",
            "cenotaph_private.end_write(" + table.id + ")")
        + KeptRowGuard.truncateTrigger(schema, table);
  }

  private static String shortWay(Link link) {
    Template way = Template.of(SHORT_WAY).with("unseen", Scripts.UNSEEN);
    if (link instanceof Link.Subject subject) {
      return way.with("subject", subject.subject(MEMBER))
          .with("is_its_generation", " = " + subject.generation().in(MEMBER))
          .sql();
    }
    String owner = link.stamp().in(MEMBER) + "[1]";
    return way.with("subject", "substr(%1$s, strpos(%1$s, ':') + 1)".formatted(owner))
        .with(
            "is_its_generation", "::text = split_part(%1$s, ':', 1) OR %1$s = '?'".formatted(owner))
        .sql();
  }
}
