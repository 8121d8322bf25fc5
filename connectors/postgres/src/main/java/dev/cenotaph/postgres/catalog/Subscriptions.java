package dev.cenotaph.postgres.catalog;

import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.protocol.v1.StoreFault;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Logical subscriptions that apply rows to fenced tables. */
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
      "has yet to finish its first copy of %s, so erased rows may be yet to come; if that"
          + " does not pass, enable the subscription and look for its errors in the server's log";

  private static final String LACKING_MARKERS =
      """
      SELECT subname, min(relation::text) FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
      JOIN cenotaph.member ON relation = srrelid WHERE NOT EXISTS (
        SELECT FROM pg_subscription_rel r WHERE r.srsubid = s.oid AND r.srrelid = 'cenotaph.swept'::regclass)
      GROUP BY 1""";

  private static final String LACKS_MARKERS =
      "feeds %s, and brings no word of its publisher's sweeps; make the publisher a store, add the"
          + " table cenotaph.swept to the publication, and refresh the subscription";

  /**
   * A dump has a subscription without its tables, and so has a pg_upgrade from before version 17.
   */
  private static final String EMPTIED =
      """
      SELECT subname, '' FROM pg_subscription s JOIN pg_database d ON d.oid = subdbid AND datname = current_database()
      WHERE CASE WHEN NOT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubid = s.oid)
        THEN EXISTS (SELECT FROM cenotaph.heard WHERE subscription = subname) END""";

  private static final String IS_EMPTY =
      "has lost its list of tables, and erased rows may be yet to come by it; refresh the subscription, or drop it";

  private static final String FEEDING_THE_FENCE =
      """
      SELECT subname, min(srrelid::regclass::text) FROM pg_subscription_rel JOIN pg_subscription s ON s.oid = srsubid
      JOIN pg_class c ON c.oid = srrelid AND c.oid <> 'cenotaph.swept'::regclass
      WHERE relnamespace::regnamespace::text IN ('cenotaph', 'cenotaph_private', 'cenotaph_link') GROUP BY 1""";

  private static final String FEEDS_THE_FENCE =
      "feeds %s, which only this database's agent may write; publish your own tables and"
          + " cenotaph.swept alone, and refresh the subscription";

  /** A move arrives as changed rows of the publisher's tables, and reaches no others. */
  private static final String JOINING_A_FED_TABLE =
      """
      WITH fed AS (SELECT id, relation FROM cenotaph.member WHERE id IN (
        SELECT id FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid))
      SELECT a.relation::text, min(fed.relation::text)
      FROM cenotaph.attached a, jsonb_array_elements(a.rule -> 'links') link, fed
      WHERE fed.relation::text = link #>> '{via,table}' AND a.id NOT IN (SELECT id FROM fed) GROUP BY 1""";

  private static final String JOINS_A_FED_TABLE =
      "joins %s, which a subscription feeds, so its rows would not follow a change of their owners;"
          + " give it a subject column, or write it on the publisher";

  /** A first copy may have begun and ended since the last look. */
  private static final String BROUGHT_IN =
      """
      UPDATE cenotaph.state SET subscribed = total FROM (
        SELECT coalesce(sum(hashtext(r::text)), 0) FROM pg_subscription_rel r JOIN cenotaph.member ON relation = srrelid
        WHERE srsublsn IS NOT NULL) h (total)
      WHERE state.subscribed <> total RETURNING 1""";

  private static final String FED =
      "SELECT DISTINCT id FROM pg_subscription_rel JOIN cenotaph.member ON relation = srrelid";

  private Subscriptions() {}

  static List<StoreFault> faults(Sql sql) throws SQLException {
    List<StoreFault> faults = new ArrayList<>();
    faults.addAll(faults(sql, COPYING, STILL_COPYING, true));
    faults.addAll(faults(sql, LACKING_MARKERS, LACKS_MARKERS, false));
    faults.addAll(faults(sql, EMPTIED, IS_EMPTY, false));
    faults.addAll(faults(sql, FEEDING_THE_FENCE, FEEDS_THE_FENCE, false));
    faults.addAll(faults(sql, JOINING_A_FED_TABLE, JOINS_A_FED_TABLE, true));
    return faults;
  }

  /** The query gives the object at fault, and a table for the text to name. */
  private static List<StoreFault> faults(
      Sql sql, String query, String text, boolean mayHoldErasedRows) throws SQLException {
    return sql.list(
        query,
        row ->
            Faults.of(
                StoreFault.Kind.COPY,
                row.getString(1),
                text.formatted(row.getString(2)),
                mayHoldErasedRows));
  }

  /** For the agent. Has every erasure verified again after a first copy. */
  public static void follow(Sql sql) throws SQLException {
    if (!sql.texts(BROUGHT_IN).isEmpty()) {
      sql.run(Repairs.NOTE);
    }
  }

  /** The tables that no subscription feeds. The others only mirror their publisher's sweeps. */
  public static List<PersonalTable> ownTables(Sql sql, Schema schema) throws SQLException {
    List<Integer> fed = sql.list(FED, row -> row.getInt(1));
    return schema.tables.stream().filter(table -> !fed.contains(table.id)).toList();
  }

  public static List<PersonalTable> fedTables(Sql sql, Schema schema) throws SQLException {
    List<PersonalTable> own = ownTables(sql, schema);
    return schema.tables.stream().filter(table -> !own.contains(table)).toList();
  }

  public static List<String> stoppedBy(Sql sql, Schema schema) throws SQLException {
    boolean choice = sql.holds("SELECT current_setting('server_version_num')::integer >= 160000");
    return sql.texts(
        BOUND.formatted(choice ? "subrunasowner" : "true"),
        schema.tables.stream().mapToLong(table -> table.oid).toArray());
  }
}
