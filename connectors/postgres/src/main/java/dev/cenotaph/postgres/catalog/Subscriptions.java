package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.agent.Surveyor;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.fence.TableFunctions;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.sweep.OwnedRows;
import dev.cenotaph.postgres.sweep.SharedRows;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.List;

/** Logical subscriptions that apply rows to fenced tables. See subscriptions.sql. */
public final class Subscriptions {
  public static final String PROBLEM =
      "applies rows as a role that row-level security binds, which PostgreSQL refuses for a fenced"
          + " table; give it an owner with BYPASSRLS, and from version 16 set run_as_owner = true";

  private static final String BOUND =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT unnest(?::bigint[])::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT DISTINCT subname FROM tree JOIN pg_class c ON c.oid = relation
      JOIN pg_subscription_rel ON srrelid = relation JOIN pg_subscription s ON s.oid = srsubid
      JOIN pg_roles r ON r.oid = CASE WHEN %s THEN subowner ELSE relowner END AND NOT (rolsuper OR rolbypassrls)""";

  private static final String COPYING =
      """
      SELECT subname, min(relation::text) FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
      JOIN cenotaph.member ON relation = srrelid WHERE srsubstate <> 'r' GROUP BY 1""";

  private static final String STILL_COPYING =
      "has yet to finish its first copy of %s, so rows may have come before their owners'; if that"
          + " does not pass, enable the subscription and look for its errors in the server's log";

  /** The publisher's replica identity cannot be seen here, but a copied schema has the same. */
  private static final String FOUND_BY_ALL_COLUMNS =
      """
      SELECT DISTINCT a.relation::text FROM cenotaph.attached a JOIN cenotaph.member m USING (id)
      JOIN pg_class c ON c.oid = m.relation AND relkind = 'r' AND relreplident = 'f'
      WHERE EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid IN (m.relation, m.root))
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
        AND a.relation::text NOT IN (TABLE cenotaph.accepted)""";

  private static final String LOSES_UPDATES =
      "loses updates and deletes, since its subscription finds a row by all its columns, and the"
          + " fence has added one or clears those of shared rows; give it a primary key, or if its"
          + " rows never change or stay equal to the publisher's, name it in \"accept\" and attach again";

  /** A first copy may have begun and ended since the last look. */
  private static final String BROUGHT_IN =
      """
      WITH fed AS (SELECT id, r.* FROM pg_subscription_rel r JOIN cenotaph.member ON relation = srrelid)
      UPDATE cenotaph.state SET subscribed = total FROM (
        SELECT coalesce(sum(hashtext(item)), 0) FROM (
          SELECT fed::text FROM fed WHERE srsublsn IS NOT NULL
          UNION ALL SELECT u::text FROM cenotaph.undated_link u WHERE attached IN (SELECT id FROM fed)) i (item)) h (total)
      WHERE state.subscribed <> total RETURNING 1""";

  private Subscriptions() {}

  public static List<StoreFault> faults(Sql sql) throws SQLException {
    List<StoreFault> faults =
        sql.list(
            COPYING,
            row ->
                Faults.of(
                    StoreFault.Kind.COPY,
                    row.getString(1),
                    STILL_COPYING.formatted(row.getString(2)),
                    true));
    List<String> keyless = sql.texts(FOUND_BY_ALL_COLUMNS);
    if (!keyless.isEmpty() && Faults.ofTheFence(sql).isEmpty()) {
      Schema schema = Schema.read(sql);
      for (PersonalTable table : schema.tables) {
        boolean widened =
            table.rule.stamped()
                || !table.rule.generations().isEmpty()
                || !table.rule.loose().isEmpty();
        if (keyless.contains(table.name) && (widened || SharedRows.canExist(schema, table))) {
          // A fault of this kind holds back the clearing of shared rows too.
          faults.add(Faults.of(StoreFault.Kind.COPY, table.name, LOSES_UPDATES, false));
        }
      }
    }
    return faults;
  }

  /** For the agent. Has every erasure verified again after a first copy, or an undated row. */
  public static void follow(Sql sql) throws SQLException {
    FirstCopies.follow(sql);
    if (!sql.texts(BROUGHT_IN).isEmpty()) {
      sql.run(Surveyor.NOTE_REPAIR);
    }
  }

  /**
   * Wraps the judge's step that dates a row with no generation column as new. A subscriber's row
   * may have waited since before its subject's reopening, unless one that states the new generation
   * has come ahead of it. If not, it is left undated.
   */
  public static String unlessUndated(Schema schema, Link.Direct link, String datesAsNew) {
    String subject = link.subject("NEW");
    String stated =
        Quote.any(
            schema.tables.stream()
                .flatMap(table -> table.directLinks().stream())
                .filter(Link::stated)
                .toList(),
            each ->
                """
                EXISTS (SELECT FROM cenotaph_private.as_target(%s COLLATE "default", " observed") w, %s t
                  WHERE %s AND %s = w.subject AND %s = w.generation AND t.tableoid IN (
                    SELECT m.relation FROM cenotaph.member m, pg_subscription_rel r, pg_stat_get_subscription(NULL) s
                    WHERE s.pid = pg_backend_pid() AND s.relid IS NULL AND r.srsubid = s.subid
                      AND r.srsubstate = 'r' AND r.srrelid IN (m.relation, m.root)))"""
                    .formatted(
                        link.column().in("NEW") + "::text",
                        each.table().name,
                        OwnedRows.sameValue(each, "t"),
                        each.subject("t"),
                        new Claims().generation(each, "t")));
    return """
        IF (CASE WHEN " observed" > 1 AND cenotaph_private.replicating() THEN (%s) < " observed" AND NOT %s END) THEN
          INSERT INTO cenotaph.undated_link VALUES (%s, " observed", %d, %s) ON CONFLICT DO NOTHING;
        ELSE
          %s;
        END IF"""
        .formatted(
            new Claims().generation(link, "NEW"),
            stated,
            subject,
            link.table().id,
            UndatedRows.name(link),
            datesAsNew);
  }

  /** A statement that goes before an error which only a sweep of the query's subjects can end. */
  public static String stall(String subjects) {
    return "IF cenotaph_private.replicating() THEN PERFORM cenotaph_private.stall(ARRAY(%s)); END IF;"
        .formatted(subjects);
  }

  /**
   * The judge's step for a subscriber's update of a hidden row that is yet to be swept. It may be
   * from before the erasure, and the updates that follow it count on it. So it is applied if it
   * leaves the owners as they are, or if it anonymizes the row. Otherwise the step notes that it
   * has waited, and whether it hands the row to someone else, and the judge goes on.
   */
  public static String waitingUpdate(Schema schema, PersonalTable table, String anonymize) {
    String kept = new Retention(schema, new Claims(), false).kept(table, "OLD");
    return """
          IF pg_catalog.current_setting('session_replication_role') OPERATOR(pg_catalog.=) 'replica' THEN
            IF TG_OP OPERATOR(pg_catalog.=) 'UPDATE' AND cenotaph_private.replicating() THEN
              " claim" := %1$s;
              " waited" := cenotaph_private.dead(" claim") AND NOT (%2$s AND EXISTS (SELECT FROM cenotaph.erasure e
                WHERE e.subject = " claim" ->> 'subject' AND e.generation > (" claim" -> 'generation')::bigint));
            END IF;
            IF " waited" THEN
              IF %3$s THEN
                %4$sRETURN NEW;
              ELSIF %5$b AND %6$s IS NULL AND NOT %2$s THEN
                %7$sRETURN NEW;
              END IF;
              " handed" := (%6$s ->> 'subject' <> " claim" ->> 'subject') IS TRUE;
            END IF;
          END IF;
        """
        .formatted(
            TableFunctions.bestClaim(table, "OLD"),
            kept,
            Quote.all(
                table.links,
                link ->
                    TableFunctions.bestClaim(link, "OLD")
                        + " IS NOT DISTINCT FROM "
                        + TableFunctions.bestClaim(link, "NEW")),
            table.rule.stamped() ? "NEW.%1$s := OLD.%1$s; ".formatted(Rule.STAMP.sql()) : "",
            table.anonymizes(),
            TableFunctions.bestClaim(table, "NEW"),
            anonymize);
  }

  public static List<String> stoppedBy(Sql sql, Schema schema) throws SQLException {
    boolean choice = sql.holds("SELECT current_setting('server_version_num')::integer >= 160000");
    return sql.texts(
        BOUND.formatted(choice ? "subrunasowner" : "true"),
        schema.tables.stream().mapToLong(table -> table.oid).toArray());
  }
}
