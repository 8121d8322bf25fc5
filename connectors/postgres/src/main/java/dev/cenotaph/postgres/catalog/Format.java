package dev.cenotaph.postgres.catalog;

import java.io.IOException;
import java.sql.SQLException;

/** The version of what Cenotaph keeps in a database. */
public final class Format {
  public static final int CURRENT = 5;

  /** The first that has each row's owners on the row. */
  public static final int STAMPED = 4;

  private static final int OLDEST_SERVER = 150_000;
  private static final String BYPASSES =
      "SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user";
  private static final String STORED = "SELECT format FROM cenotaph.state";

  private static final String OUT_OF_REACH =
      """
      SELECT relowner::regrole::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE (nspname, relname) = ('cenotaph', 'state') AND NOT has_table_privilege(c.oid, 'SELECT')""";

  private Format() {}

  /** It is 0 if the database is not attached. Throws if this release or role cannot work here. */
  public static int of(Sql sql) throws SQLException, IOException {
    if (sql.number("SELECT current_setting('server_version_num')::bigint") < OLDEST_SERVER) {
      throw new IOException("This needs PostgreSQL 15 or later");
    }
    if (!sql.holds(BYPASSES)) {
      throw new IOException("The url must name a role with BYPASSRLS, or a superuser");
    }
    if (sql.holds("SELECT pg_is_in_recovery()")) {
      throw new IOException("The url must lead to the primary, and this server is a standby");
    }
    if (isSchemaOnly(sql)) {
      throw new IOException(
          "The database has a fence's schema without its data. Finish its restore, or run \"cenotaph postgres attach\"");
    }
    int format = hasState(sql) ? (int) sql.number(STORED) : 0;
    if (format > CURRENT) {
      throw new IOException("This release reads formats up to " + CURRENT + ", not " + format);
    }
    return format;
  }

  public static void requireAttached(Sql sql) throws SQLException, IOException {
    int format = of(sql);
    if (!isUpToDate(sql)) {
      throw new IOException(
          (format % CURRENT == 0
                  ? "The database is not attached"
                  : "An older release attached the database")
              + "; run \"cenotaph postgres attach\"");
    }
  }

  /** A database whose first attach has yet to finish hides nothing, so it does not count. */
  public static boolean isUpToDate(Sql sql) throws SQLException {
    return hasState(sql)
        && !isSchemaOnly(sql)
        && sql.number(STORED) >= CURRENT
        && sql.holds(
            "SELECT (to_jsonb(s) -> 'attaching' = 'true') IS NOT TRUE FROM cenotaph.state s");
  }

  /**
   * Whether the fence's tables are there and empty, as {@code pg_dump --schema-only} leaves them.
   */
  public static boolean isSchemaOnly(Sql sql) throws SQLException {
    return hasState(sql) && !sql.holds("SELECT EXISTS (SELECT FROM cenotaph.state)");
  }

  private static boolean hasState(Sql sql) throws SQLException {
    for (String owner : sql.texts(OUT_OF_REACH)) {
      throw new SQLException(
          "The fence belongs to %s, whose rights the url's role lacks. Name that role, or restore again without --no-owner"
              .formatted(owner));
    }
    return sql.holds("SELECT to_regclass('cenotaph.state') IS NOT NULL");
  }
}
