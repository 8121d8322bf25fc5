package dev.cenotaph.postgres.attach;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that nobody follows with an attach. */
class DriftTest extends AttachedBank {
  private static final String KEPT =
      """
      {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "why": "AML"}}""";

  @Test
  void noSweepOrCountGoesByARuleThatAttachWouldNowRefuse() throws Exception {
    add(
        "CREATE TABLE mails (sent_to text, body text); INSERT INTO mails VALUES ('name of ann', 'Dear Ann')",
        """
        {"name": "public.mails", "via": {"table": "public.accounts", "on": {"sent_to": "name"}}, "anonymize": ["body"]}""");
    assertThat(faultDetails()).isEmpty();
    fence("ann", 2);

    server.sql("ALTER TABLE mails ALTER sent_to SET NOT NULL");

    assertThatIOException().isThrownBy(() -> sweep("ann", 99)).withMessageContaining("sent_to");
    assertThatIOException().isThrownBy(() -> left("ann"));
    assertThat(faultDetails()).singleElement().asString().contains("no longer fit", "public.mails");

    server.sql("ALTER TABLE mails ALTER sent_to DROP NOT NULL");
    assertThat(faultDetails()).isEmpty();
    sweep("ann", 99);
    assertThat(sql(app, "SELECT concat(sent_to, body) FROM mails")).containsExactly("");
  }

  @Test
  void aHalfDetachedPartitionIsAFault() throws Exception {
    sql(app, "BEGIN; SELECT count(*) FROM payments");
    Future<?> detach =
        waiting(
            connect("postgres"), "ALTER TABLE payments DETACH PARTITION payments_old CONCURRENTLY");
    server.sql("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted");
    assertThatThrownBy(detach::get).hasMessageContaining("canceling");
    sql(app, "COMMIT");

    assertThat(faultDetails()).singleElement().asString().contains("payments_old FINALIZE");
    assertThatIOException().isThrownBy(() -> left("bo"));
  }

  @Test
  void aNewForeignKeyFromKeptRowsGuardsTheirParents() throws Exception {
    add(
        """
        CREATE TABLE people (id text PRIMARY KEY); CREATE TABLE checks (who text);
        INSERT INTO people VALUES ('cy'); INSERT INTO checks VALUES ('cy'); ALTER TABLE people OWNER TO app""",
        KEPT + ", {\"name\": \"public.people\", \"subject\": \"id\"}");

    server.sql("ALTER TABLE checks ADD FOREIGN KEY (who) REFERENCES people");

    assertThat(faultDetails()).isEmpty();
    erase("cy");
    assertFails("2BP01", app, "DROP TABLE people CASCADE");
  }

  @Test
  void harmlessOnesLeaveTheFenceAsItIs() throws Exception {
    String policies = "SELECT oid FROM pg_policy ORDER BY 1";
    List<String> before = server.sql(policies);

    server.sql(
        "ALTER TABLE notes ADD at date NOT NULL DEFAULT now(), ADD CHECK (body <> ''); CREATE INDEX ON notes (at)");

    assertThat(faultDetails()).isEmpty();
    assertThat(server.sql(policies)).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE spare, -- archived; see ticket 7\n checks",
        "DROP /* ; */ TABLE U&\"ch\\0065cks\"",
        "SELECT tidy_up()"
      })
  void noSpellingOfADropDestroysKeptRows(String statement) throws Exception {
    add(
        "CREATE TABLE checks (who text); INSERT INTO checks VALUES ('cy'); ALTER TABLE checks OWNER TO app",
        KEPT);
    server.sql("CREATE FUNCTION tidy_up() RETURNS void LANGUAGE sql AS 'DROP TABLE checks'");
    erase("cy");
    sql(app, "CREATE TEMP TABLE spare ()");

    assertFails("2BP01", app, statement);
    sql(app, "DROP TABLE spare");
  }

  @Test
  void theEventTriggersAreRequiredThoughNoTableKeepsRows() throws Exception {
    server.sql("DROP EVENT TRIGGER cenotaph");

    assertThat(faultDetails()).singleElement().asString().contains("watch_ddl");
    assertThatIOException().isThrownBy(() -> left("bo"));
  }

  @Test
  void theAgentBindsAViewWhoseOwnerHasComeToBypassTheFence() throws Exception {
    server.sql(
        """
        CREATE ROLE viewer; GRANT SELECT ON notes TO viewer; CREATE VIEW bodies AS SELECT body FROM notes;
        ALTER VIEW bodies OWNER TO viewer; GRANT SELECT ON bodies TO app; ALTER ROLE viewer BYPASSRLS""");
    fence("ann", 2);

    assertThat(faultDetails()).noneMatch(fault -> fault.contains("bodies"));
    assertThat(sql(app, "TABLE bodies")).containsExactly("note on bo");
  }

  @Test
  void theTeamsPolicyTakesEffectOnlyOnceItIsEnabled() throws Exception {
    server.sql("CREATE POLICY only_bo ON notes USING (customer = 'bo')");
    add("", "");
    assertThat(faultDetails()).isEmpty();
    assertThat(sql(app, "TABLE notes")).hasSize(2);

    server.sql("ALTER TABLE notes -- at last; see ticket 7\n ENABLE ROW LEVEL SECURITY");
    assertThat(sql(app, "TABLE notes")).containsExactly("bo");
  }

  @Test
  void theTeamsPolicyBindsAFormerOwnerAndSparesTheNewOne() throws Exception {
    server.sql("ALTER TABLE notes OWNER TO app; ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
    assertThat(sql(app, "TABLE notes")).hasSize(2);

    server.sql(
        "CREATE ROLE migrator; ALTER TABLE notes OWNER TO migrator; GRANT SELECT ON notes TO app");

    assertThat(sql(app, "TABLE notes")).isEmpty();
    Connection migrator = connect("postgres");
    sql(migrator, "SET ROLE migrator");
    assertThat(sql(migrator, "TABLE notes")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"index_name()", "tsvector_update_trigger(words, 'pg_catalog.simple', name)"})
  void aTriggersCopyOfABlankedColumnMustBeBlankedToo(String function) throws Exception {
    String rule = "{\"name\": \"public.people\", \"subject\": \"id\", \"blank\": {\"name\": null";
    add(
        """
        CREATE TABLE people (id text, name text, words tsvector);
        CREATE FUNCTION index_name() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.words := to_tsvector(NEW.name); RETURN NEW; END'""",
        rule + "}}");

    server.sql(
        "CREATE TRIGGER indexed BEFORE INSERT OR UPDATE ON people FOR EACH ROW EXECUTE FUNCTION "
            + function);

    assertThat(faultDetails()).singleElement().asString().contains("people.words may");
    add("", rule + ", \"words\": null}}");
    assertThat(faultDetails()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "notes * ENABLE",
        "notes ADD separator text DEFAULT ';', ENABLE",
        "U&\"n\\006ftes\" ENABLE"
      })
  void noSpellingOfAnEnableLeavesTheTeamsPolicyOff(String words) throws Exception {
    server.sql("CREATE POLICY none ON notes USING (false)");
    server.sql("ALTER TABLE " + words + " ROW LEVEL SECURITY");

    assertThat(sql(app, "TABLE notes")).isEmpty();
  }

  @Test
  void anUnvalidatedCheckOfAnotherColumnIsHarmless() throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\", \"blank\": {\"body\": \"\"}}");

    server.sql(
        "ALTER TABLE notes ADD age int DEFAULT 16; ALTER TABLE notes ADD CHECK (age >= 18) NOT VALID");

    assertThat(faultDetails()).isEmpty();
  }

  @Test
  void ownersGoOnLeavingSharedRowsWhileAnotherTablesRuleDoesNotFit() throws Exception {
    add(
        "CREATE TABLE chats (a text, b text); CREATE TABLE bills (who text, payer text); INSERT INTO chats VALUES ('ann', 'bo')",
        """
        {"name": "public.chats", "subject": ["a", "b"], "owned": {}}, {"name": "public.bills", "subject": "who", "anonymize": ["payer"]}""");
    server.sql("ALTER TABLE bills ALTER payer SET NOT NULL");
    fence("ann", 2);

    store.engine().conceal(Duration.ofMinutes(1));

    assertThat(sql(app, "SELECT concat(a, b) FROM chats")).containsExactly("bo");
  }

  @Test
  void andWhileItsKeyWouldGiveRowsToAnotherOwner() throws Exception {
    add(
        "CREATE TABLE chats (a text, b text); INSERT INTO chats VALUES ('ann', 'bo')",
        "{\"name\": \"public.chats\", \"subject\": [\"a\", \"b\"], \"owned\": {}}");
    server.sql(
        "ALTER TABLE notes ALTER customer SET DEFAULT 'bo', ADD FOREIGN KEY (customer) REFERENCES accounts ON DELETE SET DEFAULT");
    fence("ann", 2);

    store.engine().conceal(Duration.ofMinutes(1));

    assertThat(sql(app, "SELECT concat(a, b) FROM chats")).containsExactly("bo");
    assertThat(faultDetails()).singleElement().asString().contains("notes_customer_fkey");
  }

  @Test
  void andDoSoIfThatTableHasSharedRowsToo() throws Exception {
    add(
        "CREATE TABLE chats (a text, b text); CREATE TABLE calls (a text, b text); INSERT INTO chats VALUES ('ann', 'bo')",
        """
        {"name": "public.chats", "subject": ["a", "b"], "owned": {}}, {"name": "public.calls", "subject": ["a", "b"], "owned": {}}""");
    server.sql("ALTER TABLE calls ALTER a SET NOT NULL");
    fence("ann", 2);
    store.engine().conceal(Duration.ofSeconds(1));

    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> sql(app, "SELECT concat(a, b) FROM chats").equals(List.of("bo")));
    assertThat(faultDetails())
        .anyMatch(fault -> fault.contains("no longer fit") && fault.contains("public.calls"));
  }

  @Test
  void aTablesOwnerCannotPassForTheAgent() throws Exception {
    server.sql("ALTER TABLE notes OWNER TO app");
    sql(app, "SET cenotaph.changing = on");
    assertFails("2BP01", app, "ALTER TABLE notes NO FORCE ROW LEVEL SECURITY");
  }

  @Test
  void aSnapshotFromBeforeAChangeOfLinksShowsNoRowThatIsErasedByTheNewOnes() throws Exception {
    String rules =
        """
        {"name": "public.pots", "subject": "%s"}, {"name": "public.entries", "via": {"table": "public.pots", "on": {"pot": "id"}}}""";
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, clerk text, who text); CREATE TABLE entries (pot int);
        INSERT INTO pots VALUES (1, 'bo', 'ann'); INSERT INTO entries VALUES (1)""",
        rules.formatted("clerk"));
    sql(app, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    add("", rules.formatted("who"));
    fence("ann", 2);
    assertThat(sql(connect("app"), "TABLE entries")).isEmpty();
    assertFails("40001", app, "TABLE entries");
  }
}
