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
  private static final String THE_GUARDED = "(" + ONE.replace("?", "'" + GUARDED + "'") + ")";
  private static final String UNREAD = Long.toString(Long.MAX_VALUE);

  /**
   * A new sharer of a row passes a sweep that waits for it. An advisory lock has a fair queue. Its
   * seed keeps it apart from an app's own lock on the same id. An empty id takes none.
   */
  private static final String SHARE_IN_POSTGRESQL =
      """
      WITH turn AS MATERIALIZED (SELECT pg_advisory_xact_lock_shared(hashtextextended(nullif(?, ''), 6207))),
      held AS (SELECT generation, false AS alone FROM cenotaph_guard
        WHERE subject = ? AND EXISTS (TABLE turn) FOR SHARE),
      made AS (INSERT INTO cenotaph_guard SELECT ?, 1 FROM turn WHERE NOT EXISTS (TABLE held)
        ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation
        RETURNING generation, true)
      SELECT generation, %s, %s, %s, alone FROM (TABLE held UNION ALL TABLE made) AS guard
      """
          .formatted(THE_EPOCH, THE_GUARDED, Dialect.POSTGRESQL.process());

  /** A read-only transaction cannot make a missing guard, so it locks the gap. */
  private static final String LATEST_IN_MYSQL =
      """
      SELECT g.generation, e.generation, %s, %s FROM cenotaph_guard e
      LEFT JOIN cenotaph_guard g ON g.subject = ? WHERE e.subject = '%s' LOCK IN SHARE MODE
      """
          .formatted(UNREAD, Dialect.MYSQL.process(), EPOCH);

  private static final int MOST_KNOWN = 100_000;

  /** What a lock in MySQL reads beside the guard. PostgreSQL reads it all, and locks none of it. */
  enum Beside {
    /** The gate has judged the write. It stays off the epoch, which a hub may be changing. */
    NOTHING("1, " + UNREAD, ""),

    /** A plain read would take the transaction's snapshot before the service's own locks. */
    THE_LOCKED_EPOCH("e.generation, " + UNREAD, "JOIN cenotaph_guard e ON e.subject = ' epoch'"),

    /** Only in the last step. Every erasure changes {@code guarded}, so it is never locked. */
    BOTH_NUMBERS("e.generation, " + THE_GUARDED, "JOIN cenotaph_guard e ON e.subject = ' epoch'");

    private final String query;

    Beside(String numbers, String join) {
      query =
          "SELECT g.generation, %s, %s FROM cenotaph_guard g %s WHERE g.subject = ? LOCK IN SHARE MODE"
              .formatted(numbers, Dialect.MYSQL.process(), join);
    }
  }

  /**
   * A guard, and what tells whether it may be trusted, from one statement.
   *
   * @param process the server's process, or null on a read-only replica
   * @param started it may drift by one while the server runs
   */
  record Standing(long guard, long epoch, long guarded, @Nullable String process, long started) {
    /** Whether it is the same server in the same epoch, and has lost no guard. */
    boolean continues(Standing earlier) {
      return epoch == earlier.epoch
          && guarded >= earlier.guarded
          && process != null
          && process.equals(earlier.process)
          && Math.abs(started - earlier.started) <= 1;
    }

    private static Standing of(ResultSet row) throws SQLException {
      return new Standing(
          Math.max(1, row.getLong(1)),
          Math.max(1, row.getLong(2)),
          Math.max(1, row.getLong(3)),
          row.getString(4),
          row.getLong(5));
    }
  }

  /** A locked guard. {@code alone} says that the subject's other writers must wait. */
  record Held(Standing now, boolean alone) {}

  /** {@code server} is null until the fence has first been local. */
  record Look(Standing now, @Nullable String server) {}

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
    String sql =
        "SELECT (%s), %s, %s, %s".formatted(ONE, THE_EPOCH, THE_GUARDED, dialect.process());
    return Database.query(tx, Standing::of, sql, subject).get(0);
  }

  Look look(Connection tx) throws SQLException {
    Standing now = standing(tx, GUARDED);
    return new Look(now, now.epoch > 1 ? server(tx) : null);
  }

  @Nullable String server(Connection tx) throws SQLException {
    return Database.query(tx, row -> row.getString(1), dialect.server()).get(0);
  }

  /** Locks the guard for this transaction alone, and creates it at 1. */
  long lock(Connection tx, String subject) throws SQLException {
    Database.update(tx, dialect.upsert(), subject);
    return Database.query(tx, row -> row.getLong(1), ONE + " FOR UPDATE", subject).get(0);
  }

  /** The same, with what {@link #share} gives. */
  Held own(Connection tx, String subject, Beside beside) throws SQLException {
    Database.update(tx, dialect.upsert(), subject);
    if (dialect == Dialect.POSTGRESQL) {
      return new Held(standing(tx, subject), true);
    }
    List<Standing> found = Database.query(tx, Standing::of, beside.query, subject);
    // A restore may have taken the epoch away. Then the server goes unnamed, and untrusted.
    return new Held(
        found.isEmpty() ? new Standing(lock(tx, subject), 1, 1, null, 0) : found.get(0), true);
  }

  /** Like {@link #lock}, for a sweep. Later writers wait behind it. */
  long seize(Connection tx, String subject) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      Database.query(
          tx, row -> true, "SELECT pg_advisory_xact_lock(hashtextextended(?, 6207))", subject);
    }
    return lock(tx, subject);
  }

  /**
   * Keeps the guard as it is until the transaction ends. Other writers may do the same.
   *
   * @param inTurn whether to queue behind a waiting sweep in PostgreSQL, which takes another lock
   */
  Held share(Connection tx, String subject, Beside beside, boolean inTurn) throws SQLException {
    if (dialect == Dialect.POSTGRESQL) {
      Database.RowReader<Held> held = row -> new Held(Standing.of(row), row.getBoolean(6));
      return Database.query(tx, held, SHARE_IN_POSTGRESQL, inTurn ? subject : "", subject, subject)
          .get(0);
    }
    boolean made = false;
    // Locking a missing guard locks its gap, in which two first writes would deadlock.
    if (!known.contains(subject)) {
      made = Database.update(tx, "INSERT IGNORE INTO cenotaph_guard VALUES (?, 1)", subject) > 0;
      if (known.size() >= MOST_KNOWN) {
        known.clear();
      }
      if (!made) {
        known.add(subject);
      }
    }
    List<Standing> found = Database.query(tx, Standing::of, beside.query, subject);
    if (found.isEmpty()) {
      known.clear();
      return own(tx, subject, beside);
    }
    return new Held(found.get(0), made);
  }

  /**
   * The guard as it is now, whatever the transaction's snapshot, which takes a lock. Null in a
   * read-only transaction of PostgreSQL's, which can take none.
   */
  @Nullable Standing latest(Connection tx, String subject) throws SQLException {
    if (!tx.isReadOnly()) {
      return share(tx, subject, Beside.THE_LOCKED_EPOCH, /* inTurn= */ true).now;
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
