package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Late writes under keys that no longer lead to any row of an erased subject. */
class DeletedAccountsTest extends AttachedBank {
  private static final String MAIL = "INSERT INTO mails VALUES ('cy@x')";
  private static final String EVENT = "INSERT INTO events VALUES ('cy')";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE people (id text PRIMARY KEY, email text); CREATE TABLE phones (who text, number text UNIQUE);
        CREATE TABLE events (who text); CREATE TABLE mails (email text); CREATE TABLE calls (number text);
        INSERT INTO people VALUES ('cy', 'cy@x'); INSERT INTO phones VALUES ('cy', '555')""",
        """
        {"name": "public.people", "subject": "id"}, {"name": "public.phones", "subject": "who"},
        {"name": "public.events", "via": {"table": "public.people", "on": {"who": "id"}}},
        {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}}},
        {"name": "public.calls", "via": {"table": "public.phones", "on": {"number": "number"}}}""");
  }

  @ParameterizedTest
  @ValueSource(strings = {MAIL, EVENT})
  void theyAreRefusedThoughTheAppDeletedTheAccountFirst(String write) throws Exception {
    sql(app, "DELETE FROM people");
    fence("cy", 2);
    assertFails("CE001", app, write);

    sweep("cy", 9);

    assertThat(left("cy")).isZero();
    assertFails("CE001", app, write);
    assertThat(refusals()).containsExactly("cy ERASED 2 1", "cy ERASED 2 1");
    assertThat(server.sql("SELECT key FROM cenotaph.former WHERE subject = 'cy'")).isEmpty();
    sql(app, "INSERT INTO people VALUES ('di', 'cy@x');" + MAIL);
  }

  @Test
  void evenLongBefore() throws Exception {
    deleteTheAccountLongAgo();
    erase("cy");

    assertFails("CE001", app, EVENT);
    assertFails("CE001", app, "SELECT cenotaph.carry('cy', 1);" + MAIL);
    Throwable refusal = catchThrowable(() -> sql(app, MAIL));

    expectedToFail("pg9-2", () -> assertThat(refusal).isNotNull());
  }

  @Test
  void oneUnderHerIdThatComesBeforeTheErasureIsSwept() throws Exception {
    sql(app, "DELETE FROM people");
    sql(app, EVENT);

    erase("cy");

    assertThat(server.sql("TABLE events")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyThatSheGaveUpWhileSheHadAnAccountIsFree(boolean swept) throws Exception {
    sql(app, "DELETE FROM phones");
    fence("cy", 2);
    if (swept) {
      sweep("cy", 9);
    }

    sql(app, "SELECT cenotaph.carry('bo', 1); INSERT INTO calls VALUES ('555')");

    sweep("cy", 9);
    assertThat(sql(app, "SELECT number FROM calls")).containsExactly("555");
  }

  @Test
  void anErasedKeyIsRefusedAgainOnceItsNextHolderHasLeftIt() throws Exception {
    erase("cy");
    fence("cy", 3);
    sql(app, "INSERT INTO people VALUES ('cy', 'cy@x', 3);" + MAIL);
    sql(
        app,
        "UPDATE people SET email = 'new@x', cenotaph_generation = 3; UPDATE mails SET email = 'new@x'");

    assertFails("CE001", app, MAIL);
    assertThat(refusals()).containsExactly("cy STALE_GENERATION 3 1");
  }

  private void deleteTheAccountLongAgo() throws Exception {
    sql(app, "DELETE FROM people");
    server.sql(
        "UPDATE cenotaph.former SET check_at = now(), checked = true WHERE kind <> 'padding'");
    store.verifier().survey();
  }
}
