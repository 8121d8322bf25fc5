package dev.cenotaph.postgres.attach;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An attach or a detach outlasts apps that take tables in opposite orders, and ends none of them.
 */
class AttachLocksTest extends AttachedBank {
  private static final int LONGEST_WAIT_MS = 400;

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
   * It is the same for an app that waits for a second connection, where the server sees no
   * deadlock.
   */
  @Test
  void itWaitsForALongTransactionWithNoAppQueuedBehindIt() throws Exception {
    sql(app, "BEGIN; LOCK accounts IN ACCESS SHARE MODE");
    String holder = "process " + sql(app, "SELECT pg_backend_pid()").get(0);
    List<String> lines = new CopyOnWriteArrayList<>();
    Future<?> attach =
        start(
            () -> {
              new Attachment(config, lines::add).attach();
              return true;
            });

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                lines.stream()
                    .anyMatch(line -> line.contains("public.accounts is in use by " + holder)));
    server.sql("BEGIN; LOCK accounts, notes, payments IN ROW EXCLUSIVE MODE NOWAIT; COMMIT");

    sql(app, "COMMIT");
    attach.get(1, MINUTES);
  }

  @Test
  void aPlainAttachHoldsOneTableAtATime() throws Exception {
    server.sql("CREATE TABLE cards (name text)");
    config =
        listing(
            """
            {"name": "public.cards", "via": {"table": "public.accounts", "on": {"name": "name"}}}""");

    assertThat(new Attachment(config).plan().lines().filter(line -> line.startsWith("LOCK ")))
        .contains("LOCK public.cards;", "LOCK public.accounts;")
        .noneMatch(line -> line.contains(","));
  }

  /** Each read ends only once attach has waited for it, so chance leaves no gap. */
  @Test
  void itGetsTwoTablesThatAreEachAlwaysBeingRead() throws Exception {
    assertThat(besideReaders(60, () -> new Attachment(config).attachAfter(""))).isNull();
  }

  @Test
  void evenIfNoReadEndsWithinItsLongestWait() throws Exception {
    Throwable failure = besideReaders(900, () -> new Attachment(config).attach());

    expectedToFail("pg7-2", () -> assertThat(failure).isNull());
    assertThat(failure).hasMessageContaining("Gave up after a minute");
  }

  @Test
  void itGetsTwoTablesWhoseReadsFollowOneAnotherAndEachOutlastItsWait() throws Exception {
    store.close();
    List<Future<?>> readers = new ArrayList<>();
    for (String table : List.of("accounts", "notes")) {
      Connection client = connect("app");
      String read = "BEGIN; LOCK %s IN ACCESS SHARE MODE".formatted(table);
      sql(client, read);
      readers.add(
          start(
              () -> {
                while (busy) {
                  sql(client, "SELECT pg_sleep(0.9); COMMIT; " + read);
                }
                return sql(client, "COMMIT");
              }));
    }

    try {
      new Attachment(config).attach();
    } finally {
      busy = false;
    }

    for (Future<?> each : readers) {
      each.get(1, MINUTES);
    }
  }

  private @Nullable Throwable besideReaders(int waitMs, ThrowingCallable change) throws Exception {
    store.close();
    List<Future<?>> readers =
        List.of(readUntilWaitedFor("accounts", waitMs), readUntilWaitedFor("notes", waitMs));

    Throwable failure = catchThrowable(change);
    busy = false;

    for (Future<?> each : readers) {
      each.get(1, MINUTES);
    }
    return failure;
  }

  private Future<?> readUntilWaitedFor(String table, int waitMs) throws SQLException {
    Connection client = connect("app");
    String read = "BEGIN; LOCK %s IN ACCESS SHARE MODE".formatted(table);
    String waiters =
        """
        SELECT waitstart < clock_timestamp() - interval '%s ms' FROM pg_locks
        WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))"""
            .formatted(waitMs);
    sql(client, read);
    return start(
        () -> {
          Stopwatch unwanted = Stopwatch.createStarted();
          while (busy) {
            List<String> longEnough = sql(client, waiters);
            if (!longEnough.isEmpty()) {
              unwanted.reset().start();
            }
            // A reader that was held up can miss a whole wait, and attach then rests until the read
            // ends. The next read begins at once, so this gives the table to nobody.
            boolean missed = waitMs < LONGEST_WAIT_MS && unwanted.elapsed().toSeconds() >= 5;
            if (longEnough.contains("t") || missed) {
              sql(client, "COMMIT; " + read);
              unwanted.reset().start();
            }
            Thread.sleep(10);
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
