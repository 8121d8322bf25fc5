package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** What differs between the databases. */
enum Dialect {
  POSTGRESQL {
    @Override
    List<String> prepare() {
      return List.of(
          // Two processes that create one table at once would otherwise collide.
          "SELECT pg_advisory_xact_lock(hashtext('cenotaph_guard'))",
          "CREATE TABLE IF NOT EXISTS cenotaph_guard"
              + " (subject text COLLATE \"C\" PRIMARY KEY, generation bigint NOT NULL)",
          "CREATE TABLE IF NOT EXISTS cenotaph_state"
              + " (id int PRIMARY KEY CHECK (id = 1), mark text NOT NULL, progress text NOT NULL)",
          UNANSWERED,
          "INSERT INTO cenotaph_state VALUES (1, '', '') ON CONFLICT DO NOTHING");
    }

    @Override
    List<String> beforeSweep() {
      return List.of(
          READ_COMMITTED,
          "SET LOCAL lock_timeout = '2s'",
          "SET LOCAL idle_in_transaction_session_timeout = '30s'",
          // An erasure is acknowledged on this commit, so a crash must not undo it.
          "SELECT set_config('synchronous_commit', 'local', true)"
              + " WHERE current_setting('synchronous_commit') = 'off'");
    }

    @Override
    boolean readsLatest(Connection tx) throws SQLException {
      return tx.getAutoCommit()
          || tx.getTransactionIsolation() <= Connection.TRANSACTION_READ_COMMITTED;
    }

    @Override
    List<String> afterSweep() {
      return List.of();
    }

    @Override
    String upsert() {
      return "INSERT INTO cenotaph_guard VALUES (?, 1)"
          + " ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation";
    }

    @Override
    String server() {
      return """
          SELECT CASE WHEN NOT pg_is_in_recovery() THEN concat_ws(' ', system_identifier,
            left(pg_walfile_name(pg_current_wal_lsn()), 8), current_database()) END
          FROM pg_control_system()
          """;
    }

    @Override
    String process() {
      return "CASE WHEN NOT pg_is_in_recovery()"
          + " THEN extract(epoch FROM pg_postmaster_start_time())::text END, 0";
    }

    /**
     * A transaction holds a lock on each table that it has read, also through a view or a function.
     * A schema with guards of its own is another service's.
     */
    @Override
    String tables() {
      return """
          SELECT n.nspname, c.relname, pg_table_is_visible(c.oid)
          FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
          WHERE c.relkind IN ('r', 'p', 'm') AND NOT c.relispartition
            AND n.nspname !~ '^(pg_|information_schema$|cenotaph(_private)?$)'
            AND (n.nspname = ANY(current_schemas(false)) OR has_schema_privilege(n.oid, 'USAGE')
              AND n.oid NOT IN (SELECT relnamespace FROM pg_class WHERE relname = 'cenotaph_guard'))
            AND c.oid NOT IN
              (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
            AND c.oid NOT IN
              (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')
          """;
    }
  },

  /** MariaDB too. */
  MYSQL {
    @Override
    List<String> prepare() {
      return List.of(
          // Under the default collation, erasing Ann would fence ann.
          "CREATE TABLE IF NOT EXISTS cenotaph_guard"
              + " (subject VARBINARY(128) PRIMARY KEY, generation BIGINT NOT NULL) ENGINE=InnoDB",
          "CREATE TABLE IF NOT EXISTS cenotaph_state"
              + " (id INT PRIMARY KEY, mark TEXT NOT NULL, progress LONGTEXT NOT NULL) ENGINE=InnoDB",
          UNANSWERED + " ENGINE=InnoDB",
          "INSERT IGNORE INTO cenotaph_state VALUES (1, '', '')",
          "INSERT IGNORE INTO cenotaph_guard VALUES ('" + Guards.EPOCH + "', 1)");
    }

    /** At REPEATABLE READ, a delete locks the gaps in which other subjects' rows would go. */
    @Override
    List<String> beforeSweep() {
      return List.of(
          "SET @cenotaph_wait = @@innodb_lock_wait_timeout, innodb_lock_wait_timeout = 2,"
              + " @cenotaph_idle = @@wait_timeout, wait_timeout = 30",
          READ_COMMITTED);
    }

    @Override
    List<String> afterSweep() {
      return List.of(
          "SET innodb_lock_wait_timeout = @cenotaph_wait, wait_timeout = @cenotaph_idle");
    }

    /** The drivers give the session's isolation level, which a transaction may have overridden. */
    @Override
    boolean readsLatest(Connection tx) throws SQLException {
      return tx.getAutoCommit();
    }

    @Override
    String upsert() {
      return "INSERT INTO cenotaph_guard VALUES (?, 1)"
          + " ON DUPLICATE KEY UPDATE generation = generation";
    }

    /** Only MariaDB runs the first comment, and only MySQL the second. */
    @Override
    String server() {
      return "SELECT CONCAT_WS(' ', @@server_id, DATABASE()"
          + " /*M! , @@hostname, @@port */ /*!80000 , @@server_uuid */)";
    }

    /** UUID_SHORT holds the server's start in seconds, plus one for every 16 million calls. */
    @Override
    String process() {
      return "IF(CONCAT(@@read_only) IN ('0', 'OFF'),"
          + " CONCAT_WS(' ', @@server_id, @@hostname, @@port), NULL), UUID_SHORT() >> 24";
    }

    @Override
    String tables() {
      return "SELECT table_schema, table_name, 1 FROM information_schema.tables"
          + " WHERE table_schema = DATABASE() AND table_type IN ('BASE TABLE', 'SYSTEM VERSIONED')";
    }
  };

  private static final String READ_COMMITTED = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
  private static final String UNANSWERED =
      "CREATE TABLE IF NOT EXISTS cenotaph_unanswered (id VARCHAR(36) PRIMARY KEY,"
          + " subject VARCHAR(128) NOT NULL, generation BIGINT NOT NULL, taken_until BIGINT NOT NULL)";

  static Dialect of(Connection connection) throws SQLException {
    String product = connection.getMetaData().getDatabaseProductName();
    return switch (product) {
      case "PostgreSQL" -> POSTGRESQL;
      case "MySQL", "MariaDB" -> MYSQL;
      default ->
          throw new IllegalArgumentException(
              "The library works with MySQL, MariaDB and PostgreSQL, and not with " + product);
    };
  }

  abstract List<String> prepare();

  /** A sweep waits 2 s for a lock. It locks the mark, so the server ends one that falls silent. */
  abstract List<String> beforeSweep();

  abstract List<String> afterSweep();

  /** Whether the connection's next plain read is sure to see every commit so far. */
  abstract boolean readsLatest(Connection tx) throws SQLException;

  /** It locks a guard that is not there yet too, which SELECT FOR UPDATE would not. */
  abstract String upsert();

  /** Selects a name that outlasts a restart, and that no replica or promoted standby has. */
  abstract String server();

  /** Selects the last two fields of a {@link Guards.Standing}. */
  abstract String process();

  /** Selects each table's schema and name, and whether a statement finds it by its name alone. */
  abstract String tables();
}
