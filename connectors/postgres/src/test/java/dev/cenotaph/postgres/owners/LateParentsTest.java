package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row may come before its parent, but it does not commit without an owner. */
class LateParentsTest extends AttachedBank {
  private static final String POT = "INSERT INTO pots VALUES (3, 'lee');";
  private static final String ENTRY = "INSERT INTO entries VALUES (30, 3);";
  private static final String SLIP = "INSERT INTO slips VALUES (300, 30);";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text, cents int);
        CREATE TABLE entries (id int PRIMARY KEY, pot int); CREATE TABLE slips (id int PRIMARY KEY, entry int);
        INSERT INTO pots VALUES (1, 'pat'), (2, 'kim'); INSERT INTO entries VALUES (10, 1), (20, 2);
        INSERT INTO slips VALUES (100, 10), (200, 20)""",
        """
        {"name": "public.pots", "subject": "who", "moves": true},
        {"name": "public.entries", "via": {"table": "public.pots", "on": {"pot": "id"}}},
        {"name": "public.slips", "via": {"table": "public.entries", "on": {"entry": "id"}}}""");
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
  void oneTransactionWritesThemInAnyOrder(String level) throws Exception {
    sql(app, "BEGIN ISOLATION LEVEL " + level + ";" + SLIP + ENTRY);
    sql(app, "INSERT INTO slips VALUES (301, 30);" + POT + "COMMIT");

    assertThat(erase("lee")).isEqualTo(4);
  }

  @Test
  void soDoesOneStatement() throws Exception {
    sql(
        app,
        "WITH first AS (INSERT INTO slips VALUES (110, 11)) INSERT INTO entries VALUES (11, 1)");

    assertThat(erase("pat")).isEqualTo(5);
  }

  @Test
  void aParentThatIsNotCommittedGivesNoOwner() throws Exception {
    sql(connect("app"), "BEGIN;" + POT);

    assertFails("CE005", app, ENTRY);
    assertFails("CE005", app, "BEGIN; SET CONSTRAINTS ALL IMMEDIATE;" + ENTRY);
  }

  /** Each step is the parent's or the child's write or commit, or the fence. */
  @ParameterizedTest
  @ValueSource(strings = {"pcFPC", "pcFCP", "cpFPC", "pFcCP", "pFcPC", "pcPFC", "pPcFC", "pcPCF"})
  void noOrderLeavesARowBehind(String order) throws Exception {
    Connection child = connect("app");
    Throwable refusal = null;
    for (int at = 0; at < order.length(); at++) {
      switch (order.charAt(at)) {
        case 'p' -> sql(app, "BEGIN;" + POT);
        case 'c' -> sql(child, "BEGIN;" + ENTRY);
        case 'P' -> sql(app, "COMMIT");
        case 'C' -> refusal = catchThrowable(() -> sql(child, "COMMIT"));
        default -> fence("lee", 2);
      }
    }

    assertThat(refusal == null).as("accepted").isEqualTo(order.matches("pPcFC|pcPCF"));
    assertThat(erase("lee")).isEqualTo(refusal == null ? 2 : 1);
    assertThat(server.sql("SELECT id FROM entries")).doesNotContain("30");
  }

  @Test
  void theSweepWaitsForAChildWhoseOwnerItLearnsFromItsParent() throws Exception {
    sql(app, "BEGIN; INSERT INTO slips VALUES (101, 10)");
    fence("pat", 2);
    assertThatIOException().isThrownBy(() -> sweep("pat", 9)).withMessageContaining("Waiting");
    sql(connect("app"), "BEGIN; INSERT INTO slips VALUES (201, 20)");

    sql(app, "COMMIT");

    assertThat(erase("pat")).isEqualTo(4);
  }

  @Test
  void aPreparedTransactionHasItsOwnersBeforeItIsPrepared() throws Exception {
    assertFails("CE005", app, "BEGIN;" + ENTRY + "PREPARE TRANSACTION 'orphan'");
    sql(app, "ROLLBACK");

    sql(app, "BEGIN;" + ENTRY + POT + "PREPARE TRANSACTION 'whole'");
    sql(app, "COMMIT PREPARED 'whole'");

    assertThat(erase("lee")).isEqualTo(2);
  }

  @Test
  void noWriterCanStoreAStampThatIsPendingOrMalformed() throws Exception {
    for (String stamp :
        List.of("{?}", "{NULL}", "{lee}", "{01:lee}", "{2:lee}", "{{1:lee}}", "{1:lee,?}")) {
      var refusal =
          catchThrowable(() -> sql(app, "INSERT INTO entries VALUES (30, 3, '" + stamp + "')"));
      if (refusal == null) {
        assertThat(server.sql("DELETE FROM entries WHERE id = 30 RETURNING cenotaph_owner"))
            .as(stamp)
            .containsExactly("{1:lee}");
      }
    }
  }

  @Test
  void aTriggersHistoryOfADeletedRowIsItsOwners() throws Exception {
    add(
        """
        CREATE TABLE past (entry bigint);
        CREATE FUNCTION remember() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO past VALUES (OLD.id); RETURN NULL; END';
        CREATE TRIGGER remember AFTER DELETE ON entries FOR EACH ROW EXECUTE FUNCTION remember()""",
        """
        {"name": "public.past", "via": {"table": "public.entries", "on": {"entry": "id"}}}""");
    sql(app, "INSERT INTO entries VALUES (11, 1)");

    sql(app, "DELETE FROM entries WHERE id <> 11");

    assertFails("CE005", app, "DELETE FROM entries; INSERT INTO past VALUES (11)");
    erase("pat");
    assertThat(server.sql("SELECT entry FROM past")).containsExactly("20");
    erase("kim");
    assertThat(server.sql("TABLE past")).isEmpty();
  }
}
