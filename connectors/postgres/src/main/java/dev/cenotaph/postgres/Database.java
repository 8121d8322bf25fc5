package dev.cenotaph.postgres;

import com.google.common.io.Closer;
import dev.cenotaph.agent.RewindGuard;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.PositionSet;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * One incarnation's connections to one start of one database. Every transaction first checks that
 * it is still that database, and that it has not gone back in time.
 */
final class Database implements Closeable {
  private static final int PATIENCE_S = 120;

  /** The tables are small or indexed, and a bitmap scan would read all of a huge subject. */
  private static final String AGENT_SETTINGS =
      "SET search_path = pg_catalog, pg_temp; SET enable_bitmapscan = off";

  private static final String HAS_ITS_FENCES =
      "(position <= (SELECT max(position) FROM cenotaph.fence)) IS TRUE";

  /** A connection for one purpose. */
  final class Link {
    private final Sql connection;

    private Link(Sql connection) {
      this.connection = connection;
    }

    <T> T transaction(Sql.Work<T> work) throws IOException {
      return connection.transaction(
          sql -> {
            guard.check(() -> sql.stepwise(Database.this::serial));
            return work.run(sql);
          });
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
                long serial = sql.number(update, values);
                with.run(sql);
                return serial;
              }));
    }

    <T> T stepwise(Sql.Work<T> work) throws IOException {
      return connection.stepwise(work);
    }
  }

  private final PostgresConfig config;
  private final RewindGuard guard = new RewindGuard();
  private final List<Sql> connections = new ArrayList<>();
  private final long epoch;
  private final Link control;

  /** Claims the database for a node, which is named with its cluster's id. */
  Database(PostgresConfig config, String node) throws IOException {
    this.config = config;
    Sql first = connect("control", PATIENCE_S);
    control = new Link(first);
    try {
      epoch = first.transaction(sql -> claim(sql, node));
      guard.committed(first.stepwise(this::serial));
    } catch (IOException e) {
      first.close();
      throw e;
    }
  }

  private static long claim(Sql sql, String node) throws SQLException, IOException {
    Attachment.requireAttached(sql);
    String owner =
        sql.one(
            "UPDATE cenotaph.state SET node = coalesce(node, ?), agent_pid = pg_backend_pid()"
                + " RETURNING node",
            row -> row.getString(1),
            node);
    if (!owner.equals(node)) {
      throw new IOException("This database belongs to " + owner + ", not to " + node);
    }
    sql.run("SELECT cenotaph.renew_link(), cenotaph.pad()");
    // Anything could have been written while fences were missing, so all is swept again.
    sql.run(
        "UPDATE cenotaph.state SET position = 0, hash = '', progress = '' WHERE NOT "
            + HAS_ITS_FENCES);
    return sql.number("SELECT cenotaph.epoch()");
  }

  /** Another copy of the database, or one that has lost fences, counts as older than any. */
  private long serial(Sql sql) throws SQLException {
    return sql.number(
        "SELECT CASE WHEN cenotaph.epoch() = ? AND "
            + HAS_ITS_FENCES
            + " THEN serial ELSE -1 END FROM cenotaph.state",
        epoch);
  }

  Link control() {
    return control;
  }

  /** Only while the store is being opened. */
  Link link(String purpose) throws IOException {
    return new Link(connect(purpose, PATIENCE_S));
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
    connections.forEach(closer::register);
    closer.close();
  }
}
