package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cy gets a new id, and has a mail under an address that she has left. */
class ChangedIdsTest extends AttachedBank {
  private static final String UPDATE = "UPDATE people SET id = 'cyan' WHERE id = 'cy'";
  private static final String RENAME = "SELECT cenotaph.rename('cy', 'cyan');";

  @BeforeEach
  void leaveAnAddress() throws Exception {
    add(
        """
        CREATE TABLE people (id text, email text UNIQUE); CREATE TABLE mails (email text);
        CREATE TABLE lockers (who text);
        INSERT INTO people VALUES ('cy', 'old@x'); INSERT INTO mails VALUES ('old@x')""",
        """
        {"name": "public.people", "subject": "id"}, {"name": "public.lockers", "subject": "who", "moves": true},
        {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}}}""");
    sql(app, "UPDATE people SET email = 'new@x'");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRenameTakesEveryRowAlong(int generation) throws Exception {
    if (generation > 1) {
      fence("cyan", generation);
    }
    assertFails("CE006", app, "SELECT cenotaph.carry('cyan', " + generation + ");" + UPDATE);

    sql(app, "SELECT cenotaph.carry('cyan', " + generation + ");" + RENAME + UPDATE);

    assertThat(erase("cy")).isZero();
    assertThat(export("cyan")).hasSize(2);
    fence("cyan", generation + 1);
    assertThat(sweep("cyan", 9)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cy", "cyan"})
  void neitherIdMayBeErased(String erased) throws Exception {
    fence(erased, 2);

    assertFails("CE001", app, RENAME + UPDATE);
  }

  @Test
  void aRowThatSheHandsToSomeoneElseTakesNoOther() throws Exception {
    sql(app, "INSERT INTO lockers VALUES ('cy'); UPDATE lockers SET who = 'di'");

    assertThat(List.of(erase("di"), erase("cy"))).containsExactly(1L, 2L);
  }

  @Test
  void aRowThatIsWrittenDuringTheRenameGoesAlongOrIsRefused() throws Exception {
    Connection writer = connect("app");
    sql(writer, "BEGIN; SELECT cenotaph.carry('cy', 1); INSERT INTO mails VALUES ('new@x')");

    Future<?> rename = waiting(app, RENAME + UPDATE);
    sql(writer, "COMMIT");
    rename.get();

    assertThat(List.of(erase("cy"), erase("cyan"))).containsExactly(0L, 3L);
  }

  @Test
  void aRoleThatCannotUpdateTheTablesCannotRename() throws Exception {
    server.sql("REVOKE ALL ON ALL TABLES IN SCHEMA public FROM app");

    assertFails("42501", app, RENAME);

    assertThat(export("cy")).hasSize(2);
  }

  @Test
  void aRenameThatLeavesTheOldIdInASubjectColumnDoesNotCommit() throws Exception {
    sql(app, "INSERT INTO lockers VALUES ('cy')");

    assertFails("CE006", app, RENAME);
    assertFails("CE006", app, RENAME + UPDATE);
    assertFails("CE006", app, RENAME + UPDATE + "; SELECT cenotaph.rename('di', 'cy')");
    assertThat(export("cy")).hasSize(3);

    sql(
        app,
        "BEGIN; SET CONSTRAINTS ALL IMMEDIATE;"
            + RENAME
            + UPDATE
            + "; UPDATE lockers SET who = 'cyan'; COMMIT");
    assertThat(export("cyan")).hasSize(3);
  }
}
