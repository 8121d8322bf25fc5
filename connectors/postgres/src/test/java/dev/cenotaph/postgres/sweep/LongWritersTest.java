package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import java.io.IOException;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasures while a transaction that has written only bo's rows stays open. */
class LongWritersTest extends AttachedBank {
  @BeforeEach
  void leaveATransactionOpen() throws Exception {
    add(
        """
        CREATE TABLE people (name text, id int PRIMARY KEY); CREATE TABLE bills (person int, id int PRIMARY KEY);
        CREATE TABLE items (bill int);
        INSERT INTO people VALUES ('ann', 1), ('bo', 2); INSERT INTO bills VALUES (1, 10), (2, 20)""",
        """
        {"name": "public.people", "subject": "name", "moves": true},
        {"name": "public.bills", "via": {"table": "public.people", "on": {"person": "id"}}, "moves": true},
        {"name": "public.items", "via": {"table": "public.bills", "on": {"bill": "id"}}}""");
    sql(
        connect("app"),
        """
        BEGIN; UPDATE accounts SET name = 'Bo' WHERE customer = 'bo'; DELETE FROM payments WHERE customer = 'bo';
        INSERT INTO notes SELECT 'bo', 'x' FROM generate_series(1, 100);
        INSERT INTO bills VALUES (2, 21); INSERT INTO items VALUES (20), (21)""");
  }

  @Test
  void itDelaysOnlyItsOwnSubject() throws Exception {
    fence("bo", 2);
    assertWaits("bo", "process");

    assertThat(erase("ann")).isEqualTo(64);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes VALUES ('ann', 'x')",
        "INSERT INTO items VALUES (10)",
        "UPDATE people SET name = 'cy' WHERE id = 1",
        "UPDATE bills SET person = 2 WHERE id = 10",
        "INSERT INTO notes SELECT CASE n WHEN 99 THEN 'ann' ELSE 'u' || n END FROM generate_series(1, 99) n"
      })
  void aWriterOfTheSubjectsRowsOrKeysIsStillWaitedFor(String write) throws Exception {
    String pid = sql(app, "SELECT pg_backend_pid()").get(0);
    sql(app, "BEGIN; " + write);
    fence("ann", 2);
    assertWaits("ann", "process " + pid + " ");
    sql(app, "COMMIT");

    sweep("ann", 100);
    assertThat(left("ann")).isZero();
  }

  @Test
  void noChildCanSlipInUnderAParentThatIsNotYetCommitted() throws Exception {
    Connection older = connect("app");
    sql(app, "BEGIN; INSERT INTO people VALUES ('pat', 3)");
    fence("pat", 2);
    assertWaits("pat", "process");
    assertFails("CE005", connect("app"), "INSERT INTO bills VALUES (3, 30)");
    Connection child = connect("app");
    sql(child, "BEGIN; INSERT INTO bills VALUES (3, 30)");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, "COMMIT");

    assertFails("CE001", child, "COMMIT");
    assertThat(sweep("pat", 100)).isEqualTo(1);
    assertFails("CE001", older, "INSERT INTO bills VALUES (3, 30); COMMIT");
  }

  @Test
  void aPreparedOneIsNamed() throws Exception {
    sql(app, "BEGIN; INSERT INTO notes VALUES ('cy', 'x'); PREPARE TRANSACTION 'payout'");
    try {
      fence("cy", 2);
      assertWaits("cy", "a prepared transaction named 'payout'");
      assertThat(erase("ann")).isEqualTo(64);
    } finally {
      sql(app, "COMMIT PREPARED 'payout'");
    }
    assertThat(sweep("cy", 100)).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void aStatementThatReachesTheSubjectAfterItsSweepIsRefused(String level) throws Exception {
    Connection gate = connect("app");
    sql(gate, "SELECT pg_advisory_lock(7)");
    sql(app, "BEGIN ISOLATION LEVEL " + level);
    FutureTask<List<String>> write =
        new FutureTask<>(
            () ->
                sql(app, "INSERT INTO notes VALUES ('cy', ''), ('ann', pg_advisory_xact_lock(7))"));
    new Thread(write).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !server.sql("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    erase("ann");
    sql(gate, "SELECT pg_advisory_unlock(7)");

    assertThatThrownBy(write::get).hasMessageContaining("write refused: erased");
    assertThat(refusals()).containsExactly("ann ERASED 2 1");
  }

  @Test
  void manyErasuresThatWaitForOneDoNotKeepTheConnection() throws Exception {
    sql(app, "BEGIN; INSERT INTO notes SELECT 'u' || n FROM generate_series(1, 1000) n");
    List<Target> batch = IntStream.rangeClosed(1, 1000).mapToObj(n -> all("u" + n)).toList();
    Stopwatch took = Stopwatch.createStarted();

    assertThatIOException()
        .isThrownBy(() -> store.engine().sweep(batch, 100))
        .withMessageContaining("Waiting for");

    // Looking for each of them takes 19 s.
    assertThat(took.elapsed()).isLessThan(Duration.ofSeconds(15));
  }

  @Test
  void aSubjectThatIsSweptWithManyOfItsSubjectsDoesNotWaitForItsEnd() throws Exception {
    sql(app, "BEGIN; INSERT INTO notes SELECT 'u' || n FROM generate_series(1, 100) n");
    List<Target> batch =
        IntStream.rangeClosed(50, 100).mapToObj(n -> all(n == 50 ? "ann" : "u" + n)).toList();
    for (Target each : batch) {
      fence(each.subject(), 2);
    }
    assertThatIOException().isThrownBy(() -> store.engine().sweep(batch, 100));

    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> sweep("ann", 100) == 64);
    assertWaits("u51", "process");
  }

  @Test
  void aRowThatAnOpenTransactionIsDeletingStillCounts() throws Exception {
    sql(app, "BEGIN; DELETE FROM notes WHERE customer = 'ann'");
    fence("ann", 2);
    var unused = catchIOException(() -> sweep("ann", 100));
    assertThat(left("ann")).isPositive();
    sql(app, "ROLLBACK");

    sweep("ann", 100);
    assertThat(left("ann")).isZero();
  }

  @Test
  void whatAPreparedOneListedOutlastsACrash() throws Exception {
    sql(
        app,
        "BEGIN; INSERT INTO notes SELECT 'u' || n FROM generate_series(1, 100) n; PREPARE TRANSACTION 'bulk'");
    server.kill();
    server.boot();
    try {
      assertThat(
              server.sql(
                  """
          SELECT cenotaph_private.has_listed(objid::integer, 'u90')::text FROM pg_locks
          WHERE locktype = 'advisory' AND classid = 'cenotaph.listed'::regclass"""))
          .containsExactly("true");
    } finally {
      server.sql("ROLLBACK PREPARED 'bulk'");
    }
  }

  @Test
  void aWriterOfManySubjectsTakesFewLocks() throws Exception {
    sql(app, "BEGIN; INSERT INTO notes SELECT 'u' || n FROM generate_series(1, 20000) n");

    assertThat(
            sql(
                app,
                "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"))
        .hasSizeLessThanOrEqualTo(33);
  }

  @Test
  void itDelaysOnlyThoseSubjectsAndWhatItListsGoesWithIt() throws Exception {
    sql(
        app,
        """
        BEGIN; INSERT INTO notes SELECT 'u' || n FROM generate_series(1, 20000) n;
        SAVEPOINT s; INSERT INTO notes VALUES ('ann'); ROLLBACK TO s; SAVEPOINT t""");
    sql(connect("app"), "INSERT INTO people VALUES ('pat', 3); INSERT INTO bills VALUES (3, 30)");
    sql(app, "INSERT INTO items VALUES (30)");

    assertThat(erase("ann")).isEqualTo(64);
    for (String subject : List.of("u19999", "pat")) {
      fence(subject, 2);
      assertWaits(subject, "process");
    }

    sql(app, "COMMIT");
    assertThat(List.of(sweep("u19999", 100), sweep("pat", 100))).containsExactly(1L, 3L);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              store.verifier().survey();
              assertThat(server.sql("TABLE cenotaph.listed")).isEmpty();
            });
  }

  private void assertWaits(String subject, String writer) {
    assertThatIOException()
        .isThrownBy(() -> sweep(subject, 100))
        .withMessageContaining("Waiting for " + writer);
  }

  @Test
  void aSecondWriteThatTheFenceOvertakesIsRefusedOnTheRecord() throws Exception {
    Connection holder = connect("app");
    sql(holder, "BEGIN; SELECT FROM notes WHERE customer = 'ann' FOR UPDATE");
    sql(app, "BEGIN; INSERT INTO notes VALUES ('ann', 'first')");
    Future<?> update = waiting(app, "UPDATE notes SET body = 'second' WHERE body = 'note on ann'");
    fence("ann", 2);
    sql(holder, "COMMIT");

    assertThatThrownBy(update::get).hasMessageContaining("write refused");
    assertThat(refusals()).containsExactly("ann ERASED 2 1");
  }
}
