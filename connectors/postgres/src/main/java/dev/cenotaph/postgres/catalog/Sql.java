package dev.cenotaph.postgres.catalog;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Template;
import java.io.Closeable;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/** One connection, which is never opened again. Threads take turns at its transactions. */
public final class Sql implements Closeable {
  private static final int ROWS_PER_FETCH = 256;
  private static final String UNTRANSLATABLE = "22P05";

  /** After that, the driver tries the URL's next host. */
  private static final int HANDSHAKE_S = 8;

  /**
   * With row security off, a query that it would filter is an error instead. Version 18.6 can crash
   * while it prunes partitions for a look-up that an app's update has met. No commit waits for a
   * synchronous standby, since the agent makes up for whatever a promotion loses.
   */
  private static final String SETTINGS =
      """
      SET row_security = off; SET synchronous_commit = local; SET jit = off;
      SET default_transaction_isolation = 'read committed'; SET default_transaction_read_only = off;
      SET lock_timeout = '2s'; SET statement_timeout = 0; SET idle_session_timeout = 0;
      SET idle_in_transaction_session_timeout = '30s'; SET tcp_keepalives_idle = 10;
      SELECT set_config(name, '0', false) FROM pg_settings WHERE name = 'transaction_timeout';
      SELECT set_config('enable_partition_pruning', 'off', false) WHERE current_setting('server_version_num')::integer >= 180000;""";

  public interface Work<T> {
    T run(Sql sql) throws SQLException, IOException;
  }

  public interface Question {
    boolean ask() throws SQLException;
  }

  public interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  private final Connection connection;

  private Sql(Connection connection) {
    this.connection = connection;
  }

  /** {@code patienceS} is how long an answer may take, or 0 for any time. */
  public static Sql connect(PostgresConfig config, String purpose, int patienceS)
      throws IOException {
    return connect(Primary.newestOf(config.url()), purpose, patienceS);
  }

  /** A URL without its options, which may hold a password. */
  public static String address(String url) {
    return url.replaceFirst("[?].*", "");
  }

  public static Sql connect(String url, String purpose, int patienceS) throws IOException {
    Properties options = new Properties();
    options.setProperty("ApplicationName", "cenotaph " + purpose);
    options.setProperty("tcpKeepAlive", "true");
    options.setProperty("socketTimeout", Integer.toString(HANDSHAKE_S));
    // An error's detail can quote a row's key, and errors reach logs and the authority.
    options.setProperty("logServerErrorDetail", "false");
    try {
      Sql sql = new Sql(requireNonNull(new Driver().connect(url, options)));
      sql.script(SETTINGS);
      sql.connection.setNetworkTimeout(Runnable::run, patienceS * 1000);
      return sql;
    } catch (SQLException e) {
      // The driver quotes a URL that it cannot parse, and this error goes into alerts.
      throw new IOException(("PostgreSQL: " + e.getMessage()).replace(url, address(url)), e);
    }
  }

  /** A file of the connector's that has no slots, such as {@code catalog/faults.sql}. */
  public static String resource(String name) {
    return Template.read(name).sql();
  }

  public synchronized <T> T transaction(Work<T> work) throws IOException {
    try {
      connection.setAutoCommit(false);
      try {
        T result = work.run(this);
        connection.commit();
        return result;
      } finally {
        if (!connection.isClosed()) {
          connection.rollback();
          connection.setAutoCommit(true);
        }
      }
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** For work whose every statement is a transaction of its own. */
  public synchronized <T> T stepwise(Work<T> work) throws IOException {
    try {
      return work.run(this);
    } catch (SQLException e) {
      throw failure(e);
    }
  }

  /** Runs work whose answers may take this long, whatever the connection's own patience. */
  public synchronized <T> T waiting(int patienceS, Work<T> work) throws SQLException, IOException {
    int usualMs = connection.getNetworkTimeout();
    connection.setNetworkTimeout(Runnable::run, patienceS * 1000);
    try {
      return work.run(this);
    } finally {
      if (!connection.isClosed()) {
        connection.setNetworkTimeout(Runnable::run, usualMs);
      }
    }
  }

  /** Asks a question and then undoes it, with its locks and any error. */
  public boolean aside(Question question) throws SQLException {
    if (connection.getAutoCommit()) {
      return question.ask();
    }
    script("SAVEPOINT aside");
    try {
      return question.ask();
    } finally {
      if (!connection.isClosed()) {
        script("ROLLBACK TO aside; RELEASE aside");
      }
    }
  }

  /** Whether the database's encoding has this text. */
  public boolean canStore(String text) throws SQLException {
    if (text.indexOf(0) >= 0) {
      return false;
    }
    String encoding = connection.unwrap(PGConnection.class).getParameterStatus("server_encoding");
    try {
      return "UTF8".equals(encoding)
          || aside(() -> texts("SELECT ?::pg_catalog.text", text).contains(text));
    } catch (SQLException e) {
      if (UNTRANSLATABLE.equals(e.getSQLState())) {
        return false;
      }
      throw e;
    }
  }

  public void script(String statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(statements);
    }
  }

  /**
   * For the rest of the transaction. The planner cannot tell how many rows a subject has, and would
   * read whole tables on a wrong guess. A bitmap scan reads all of a huge subject for each batch.
   */
  public void followIndexes(boolean withBitmaps) throws SQLException {
    script(
        "SET LOCAL enable_seqscan = off; SET LOCAL enable_mergejoin = off; SET LOCAL enable_bitmapscan = "
            + withBitmaps);
  }

  public void followIndexes() throws SQLException {
    followIndexes(false);
  }

  /**
   * For the rest of the transaction. At a SET of the search path, the driver would throw away every
   * statement that it has prepared.
   */
  public void searchPath(String path) throws SQLException {
    run("SELECT pg_catalog.set_config('search_path', ?::pg_catalog.text, true)", path);
  }

  public void run(String statement, Object... values) throws SQLException {
    try (PreparedStatement prepared = prepare(statement, values)) {
      prepared.execute();
    }
  }

  public <T> List<T> list(String query, Reader<T> reader, Object... values) throws SQLException {
    List<T> results = new ArrayList<>();
    try (PreparedStatement prepared = prepare(query, values);
        ResultSet rows = prepared.executeQuery()) {
      while (rows.next()) {
        results.add(reader.read(rows));
      }
    }
    return results;
  }

  /** Fetches a few rows at a time, until {@code wantsMore} says no. */
  public void stream(String query, Reader<Boolean> wantsMore, Object... values)
      throws SQLException {
    try (PreparedStatement prepared = prepare(query, values)) {
      prepared.setFetchSize(ROWS_PER_FETCH);
      try (ResultSet rows = prepared.executeQuery()) {
        boolean more = true;
        while (more && rows.next()) {
          more = wantsMore.read(rows);
        }
      }
    }
  }

  public <T> T one(String query, Reader<T> reader, Object... values) throws SQLException {
    List<T> rows = list(query, reader, values);
    if (rows.size() != 1) {
      throw new SQLException("Expected one row, not " + rows.size() + ", from " + query);
    }
    return rows.get(0);
  }

  public long number(String query, Object... values) throws SQLException {
    return one(query, row -> row.getLong(1), values);
  }

  public boolean holds(String query, Object... values) throws SQLException {
    return one(query, row -> row.getBoolean(1), values);
  }

  /** For a query that quotes the team's own SQL, in which a question mark is no parameter. */
  public boolean holdsPlain(String query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      try (ResultSet rows = statement.executeQuery(query)) {
        return rows.next() && rows.getBoolean(1);
      }
    }
  }

  public static List<String> texts(ResultSet row, String arrayColumn) throws SQLException {
    return List.of((String[]) row.getArray(arrayColumn).getArray());
  }

  public List<String> texts(String query, Object... values) throws SQLException {
    return list(query, row -> row.getString(1), values);
  }

  public boolean lost() throws SQLException {
    return connection.isClosed();
  }

  private PreparedStatement prepare(String text, Object... values) throws SQLException {
    PreparedStatement prepared = connection.prepareStatement(text);
    for (int i = 0; i < values.length; i++) {
      prepared.setObject(i + 1, values[i]);
    }
    return prepared;
  }

  private static IOException failure(SQLException e) {
    return new IOException("PostgreSQL: " + e.getMessage(), e);
  }

  /** Any thread may call, and a statement that is running fails. */
  @Override
  public void close() throws IOException {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException e) {
      throw failure(e);
    }
  }
}
