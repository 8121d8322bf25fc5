package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;

/** Fills in table/policies.sql: one table's row-level security. */
final class Policies {
  private static final String MEMBER = Scripts.MEMBER;

  /** The server prepares it up to three times for each statement, so all that is rare is a call. */
  private static final String FENCE =
      """
      USING (${shows} OR ${validating})
      WITH CHECK (cenotaph_private.has_judge(${oid}) OR cenotaph_private.require_judge(${oid}, ${owners}))""";

  private static final String LONG_WAY =
      "cenotaph_private.passes(${id}, ${member}.ctid, ${owners}, ${unseen})";

  /** A row with one live owner, whose fence the statement's snapshot shows, calls no function. */
  private static final String SHORT_WAY =
      """
      CASE WHEN (${unseen} ? ${subject}) IS FALSE AND coalesce(
          (SELECT " f".live FROM cenotaph_private.fence " f" WHERE " f".subject = ${subject}), 1)${is_its_generation}
        THEN true ELSE ${long_way} END""";

  private Policies() {}

  /** A format, whose argument is the table or one of its partitions. */
  static String script(Schema schema, PersonalTable table) {
    String owners = Owners.byCall(table.owningLinks(), MEMBER);
    boolean oneOwner = table.owningLinks().size() == 1 && !table.mayShare();
    String longWay =
        Scripts.withTable(Template.of(LONG_WAY), table)
            .with("owners", owners)
            .with("unseen", oneOwner ? "NULL" : "(SELECT cenotaph_private.unseen(0))")
            .sql();
    String fence =
        Template.of(FENCE)
            .with("shows", oneOwner ? shortWay(table.owningLinks().get(0), longWay) : longWay)
            .with("owners", owners)
            .with("validating", Scripts.VALIDATING)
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

  private static String shortWay(Link link, String longWay) {
    Template way = Template.of(SHORT_WAY).with("unseen", Scripts.UNSEEN).with("long_way", longWay);
    if (link instanceof Link.Subject subject) {
      return way.with("subject", subject.subject(MEMBER))
          .with("is_its_generation", " = " + subject.generation().in(MEMBER))
          .sql();
    }
    String owner = link.stamp().in(MEMBER) + "[1]";
    return way.with("subject", "substr(%1$s, strpos(%1$s, ':') + 1)".formatted(owner))
        .with("is_its_generation", "::text = split_part(%1$s, ':', 1)".formatted(owner))
        .sql();
  }
}
