package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/** The library's own transactions, and its way to run a statement. */
record Database(DataSource source, Dialect dialect) {
  /** Makes a value of a result's present row. */
  interface RowReader<R> {
    R read(ResultSet row) throws SQLException;
  }

  /** Creates the library's tables, unless they exist. */
  static Database open(DataSource source) throws SQLException {
    Database database;
    try (Connection connection = source.getConnection()) {
      database = new Database(source, Dialect.of(connection));
    }
    database.transaction(database.dialect.prepare(), tx -> true, List.of());
    return database;
  }

  /** At whatever isolation level the connection has. */
  <R extends @Nullable Object> R write(Work<R> work) throws SQLException {
    return transaction(List.of(), work, List.of());
  }

  /** All that it reads is from one snapshot. */
  <R extends @Nullable Object> R read(Work<R> work) throws SQLException {
    return transaction(List.of("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"), work, List.of());
  }

  /** It waits at most 2 s for a lock, and holds up no other subject. */
  <R extends @Nullable Object> R sweep(Work<R> work) throws SQLException {
    return transaction(dialect.beforeSweep(), work, dialect.afterSweep());
  }

  /** The same on a connection that the caller holds, and that is in no transaction. */
  <R extends @Nullable Object> R sweep(Connection tx, Work<R> work) throws SQLException {
    return transaction(tx, dialect.beforeSweep(), work, dialect.afterSweep());
  }

  static int update(Connection tx, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = prepare(tx, sql, values)) {
      return statement.executeUpdate();
    }
  }

  static <R> List<R> query(Connection tx, RowReader<R> reader, String sql, Object... values)
      throws SQLException {
    try (PreparedStatement statement = prepare(tx, sql, values);
        ResultSet rows = statement.executeQuery()) {
      List<R> all = new ArrayList<>();
      while (rows.next()) {
        all.add(reader.read(rows));
      }
      return all;
    }
  }

  private static PreparedStatement prepare(Connection tx, String sql, Object... values)
      throws SQLException {
    PreparedStatement statement = tx.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  private <R extends @Nullable Object> R transaction(
      List<String> before, Work<R> work, List<String> after) throws SQLException {
    try (Connection tx = source.getConnection()) {
      return transaction(tx, before, work, after);
    }
  }

  private static <R extends @Nullable Object> R transaction(
      Connection tx, List<String> before, Work<R> work, List<String> after) throws SQLException {
    try (Ending ending = new Ending(tx, tx.getAutoCommit(), after)) {
      tx.setAutoCommit(false);
      run(tx, before);
      R result = work.run(tx);
      tx.commit();
      ending.committed = true;
      return result;
    }
  }

  private static void run(Connection tx, List<String> statements) throws SQLException {
    for (String sql : statements) {
      try (Statement statement = tx.createStatement()) {
        statement.execute(sql);
      }
    }
  }

  /** Leaves a connection as it was found. A failure here does not hide the work's own. */
  private static final class Ending implements AutoCloseable {
    private final Connection tx;
    private final boolean autoCommit;
    private final List<String> after;
    boolean committed;

    Ending(Connection tx, boolean autoCommit, List<String> after) {
      this.tx = tx;
      this.autoCommit = autoCommit;
      this.after = after;
    }

    @Override
    public void close() throws SQLException {
      if (!committed) {
        tx.rollback();
      }
      run(tx, after);
      tx.setAutoCommit(autoCommit);
    }
  }
}
