package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An attach or a detach outlasts apps that take tables in opposite orders, and ends none of them.
 */
class AttachLocksTest extends AttachedBank {
  private volatile boolean busy = true;

  @ParameterizedTest
  @CsvSource({"again, 5000", "migration, 2000", "first, 2000", "detach, 2000"})
  void noAppIsEndedForADeadlock(String how, long busyMs) throws Exception {
    store.close();
    Attachment attachment = new Attachment(config);
    if (how.equals("first")) {
      attachment.detach();
    }
    List<Future<?>> apps =
        List.of(takeInTurn("accounts", "notes"), takeInTurn("notes", "accounts"));

    Future<?> change =
        start(
            () -> {
              switch (how) {
                case "migration" -> attachment.attachAfter("SELECT");
                case "detach" -> attachment.detach();
                default -> attachment.attach();
              }
              return true;
            });
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                change.isDone()
                    || !server.sql("SELECT pid FROM pg_locks WHERE NOT granted").isEmpty());
    Thread.sleep(busyMs);
    busy = false;

    for (Future<?> each : apps) {
      each.get(1, MINUTES);
    }
    change.get(1, MINUTES);
  }

  /**
   * As when its snapshot is old, and it asks over the fence's link. The server sees no deadlock.
   */
  @Test
  void itLetsGoForAnAppThatWaitsForASecondConnection() throws Exception {
    sql(app, "BEGIN; LOCK accounts IN ACCESS SHARE MODE");
    Future<?> attach = waiting(connect("postgres"), new Attachment(config).plan());

    server.sql("SELECT customer FROM accounts");
    sql(app, "COMMIT");

    attach.get(1, MINUTES);
  }

  @Test
  void itGetsTwoTablesThatAreEachAlwaysBeingRead() throws Exception {
    store.close();
    List<Future<?>> readers = List.of(outlastShortWaits("accounts"), outlastShortWaits("notes"));

    try {
      new Attachment(config).attach();
    } finally {
      busy = false;
    }

    for (Future<?> each : readers) {
      each.get(1, MINUTES);
    }
    assertThat(server.sql("SELECT count(*) FROM cenotaph.attached")).doesNotContain("0");
  }

  /**
   * The script is run as if its first 12 s had passed. A late check for a deadlock spoils a try.
   */
  @Test
  void noAppIsEndedOnceItInsists() throws Exception {
    store.close();
    String late = TableLocks.on(Stream.of("accounts", "notes")).replace("'12 s'", "'0 s'");
    Connection attach = connect("postgres");
    Connection holder = connect("app");
    sql(attach, "SET deadlock_timeout = '1 min'");
    Throwable ended = null;
    for (int i = 0; i < 20 && ended == null; i++) {
      sql(holder, "BEGIN; LOCK accounts IN ACCESS SHARE MODE");
      sql(app, "BEGIN; LOCK notes IN ACCESS SHARE MODE");
      Future<?> locking = waiting(attach, late.replace("'400 ms'", "'1 min'"));
      Future<?> read = start(() -> sql(app, "LOCK accounts IN ACCESS SHARE MODE; COMMIT"));
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> server.sql("SELECT pid FROM pg_locks WHERE NOT granted").size() == 2);
      sql(holder, "COMMIT");
      ended = catchThrowable(() -> read.get(1, MINUTES));
      locking.get(1, MINUTES);
    }
    Throwable seen = ended;

    expectedToFail("pg7-2", () -> assertThat(seen).isNull());
    assertThat(seen).hasMessageContaining("deadlock detected");
  }

  /** Each read ends only once someone has waited 0.9 s for it, so chance leaves no gap. */
  private Future<?> outlastShortWaits(String table) throws SQLException {
    Connection client = connect("app");
    String read = "BEGIN; LOCK %s IN ACCESS SHARE MODE".formatted(table);
    String longWaiters =
        """
        SELECT pid FROM pg_locks WHERE waitstart < clock_timestamp() - interval '0.9 s'
          AND pg_backend_pid() = ANY (pg_blocking_pids(pid))""";
    sql(client, read);
    return start(
        () -> {
          while (busy) {
            if (!sql(client, longWaiters).isEmpty()) {
              sql(client, "COMMIT; " + read);
            }
            Thread.sleep(20);
          }
          return sql(client, "COMMIT");
        });
  }

  private Future<?> takeInTurn(String first, String second) throws SQLException {
    Connection client = connect("app");
    String transaction =
        "BEGIN; LOCK %s IN ACCESS SHARE MODE; SELECT pg_sleep(0.03); LOCK %s IN ACCESS SHARE MODE; COMMIT"
            .formatted(first, second);
    return start(
        () -> {
          while (busy) {
            sql(client, transaction);
          }
          return true;
        });
  }

  private static Future<?> start(Callable<?> work) {
    FutureTask<?> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }
}
