package dev.cenotaph.postgres.agent;

import com.google.common.util.concurrent.RateLimiter;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.postgres.attach.StandbyCheck;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A standby has no fence on a new table until it has replayed the attach. Until each listed one
 * has, the store has a fault. Any thread may call.
 */
final class LaggingStandbys implements Closeable {
  private static final String NOT_YET = "The agent is checking them";
  private static final String LAGS =
      "SELECT pg_is_in_recovery() AND pg_last_wal_replay_lsn() < ?::pg_lsn";

  private final PostgresConfig config;
  private final ThreadLoop loop = new ThreadLoop("postgres-lagging");
  private final RateLimiter tries = RateLimiter.create(1);
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile String obstacle = NOT_YET;

  /** The attach that is being finished, and a position after its commit. Only for the loop. */
  private String attach = "";

  private String committedBy = "";

  LaggingStandbys(PostgresConfig config) {
    this.config = config;
  }

  /** Gives the fault if it stands, and works on it in the background. */
  List<StoreFault> follow(Sql primary) throws SQLException {
    if (config.standbys().isEmpty() || primary.texts(StandbyCheck.FENCED_AT).isEmpty()) {
      return List.of();
    }
    if (tries.tryAcquire() && running.compareAndSet(false, true)) {
      loop.execute(this::tryOnce);
    }
    String problem = "may not have replayed a new table's fence. " + obstacle;
    return List.of(
        Faults.of(StoreFault.Kind.BROKEN_FENCE, "standbys", problem, false).toBuilder()
            .setSweepsGoOn(true)
            .build());
  }

  private void tryOnce() {
    try (Sql primary = Sql.connect(config, "standby", Database.CONTROL_PATIENCE_S)) {
      obstacle = primary.stepwise(this::finish);
    } catch (IOException e) {
      obstacle = String.valueOf(e.getMessage());
    } finally {
      running.set(false);
    }
  }

  private String finish(Sql primary) throws SQLException {
    for (String fencedAt : primary.texts(StandbyCheck.FENCED_AT)) {
      if (!fencedAt.equals(attach)) {
        committedBy = primary.texts("SELECT pg_current_wal_flush_lsn()::text").get(0);
        attach = fencedAt;
      }
      for (String url : config.standbys()) {
        try (Sql standby = Sql.connect(url, "standby", Database.CONTROL_PATIENCE_S)) {
          if (standby.stepwise(sql -> sql.holds(LAGS, committedBy))) {
            return Sql.address(url) + " has yet to catch up";
          }
        } catch (IOException e) {
          return Sql.address(url) + " must be started or taken off the list: " + e.getMessage();
        }
      }
      primary.run(
          "UPDATE cenotaph.state SET fenced_at = NULL WHERE fenced_at = ?::pg_lsn", fencedAt);
    }
    return NOT_YET;
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
