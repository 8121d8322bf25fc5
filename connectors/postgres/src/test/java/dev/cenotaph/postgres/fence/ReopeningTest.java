package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reopened subject's new rows, and the writes that would bring its old data back. */
class ReopeningTest extends AttachedBank {
  private static final String HISTORY =
      """
      CREATE TABLE people (id text PRIMARY KEY, email text);
      CREATE TABLE people_past (until timestamptz, LIKE people);
      CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO people_past SELECT now(), OLD.*; RETURN NULL; END';
      CREATE TRIGGER remember AFTER UPDATE OR DELETE ON people FOR EACH ROW EXECUTE FUNCTION remember();
      INSERT INTO people VALUES ('cy', 'first')""";

  private static final String LOANS = "{\"name\": \"public.loans\", \"subject\": \"customer\"}";

  private void reopenAnn() throws Exception {
    erase("ann");
    fence("ann", 3);
    sql(app, "INSERT INTO accounts VALUES ('ann', 'new', 3)");
  }

  @Test
  void aBulkUpdatesTextIsSearchedOnce() throws Exception {
    reopenAnn();
    sql(app, "INSERT INTO notes SELECT 'ann', n, 3 FROM generate_series(1, 5) n");
    Connection admin = connect("postgres");

    sql(admin, "BEGIN; SET LOCAL track_functions = 'all'");
    sql(admin, "UPDATE notes SET body = 'new', cenotaph_generation = 3 WHERE customer = 'ann'");

    assertThat(
            sql(
                admin,
                "SELECT pg_stat_get_xact_function_calls('cenotaph.may_merge_updates'::regproc)"))
        .containsExactly("1");
  }

  @Test
  void anUpdateMustStateTheNewGeneration() throws Exception {
    reopenAnn();

    for (Connection client : List.of(app, connect("postgres"))) {
      sql(
          client,
          "BEGIN; UPDATE accounts SET name = 'newer', cenotaph_generation = 3 WHERE customer = 'ann'");
      assertFails("CE001", client, "UPDATE accounts SET name = 'stale' WHERE customer = 'ann'");
      sql(client, "ROLLBACK");
      assertFails(
          "CE001",
          client,
          "MERGE INTO accounts USING (SELECT) s ON customer = 'ann' WHEN MATCHED THEN UPDATE SET name = 'stale'");
      assertFails(
          "CE001", client, "UPDATE accounts SET cenotaph_generation = 1 WHERE customer = 'ann'");
    }
    assertThat(refusals()).hasSize(6).containsOnly("ann STALE_GENERATION 3 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "PREPARE job AS %s; EXECUTE job",
        "PREPARE \"odd job\" AS %s; EXECUTE /* now */ \"odd job\"",
        "DO $$ BEGIN %s; END $$",
        "CREATE OR REPLACE FUNCTION pg_temp.\"odd job\"() RETURNS void LANGUAGE sql AS $$ %s $$; SELECT pg_temp.\"odd job\"()",
        "CREATE OR REPLACE FUNCTION pg_temp.job() RETURNS void LANGUAGE sql AS $$ %s $$; SELECT pg_temp.job()"
      })
  void aMergeWithSeveralUpdatesMustCarryIt(String around) throws Exception {
    reopenAnn();
    String merge =
        """
        MERGE INTO accounts USING (SELECT %s AS seen) job ON customer = 'ann'
        WHEN MATCHED AND seen > 1 THEN UPDATE SET name = 'it''s; new', "cenotaph_generation" = seen
        WHEN MATCHED THEN /* no, cenotaph_generation = */ UPDATE SET name = 'other' %s""";
    String stated = ", cenotaph_generation = 3";

    assertFails("CE001", app, around.formatted(merge.formatted(1, "")));

    assertThat(refusals()).containsExactly("ann STALE_GENERATION 3 1");
    assertFails("CE001", connect("app"), around.formatted(merge.formatted(1, stated)));
    sql(
        connect("app"),
        "SELECT cenotaph.carry('ann', 3);" + around.formatted(merge.formatted(1, stated)));
    sql(
        connect("app"),
        "SELECT cenotaph.carry('ann', 3);" + around.formatted(merge.formatted(3, "")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "greatest(cenotaph_generation, seen)::text",
        "'other'",
        "concat('stale ', cenotaph_generation = seen)"
      })
  void neitherReadingTheColumnNorAnEscapedQuoteStatesIt(String name) throws Exception {
    reopenAnn();

    assertFails(
        "CE001",
        app,
        """
        MERGE INTO accounts USING (SELECT 1 AS seen, E'o\\'neil' AS who) job ON customer = 'ann'
        WHEN MATCHED AND seen > 1 THEN UPDATE SET (name, cenotaph_generation) = ('new', seen)
        WHEN MATCHED THEN UPDATE SET name = %s"""
            .formatted(name));
  }

  @Test
  void oneRowOfAMergeDoesNotStateItForAnother() throws Exception {
    reopenAnn();
    sql(app, "INSERT INTO notes VALUES ('ann', 'old', 3)");

    assertFails(
        "CE001",
        app,
        """
        MERGE INTO notes USING (VALUES ('added', 3), ('old', 1)) job (was, seen) ON body = was
        WHEN NOT MATCHED THEN INSERT VALUES ('ann', was, seen)
        WHEN MATCHED AND seen > 1 THEN UPDATE SET cenotaph_generation = seen
        WHEN MATCHED THEN UPDATE SET body = 'stale'""");
  }

  @Test
  void aMergeWithOneUpdateStatesItAsAnUpdateDoes() throws Exception {
    reopenAnn();

    sql(
        app,
        """
        MERGE INTO accounts USING (SELECT 3 AS seen) job ON customer = 'ann'
        WHEN MATCHED AND seen = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET name = 'newer', cenotaph_generation = seen
        WHEN NOT MATCHED THEN INSERT VALUES ('ann', 'newer', seen)""");

    assertThat(sql(app, "SELECT name FROM accounts")).contains("newer");
  }

  @Test
  void aForeignKeysActionNeedNot() throws Exception {
    reopenAnn();
    server.sql(
        """
        CREATE SCHEMA reference; CREATE TABLE reference.plans (id text PRIMARY KEY);
        INSERT INTO reference.plans VALUES ('gold');
        ALTER TABLE accounts ADD plan text DEFAULT 'gold' REFERENCES reference.plans ON UPDATE CASCADE;
        UPDATE reference.plans SET id = 'silver'""");

    assertThat(sql(app, "SELECT plan FROM accounts")).containsExactly("silver", "silver");
  }

  @Test
  void aHistoryTriggerThatCopiesWholeRowsGoesOnWorking() throws Exception {
    add(
        HISTORY,
        """
        {"name": "public.people", "subject": "id"}, {"name": "public.people_past", "subject": "id"}""");
    sql(app, "UPDATE people SET email = 'second'");
    assertThat(sql(app, "SELECT email FROM people_past")).containsExactly("first");

    assertThat(erase("cy")).isEqualTo(2);
    assertFails("CE001", app, "INSERT INTO people VALUES ('cy', 'late')");
    fence("cy", 3);
    assertFails("CE001", app, "INSERT INTO people VALUES ('cy', 'late')");
    sql(
        app,
        """
        BEGIN; SELECT cenotaph.carry('cy', 3); INSERT INTO people VALUES ('cy', 'third') RETURNING *;
        UPDATE people SET email = 'fourth' WHERE id = 'cy'; COMMIT""");
    assertFails("CE001", app, "UPDATE people SET email = 'stale'");

    assertThat(store.engine().sweep(List.of(new Target("cy", 2)), 100)).containsExactly(0);
    assertThat(sql(app, "SELECT email FROM people UNION ALL SELECT email FROM people_past"))
        .containsExactly("fourth", "third");
    assertThat(patrol("cy")).hasSize(2).allMatch(row -> row.generation() == 3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bo", "ann"})
  void anInsertThatWaitsForADeleteOfItsKeyKeepsItsGeneration(String holder) throws Exception {
    add(
        "CREATE TABLE devices (id int PRIMARY KEY, who text); INSERT INTO devices VALUES (1, '%s')"
            .formatted(holder),
        """
        {"name": "public.devices", "subject": "who", "keep": {"for": "1 year", "why": "x"}}""");
    reopenAnn();
    Connection deleter = connect("postgres");
    sql(deleter, "BEGIN; DELETE FROM devices");

    FutureTask<List<String>> insert =
        new FutureTask<>(
            () ->
                sql(app, "SELECT cenotaph.carry('ann', 3); INSERT INTO devices VALUES (1, 'ann')"));
    new Thread(insert).start();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !server.sql("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
    sql(deleter, "COMMIT");
    insert.get();

    assertThat(sql(app, "SELECT who FROM devices")).containsExactly("ann");
  }

  @Test
  void aCarriedGenerationCoversATriggerThatIsAddedLater() throws Exception {
    reopenAnn();
    server.sql(
        """
        CREATE FUNCTION jot() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO notes VALUES (NEW.customer, NEW.memo); RETURN NULL; END';
        CREATE TRIGGER jot AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION jot()""");

    sql(app, "SELECT cenotaph.carry('ann', 3); INSERT INTO payments VALUES ('ann', 1, 'new', 3)");

    assertThat(sql(app, "SELECT body FROM notes WHERE customer = 'ann'")).containsExactly("new");
  }

  @Test
  void attachingATableKeepsAReopenedSubjectsRowsAndSweepsAnErasedOnes() throws Exception {
    reopenAnn();
    erase("bo");

    add(
        """
        CREATE TABLE loans (customer text, changed int); INSERT INTO loans VALUES ('ann'), ('bo');
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.changed = 1; RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON loans FOR EACH ROW EXECUTE FUNCTION touch()""",
        LOANS);

    assertThat(store.verifier().survey().getRepairedAtMs()).isPositive();
    server.sql("SELECT cenotaph.rows_are_new('loans', 'ann')");
    assertThat(store.engine().sweep(List.of(new Target("ann", 2), all("bo")), 9))
        .containsExactly(0, 1);
    assertThat(sql(app, "SELECT concat(customer, changed, cenotaph_generation) FROM loans"))
        .containsExactly("ann3");
    assertThat(sql(app, "UPDATE loans SET cenotaph_generation = 3 RETURNING changed"))
        .containsExactly("1");
  }

  @Test
  void detachingAndAttachingAgainKeepsThemToo() throws Exception {
    reopenAnn();
    new Attachment(config).detach();
    new Attachment(config).attach();
    claim();
    List<Target> old = List.of(new Target("ann", 2));

    fence("ann", 2);
    assertThatIOException()
        .isThrownBy(() -> store.engine().sweep(old, 9))
        .withMessageContaining("reopening");
    fence("ann", 3);
    assertThatIOException()
        .isThrownBy(() -> store.engine().sweep(old, 9))
        .withMessageContaining("cenotaph.undated");
    server.sql("SELECT cenotaph.rows_are_new(relation, subject) FROM cenotaph.undated");

    assertThat(store.engine().sweep(old, 9)).containsExactly(0);
    store.engine().grant(() -> Duration.ofMinutes(1));
    assertThat(sql(app, "SELECT name FROM accounts WHERE customer = 'ann'")).containsExactly("new");
  }

  @Test
  void aTableThatIsRestoredAloneIsAFaultAndThenLosesOnlyItsOldRows() throws Exception {
    server.dump();
    reopenAnn();

    server.restoreTable("notes");

    assertThat(store.verifier().survey().getFaultsList())
        .anyMatch(fault -> fault.getName().equals("public.notes") && fault.getMayHoldErasedRows());
    new Attachment(config).attach();
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    assertThat(store.verifier().survey().getRepairedAtMs()).isPositive();
    assertThat(sql(app, "SELECT customer FROM notes")).containsExactly("bo");
    assertThat(store.engine().sweep(List.of(new Target("ann", 2)), 9)).containsExactly(1);
  }
}
