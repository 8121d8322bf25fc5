package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A join is attached after cy was erased and reopened, so no sweep has recorded its keys. */
class LateJoinsTest extends AttachedBank {
  private static final String LETTERS =
      """
      {"name": "public.letters", "via": {"table": "public.people", "on": {"sent_to": "%s"}}}""";

  @BeforeEach
  void reopenCy() throws Exception {
    add(
        "CREATE TABLE people (id text PRIMARY KEY, email text); INSERT INTO people VALUES ('cy', 'cy@')",
        "{\"name\": \"public.people\", \"subject\": \"id\"}");
    erase("cy");
    fence("cy", 3);
    sql(app, "INSERT INTO people VALUES ('cy', 'cy@', 3)");
  }

  @Test
  void aWriteThatJoinsByHerIdMustStateHerGeneration() throws Exception {
    add("CREATE TABLE letters (sent_to text)", LETTERS.formatted("id"));

    assertFails("CE001", app, "INSERT INTO letters VALUES ('cy')");
    sql(app, "BEGIN; SELECT cenotaph.carry('cy', 3); INSERT INTO letters VALUES ('cy'); COMMIT");
    assertThat(server.sql("SELECT sent_to FROM letters")).containsExactly("cy");
  }

  @Test
  void oneThatJoinsByTheIdOfASubjectWhoIsStillErasedIsRefused() throws Exception {
    sql(app, "INSERT INTO people VALUES ('di')");
    erase("di");
    add("CREATE TABLE letters (sent_to text)", LETTERS.formatted("id"));

    Throwable refusal = catchThrowable(() -> sql(app, "INSERT INTO letters VALUES ('di')"));

    assertThat(refusal).isNotNull();
    assertThat(refusals()).containsExactly("di ERASED 2 1");
  }

  @Test
  void soIsOneThatReachesAnIdThroughTwoJoins() throws Exception {
    erase("di");
    add(
        "CREATE TABLE letters (sent_to text); CREATE TABLE stamps (paid_by text)",
        LETTERS.formatted("id")
            + """
            , {"name": "public.stamps", "via": {"table": "public.letters", "on": {"paid_by": "sent_to"}}}""");
    sql(app, "SELECT cenotaph.carry('cy', 3); INSERT INTO letters VALUES ('cy')");

    assertFails("CE001", app, "INSERT INTO stamps VALUES ('cy')");
    assertFails("CE001", app, "INSERT INTO stamps VALUES ('di')");
    sql(app, "SELECT cenotaph.carry('cy', 3); INSERT INTO stamps VALUES ('cy'), ('a guest')");
  }

  @Test
  void soMustOneThatJoinsByAnotherKeyThatSheHadBefore() throws Exception {
    add("CREATE TABLE letters (sent_to text)", LETTERS.formatted("email"));

    Throwable refusal = catchThrowable(() -> sql(app, "INSERT INTO letters VALUES ('cy@')"));

    expectedToFail("pg8-6", () -> assertThat(refusal).isNotNull());
  }
}
