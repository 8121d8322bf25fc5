package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.TestServer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Most of these leave the server's clock alone, and move the times that it has recorded the other
 * way.
 */
class LeaseClockTest extends AttachedBank {
  private static final String READ = "TABLE accounts";
  private static final String TIMERS = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'CALL%'";

  @Test
  void aLeaseThatHasEndedDoesNotReturnWithTheClock() throws Exception {
    store.engine().grant(() -> Duration.ZERO);

    moveClock(-60_000);

    assertFails("CE002", app, READ);
    store.engine().grant(() -> Duration.ofMinutes(1));
    assertThat(sql(app, READ)).hasSize(2);
  }

  @Test
  void norDoesOneThatEndedAfterItsAgentHadDied() throws Exception {
    await().atMost(Duration.ofMinutes(1)).until(() -> !server.sql(TIMERS).isEmpty() || !isLeased());
    store.engine().grant(() -> Duration.ofSeconds(3));
    long granted = System.nanoTime();
    store.close();
    await().atMost(Duration.ofMinutes(1)).until(() -> server.sql(TIMERS).isEmpty() && !isLeased());

    moveClock(1000 - Duration.ofNanos(System.nanoTime() - granted).toMillis());

    assertFails("CE002", app, READ);
  }

  private boolean isLeased() throws SQLException {
    return server.sql("SELECT cenotaph.leased()").contains("t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStepBackEndsALeaseForGoodOnceTheAgentOrAnAppHasMetIt(boolean byTheAgent) throws Exception {
    moveClock(-3_600_000);
    if (byTheAgent) {
      store.beat();
    } else {
      assertFails("CE002", app, READ);
    }
    moveClock(3_600_000);

    assertFails("CE002", app, READ);
  }

  @Test
  void alsoIfTheAgentIsDeadAndNobodyLooksUntilTheClockHasCaughtUp(@TempDir Path agentsFolder)
      throws Exception {
    try (TestServer stepped = TestServer.start()) {
      stepped.useFalseClock();
      start(stepped, agentsFolder);
      await().atMost(Duration.ofMinutes(1)).until(() -> !server.sql(TIMERS).isEmpty());
      store.engine().grant(() -> Duration.ofSeconds(3));
      long granted = System.nanoTime();
      store.close();

      server.offsetClock(Duration.ofHours(-1));
      await().atMost(Duration.ofMinutes(1)).until(() -> server.sql(TIMERS).isEmpty());
      server.offsetClock(Duration.ofSeconds(1).minusNanos(System.nanoTime() - granted));

      assertFails("CE002", app, READ);
    }
  }

  private void moveClock(long ms) throws SQLException {
    server.sql(
        "SELECT setval(s, pg_sequence_last_value(s) - ("
            + ms
            + ")) FROM unnest('{cenotaph.lease, cenotaph.clock}'::regclass[]) s");
  }
}
