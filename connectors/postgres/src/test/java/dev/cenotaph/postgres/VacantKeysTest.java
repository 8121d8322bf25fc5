package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that pat has left is nobody's if it has no rows, whatever happens under other keys. */
class VacantKeysTest extends AttachedBank {
  private static final String PAT_LEAVES = "UPDATE people SET email = NULL WHERE id = 'pat';";
  private static final String WRITE = "INSERT INTO letters VALUES ('a@x', 'new');";
  private static final String WRITE_EARLIER = "INSERT INTO letters VALUES ('a@x', 'earlier');";
  private static final String WRITE_MANY =
      "INSERT INTO letters SELECT n, 'other' FROM generate_series(1, 99) n;";
  private static final String SNAPSHOT = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1;";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE people (id text, email text); CREATE TABLE letters (email text, body text);
        CREATE TABLE cards (address text);
        INSERT INTO people VALUES ('pat', 'a@x'), ('kim', 'k@x'); INSERT INTO letters VALUES ('k@x', 'other')""",
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}}},
        {"name": "public.cards", "via": {"table": "public.people", "on": {"address": "email"}}}""");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM letters", WRITE_MANY, WRITE, WRITE_MANY + WRITE})
  void aNewRowIsNobodysBesideAnotherWriter(String writes) throws Exception {
    sql(app, PAT_LEAVES);
    Connection other = connect("app");
    sql(other, "BEGIN;" + writes);
    sql(app, "SET lock_timeout = '20s';" + WRITE);
    sql(other, "ROLLBACK");

    assertNobodys();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM letters;", WRITE_MANY + "DELETE FROM letters;", "TRUNCATE letters;"})
  void andAfterItsTransactionHasRemovedOtherKeysRows(String removal) throws Exception {
    sql(app, PAT_LEAVES);
    sql(app, "BEGIN;" + removal + WRITE + "COMMIT");

    assertNobodys();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "SERIALIZABLE"})
  void andAtAnyIsolationLevel(String level) throws Exception {
    sql(app, PAT_LEAVES);
    sql(app, "BEGIN ISOLATION LEVEL " + level + ";" + WRITE + "COMMIT");

    assertNobodys();
  }

  @Test
  void andWhenSeveralComeAtOnce() throws Exception {
    sql(app, "INSERT INTO people SELECT 'pat', n FROM generate_series(0, 19) n;" + PAT_LEAVES);
    int writers = 6;
    CyclicBarrier together = new CyclicBarrier(writers);
    List<FutureTask<?>> tasks = new ArrayList<>();
    for (int i = 0; i < writers; i++) {
      Connection writer = connect("app");
      FutureTask<?> task =
          new FutureTask<>(
              () -> {
                for (int key = 0; key < 20; key++) {
                  together.await(1, MINUTES);
                  sql(writer, "INSERT INTO cards VALUES ('%d')".formatted(key));
                }
                return true;
              });
      tasks.add(task);
    }
    // However slow the machine is, no writer gives up on another.
    server.sql(
        "CREATE OR REPLACE FUNCTION cenotaph_private.patience() RETURNS interval RETURN interval '1 minute'");
    tasks.forEach(task -> new Thread(task).start());
    for (FutureTask<?> task : tasks) {
      task.get();
    }

    erase("pat");
    assertThat(server.sql("TABLE cards")).hasSize(20 * writers);
  }

  @Test
  void untilPatTakesTheKeyAgain() throws Exception {
    sql(app, PAT_LEAVES + WRITE);
    sql(app, "UPDATE people SET email = 'a@x' WHERE id = 'pat';" + PAT_LEAVES);

    assertThat(leftByErasingPat()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "LOCK letters;"})
  void itIsPatsIfTheKeyHasARowThatItsSnapshotCannotSee(String lock) throws Exception {
    Connection other = connect("app");
    sql(other, "BEGIN;" + WRITE_EARLIER);
    sql(app, PAT_LEAVES);
    sql(app, SNAPSHOT);
    sql(other, "COMMIT");
    sql(app, lock + WRITE + "COMMIT");

    assertThat(leftByErasingPat()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {WRITE_MANY + WRITE_EARLIER, "INSERT INTO cards VALUES ('a@x')"})
  void orOneThatWasBeingWrittenAsPatLeft(String writes) throws Exception {
    Connection other = connect("app");
    sql(other, "BEGIN;" + writes);
    sql(app, PAT_LEAVES);
    sql(app, WRITE);
    sql(other, "COMMIT");

    assertThat(leftByErasingPat()).isEmpty();
    assertThat(server.sql("TABLE cards")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        PAT_LEAVES + WRITE_MANY + "DELETE FROM letters;" + WRITE,
        "DELETE FROM letters;" + PAT_LEAVES + WRITE,
        "TRUNCATE letters;" + PAT_LEAVES + WRITE,
        PAT_LEAVES + "UPDATE letters SET email = 'aside'; UPDATE letters SET email = 'a@x';"
      })
  void orOneThatItsOwnTransactionHasTakenAway(String statements) throws Exception {
    sql(app, WRITE_EARLIER);
    sql(app, "BEGIN;" + statements + "COMMIT");

    assertThat(leftByErasingPat()).isEmpty();
  }

  @Test
  void aRowThatIsRolledBackKeepsNoKeyForPat() throws Exception {
    Connection other = connect("app");
    sql(other, "BEGIN;" + WRITE_EARLIER);
    sql(app, PAT_LEAVES);
    sql(app, WRITE);
    sql(other, "ROLLBACK");
    List<String> left = leftByErasingPat();

    expectedToFail("pg3-2", () -> assertThat(left).containsExactly("new"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; TRUNCATE letters;" + PAT_LEAVES,
        "BEGIN;" + PAT_LEAVES + "COMMIT;" + SNAPSHOT + "LOCK letters;"
      })
  void norDoesAWriterThatHasTheWholeTable(String before) throws Exception {
    sql(app, before + WRITE + "COMMIT");
    List<String> left = leftByErasingPat();

    expectedToFail("pg3-2", () -> assertThat(left).containsExactly("new"));
  }

  private void assertNobodys() throws Exception {
    assertThat(store.list("pat", "", 9).getRowsCount()).isEqualTo(1);
    assertThat(leftByErasingPat()).containsExactly("new");
    assertThat(sql(app, "SELECT body FROM letters WHERE email = 'a@x'")).containsExactly("new");
  }

  private List<String> leftByErasingPat() throws Exception {
    erase("pat");
    return server.sql("SELECT body FROM letters WHERE email = 'a@x'");
  }
}
