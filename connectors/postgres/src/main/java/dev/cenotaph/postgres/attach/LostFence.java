package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Declarations;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.online.Session;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * A database that has come back from before its first attach had finished. No lease binds it, so
 * its agent closes the personal tables until the next attach.
 */
public final class LostFence {
  /**
   * A detach leaves nothing in the database, so it tells an agent that is still running by a
   * setting of the role, which every connection of Cenotaph's overrides.
   */
  static final String NOTE_DETACHED = forTheRole("SET application_name = ''cenotaph detached''");

  /** For the end of an attach, whose own fence has taken the place of the seals. */
  static final String END =
      forTheRole("RESET application_name") + "DROP SCHEMA IF EXISTS cenotaph_closed CASCADE;\n";

  private static final String WAS_DETACHED =
      """
      SELECT EXISTS (SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
        WHERE datname = current_database() AND 'application_name=cenotaph detached' = ANY (setconfig))""";

  private static final String STILL_OPEN =
      """
      WITH RECURSIVE tree (relation) AS (
        SELECT to_regclass(unnest(?::text[]))::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
      SELECT oid::bigint FROM pg_class WHERE oid IN (TABLE tree) AND relkind IN ('r', 'p') AND pg_has_role(relowner, 'USAGE')
        AND oid NOT IN (SELECT polrelid FROM pg_policy WHERE polname = 'cenotaph_seal')""";

  private LostFence() {}

  private static String forTheRole(String change) {
    return "DO $$ BEGIN EXECUTE format('ALTER ROLE SESSION_USER IN DATABASE %I "
        + change
        + "', current_database()); END $$;\n";
  }

  /**
   * Closes each table in a transaction of its own. It throws if one was busy, after it has tried
   * them all.
   */
  public static void close(Sql connection, PostgresConfig config) throws IOException {
    IOException failure = null;
    for (long table : connection.transaction(sql -> stillOpen(sql, config))) {
      try {
        connection.transaction(sql -> seal(sql, table));
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private static List<Long> stillOpen(Sql sql, PostgresConfig config) throws SQLException {
    if (!isLost(sql)) {
      return List.of();
    }
    Object names =
        Stream.concat(
                config.tables().stream().map(PostgresConfig.Listed::name),
                Declarations.rulesBeyond(sql, List.of()).keySet().stream())
            .toArray(String[]::new);
    return sql.list(STILL_OPEN, row -> row.getLong(1), names);
  }

  private static boolean isLost(Sql sql) throws SQLException {
    return !sql.holds(WAS_DETACHED)
        && (sql.holds("SELECT to_regnamespace('cenotaph') IS NULL")
            || sql.holds(
                "SELECT EXISTS (SELECT FROM cenotaph.state s WHERE to_jsonb(s) -> 'attaching' = 'true')"));
  }

  private static boolean seal(Sql sql, long table) throws SQLException {
    if (sql.holds("SELECT pg_try_advisory_xact_lock(" + Session.TURN + ")") && isLost(sql)) {
      sql.script(
          "SET LOCAL cenotaph.changing = on; SET LOCAL lock_timeout = '200ms';"
              + Sql.resource("attach/close.sql"));
      sql.run("SELECT cenotaph_closed.seal(?::bigint)", table);
    }
    return true;
  }

  static boolean isClosed(Sql sql) throws SQLException {
    return sql.holds("SELECT to_regnamespace('cenotaph_closed') IS NOT NULL");
  }

  /** For a detach. Returns whether the tables were closed. */
  static boolean reopen(Sql sql) throws SQLException {
    boolean closed = isClosed(sql);
    if (closed) {
      sql.script(
          "SELECT cenotaph_closed.unseal(polrelid, obj_description(oid, 'pg_policy')::jsonb) FROM pg_policy WHERE polname = 'cenotaph_seal';"
              + END
              + NOTE_DETACHED);
    }
    return closed;
  }
}
