package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Doctor;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** What holds between damage to the fence and the agent's repair, with no event trigger. */
class SecondGuardsTest extends AttachedBank {
  @Test
  void anyOnePolicyCanGo() throws Exception {
    fence("ann", 2);
    for (String damage :
        List.of(
            "DROP POLICY cenotaph_fence ON notes",
            "DROP POLICY cenotaph_twin ON notes",
            "ALTER POLICY cenotaph_fence ON notes USING (true)")) {
      unwatched(damage);

      assertThat(sql(app, "SELECT body FROM notes")).as(damage).containsExactly("note on bo");
      assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'stale')");
      assertThat(new Doctor(config).examine()).as(damage).anyMatch(Doctor.Finding::broken);
      assertThat(store.verifier().survey().getFaultsList()).as(damage).isEmpty();
    }
  }

  @Test
  void aReadPaysForOneOfTheTwoPolicies() throws Exception {
    List<String> withBoth = sql(app, "EXPLAIN TABLE notes");
    unwatched("DROP POLICY cenotaph_twin ON notes");

    assertThat(sql(app, "EXPLAIN TABLE notes")).isEqualTo(withBoth);
  }

  @Test
  void aWriteThroughASuperusersViewIsJudged() throws Exception {
    unwatched("CREATE VIEW jotter AS TABLE notes; GRANT ALL ON jotter TO app");
    fence("ann", 2);

    assertFails("CE001", app, "INSERT INTO jotter VALUES ('ann', 'stale')");
    assertFails("CE001", app, "UPDATE jotter SET body = 'stale' WHERE customer = 'ann'");

    assertThat(refusals()).containsExactly("ann ERASED 2 1", "ann ERASED 2 1");
    sql(app, "INSERT INTO jotter VALUES ('bo', 'fine')");
  }

  @Test
  void aSnapshotThatStillSeesTheJudgeWritesNothingWhileItIsOff() throws Exception {
    fence("ann", 2);
    Connection older = connect("app");
    sql(older, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    unwatched("ALTER TABLE notes DISABLE TRIGGER USER");

    assertFails("40001", older, "UPDATE notes SET customer = 'ann'");
  }

  @Test
  void norDoesAStatementThatWaitedForItToBeTurnedOff() throws Exception {
    fence("ann", 2);
    Connection migration = connect("postgres");
    sql(
        migration,
        "BEGIN; SET LOCAL cenotaph.changing = on; ALTER TABLE notes DISABLE TRIGGER USER");
    Future<?> write = waiting(app, "UPDATE notes SET customer = 'ann'");
    sql(migration, "COMMIT");

    assertThatThrownBy(write::get).hasMessageContaining("is not fenced");
    assertThat(refusals()).containsExactly("ann UNVERIFIED 2 1");
  }
}
