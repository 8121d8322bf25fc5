package dev.cenotaph.postgres;

import java.sql.SQLException;
import java.util.List;

/** Finds the logical subscriptions that cannot apply rows to fenced tables. */
final class Subscriptions {
  static final String PROBLEM =
      "applies rows as a role that row-level security binds, which PostgreSQL refuses for a fenced"
          + " table; give it an owner with BYPASSRLS, and from version 16 set run_as_owner = true";

  private static final String BOUND =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT unnest(?::bigint[])::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT DISTINCT subname FROM tree JOIN pg_class c ON c.oid = relation
      JOIN pg_subscription_rel ON srrelid = relation JOIN pg_subscription s ON s.oid = srsubid
      JOIN pg_roles r ON r.oid = CASE WHEN %s THEN subowner ELSE relowner END AND NOT (rolsuper OR rolbypassrls)""";

  private Subscriptions() {}

  static List<String> stoppedBy(Sql sql, Schema schema) throws SQLException {
    boolean choice = sql.holds("SELECT current_setting('server_version_num')::integer >= 160000");
    return sql.texts(
        BOUND.formatted(choice ? "subrunasowner" : "true"),
        schema.tables.stream().mapToLong(table -> table.oid).toArray());
  }
}
