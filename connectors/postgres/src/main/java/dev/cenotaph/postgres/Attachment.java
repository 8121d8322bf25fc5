package dev.cenotaph.postgres;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Puts the fence into a database, and takes it out again. Each is one transaction. */
public final class Attachment {
  private static final int FORMAT = 1;
  private static final int OLDEST_SERVER = 150_000;
  private static final List<String> SCRIPTS =
      List.of("state.sql", "judge.sql", "tables.sql", "privileges.sql");

  private static final String DESCRIBE =
      """
      SELECT c.oid::regclass::text, c.relkind IN ('r', 'p'),
        EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid),
        coalesce(a.atttypid::regtype::text, ''), coalesce(a.attgenerated <> '', false),
        EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname = 'cenotaph_generation'
          AND atttypid <> 'bigint'::regtype),
        format('SELECT cenotaph.attach(%L, %L);', c.oid::regclass, a.attname)
      FROM pg_class c LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = ? AND a.attnum > 0
      WHERE c.oid = to_regclass(?)""";

  private final PostgresConfig config;

  public Attachment(PostgresConfig config) {
    this.config = config;
  }

  /** The SQL that {@link #attach} would run now. It changes nothing. */
  public String plan() throws IOException {
    return inTransaction(sql -> "BEGIN;\n" + script(sql) + "COMMIT;\n");
  }

  /** Repeating it adds newly listed tables, and repairs the fence of the others. */
  public void attach() throws IOException {
    inTransaction(
        sql -> {
          sql.script(script(sql));
          return true;
        });
  }

  /** Leaves the tables as they were before, less the rows that have been swept. */
  public void detach() throws IOException {
    inTransaction(
        sql -> {
          requireAttached(sql);
          sql.script(Sql.resource("detach.sql"));
          return true;
        });
  }

  /** Says what detaching would lose for good. */
  public List<String> objectionsToDetaching() throws IOException {
    return inTransaction(
        sql -> {
          requireAttached(sql);
          return sql.texts(Sql.resource("unfinished.sql"));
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
    StringBuilder script =
        new StringBuilder(
            "SET LOCAL search_path = pg_catalog, pg_temp;\nSET LOCAL lock_timeout = '2s';\n\n");
    if (isAttached(sql)) {
      script.append(
          """
          DELETE FROM cenotaph.attached WHERE relation NOT IN (SELECT oid FROM pg_class);
          ALTER EVENT TRIGGER cenotaph ENABLE ALWAYS;
          """);
    } else {
      SCRIPTS.forEach(name -> script.append(Sql.resource(name)).append('\n'));
    }
    Set<String> listed = new HashSet<>();
    for (PostgresConfig.Listed table : config.tables()) {
      script.append(attachOne(sql, table, listed)).append('\n');
    }
    if (isAttached(sql)) {
      requireSameTables(sql, listed);
    }
    return script.append("SELECT cenotaph.renew_link();\n").toString();
  }

  private static String attachOne(Sql sql, PostgresConfig.Listed table, Set<String> listed)
      throws SQLException {
    String name = table.name();
    List<String> statements =
        sql.list(
            DESCRIBE,
            row -> {
              checkArgument(listed.add(row.getString(1)), "%s is listed twice", name);
              checkArgument(row.getBoolean(2), "%s is not a table", name);
              checkArgument(!row.getBoolean(3), "%s is a partition; list its parent", name);
              String type = row.getString(4);
              checkArgument(!type.isEmpty(), "%s has no column %s", name, table.subject());
              checkArgument(
                  SubjectType.of(type).isPresent() && !row.getBoolean(5),
                  "The subject of %s must be text, varchar, uuid or an integer, and not generated",
                  name);
              checkArgument(!row.getBoolean(6), "%s has its own cenotaph_generation", name);
              return row.getString(7);
            },
            table.subject(),
            name);
    checkArgument(!statements.isEmpty(), "There is no table %s; write it as SCHEMA.TABLE", name);
    return statements.get(0);
  }

  /** Leaving a table out of the file must not quietly take it out of the promise. */
  private static void requireSameTables(Sql sql, Set<String> listed) throws SQLException {
    for (String attached :
        sql.texts("SELECT relation::text FROM cenotaph.attached JOIN pg_class ON oid = relation")) {
      checkArgument(listed.contains(attached), "%s is attached, so it must stay listed", attached);
    }
  }

  static void requireAttached(Sql sql) throws SQLException, IOException {
    if (!isAttached(sql)) {
      throw new IOException("The database is not attached; run \"cenotaph postgres attach\"");
    }
  }

  private static boolean isAttached(Sql sql) throws SQLException, IOException {
    if (sql.number("SELECT current_setting('server_version_num')::bigint") < OLDEST_SERVER) {
      throw new IOException("This needs PostgreSQL 15 or later");
    }
    if (!sql.holds("SELECT current_setting('is_superuser')::boolean")) {
      throw new IOException("The url must name a superuser");
    }
    if (sql.holds("SELECT pg_is_in_recovery()")) {
      throw new IOException("The server is a standby, and stays closed until it is promoted");
    }
    if (sql.holds("SELECT to_regclass('cenotaph.state') IS NULL")) {
      return false;
    }
    long format = sql.number("SELECT format FROM cenotaph.state");
    if (format != FORMAT) {
      throw new IOException("This release reads format " + FORMAT + ", not " + format);
    }
    return true;
  }
}
