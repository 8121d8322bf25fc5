package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subject who leaves a key keeps the rows under it, and gets nobody else's. */
class FormerHoldersTest extends AttachedBank {
  private static final String PAT_LEAVES = "UPDATE people SET email = NULL WHERE id = 'pat'";
  private static final String LETTERS = "SELECT body FROM letters";

  @BeforeEach
  void addTables() throws Exception {
    add(
        """
        CREATE TABLE people (id text, email text);
        CREATE TABLE letters (email text, body text) PARTITION BY LIST (body);
        CREATE TABLE moved PARTITION OF letters FOR VALUES IN ('moved'); CREATE TABLE rest PARTITION OF letters DEFAULT;
        INSERT INTO people VALUES ('pat', 'a@x'); INSERT INTO letters VALUES ('a@x', 'of pat')""",
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.letters", "via": {"table": "public.people", "on": {"email": "email"}}}""");
  }

  @Test
  void twoWhoLeaveAtOnceDoNotEachLeaveItToTheOther() throws Exception {
    sql(app, "INSERT INTO people VALUES ('kim', 'a@x')");
    Connection other = connect("app");
    sql(other, "BEGIN;" + PAT_LEAVES);
    sql(app, "UPDATE people SET email = NULL WHERE id = 'kim'");
    sql(other, "COMMIT");

    erase("pat");
    erase("kim");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @Test
  void aRowThatWasBeingWrittenIsTheirsToo() throws Exception {
    sql(app, "DELETE FROM letters");
    Connection writer = connect("app");
    sql(writer, "BEGIN; INSERT INTO letters VALUES ('a@x', 'late')");
    sql(app, PAT_LEAVES);
    sql(writer, "COMMIT");

    erase("pat");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE people SET id = NULL", PAT_LEAVES + "; UPDATE letters SET body = 'moved'"})
  void soIsOneWhoseParentLosesItsOwnerOrThatChangesItsPartition(String change) throws Exception {
    sql(app, change);

    erase("pat");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyWhoseRowsHaveGoneIsNobodys(boolean erasedFirst) throws Exception {
    sql(app, PAT_LEAVES + "; DELETE FROM letters");
    if (erasedFirst) {
      erase("pat");
    }

    sql(app, "INSERT INTO letters VALUES ('a@x', 'of kim')");

    erase("pat");
    assertThat(sql(app, LETTERS)).containsExactly("of kim");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyPassesToSomeoneWhoseSnapshotIsOlderThanTheLeaving(boolean surveyed) throws Exception {
    Connection kim = connect("app");
    sql(kim, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, PAT_LEAVES);
    sql(
        kim,
        "INSERT INTO people VALUES ('kim', 'a@x'); INSERT INTO letters VALUES ('a@x', 'of kim'); COMMIT");
    if (surveyed) {
      store.verifier().survey();
      assertThat(server.sql("TABLE cenotaph.retaken")).isEmpty();
    }

    assertThat(store.list("pat", "", 9).getRowsCount()).isEqualTo(1);
    erase("kim");
    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @Test
  void evenIfThatTransactionLeavesItAgain() throws Exception {
    Connection kim = connect("app");
    sql(kim, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(app, PAT_LEAVES);
    sql(
        kim,
        "INSERT INTO people VALUES ('kim', 'a@x'); UPDATE people SET email = NULL WHERE id = 'kim'; COMMIT");

    erase("kim");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void aKeyIsNotTheirsBesideSomeoneWhoKeptOrTookItMeanwhile(boolean took, boolean kimLeaves)
      throws Exception {
    sql(app, "INSERT INTO people VALUES ('kim', '%s')".formatted(took ? "b@x" : "a@x"));
    Connection kim = connect("app");
    sql(kim, "BEGIN; UPDATE people SET email = 'a@x' WHERE id = 'kim'");
    sql(app, PAT_LEAVES);
    sql(kim, "COMMIT");
    if (kimLeaves) {
      sql(kim, "UPDATE people SET email = NULL WHERE id = 'kim'");
    }
    assertThat(store.list("pat", "", 9).getRowsCount()).isEqualTo(1);

    fence("kim", 2);
    assertThat(sql(app, LETTERS)).isEmpty();
    sweep("kim", 1);
    sweep("kim", 100);

    assertThat(server.sql(LETTERS)).isEmpty();
    assertThat(server.sql("SELECT subject FROM cenotaph.former WHERE kind <> 'padding'")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ"})
  void butItIsIfTheOtherHolderHadBeenErasedBefore(String level) throws Exception {
    sql(app, "INSERT INTO people VALUES ('kim', 'a@x')");
    sql(app, "BEGIN ISOLATION LEVEL " + level + "; SELECT 1");
    fence("kim", 2);
    sql(app, PAT_LEAVES + "; COMMIT");
    sweep("kim", 100);

    assertThat(sql(app, LETTERS)).containsExactly("of pat");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM letters; INSERT INTO letters VALUES ('a@x', 'again')",
        "TRUNCATE rest; INSERT INTO letters VALUES ('a@x', 'again')",
        "WITH gone AS (DELETE FROM letters RETURNING *) INSERT INTO letters TABLE gone"
      })
  void rowsThatOneTransactionReplacesStayTheirs(String statements) throws Exception {
    sql(app, PAT_LEAVES);
    sql(app, "BEGIN;" + statements + "; COMMIT");

    erase("pat");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @Test
  void soDoesOneThatWasBeingWrittenAsAnotherCame() throws Exception {
    sql(app, "DELETE FROM letters");
    Connection writer = connect("app");
    sql(writer, "BEGIN; INSERT INTO letters VALUES ('a@x', 'late')");
    sql(app, PAT_LEAVES);
    sql(app, "INSERT INTO letters VALUES ('a@x', 'later')");
    sql(writer, "COMMIT");

    erase("pat");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @Test
  void soDoRowsWhoseForeignKeyWasDroppedBeforeATruncate() throws Exception {
    add(
        "ALTER TABLE people ADD UNIQUE (email); ALTER TABLE letters ADD CONSTRAINT held FOREIGN KEY (email) REFERENCES people (email)",
        "");
    server.sql("ALTER TABLE letters DROP CONSTRAINT held; TRUNCATE people");

    erase("pat");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aChangeOfTypeKeepsTheirClaimOrIsAFault(boolean sameValues) throws Exception {
    sql(
        app,
        "UPDATE letters SET email = '%1$s'; UPDATE people SET email = '%1$s'"
            .formatted(sameValues ? "7" : "n7"));
    sql(app, PAT_LEAVES);
    unwatched(
        """
        SELECT cenotaph_private.unguard_all();
        ALTER TABLE people ALTER email TYPE int USING ltrim(email, 'n')::int;
        ALTER TABLE letters ALTER email TYPE int USING ltrim(email, 'n')::int""");
    add("", "");

    assertThat(store.verifier().survey().getFaultsList()).hasSize(sameValues ? 0 : 1);
    erase("pat");
    assertThat(server.sql(LETTERS)).hasSize(sameValues ? 0 : 1);
  }

  @Test
  void aKeyWithADateMeansTheSameWhateverTheAppsDateStyle() throws Exception {
    add(
        """
        CREATE TABLE visits (who text, day date); CREATE TABLE clicks (day date);
        INSERT INTO visits VALUES ('pat', '2020-01-02'); INSERT INTO clicks VALUES ('2020-01-02')""",
        """
        {"name": "public.visits", "subject": "who"},
        {"name": "public.clicks", "via": {"table": "public.visits", "on": {"day": "day"}}}""");
    // The driver insists on ISO between statements.
    sql(
        app,
        "DO $$ BEGIN SET LOCAL DateStyle = 'SQL, DMY'; DELETE FROM visits; SET LOCAL DateStyle = 'ISO, MDY'; END $$");

    erase("pat");

    assertThat(server.sql("TABLE clicks")).isEmpty();
  }

  @Test
  void renamingTheParentStopsNoDeleteAndPutsNoRowInDoubt() throws Exception {
    fence("kim", 2);
    fence("kim", 3);
    sql(
        app,
        "INSERT INTO people VALUES ('kim', 'k@x', 3); INSERT INTO letters VALUES ('k@x', 'of kim')");
    server.sql("ALTER TABLE people RENAME TO persons");

    sql(app, "DELETE FROM persons WHERE id = 'pat'");
    List<PostgresConfig.Listed> tables =
        config.tables().stream()
            .map(table -> table.naming(name -> name.replace("people", "persons")))
            .toList();
    config = new PostgresConfig(config.url(), tables, config.impersonal(), null, true);
    add("", "");

    assertThat(sql(app, LETTERS)).containsExactlyInAnyOrder("of pat", "of kim");
  }

  @Test
  void theAgentDropsNoEntryWhileAWriterOfItsTimeIsOpen() throws Exception {
    sql(app, "DELETE FROM letters");
    Connection writer = connect("app");
    sql(writer, "BEGIN; INSERT INTO letters VALUES ('a@x', 'slow')");
    sql(app, PAT_LEAVES);
    server.sql("UPDATE cenotaph.former SET check_at = now() WHERE kind <> 'padding'");
    store.verifier().survey();
    sql(writer, "COMMIT");

    erase("pat");

    assertThat(server.sql(LETTERS)).isEmpty();
  }

  @Test
  void rowsThatATruncateCouldNotSeeTheParentsOfAreAFault() throws Exception {
    Connection early = connect("app");
    sql(early, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(
        app,
        "INSERT INTO people VALUES ('kim', 'k@x'); INSERT INTO letters VALUES ('k@x', 'of kim')");
    sql(early, "TRUNCATE people; COMMIT");

    assertThat(store.verifier().survey().getFaultsList().toString())
        .contains("letters has rows with no owner");
  }

  @Test
  void soAreThoseWhoseParentIsRestoredWithoutThem() throws Exception {
    add("DROP TABLE people CASCADE; CREATE TABLE people (id text, email text)", "");

    assertThat(store.verifier().survey().getFaultsList().toString())
        .contains("letters has rows with no owner");
  }

  @Test
  void detachSaysThatTheirClaimsWouldBeLost() throws Exception {
    sql(app, PAT_LEAVES + "; INSERT INTO people VALUES ('kim', 'k@x')");
    erase("kim");

    assertThat(new Attachment(config).objectionsToDetaching())
        .anyMatch(objection -> objection.startsWith("1 erased subjects' join keys"))
        .anyMatch(objection -> objection.startsWith("1 subjects have left join keys"));
  }

  @Test
  void aSnapshotFromBeforeATableWasFencedIsToldToRetry() throws Exception {
    server.sql("CREATE TABLE cards (email text); GRANT ALL ON cards TO app");
    Connection early = connect("app");
    sql(early, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    add(
        "",
        """
        {"name": "public.cards", "via": {"table": "public.people", "on": {"email": "email"}}}""");

    assertFails("40001", early, "INSERT INTO cards VALUES ('a@x')");
  }

  @Test
  void theAgentDropsTheEntriesThatLeadToNoRow() throws Exception {
    sql(app, "INSERT INTO people VALUES ('kim', 'b@x'); DELETE FROM people");
    server.sql("UPDATE cenotaph.former SET check_at = now() WHERE kind <> 'padding'");

    store.verifier().survey();

    assertThat(server.sql("SELECT subject FROM cenotaph.former WHERE kind <> 'padding'"))
        .containsExactly("pat");
  }
}
