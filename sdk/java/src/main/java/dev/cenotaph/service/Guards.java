package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The table of guards. Thread-safe. */
final class Guards {
  /** The local fence keeps its two numbers as guards. No subject's id has a space. */
  static final String EPOCH = " epoch";

  static final String GUARDED = " guarded";

  private static final String ONE = "SELECT generation FROM cenotaph_guard WHERE subject = ?";
  private static final String THE_EPOCH = "(" + ONE.replace("?", "'" + EPOCH + "'") + ")";

  /**
   * A new sharer of a row passes a sweep that waits for it. An advisory lock has a fair queue. Its
   * seed keeps it apart from an app's own lock on the same id.
   */
  private static final String SHARE_IN_POSTGRESQL =
      """
      WITH turn AS MATERIALIZED (SELECT pg_advisory_xact_lock_shared(hashtextextended(?, 6207))),
      held AS (SELECT generation FROM cenotaph_guard
        WHERE subject = ? AND EXISTS (TABLE turn) FOR SHARE),
      made AS (INSERT INTO cenotaph_guard SELECT ?, 1 FROM turn WHERE NOT EXISTS (TABLE held)
        ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation
        RETURNING generation)
      SELECT generation, %s, %s FROM (TABLE held UNION ALL TABLE made) AS guard
      """
          .formatted(THE_EPOCH, Dialect.POSTGRESQL.server());

  /** A plain read would take the transaction's snapshot before the service's own locks. */
  private static final String SHARE_IN_MYSQL =
      """
      SELECT g.generation, e.generation, %s FROM cenotaph_guard e JOIN cenotaph_guard g
      WHERE e.subject = '%s' AND g.subject = ? LOCK IN SHARE MODE
      """
          .formatted(Dialect.MYSQL.server(), EPOCH);

  /** A read-only transaction cannot make a missing guard, so it locks the gap. */
  private static final String LATEST_IN_MYSQL =
      """
      SELECT g.generation, e.generation, %s FROM cenotaph_guard e
      LEFT JOIN cenotaph_guard g ON g.subject = ? WHERE e.subject = '%s' LOCK IN SHARE MODE
      """
          .formatted(Dialect.MYSQL.server(), EPOCH);

  private static final int MOST_KNOWN = 100_000;

  /**
   * A guard, and what tells whether it may be trusted, from one statement.
   *
   * @param server null on a replica
   * @param started it may drift by one while the server runs
   */
  record Standing(long guard, long epoch, @Nullable String server, long started) {
    boolean continues(Standing earlier) {
      return epoch == earlier.epoch
          && server != null
          && server.equals(earlier.server)
          && Math.abs(started - earlier.started) <= 1;
    }

    private static Standing of(ResultSet row) throws SQLException {
      return new Standing(
          Math.max(1, row.getLong(1)),
          Math.max(1, row.getLong(2)),
          row.getString(3),
          row.getLong(4));
    }
  }

  private final Dialect dialect;

  /** In MySQL, subjects whose guards exist. */
  private final Set<String> known = ConcurrentHashMap.newKeySet();

  Guards(Dialect dialect) {
    this.dialect = dialect;
  }

  long get(Connection tx, String subject) throws SQLException {
    return Database.query(tx, row -> row.getLong(1), ONE, subject).stream().findFirst().orElse(1L);
  }

  Standing standing(Connection tx, String subject) throws SQLException {
    String sql = "SELECT (" + ONE + "), " + THE_EPOCH + ", " + dialect.server();
    return Database.query(tx, Standing::of, sql, subject).get(0);
  }

  /** Locks the guard for this transaction alone, and creates it at 1. */
  long lock(Connection tx, String subject) throws SQLException {
    Database.update(tx, dialect.upsert(), subject);
    return Database.query(tx, row -> row.getLong(1), ONE + " FOR UPDATE", subject).get(0);
  }

  /** The same, with what {@link #share} gives. */
  Standing lockStanding(Connection tx, String subject) throws SQLException {
    Database.update(tx, dialect.upsert(), subject);
    if (dialect == Dialect.MYSQL) {
      List<Standing> found = Database.query(tx, Standing::of, SHARE_IN_MYSQL, subject);
      // A restore may have taken the epoch away. Then the server goes unnamed, and untrusted.
      return found.isEmpty() ? new Standing(lock(tx, subject), 1, null, 0) : found.get(0);
    }
    return standing(tx, subject);
  }

  /** Like {@link #lock}, for a sweep. Later writers wait behind it. */
  long seize(Connection tx, String subject) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      Database.query(
          tx, row -> true, "SELECT pg_advisory_xact_lock(hashtextextended(?, 6207))", subject);
    }
    return lock(tx, subject);
  }

  /** Keeps the guard as it is until the transaction ends. Other writers may do the same. */
  Standing share(Connection tx, String subject) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      return Database.query(tx, Standing::of, SHARE_IN_POSTGRESQL, subject, subject, subject)
          .get(0);
    }
    // Locking a missing guard locks its gap, in which two first writes would deadlock.
    if (!known.contains(subject)
        && Database.update(tx, "INSERT IGNORE INTO cenotaph_guard VALUES (?, 1)", subject) == 0) {
      if (known.size() >= MOST_KNOWN) {
        known.clear();
      }
      known.add(subject);
    }
    List<Standing> found = Database.query(tx, Standing::of, SHARE_IN_MYSQL, subject);
    if (found.isEmpty()) {
      known.clear();
      return lockStanding(tx, subject);
    }
    return found.get(0);
  }

  /**
   * The guard as it is now, whatever the transaction's snapshot, which takes a lock. Null in a
   * read-only transaction of PostgreSQL's, which can take none.
   */
  @Nullable Standing latest(Connection tx, String subject) throws SQLException {
    if (!tx.isReadOnly()) {
      return share(tx, subject);
    }
    return dialect == Dialect.MYSQL
        ? Database.query(tx, Standing::of, LATEST_IN_MYSQL, subject).stream()
            .findFirst()
            .orElse(null)
        : null;
  }

  /** The transaction must have locked it. */
  void set(Connection tx, String subject, long generation) throws SQLException {
    Database.update(
        tx, "UPDATE cenotaph_guard SET generation = ? WHERE subject = ?", generation, subject);
  }

  void put(Connection tx, String key, long number) throws SQLException {
    Database.update(tx, dialect.upsert(), key);
    set(tx, key, number);
  }
}
