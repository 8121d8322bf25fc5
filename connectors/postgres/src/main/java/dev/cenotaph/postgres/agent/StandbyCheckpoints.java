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
 * Finishes an attach on the listed standbys. One that crashes replays its WAL from its last
 * checkpoint and answers queries meanwhile, so it could show a new table with no fence. Until none
 * can, the store has a fault. Any thread may call.
 */
final class StandbyCheckpoints implements Closeable {
  private static final int PATIENCE_S = 300;
  private static final String NOT_YET = "The agent is checking them";
  private static final String MAY_CHECKPOINT = "SELECT pg_has_role('pg_checkpoint', 'USAGE')";
  private static final String LAST_IS_OLDER =
      "SELECT redo_lsn < ?::pg_lsn FROM pg_control_checkpoint()";
  private static final String CAN_GO_BACK =
      "SELECT pg_is_in_recovery() AND min_recovery_end_lsn < ?::pg_lsn FROM pg_control_recovery()";

  private final PostgresConfig config;
  private final ThreadLoop loop = new ThreadLoop("postgres-checkpoints");
  private final RateLimiter tries = RateLimiter.create(1);
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile String obstacle = NOT_YET;

  /** The attach that is being finished, and a position after its commit. Only for the loop. */
  private String attach = "";

  private String committedBy = "";

  StandbyCheckpoints(PostgresConfig config) {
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
    String problem =
        "could lose a new table's fence in a crash, until their next checkpoint. " + obstacle;
    return List.of(
        Faults.of(StoreFault.Kind.BROKEN_FENCE, "standbys", problem, false).toBuilder()
            .setSweepsGoOn(true)
            .build());
  }

  private void tryOnce() {
    try (Sql primary = Sql.connect(config, "checkpoint", PATIENCE_S)) {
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
        committedBy = primary.texts("SELECT pg_current_wal_insert_lsn()::text").get(0);
        attach = fencedAt;
      }
      checkpointIf(primary, LAST_IS_OLDER);
      for (String url : config.standbys()) {
        try (Sql standby = Sql.connect(url, "checkpoint", PATIENCE_S)) {
          if (standby.stepwise(sql -> checkpointIf(sql, CAN_GO_BACK))) {
            return Sql.address(url)
                + " has had none yet. A role that has pg_checkpoint need not wait for it";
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

  /** Returns whether a checkpoint is still needed. */
  private boolean checkpointIf(Sql server, String needed) throws SQLException {
    if (server.holds(needed, committedBy) && server.holds(MAY_CHECKPOINT)) {
      server.script("CHECKPOINT");
    }
    return server.holds(needed, committedBy);
  }

  @Override
  public void close() {
    loop.shutDown();
  }
}
