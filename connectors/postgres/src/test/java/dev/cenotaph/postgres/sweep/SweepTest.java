package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sweeps beside a team's own triggers, foreign keys and transactions. */
class SweepTest extends AttachedBank {
  private static final String ON_DELETE =
      """
      CREATE FUNCTION on_delete() RETURNS trigger LANGUAGE plpgsql %s AS $$
      BEGIN %s; RETURN NULL; END $$;
      CREATE TRIGGER theirs AFTER DELETE ON payments FOR EACH ROW EXECUTE FUNCTION on_delete()""";

  @Test
  void theTeamsTriggerFindsItsTablesByTheUsualSearchPath() throws Exception {
    server.sql("CREATE TABLE tally (n bigint); INSERT INTO tally VALUES (0)");
    server.sql("INSERT INTO cenotaph.accepted VALUES ('public.tally')");
    server.sql(ON_DELETE.formatted("", "UPDATE tally SET n = n + 1"));
    fence("ann", 2);

    assertThat(sweep("ann", 100)).isEqualTo(62);
    assertThat(server.sql("TABLE tally")).containsExactly("60");
  }

  @Test
  void aTriggerThatWritesForTheErasedSubjectNeitherStopsTheSweepNorLeavesRows() throws Exception {
    server.sql(
        ON_DELETE.formatted(
            "",
            """
            UPDATE public.accounts SET name = 'changed' WHERE customer = OLD.customer;
            INSERT INTO public.notes VALUES (OLD.customer, OLD.memo), ('bo', 'one fewer')"""));
    accept("public.notes.body");
    fence("ann", 2);

    assertThat(sweep("ann", 100)).isEqualTo(62);
    assertThat(List.of(count("ann"), count("bo"))).containsExactly(0L, 65L);
    assertThat(refusals()).isEmpty();
  }

  @Test
  void aTriggerThatRunsAsABoundRoleWorksWhileTheDatabaseIsClosed() throws Exception {
    server.sql(
        ON_DELETE.formatted(
            "SECURITY DEFINER",
            "INSERT INTO public.notes SELECT customer, 'seen' FROM public.accounts WHERE OLD.id = 1"));
    server.sql("ALTER FUNCTION on_delete OWNER TO app");
    accept("public.notes.body");
    fence("ann", 2);
    store.engine().revoke();

    assertThat(sweep("ann", 100)).isEqualTo(62);
    assertThat(server.sql("SELECT customer FROM notes WHERE body = 'seen'")).containsExactly("bo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "SET DEFAULT", "NO ACTION"})
  void aForeignKeysActionNeverReachesAnotherSubjectsRow(String action) throws Exception {
    server.sql("ALTER TABLE notes ADD about text REFERENCES accounts ON DELETE " + action);
    server.sql("UPDATE notes SET about = 'ann'");
    assertThat(preview("ann")).contains("public.notes deleted 1 blocking 1");
    fence("ann", 2);

    assertThat(sweep("ann", 100)).isEqualTo(61);
    assertThatIOException()
        .isThrownBy(() -> sweep("ann", 100))
        .withMessageContaining("notes_about_fkey");
    assertThat(server.sql("SELECT customer || about FROM notes")).containsExactly("boann");
    assertThat(left("ann")).isEqualTo(1);

    sql(app, "UPDATE notes SET about = NULL");
    assertThat(erase("ann")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM public.notes", "UPDATE public.notes SET body = 'x'"})
  void norDoesATrigger(String statement) throws Exception {
    server.sql(ON_DELETE.formatted("", statement));
    fence("ann", 2);

    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("notes");
    assertThat(sql(app, "SELECT body FROM notes")).containsExactly("note on bo");
  }

  @Test
  void aSweepThatWouldFeedAnImpersonalTableIsRolledBack() throws Exception {
    server.sql("CREATE SCHEMA reference; CREATE TABLE reference.changes (was jsonb)");
    server.sql(ON_DELETE.formatted("", "INSERT INTO reference.changes VALUES (to_jsonb(OLD))"));
    fence("ann", 2);

    assertThatIOException()
        .isThrownBy(() -> sweep("ann", 100))
        .withMessageContaining("reference.changes");
    assertThat(server.sql("TABLE reference.changes")).isEmpty();
  }

  @Test
  void aTableInWhichTheSubjectHasNoRowCannotBlockIt() throws Exception {
    server.sql(
        """
        INSERT INTO accounts VALUES ('cy');
        CREATE FUNCTION never() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''append only''; END';
        CREATE TRIGGER never BEFORE DELETE ON notes EXECUTE FUNCTION never()""");

    assertThat(erase("cy")).isEqualTo(1);
  }

  @Test
  void aRowThatSomeoneHasLockedDelaysNoOtherSubject() throws Exception {
    sql(app, "BEGIN; SELECT FROM notes WHERE customer = 'ann' FOR UPDATE");
    fence("ann", 2);
    fence("bo", 2);

    assertThat(store.engine().sweep(List.of(all("ann"), all("bo")), 100)).containsExactly(61, 5);
    assertThat(left("ann")).isEqualTo(1);
  }

  @Test
  void aLoopThatAnotherSubjectsRowRefersToStaysWhole() throws Exception {
    server.sql(
        """
        ALTER TABLE accounts ADD latest bigint,
          ADD FOREIGN KEY (customer, latest) REFERENCES payments ON DELETE CASCADE;
        ALTER TABLE notes ADD about text REFERENCES accounts ON DELETE CASCADE;
        UPDATE accounts SET latest = 1; UPDATE notes SET about = 'ann'""");
    fence("ann", 2);

    assertThat(sweep("ann", 100)).isEqualTo(60);
    assertThat(List.of(count("ann"), count("bo"))).containsExactly(2L, 5L);
  }

  @Test
  void anAppCannotPassForTheSweeper() throws Exception {
    sql(app, "SET cenotaph.sweeping = on");
    fence("ann", 2);
    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");

    store.engine().revoke();
    assertFails("CE002", app, "TABLE notes");
  }

  @Test
  void aTableThatRefersToItselfIsSweptInBatches() throws Exception {
    server.sql(
        """
        ALTER TABLE payments ADD reverses bigint, ADD FOREIGN KEY (customer, reverses) REFERENCES payments;
        UPDATE payments SET reverses = id - 50 WHERE id > 50""");
    fence("ann", 2);

    assertThat(List.of(sweep("ann", 20), sweep("ann", 20), sweep("ann", 20), sweep("ann", 20)))
        .containsExactly(20L, 20L, 20L, 2L);
    assertThat(List.of(count("ann"), count("bo"))).containsExactly(0L, 5L);
  }

  @Test
  void tablesThatReferToEachOtherAreSweptInBatchesUntilOnlyTheLoopIsLeft() throws Exception {
    server.sql(
        """
        ALTER TABLE accounts ADD latest bigint, ADD FOREIGN KEY (customer, latest) REFERENCES payments;
        UPDATE accounts SET latest = 1""");
    fence("ann", 2);

    assertThat(List.of(sweep("ann", 25), sweep("ann", 25), sweep("ann", 25)))
        .containsExactly(25L, 25L, 12L);
    assertThat(List.of(count("ann"), count("bo"))).containsExactly(0L, 5L);
  }

  @Test
  void sweepWaitsForAWriteToAPartitionThatIsNotYetCommitted() throws Exception {
    Connection owner = connect("postgres");
    sql(
        owner,
        """
        BEGIN; CREATE TABLE notes_more () INHERITS (notes);
        INSERT INTO notes_more VALUES ('ann', 'late')""");
    fence("ann", 2);

    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("Waiting");
    sql(owner, "COMMIT");
    assertThat(sweep("ann", 100)).isEqualTo(63);
  }

  @Test
  void sweepGoesOnWaitingForAWriterThatPrepares() throws Exception {
    sql(app, "BEGIN; INSERT INTO notes VALUES ('ann', 'late')");
    fence("ann", 2);
    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("Waiting");

    sql(app, "PREPARE TRANSACTION 'p'");

    assertThatIOException().isThrownBy(() -> sweep("ann", 100)).withMessageContaining("Waiting");
    server.sql("COMMIT PREPARED 'p'");
    assertThat(sweep("ann", 100)).isEqualTo(63);
  }

  @Test
  void aLoopOfErasedSubjectsRowsGoesThoughTheirSweepsTakeTurns() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text, card int NOT NULL);
        CREATE TABLE cards (id int PRIMARY KEY, who text, pot int CHECK (pot IS NOT NULL));
        INSERT INTO pots VALUES (1, 'cy', 1), (2, 'ed', 2), (3, 'fay', 3);
        INSERT INTO cards VALUES (1, 'di', 3), (2, 'ed', 2), (3, 'gus', 1);
        ALTER TABLE pots ADD FOREIGN KEY (card) REFERENCES cards; ALTER TABLE cards ADD FOREIGN KEY (pot) REFERENCES pots""",
        """
        {"name": "public.pots", "subject": "who"}, {"name": "public.cards", "subject": "who"}""");
    List<String> erased = List.of("cy", "di", "fay", "gus");
    for (String subject : erased) {
      fence(subject, 2);
    }

    for (String subject : erased) {
      assertThat(List.of(sweep(subject, 9), left(subject))).as(subject).containsExactly(1L, 0L);
    }

    assertThat(server.sql("SELECT card FROM pots UNION ALL SELECT pot FROM cards"))
        .containsExactly("2", "2");
  }
}
