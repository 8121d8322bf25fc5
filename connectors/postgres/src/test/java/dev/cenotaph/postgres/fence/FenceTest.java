package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.attach.Doctor;
import java.io.StringReader;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** What a plain SQL client meets. */
class FenceTest extends AttachedBank {
  private static final List<String> LEVELS =
      List.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE");

  private static final List<String> STALE_WRITES =
      List.of(
          "INSERT INTO notes VALUES ('ann', 'x')",
          "INSERT INTO payments VALUES ('ann', 99, 'x') RETURNING *",
          "INSERT INTO payments_old VALUES ('ann', 0, 'x')",
          "INSERT INTO accounts VALUES ('ann', 'x') ON CONFLICT (customer) DO UPDATE SET name = 'x'",
          "UPDATE notes SET customer = 'ann' WHERE customer = 'bo'",
          "UPDATE payments SET customer = 'ann', id = 99 WHERE customer = 'bo' AND id = 1",
          "WITH w AS (INSERT INTO notes VALUES ('cy', 'x'), ('ann', 'x')) SELECT 1",
          "INSERT INTO accounts VALUES ('ann', 'x') ON CONFLICT DO NOTHING",
          "INSERT INTO accounts VALUES ('bo') ON CONFLICT (customer) DO UPDATE SET customer = 'ann'",
          "MERGE INTO notes USING (SELECT) s ON customer = 'bo'"
              + " WHEN MATCHED THEN UPDATE SET customer = 'ann'",
          "MERGE INTO payments USING (SELECT) s ON customer = 'bo' AND id = 1"
              + " WHEN MATCHED THEN UPDATE SET customer = 'ann', id = 99",
          "MERGE INTO notes USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT VALUES ('ann')");

  @ParameterizedTest
  @ValueSource(strings = {"app", "postgres"})
  void everyKindOfStaleWriteIsRefusedAndRecordedUnderAnySnapshot(String role) throws Exception {
    List<Connection> older = List.of(connect(role), connect(role), connect(role));
    for (int i = 0; i < LEVELS.size(); i++) {
      sql(older.get(i), "BEGIN ISOLATION LEVEL " + LEVELS.get(i) + "; SELECT * FROM accounts");
      sql(older.get(i), "SAVEPOINT s");
    }

    fence("ann", 2);

    for (Connection connection : older) {
      for (String write : STALE_WRITES) {
        assertFails("CE001", connection, write);
        sql(connection, "ROLLBACK TO s");
      }
      sql(connection, "INSERT INTO notes VALUES ('bo', 'still welcome'); COMMIT");
    }
    assertThat(refusals()).hasSize(3 * STALE_WRITES.size()).containsOnly("ann ERASED 2 1");
    assertThat(List.of(count("ann"), count("bo"), count("cy"))).containsExactly(62L, 8L, 0L);
  }

  @Test
  void aWriteAfterTheSweepIsRefusedBeforeItsForeignKeyFails() throws Exception {
    fence("ann", 2);
    sweep("ann", 100);

    assertFails("CE001", app, "INSERT INTO payments VALUES ('ann', 1, 'x')");
  }

  @Test
  void copyIsJudgedRowByRow() throws Exception {
    fence("ann", 2);
    CopyManager loader = connect("loader").unwrap(PGConnection.class).getCopyAPI();
    String copy = "COPY notes (customer, body) FROM STDIN";

    assertThat(loader.copyIn(copy, new StringReader("bo\tx\nbo\ty\n"))).isEqualTo(2);
    assertThatThrownBy(() -> loader.copyIn(copy, new StringReader("bo\tz\nann\tx\n")))
        .hasFieldOrPropertyWithValue("SQLState", "CE001");
    // PostgreSQL's own rule, for any role that row-level security binds.
    assertFails("0A000", app, copy);

    assertThat(refusals()).containsExactly("ann ERASED 2 1");
    assertThat(count("bo")).isEqualTo(7);
  }

  @ParameterizedTest
  @FieldSource("LEVELS")
  void copyMeetsAFenceThatIsNewerThanItsSnapshot(String level) throws Exception {
    Connection loader = connect("loader");
    sql(loader, "BEGIN ISOLATION LEVEL " + level + "; SELECT 1");
    fence("ann", 2);
    CopyManager copier = loader.unwrap(PGConnection.class).getCopyAPI();

    assertThatThrownBy(
            () ->
                copier.copyIn(
                    "COPY payments (customer, id) FROM STDIN", new StringReader("ann\t70")))
        .hasFieldOrPropertyWithValue("SQLState", "CE001");
  }

  @Test
  void aCascadeThatMovesRowsToAnErasedSubjectIsRefused() throws Exception {
    server.sql(
        """
        CREATE TABLE names (id text PRIMARY KEY); INSERT INTO names VALUES ('ann'), ('bo');
        ALTER TABLE notes ADD FOREIGN KEY (customer) REFERENCES names ON UPDATE CASCADE;
        GRANT ALL ON names TO app""");
    fence("cy", 2);

    assertFails("CE001", app, "UPDATE names SET id = 'cy' WHERE id = 'bo'");
  }

  @Test
  void aRefusalIsNotCalledOneWhileARestoreCouldStillTakeIt() throws Exception {
    fence("ann", 2);
    stopShipping();

    assertFails("CE003", app, "INSERT INTO notes VALUES ('ann', 'x')");
    store.engine().revoke();
    assertFails("CE003", app, "INSERT INTO notes VALUES ('bo', 'x')");

    assertThat(refusals()).containsExactly("ann ERASED 2 1", "bo UNVERIFIED 1 1");
  }

  @Test
  void anOldSnapshotGoesOnWorkingAfterTheAgentRestarts() throws Exception {
    sql(app, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    open();

    sql(app, "INSERT INTO notes VALUES ('bo', 'x'); COMMIT");
    assertThat(count("bo")).isEqualTo(6);
  }

  @Test
  void replicaModeDoesNotSkipTheTrigger() throws Exception {
    fence("ann", 2);
    Connection superuser = connect("postgres");
    sql(superuser, "SET session_replication_role = replica");

    assertFails("CE001", superuser, "INSERT INTO payments VALUES ('ann', 70, 'x')");
  }

  @Test
  void anErasedSubjectIsHiddenAtOnceEvenFromAnOlderSnapshot() throws Exception {
    sql(app, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    assertThat(sql(app, Bank.count("ann"))).containsExactly("62");

    fence("ann", 2);

    assertThat(sql(app, Bank.count("ann"))).containsExactly("0");
    assertThat(sql(app, Bank.count("bo"))).containsExactly("5");
    sql(app, "COMMIT");
    assertThat(sql(app, "SELECT DISTINCT customer FROM payments_old")).containsExactly("bo");
    assertThat(count("ann")).isEqualTo(62);
  }

  @Test
  void aCursorThatIsBeingReadMeetsTheFenceAsANewOneDoes() throws Exception {
    sql(app, "BEGIN; DECLARE early CURSOR FOR SELECT id FROM payments WHERE customer = 'ann'");
    sql(app, "FETCH 1 FROM early");
    fence("ann", 2);
    sql(app, "DECLARE late CURSOR FOR SELECT id FROM payments WHERE customer = 'ann'");

    assertThat(sql(app, "FETCH 5 FROM early")).isEmpty();
    assertThat(sql(app, "FETCH 5 FROM late")).isEmpty();
  }

  @Test
  void sweepWaitsForAWriteThatWasJudgedBeforeTheFence() throws Exception {
    fence("bo", 2);
    sweep("bo", 1);
    sql(app, "BEGIN; INSERT INTO notes VALUES ('ann', 'late')");
    fence("ann", 2);

    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("process");
    assertThat(sweep("bo", 100)).isEqualTo(4);
    sql(app, "COMMIT");

    assertThat(sql(app, Bank.count("ann"))).containsExactly("0");
    assertThat(sweep("ann", 100)).isEqualTo(63);
    assertThat(count("ann")).isZero();
  }

  @Test
  void sweepWaitsForAPreparedTransactionAcrossACrash() throws Exception {
    sql(app, "BEGIN; INSERT INTO notes VALUES ('ann', 'late'); PREPARE TRANSACTION 'p'");
    fence("ann", 2);
    server.kill();
    server.boot();
    open();

    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("prepared");
    server.sql("COMMIT PREPARED 'p'");
    assertThat(sweep("ann", 100)).isEqualTo(63);
  }

  @Test
  void aReopenedSubjectTakesOnlyItsNewGenerationAndALateSweepSparesIt() throws Exception {
    fence("ann", 2);
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x', 2)");
    fence("ann", 3);
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x', 5)");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x', 0)");
    sql(app, "INSERT INTO notes VALUES ('ann', 'back', cenotaph.generation('ann'))");

    assertThat(sweep("ann", 100)).isEqualTo(62);

    assertThat(sql(app, "SELECT body FROM notes WHERE customer = 'ann'")).containsExactly("back");
    assertThat(refusals())
        .containsExactly(
            "ann ERASED 2 2",
            "ann STALE_GENERATION 3 1",
            "ann FUTURE_GENERATION 3 5",
            "ann MISSING_GENERATION 3 0");
  }

  /** As if the server's clock had stopped while the agent was cut off. */
  @Test
  void anAppThatHasPassedABarrierDoesNotTrustALeaseWithOlderFences() throws Exception {
    Connection older = connect("app");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    assertFails("CE002", app, "SELECT cenotaph.require(1)");

    fence("ann", 2);

    sql(older, "SELECT cenotaph.require(1)");
    assertFails("CE001", older, "INSERT INTO notes VALUES ('ann', 'x')");
  }

  @Test
  void withoutALeaseNothingIsReadOrWritten() throws Exception {
    store.engine().grant(() -> Duration.ZERO);

    assertFails("CE002", app, "SELECT * FROM accounts");
    assertFails("CE002", app, "INSERT INTO notes VALUES ('bo', 'x')");
    assertFails("CE002", connect("postgres"), "INSERT INTO notes VALUES ('bo', 'x')");
    assertThat(refusals()).containsExactly("bo UNVERIFIED 1 1", "bo UNVERIFIED 1 1");
  }

  @Test
  void aRefusalThatCannotBeRecordedIsNotCalledOne() throws Exception {
    fence("ann", 2);
    server.sql("UPDATE cenotaph_link.login SET password = 'wrong'");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('bo', 'x', 3)");
    assertThat(refusals()).containsExactly("bo FUTURE_GENERATION 1 3");
    stopShipping();

    assertFails("CE003", app, "INSERT INTO notes VALUES ('bo', 'x', 3)");
    assertFails("CE003", app, "INSERT INTO notes VALUES ('ann', 'x')");
    assertThat(new Doctor(config).examine()).anyMatch(Doctor.Finding::broken);
  }

  @Test
  void aNewPartitionIsFencedAsItIsCreated() throws Exception {
    fence("ann", 2);
    server.sql(
        "CREATE TABLE payments_next PARTITION OF payments DEFAULT;"
            + " GRANT ALL ON payments_next TO app");

    assertFails("CE001", app, "INSERT INTO payments_next VALUES ('ann', 2000000000)");
    assertThat(new Doctor(config).examine()).isEmpty();
  }

  @Test
  void aPartitionThatIsCreatedWithItsSchemaIsFencedToo() throws Exception {
    server.sql("CREATE SCHEMA later CREATE TABLE next PARTITION OF public.payments DEFAULT");

    assertThat(new Doctor(config).examine()).isEmpty();
  }
}
