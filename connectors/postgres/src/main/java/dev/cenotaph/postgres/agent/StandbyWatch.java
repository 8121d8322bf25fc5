package dev.cenotaph.postgres.agent;

import dev.cenotaph.postgres.catalog.Sql;
import java.io.Closeable;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks one standby for its clock and its progress, on a thread of its own, so that a frozen one
 * holds up nothing.
 */
final class StandbyWatch implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyWatch.class);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(500);
  private static final String LOOK =
      "SELECT cenotaph.epoch() + cenotaph_private.recovery_epoch(), cenotaph.now_ms(), pg_sequence_last_value('cenotaph.standby_ticket')";

  /**
   * One answer.
   *
   * @param epoch tells this start or crash recovery of this server from all others
   * @param ticket the last that it has replayed
   * @param heardAtNanos by the agent's clock, which is no earlier than the standby read its own
   */
  record Look(long epoch, long nowMs, long ticket, long heardAtNanos) {}

  /** See leased_as_standby in lease.sql. The server ends the session if the agent falls silent. */
  private static final String VOUCH =
      "SELECT set_config('idle_session_timeout', ?::text, false), pg_advisory_lock('cenotaph.standby_ticket'::regclass::oid::integer, 0)";

  private record Lease(long endsAtNanos, Duration length) {}

  private final String url;
  private volatile Lease lease = new Lease(System.nanoTime(), Duration.ZERO);
  private final Thread thread;
  private volatile Optional<Look> last = Optional.empty();

  StandbyWatch(String url) {
    this.url = url;
    thread = new Thread(this::keepLooking, "postgres-standby");
    thread.setDaemon(true);
    thread.start();
  }

  Optional<Look> last() {
    return last;
  }

  /** The standby serves only while this connection holds a lock there, which it does until then. */
  void vouchUntil(long endsAtNanos, Duration length) {
    lease = new Lease(endsAtNanos, length);
  }

  private boolean vouch(Sql sql, boolean isVouching) throws SQLException {
    Lease given = lease;
    boolean isLeased = given.endsAtNanos - System.nanoTime() > 0;
    if (isLeased && !isVouching) {
      sql.run(VOUCH, given.length.toMillis());
    } else if (isVouching && !isLeased) {
      sql.run("SELECT pg_advisory_unlock_all()");
    }
    return isLeased;
  }

  private void keepLooking() {
    boolean failing = false;
    try {
      while (true) {
        try (Sql connection = Sql.connect(url, "standby", Database.CONTROL_PATIENCE_S)) {
          boolean isVouching = false;
          while (true) {
            boolean was = isVouching;
            isVouching = connection.stepwise(sql -> vouch(sql, was));
            last =
                Optional.of(
                    connection.stepwise(
                        sql ->
                            sql.one(
                                LOOK,
                                row ->
                                    new Look(
                                        row.getLong(1),
                                        row.getLong(2),
                                        row.getLong(3),
                                        System.nanoTime()))));
            failing = false;
            Thread.sleep(POLL.toMillis());
          }
        } catch (IOException e) {
          if (!failing) {
            LOG.warn("The standby {} gets no lease: {}", Sql.address(url), e.getMessage());
          }
          failing = true;
        }
        Thread.sleep(AFTER_FAILURE.toMillis());
      }
    } catch (InterruptedException closed) {
      last = Optional.empty();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
