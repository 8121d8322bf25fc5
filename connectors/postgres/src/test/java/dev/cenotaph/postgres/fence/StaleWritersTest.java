package dev.cenotaph.postgres.fence;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stale writes that name no erased subject, or that cannot be recorded in the usual way. */
class StaleWritersTest extends AttachedBank {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM notes WHERE customer = 'ann'",
        "DELETE FROM letters",
        "UPDATE letters SET body = 'stale'",
        "INSERT INTO letters VALUES ('Ann', 'stale')"
      })
  void aTransactionThatStatesAnOldGenerationChangesNoNewRow(String write) throws Exception {
    add(
        "CREATE TABLE letters (name text, body text)",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}}""");
    erase("ann");
    fence("ann", 3);
    sql(
        app,
        "INSERT INTO accounts VALUES ('ann', 'Ann', 3); INSERT INTO notes VALUES ('ann', 'new', 3)");
    sql(app, "SELECT cenotaph.carry('ann', 3); INSERT INTO letters VALUES ('Ann', 'new')");

    assertFails("CE001", app, "SELECT cenotaph.carry('ann', 1);" + write);

    assertThat(refusals()).containsExactly("ann STALE_GENERATION 3 1");
    assertFails(
        "CE001", app, "SELECT cenotaph.carry('ann', 1); DELETE FROM notes WHERE customer = 'bo'");
    sql(app, "SELECT cenotaph.carry('ann', 3); DELETE FROM notes WHERE customer = 'bo'");
    sql(app, "SELECT cenotaph.carry('ann', 3);" + write);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "DO $$ BEGIN %s; EXCEPTION WHEN division_by_zero THEN END $$"})
  void anUpsertThatMeetsAHiddenRowIsAudited(String around) throws Exception {
    add(
        "CREATE TABLE checks (id int PRIMARY KEY, who text, result text); INSERT INTO checks VALUES (1, 'ann'), (2, 'bo')",
        "{\"name\": \"public.checks\", \"subject\": \"who\"}");
    sql(app, "SELECT * FROM checks FOR UPDATE");
    fence("ann", 2);
    String upsert =
        "INSERT INTO checks (id, result) VALUES (%s, 'seen') ON CONFLICT (id) DO UPDATE SET result = excluded.result";

    sql(app, "UPDATE checks SET result = 'on conflict'");
    sql(app, around.formatted(upsert.formatted(2)));
    assertFails("CE001", app, around.formatted(upsert.formatted(1)));

    assertThat(refusals()).containsExactly("ann ERASED 2 1");
    assertThat(sql(app, "SELECT result FROM checks")).containsExactly("seen");
  }

  @Test
  void noWriteIsTakenWhileTheJudgeIsDisabled() throws Exception {
    add(
        "CREATE TABLE letters (name text)",
        """
        {"name": "public.letters", "via": {"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"}}""");
    erase("ann");
    sql(
        app,
        "PREPARE write (text) AS INSERT INTO letters VALUES ($1); SET plan_cache_mode = force_generic_plan");
    sql(app, "EXECUTE write ('name of bo')");

    unwatched("ALTER TABLE letters DISABLE TRIGGER USER; ALTER TABLE notes DISABLE TRIGGER USER");

    assertFails("CE002", app, "EXECUTE write ('name of ann')");
    assertFails("CE002", app, "UPDATE notes SET customer = 'ann'");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    assertFails("CE001", app, "EXECUTE write ('name of ann')");
    sql(app, "EXECUTE write ('name of bo')");
  }

  @Test
  void aRefusalNeedsNoSecondConnection() throws Exception {
    fence("ann", 2);
    fence("bo", 2);
    fence("bo", 3);
    server.sql(
        """
        DO $$ BEGIN EXECUTE format('ALTER ROLE %I CONNECTION LIMIT 0', (SELECT role FROM cenotaph_link.login)); END $$""");

    assertFails("CE001", app, "INSERT INTO notes VALUES ('ann', 'x')");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('bo', 'x')");
    assertFails("CE001", app, "INSERT INTO notes VALUES ('bo', 'x')");

    assertThat(refusals())
        .containsExactly("ann ERASED 2 1", "bo STALE_GENERATION 3 1", "bo STALE_GENERATION 3 1");
    assertThat(ship())
        .extracting(batch -> batch.getRefusals(0).getSequence())
        .doesNotHaveDuplicates();
  }
}
