package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/** Puts the fence into a database, and takes it out again. Each is one transaction. */
public final class Attachment {
  static final int FORMAT = 3;
  private static final int OLDEST_SERVER = 150_000;

  private static final String BYPASSES =
      "SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = current_user";

  private final PostgresConfig config;

  public Attachment(PostgresConfig config) {
    this.config = config;
  }

  /** The SQL that {@link #attach} would run now. It changes nothing. */
  public String plan() throws IOException {
    return inTransaction(sql -> "BEGIN;\n" + script(sql) + "COMMIT;\n");
  }

  /** Repeating it applies a changed file, repairs the fence, and upgrades an older format. */
  public void attach() throws IOException {
    inTransaction(
        sql -> {
          sql.script(script(sql));
          return true;
        });
  }

  /**
   * The same, after statements that change what the fence depends on, such as a column's type. They
   * run with the fence off, while its locks keep everyone else out of the tables.
   */
  public void attachAfter(String migration) throws IOException {
    inTransaction(
        sql -> {
          requireAttached(sql);
          Migration done = Migration.run(sql, config, migration);
          sql.script(new AttachScript(sql, config, FORMAT, done).sql());
          return true;
        });
  }

  /** Leaves the tables as they were before, less the rows that have been swept. */
  public void detach() throws IOException {
    inTransaction(
        sql -> {
          requireAttached(sql);
          // Each transaction of an agent that is still running locks the state first.
          sql.script(
              TableLocks.on(
                  Stream.concat(
                      Schema.presentNames(Schema.entries(sql)), Stream.of("cenotaph.state"))));
          sql.script(Sql.resource("attach/detach.sql"));
          return true;
        });
  }

  /** Says what detaching would lose for good. */
  public List<String> objectionsToDetaching() throws IOException {
    return inTransaction(
        sql -> {
          requireAttached(sql);
          return sql.texts(Sql.resource("attach/unfinished.sql"));
        });
  }

  private <T> T inTransaction(Sql.Work<T> work) throws IOException {
    try (Sql connection = Sql.connect(config, "attach", 0)) {
      return connection.transaction(
          sql -> {
            sql.script("SET LOCAL search_path = pg_catalog, pg_temp");
            return work.run(sql);
          });
    }
  }

  private String script(Sql sql) throws SQLException, IOException {
    int format = format(sql);
    return new AttachScript(sql, config, format, Migration.none(sql, format)).sql();
  }

  static void requireAttached(Sql sql) throws SQLException, IOException {
    int format = format(sql);
    if (format < FORMAT) {
      throw new IOException(
          (format == 0 ? "The database is not attached" : "An older release attached the database")
              + "; run \"cenotaph postgres attach\"");
    }
  }

  static boolean isUpToDate(Sql sql) throws SQLException {
    return isAttached(sql) && sql.number("SELECT format FROM cenotaph.state") >= FORMAT;
  }

  private static boolean isAttached(Sql sql) throws SQLException {
    return sql.holds("SELECT to_regclass('cenotaph.state') IS NOT NULL");
  }

  /** The format of what is in the database, or 0 if it is not attached. */
  private static int format(Sql sql) throws SQLException, IOException {
    if (sql.number("SELECT current_setting('server_version_num')::bigint") < OLDEST_SERVER) {
      throw new IOException("This needs PostgreSQL 15 or later");
    }
    if (!sql.holds(BYPASSES)) {
      throw new IOException("The url must name a role with BYPASSRLS, or a superuser");
    }
    if (sql.holds("SELECT pg_is_in_recovery()")) {
      throw new IOException("The server is a standby, and stays closed until it is promoted");
    }
    if (!isAttached(sql)) {
      return 0;
    }
    int format = (int) sql.number("SELECT format FROM cenotaph.state");
    if (format > FORMAT) {
      throw new IOException("This release reads formats up to " + FORMAT + ", not " + format);
    }
    return format;
  }
}
