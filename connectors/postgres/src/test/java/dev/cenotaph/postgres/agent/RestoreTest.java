package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of these happens well within the lease of one minute, and nobody is told. */
class RestoreTest extends AttachedBank {
  @Test
  void aLeaseDoesNotOutliveACleanRestart() throws Exception {
    server.stop();
    server.boot();

    assertClosedUntilOpened();
  }

  @Test
  void aLeaseDoesNotSurviveADump() throws Exception {
    server.dump();
    server.restoreDump();

    assertClosedUntilOpened();
  }

  @Test
  void aLeaseDoesNotSurviveABaseBackup() throws Exception {
    server.baseBackup();
    server.restoreBaseBackup(false);

    assertClosedUntilOpened();
  }

  @Test
  void aStandbyIsClosedBeforeAndAfterItsPromotion() throws Exception {
    server.baseBackup();
    server.restoreBaseBackup(true);
    assertFails("CE002", connect("app"), "SELECT * FROM accounts");
    assertThatIOException().isThrownBy(this::open).withMessageContaining("standby");

    server.promote();

    assertClosedUntilOpened();
  }

  @Test
  void aRestoreBeneathOpenConnectionsClosesTheDatabaseAndStopsTheAgent() throws Exception {
    // pg_restore cannot drop a partition's share of a primary key.
    server.sql("DROP TABLE payments; CREATE TABLE payments (customer text)");
    new Attachment(config).attach();
    server.dump();
    server.restoreDumpInPlace();

    assertThatIOException().isThrownBy(store::check).withMessageContaining("rolled back");
    assertClosedUntilOpened();
  }

  @Test
  void progressThatGoesBackwardsFailsEveryTransaction() throws Exception {
    server.sql("CREATE TABLE earlier AS TABLE cenotaph.state");
    fence("ann", 2);
    sweep("ann", 100);
    store.engine().commit(Positions.of(1));

    server.sql("DELETE FROM cenotaph.state; INSERT INTO cenotaph.state TABLE earlier");

    assertThatIOException().isThrownBy(() -> store.engine().commit(Positions.of(1, 2)));
    assertThatIOException().isThrownBy(() -> count("ann"));
    assertThatIOException().isThrownBy(store::check).withMessageContaining("rolled back");
    assertClosedUntilOpened();
    assertThat(store.engine().progress()).isEqualTo(Positions.NONE);
  }

  @Test
  void fencesThatAreEmptiedCloseTheDatabaseAndAreInstalledAgain() throws Exception {
    fence("ann", 2);
    store.engine().commit(Positions.of(1));

    server.sql("TRUNCATE cenotaph_private.fence");

    assertThatIOException().isThrownBy(store::check).withMessageContaining("rolled back");
    assertClosedUntilOpened();
    assertThat(store.engine().installed().getPosition()).isZero();
    assertThat(store.engine().progress()).isEqualTo(Positions.NONE);
  }

  /** The audit log keeps one event for each id. */
  @Test
  void aRestoreOfOnlyTheDataDoesNotRepeatARefusalsId() throws Exception {
    fence("ann", 2);
    server.dump();
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");
    String ours =
        "SELECT schemaname || '.' || tablename FROM pg_tables WHERE schemaname ~ '^cenotaph'";
    // One at a time, because on a stalled machine the agent may not give way before the deadlock
    // check.
    for (String table : server.sql(ours)) {
      server.sql("TRUNCATE " + table + " CASCADE");
    }
    server.restoreDataOf("cenotaph", "cenotaph_link", "cenotaph_private");
    open();
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");

    assertThat(ship())
        .extracting(batch -> batch.getBootId() + "/" + batch.getRefusals(0).getSequence())
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  /** The server cancels the first of two deadlocked statements that has waited for so long. */
  @Test
  void theAgentGivesWayToATruncateOfItsTablesBeforeTheDeadlockCheck() throws Exception {
    stopShipping();
    ship();
    Connection restorer = connect("postgres");
    sql(restorer, "SET deadlock_timeout = '1min'; BEGIN; TRUNCATE cenotaph.refusal");

    FutureTask<List<RefusalBatch>> read = new FutureTask<>(store::refusals);
    new Thread(read).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .until(
            () ->
                read.isDone() || !server.sql("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    sql(restorer, "TRUNCATE cenotaph.state");

    assertThatThrownBy(read::get).hasMessageContaining("lock timeout");
  }

  @Test
  void aDatabaseServesOneNode() {
    assertThatIOException()
        .isThrownBy(() -> PostgresStore.open(config, "another", new FolderDisk(folder)))
        .withMessageContaining("belongs to test");
  }

  private void assertClosedUntilOpened() throws Exception {
    store.close();
    Connection client = connect("app");
    assertFails("CE002", client, "SELECT * FROM accounts");
    assertFails("CE003", client, "INSERT INTO notes VALUES ('bo', 'x')");

    open();

    assertThat(sql(client, "SELECT name FROM accounts WHERE customer = 'bo'")).hasSize(1);
    assertThat(refusals()).containsExactly("bo UNVERIFIED 1 1");
  }

  @Test
  void aWriteFromBeforeARestoreIsToldToRetryAndNotRefusedOffTheRecord() throws Exception {
    server.dump();
    server.newDatabase();
    Connection early = connect("app");
    sql(early, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    server.restoreIntoDatabase();

    assertFails("40001", early, "INSERT INTO notes VALUES ('bo', 'x')");
  }

  @ParameterizedTest
  @CsvSource({"sweep, notes", "export, notes", "count, notes"})
  void workThatMeetsATruncateHoldsNoTableWhileItWaits(String work, String first) throws Exception {
    add(
        "CREATE TABLE slips (name text); INSERT INTO slips VALUES ('name of ann')",
        """
        {"name": "public.slips", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}}""");
    fence("ann", 2);
    Connection restorer = connect("postgres");
    sql(restorer, "SET deadlock_timeout = '1ms'; BEGIN; TRUNCATE " + first);

    FutureTask<Object> task =
        new FutureTask<>(
            () ->
                switch (work) {
                  case "sweep" -> sweep("ann", 100);
                  case "count" -> count("ann");
                  default -> store.list("bo", "", 100);
                });
    new Thread(task).start();
    String waiting =
        "SELECT 1 FROM pg_stat_activity WHERE application_name LIKE 'cenotaph %'"
            + " AND wait_event IN ('relation', 'PgSleep') AND application_name !~ 'lease timer'";
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .until(() -> task.isDone() || !server.sql(waiting).isEmpty());

    assertThatCode(() -> sql(restorer, "TRUNCATE cenotaph.attached")).doesNotThrowAnyException();
    sql(restorer, "ROLLBACK");
    await().atMost(Duration.ofMinutes(1)).until(task::isDone);
  }
}
