package dev.cenotaph.postgres.agent;

import com.google.common.io.Closer;
import dev.cenotaph.agent.RewindGuard;
import dev.cenotaph.core.Positions;
import dev.cenotaph.postgres.attach.SharedCode;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.PositionSet;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * One incarnation's connections to one start of one database. Every transaction first checks that
 * no later agent has claimed it, that it is still that database, and that it has not gone back in
 * time.
 */
final class Database implements Closeable {
  private static final int PATIENCE_S = 120;

  /** The control link asks little and often, so its silence is how a frozen server is noticed. */
  static final int CONTROL_PATIENCE_S = 15;

  /** The tables are small or indexed, and a bitmap scan would read all of a huge subject. */
  private static final String AGENT_SETTINGS =
      "SET search_path = pg_catalog, pg_temp; SET enable_bitmapscan = off";

  /**
   * For the transactions that run all the time. One that waited longer than the server's
   * deadlock_timeout could have the team's statement cancelled in its place.
   */
  private static final String YIELDS = "SET lock_timeout = '500ms'";

  /** Undoes that for one transaction, which changes something and must get its turn. */
  static final String INSISTS = "SET LOCAL lock_timeout = '2s'";

  private static final String HAS_ITS_FENCES =
      "(position <= (SELECT max(position) FROM cenotaph.fence)) IS TRUE";

  /** Loading a dump writes the secret's row anew. */
  private static final String LINEAGE =
      "SELECT concat_ws('-', cenotaph.epoch(), secret.xmin, repaired_at_ms)"
          + " FROM cenotaph.secret, cenotaph.state";

  /** A promotion or a recovery to a point in time begins a new timeline, with files of its own. */
  private static final String DROP_INHERITED_PURGE =
      """
      UPDATE cenotaph.state SET purged = '', purged_timeline = timeline
      FROM left(pg_walfile_name(pg_current_wal_insert_lsn()), 8) timeline WHERE purged_timeline <> timeline""";

  /** A connection for one purpose. */
  final class Link {
    private final Sql connection;

    private Link(Sql connection) {
      this.connection = connection;
    }

    <T> T transaction(Sql.Work<T> work) throws IOException {
      return connection.transaction(sql -> checked(sql, work));
    }

    /** The same, for work that goes from table to table. See lock_together in lease.sql. */
    <T> T acrossTables(Sql.Work<T> work) throws IOException {
      return holding("", work);
    }

    /** The same, for work on these of Cenotaph's own tables. */
    <T> T holding(String tables, Sql.Work<T> work) throws IOException {
      return connection.transaction(
          sql -> {
            sql.run("SELECT cenotaph_private.lock_together(?)", tables);
            return checked(sql, work);
          });
    }

    private <T> T checked(Sql sql, Sql.Work<T> work) throws SQLException, IOException {
      requireOwned(sql);
      guard.check(() -> sql.stepwise(Database.this::serial));
      return work.run(sql);
    }

    /** Durably changes columns of {@code cenotaph.state}, and raises its serial number. */
    void save(String assignments, Object... values) throws IOException {
      save(sql -> 0, assignments, values);
    }

    /** The same, together with other work. */
    void save(Sql.Work<?> with, String assignments, Object... values) throws IOException {
      String update =
          "UPDATE cenotaph.state SET serial = serial + 1, " + assignments + " RETURNING serial";
      guard.committed(
          transaction(
              sql -> {
                sql.script(INSISTS);
                long serial = sql.number(update, values);
                with.run(sql);
                return serial;
              }));
    }

    /** For the one thing that a database which has gone back in time still needs. */
    <T> T evenIfRewound(Sql.Work<T> work) throws IOException {
      return connection.transaction(
          sql -> {
            requireOwned(sql);
            return work.run(sql);
          });
    }

    /** One transaction with no checks, which may take longer than the link's usual work. */
    <T> T patiently(Sql.Work<T> work) throws IOException {
      return stepwise(sql -> sql.waiting(PATIENCE_S, same -> sql.transaction(work)));
    }

    <T> T stepwise(Sql.Work<T> work) throws IOException {
      return connection.stepwise(work);
    }
  }

  private final PostgresConfig config;
  private final RewindGuard guard = new RewindGuard();
  private final List<Sql> connections = new ArrayList<>();
  private final String node;
  private final ErasureRecord record;
  private final Link control;
  private final LeaseTimer timer;
  private volatile long epoch;
  private volatile long owner;
  private volatile String lineage = "";

  /** It changes nothing until it is claimed. The node is named with its cluster's id. */
  Database(PostgresConfig config, String node, ErasureRecord record) throws IOException {
    this.record = record;
    this.config = config;
    this.node = node;
    timer = new LeaseTimer(config);
    control = yielding(new Link(connect("control", CONTROL_PATIENCE_S)));
    Sql first = control.connection;
    try {
      first.transaction(this::requireOurs);
    } catch (IOException e) {
      first.close();
      throw e;
    }
  }

  private boolean requireOurs(Sql sql) throws SQLException, IOException {
    Format.requireAttached(sql);
    String claimed = sql.texts("SELECT coalesce(node, ?) FROM cenotaph.state", node).get(0);
    if (!claimed.equals(node)) {
      throw new IOException("This database belongs to " + claimed + ", not to " + node);
    }
    return true;
  }

  /** Shuts out every earlier agent. A running lease goes on. */
  void claim() throws IOException {
    control.patiently(
        sql -> {
          sql.script(INSISTS);
          sql.run("SELECT cenotaph.end_other_agents()");
          requireOurs(sql);
          // The time keeps a restored database from giving out an owner's number again.
          owner =
              sql.number(
                  "UPDATE cenotaph.state SET node = ?, agent_pid = pg_backend_pid(),"
                      + " owner = greatest(owner + 1, cenotaph.now_ms()) RETURNING owner",
                  node);
          sql.run("SELECT cenotaph.renew_link(), cenotaph.pad(), cenotaph_private.note_run()");
          // Anything could have been written while fences were missing, so all is swept again.
          sql.run(
              "UPDATE cenotaph.state SET position = 0, hash = '', progress = '', cleared = '{}' WHERE NOT "
                  + HAS_ITS_FENCES);
          sql.run(DROP_INHERITED_PURGE);
          SharedCode.addTables(sql);
          record.recall(sql);
          epoch = sql.number("SELECT cenotaph.epoch()");
          lineage = sql.texts(LINEAGE).get(0);
          return true;
        });
    guard.committed(control.stepwise(this::serial));
  }

  /** The same for every agent, until the database is restarted, restored or repaired. */
  String lineage() {
    return lineage;
  }

  private void requireOwned(Sql sql) throws SQLException, IOException {
    if (!sql.holds("SELECT cenotaph.still_owned(?)", owner)) {
      throw new IOException("Another agent has taken over the database");
    }
  }

  /** Another copy of the database, or one that has lost fences, counts as older than any. */
  private long serial(Sql sql) throws SQLException {
    return sql.number(
        "SELECT CASE WHEN cenotaph.epoch() = ? AND owner = ? AND "
            + HAS_ITS_FENCES
            + " THEN serial ELSE -1 END FROM cenotaph.state",
        epoch,
        owner);
  }

  void timeLease() {
    timer.keepRunning(owner);
  }

  Link control() {
    return control;
  }

  /** Only while the store is being opened. */
  Link link(String purpose) throws IOException {
    return new Link(connect(purpose, PATIENCE_S));
  }

  /** The same, for work that is repeated soon if it cannot get a lock. */
  Link yieldingLink(String purpose) throws IOException {
    return yielding(link(purpose));
  }

  private static Link yielding(Link link) throws IOException {
    return link.stepwise(
        sql -> {
          sql.script(YIELDS);
          return link;
        });
  }

  /** The same, for statements that may run for hours. */
  Link patientLink(String purpose) throws IOException {
    return new Link(connect(purpose, 0));
  }

  private Sql connect(String purpose, int patienceS) throws IOException {
    Sql connection = Sql.connect(config, purpose, patienceS);
    connections.add(connection);
    return connection.stepwise(
        sql -> {
          sql.script(AGENT_SETTINGS);
          return sql;
        });
  }

  void check() throws IOException {
    control.transaction(
        sql -> {
          for (Sql connection : connections) {
            if (connection.lost()) {
              throw new IOException("A connection to PostgreSQL was lost");
            }
          }
          return true;
        });
  }

  boolean rewound() {
    return guard.rewound();
  }

  static byte[] encode(Positions positions) {
    return positions.toMessage().toByteArray();
  }

  static Positions decode(byte[] stored) throws IOException {
    return Positions.from(PositionSet.parseFrom(stored));
  }

  @Override
  public void close() throws IOException {
    Closer closer = Closer.create();
    closer.register(timer);
    connections.forEach(closer::register);
    closer.close();
  }
}
