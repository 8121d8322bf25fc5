package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the server time the primary's leases. See time_leases in lease.sql. Any thread may call. */
final class LeaseTimer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaseTimer.class);

  private static final String SETTINGS =
      "SET search_path = pg_catalog, pg_temp; SET lock_timeout = '500ms'; SET client_connection_check_interval = 0";

  private final PostgresConfig config;
  private boolean running;
  private boolean closed;
  private @Nullable Sql connection;

  LeaseTimer(PostgresConfig config) {
    this.config = config;
  }

  /** For after each grant. */
  synchronized void keepRunning(long owner) {
    if (!running && !closed) {
      running = true;
      Thread thread = new Thread(() -> run(owner), "postgres-lease-timer");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void run(long owner) {
    try (Sql own = Sql.connect(config, "lease timer", 0)) {
      if (adopt(own)) {
        own.stepwise(
            sql -> {
              sql.script(SETTINGS);
              sql.script("CALL cenotaph_private.time_leases(" + owner + ")");
              return true;
            });
      }
    } catch (IOException e) {
      LOG.debug("The server does not time the lease until the next grant: {}", e.getMessage());
    } finally {
      ended();
    }
  }

  private synchronized boolean adopt(Sql own) {
    connection = own;
    return !closed;
  }

  private synchronized void ended() {
    running = false;
    connection = null;
  }

  /** The server goes on to the end of the last lease. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (connection != null) {
      connection.close();
    }
  }
}
