package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cy gets a new id, and has a mail under an address that she has left. */
class ChangedIdsTest extends AttachedBank {
  private static final String UPDATE = "UPDATE people SET id = 'cyan' WHERE id = 'cy'";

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
  void aMigrationTakesEveryRowAlong(int generation) throws Exception {
    if (generation > 1) {
      fence("cyan", generation);
    }
    assertFails("CE006", app, "SELECT cenotaph.carry('cyan', " + generation + ");" + UPDATE);

    new Attachment(config).attachAfter(UPDATE);

    assertThat(erase("cy")).isZero();
    assertThat(export("cyan")).hasSize(2);
    fence("cyan", generation + 1);
    assertThat(sweep("cyan", 9)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"cy", "cyan"})
  void neitherIdMayBeErased(String erased) throws Exception {
    fence(erased, 2);

    assertThatThrownBy(() -> new Attachment(config).attachAfter(UPDATE))
        .hasMessageMatching("(?s).*(hidden rows|who is erased).*");
    assertThat(server.sql("SELECT id FROM people")).containsExactly("cy");
  }

  @Test
  void aRowThatSheHandsToSomeoneElseTakesNoOther() throws Exception {
    sql(app, "INSERT INTO lockers VALUES ('cy'); UPDATE lockers SET who = 'di'");

    assertThat(List.of(erase("di"), erase("cy"))).containsExactly(1L, 2L);
  }

  @Test
  void noAppCanTakeHerRowsOutFromUnderTheIdThatHoldsAndBackupsKnow() throws Exception {
    assertFails("0A000", app, "SELECT cenotaph.rename('cy', 'cyan');" + UPDATE);
    assertFails("CE006", app, UPDATE);

    assertThat(erase("cyan")).isZero();
    assertThat(erase("cy")).isEqualTo(2);
  }

  @Test
  void aReopenedSubjectsRowsTakeTheGenerationOfTheirNewId() throws Exception {
    erase("di");
    fence("di", 3);
    sql(
        app,
        "SELECT cenotaph.carry('di', 3); INSERT INTO people VALUES ('di', 'd@x'); INSERT INTO mails VALUES ('d@x')");

    new Attachment(config).attachAfter("UPDATE people SET id = 'dee' WHERE id = 'di'");

    assertThat(sql(app, "SELECT email FROM mails")).contains("d@x");
    assertThat(erase("dee")).isEqualTo(2);
  }

  @Test
  void aRowWhoseReferrerIsNobodysKeepsItsLastOwnerThroughAMigration() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY); CREATE TABLE leases (who text, home int REFERENCES homes);
        INSERT INTO homes VALUES (1), (2); INSERT INTO leases VALUES ('cy', 1), ('di', 2)""",
        """
        {"name": "public.leases", "subject": "who", "moves": true},
        {"name": "public.homes", "via": {"table": "public.leases", "on": {"id": "home"}}, "owned": {}}""");
    sql(app, "UPDATE leases SET who = NULL WHERE who = 'cy'");

    new Attachment(config).attachAfter("UPDATE leases SET who = 'ed' WHERE who = 'di'");

    assertThat(export("cy")).contains("{\"id\": 1}");
  }
}
