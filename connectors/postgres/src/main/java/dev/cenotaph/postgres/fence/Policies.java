package dev.cenotaph.postgres.fence;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Template;
import java.util.List;

/** Fills in table/policies.sql: one table's row-level security. */
final class Policies {
  private static final String MEMBER = Scripts.MEMBER;

  /** The server prepares it up to three times for each statement, so all that is rare is a call. */
  private static final String FENCE =
      """
      USING (${shows} OR ${validating})
      WITH CHECK (cenotaph_private.has_judge(${oid}) OR cenotaph_private.require_judge(${oid}, ${offered}))""";

  private static final String LONG_WAY =
      "cenotaph_private.passes(${id}, ${member}.ctid, ${owners}, ${unseen})";

  /** A row with one live owner, whose fence the statement's snapshot shows, calls no function. */
  private static final String BY_SUBJECT =
      """
      CASE WHEN (${unseen} ? ${subject}) IS FALSE AND coalesce(
          (SELECT " f".live FROM cenotaph_private.fence " f" WHERE " f".subject = ${subject}), 1) = ${generation}
        THEN true ELSE ${long_way} END""";

  /**
   * Nor does a joined row whose owner has no fence. For a large scan, the server hashes the fences
   * once to answer the EXISTS.
   */
  private static final String BY_STAMP =
      """
      CASE WHEN (${unseen} ? substr(${owner}, strpos(${owner}, ':') + 1)) IS FALSE
        THEN starts_with(${owner}, '1:') AND NOT EXISTS (
          SELECT FROM cenotaph_private.fence " f" WHERE " f".subject = substr(${owner}, 3)) OR ${by_the_snapshot}
        ELSE ${long_way} END""";

  private Policies() {}

  /** A format, whose argument is the table or one of its partitions. */
  static String script(Schema schema, PersonalTable table) {
    String owners = Owners.byCall(table.owningLinks(), MEMBER);
    boolean oneOwner = table.owningLinks().size() == 1 && !table.mayShare();
    String fence =
        Template.of(FENCE)
            .with(
                "shows",
                oneOwner
                    ? shortWay(table.owningLinks().get(0))
                    : longWay(table, "(SELECT cenotaph_private.unseen(0))"))
            .with("offered", offered(table))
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

  /** The owners of a row that may not have met the judge, and so may have no stamp. */
  private static String offered(PersonalTable table) {
    return Owners.NOBODY
        + Quote.join(
            table.owningLinks(),
            "",
            link ->
                " || "
                    + (link instanceof Link.Join
                        ? link.stamp().in(MEMBER)
                        : Owners.byCall(List.of(link), MEMBER)));
  }

  private static String longWay(PersonalTable table, String unseen) {
    return Scripts.withTable(Template.of(LONG_WAY), table)
        .with("owners", Owners.byCall(table.owningLinks(), MEMBER))
        .with("unseen", unseen)
        .sql();
  }

  private static String shortWay(Link link) {
    Template way =
        link instanceof Link.Subject subject
            ? Template.of(BY_SUBJECT)
                .with("subject", subject.subject(MEMBER))
                .with("generation", subject.generation().in(MEMBER))
            : Template.of(BY_STAMP)
                .with("owner", link.stamp().in(MEMBER) + "[1]")
                .with("by_the_snapshot", longWay(link.table(), "'{}'"));
    return way.with("unseen", Scripts.UNSEEN).with("long_way", longWay(link.table(), "NULL")).sql();
  }
}
