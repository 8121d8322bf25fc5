package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.core.Sleepers;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.attach.Doctor;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Read replicas of an attached database. */
class StandbysTest extends AttachedBank {
  private static final String NOTES = "SELECT customer FROM notes ORDER BY 1";
  private static final String CARDS = "{\"name\": \"public.cards\", \"subject\": \"who\"}";
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Duration SHORT = Duration.ofSeconds(5);

  @Test
  void onlyAListedOneServesAndItHidesAReportedErasureFromEverySnapshot() throws Exception {
    try (TestServer listed = server.newStandby();
        TestServer other = server.newStandby();
        Connection reader = listed.connect("app");
        Connection older = listed.connect("app");
        Connection stranger = other.connect("app")) {
      list(listed);
      assertThat(new Attachment(config).plan()).contains("Check: standbys lists fewer");
      lease(reader, LONG);
      sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(sql(older, NOTES)).containsExactly("ann", "bo");

      report("ann");

      assertThat(sql(reader, NOTES)).containsExactly("bo");
      assertThat(sql(older, NOTES)).containsExactly("bo");
      String ticket = "SELECT last_value FROM cenotaph.standby_ticket";
      await().atMost(LONG).until(() -> other.sql(ticket).equals(server.sql(ticket)));
      assertFails("CE002", stranger, NOTES);

      listed.promote();
      assertFails("CE002", reader, NOTES);
    }
  }

  @Test
  void oneThatLagsIsClosedBeforeAnErasureIsReportedByThisAgentOrTheNext() throws Exception {
    try (TestServer standby = server.newStandby();
        Connection reader = standby.connect("app")) {
      list(standby);
      lease(reader, SHORT);
      pause(standby);
      report("ann");
      assertFails("CE002", reader, NOTES);

      standby.sql("SELECT pg_wal_replay_resume()");
      lease(reader, SHORT);
      pause(standby);
      claim();
      assertFails("CE002", reader, NOTES);

      standby.kill();
      standby.boot();
      try (Connection again = standby.connect("app")) {
        assertFails("CE002", again, NOTES);
        lease(again, LONG);
        assertThat(sql(again, NOTES)).containsExactly("bo");
      }
    }
  }

  /** Its lease is long, so that it does not end by itself on a busy machine. */
  @Test
  void theReportWaitsForOneThatLagsUntilItHasCaughtUp() throws Exception {
    try (TestServer standby = server.newStandby();
        Connection reader = standby.connect("app")) {
      list(standby);
      lease(reader, LONG);
      pause(standby);

      CompletableFuture<Void> reported =
          CompletableFuture.runAsync(() -> Io.run(() -> report("ann")));
      await()
          .atMost(LONG)
          .until(() -> reported.isDone() || Sleepers.anyIn(Standbys.class, "awaitReplay"));
      assertThat(sql(reader, NOTES)).containsExactly("ann", "bo");
      assertThat(reported).isNotDone();

      standby.sql("SELECT pg_wal_replay_resume()");
      reported.get(1, MINUTES);
      assertThat(sql(reader, NOTES)).containsExactly("bo");
    }
  }

  @Test
  void oneWhoseClockIsSteppedBackStaysClosedUntilItHasReplayedAnErasure() throws Exception {
    try (TestServer standby = server.newStandby()) {
      standby.useFalseClock();
      try (Connection reader = standby.connect("app")) {
        list(standby);
        lease(reader, SHORT);
        pause(standby);
        report("ann");
        assertFails("CE002", reader, NOTES);

        await()
            .atMost(LONG)
            .until(
                () -> standby.sql("SELECT 1 FROM pg_locks WHERE locktype = 'advisory'").isEmpty());
        standby.offsetClock(Duration.ofSeconds(-30));
        assertFails("CE002", reader, NOTES);
        assertThat(sql(app, NOTES)).containsExactly("bo");
        standby.sql("SELECT pg_wal_replay_resume()");
        await().atMost(LONG).until(() -> standby.sql("TABLE cenotaph.fence").contains("ann"));
        lease(reader, LONG);
        assertThat(sql(reader, NOTES)).containsExactly("bo");
      }
    }
  }

  @Test
  void aNewTableIsAFaultUntilEachListedOneHasReplayedItsFence() throws Exception {
    try (TestServer standby = server.newStandby()) {
      list(standby);
      await().atMost(LONG).until(() -> faultDetails().isEmpty());
      pause(standby);

      add("CREATE TABLE cards (who text)", CARDS);

      await().atMost(LONG).until(() -> faultDetails().toString().contains("has yet to catch up"));
      assertThat(new Doctor(config).examine().toString()).contains("may not have replayed");

      standby.sql("SELECT pg_wal_replay_resume()");
      await().atMost(LONG).until(() -> faultDetails().isEmpty());

      assertThat(standby.sql("SELECT relrowsecurity FROM pg_class WHERE relname = 'cards'"))
          .containsExactly("t");
      assertThat(new Doctor(config).examine().toString()).doesNotContain("may not have replayed");
    }
  }

  @Test
  void oneThatLacksANewTablesFenceShowsNoErasedRow() throws Exception {
    server.sql(
        "CREATE TABLE cards (who text); INSERT INTO cards VALUES ('ann'); GRANT ALL ON cards TO app");
    try (TestServer standby = server.newStandby();
        Connection reader = standby.connect("app")) {
      list(standby);
      pause(standby);
      add("", CARDS);
      report("ann");

      List<String> shown = sql(reader, "SELECT who FROM cards");
      KnownBug.expectedToFail("ledgers-18", () -> assertThat(shown).isEmpty());
    }
  }

  @Test
  void noCrashTakesOneBackToBeforeAnAttachThoughItIsNotListed() throws Exception {
    server.sql(
        "CREATE TABLE cards (who text); INSERT INTO cards VALUES ('ann'); GRANT ALL ON cards TO app");
    try (TestServer standby = server.newStandby()) {
      add("", CARDS);
      report("ann");
      String end = server.sql("SELECT pg_current_wal_flush_lsn()").get(0);
      await()
          .atMost(LONG)
          .until(
              () -> standby.sql("SELECT pg_last_wal_replay_lsn() >= '" + end + "'").contains("t"));

      // The delay holds it at the first point at which it serves.
      standby.sql("ALTER SYSTEM SET recovery_min_apply_delay = '1h'");
      standby.kill();
      standby.boot();

      try (Connection reader = standby.connect("app")) {
        assertFails("CE002", reader, "TABLE cards");
      }
    }
  }

  @Test
  void noLeaseOutlivesTheCrashOfOneOfItsBackends() throws Exception {
    try (TestServer standby = server.newStandby();
        Connection reader = standby.connect("app")) {
      list(standby);
      lease(reader, LONG);
      standby.sql("CHECKPOINT");
      String startup = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'";
      List<String> before = standby.sql(startup);

      ProcessHandle.of(Long.parseLong(sql(reader, "SELECT pg_backend_pid()").get(0)))
          .orElseThrow()
          .destroyForcibly();

      String lease = "SELECT last_value FROM cenotaph.standby_lease_0";
      await()
          .atMost(LONG)
          .ignoreExceptions()
          .until(
              () ->
                  !standby.sql(startup).equals(before)
                      && standby.sql(lease).equals(server.sql(lease)));
      try (Connection again = standby.connect("app")) {
        assertFails("CE002", again, NOTES);
      }
    }
  }

  private void list(TestServer standby) throws IOException {
    config =
        new PostgresConfig(
            config.url(),
            config.tables(),
            config.impersonal(),
            null,
            true,
            List.of(standby.url("postgres")));
    claim();
  }

  private void lease(Connection reader, Duration length) {
    await()
        .atMost(LONG)
        .until(
            () -> {
              store.engine().grant(() -> length);
              return sql(reader, "SELECT cenotaph.leased()").contains("t");
            });
  }

  private static void pause(TestServer standby) throws Exception {
    standby.sql("SELECT pg_wal_replay_pause()");
    await()
        .atMost(LONG)
        .until(() -> standby.sql("SELECT pg_get_wal_replay_pause_state()").contains("paused"));
  }

  /** Does all that precedes an erasure's acknowledgement. */
  private void report(String subject) throws IOException {
    fence(subject, 2);
    store.engine().refuseUnconcealed();
  }
}
