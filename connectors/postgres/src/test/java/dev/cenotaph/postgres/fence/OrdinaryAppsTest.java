package dev.cenotaph.postgres.fence;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cenotaph.postgres.AttachedBank;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With nobody erased, an attached database does what a plain one does. */
class OrdinaryAppsTest extends AttachedBank {

  private static final String POTS =
      """
        CREATE TABLE pots (id int PRIMARY KEY, who text, iban text UNIQUE);
        CREATE TABLE entries (pot int REFERENCES pots DEFERRABLE INITIALLY DEFERRED, body text);
        INSERT INTO pots VALUES (1, 'bo', 'GB1')""";
  private static final String RULES =
      """
        {"name": "public.pots", "subject": "who", "moves": %s},
        {"name": "public.entries", "via": {"table": "public.pots", "on": {"pot": "id"}}}""";
  private static final String ENTRY = "BEGIN; INSERT INTO entries VALUES (1)";
  private static final String SAVE = "SET lock_timeout = '1s'; UPDATE pots SET who = 'bo'";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savingAParentDoesNotWaitForTheWriterOfAChild(boolean moves) throws Exception {
    add(POTS, RULES.formatted(moves));
    sql(connect("app"), ENTRY);

    assertThatCode(() -> sql(app, SAVE)).doesNotThrowAnyException();
  }

  @Test
  void norIfTheSaveListsAUniqueColumn() throws Exception {
    add(POTS, RULES.formatted(false));
    sql(connect("app"), ENTRY);

    assertThatCode(() -> sql(app, SAVE + ", iban = 'GB1'")).doesNotThrowAnyException();
  }

  @Test
  void norIfTheChildsForeignKeyHasBeenChecked() throws Exception {
    add(POTS, RULES.formatted(false));
    sql(connect("app"), ENTRY + "; SET CONSTRAINTS ALL IMMEDIATE");

    Throwable waited = catchThrowable(() -> sql(app, SAVE + ", iban = 'GB1'"));

    expectedToFail("pgapp-38", () -> assertThat(waited).isNull());
    assertThat(waited).hasMessageContaining("lock timeout");
  }

  @Test
  void eachMoveStillWaitsForTheWriterOfAChild() throws Exception {
    add(POTS, RULES.formatted(true));
    for (String next : List.of("cy", "di", "bo")) {
      sql(app, ENTRY);
      Future<?> move = waiting(connect("app"), "UPDATE pots SET who = '" + next + "'");
      sql(app, "COMMIT");
      move.get();

      assertThat(sql(app, "SELECT cenotaph_owner FROM entries")).containsOnly("{1:" + next + "}");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {"23503; 2, 9, 'b'", "23505; 2, 1, 'a'", "23505; 1, 1, 'b'"})
  void aNewStampCancelsNoDeferredConstraint(String state, String values) throws Exception {
    add(
        """
        CREATE TABLE carts (id int PRIMARY KEY, who text);
        CREATE TABLE items (cart int, id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED,
          copied_from int REFERENCES carts DEFERRABLE INITIALLY DEFERRED, voucher text UNIQUE DEFERRABLE INITIALLY DEFERRED);
        CREATE FUNCTION never() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''append only''; END';
        CREATE TRIGGER "Sealed" AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION never();
        CREATE TRIGGER sealed AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION never();
        CREATE TRIGGER shut BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION never()""",
        """
        {"name": "public.carts", "subject": "who"},
        {"name": "public.items", "via": {"table": "public.carts", "on": {"cart": "id"}}}""");
    sql(
        app,
        "INSERT INTO carts VALUES (1, 'bo'), (2, NULL); INSERT INTO items VALUES (1, 1, 1, 'a')");
    String claim = "INSERT INTO items VALUES (2, %s), (2, 7, 1, 'z'); UPDATE carts SET who = 'bo'";

    assertFails(state, app, claim.formatted(values));

    sql(app, claim.formatted("2, 1, 'b'"));
    assertThat(sql(app, "SELECT cenotaph_owner FROM items")).hasSize(3).containsOnly("{1:bo}");
  }

  @Test
  void aParentMayHaveHundredsOfOwnersAndEachNewOneWaitsForItsChildren() throws Exception {
    add(
        """
        CREATE TABLE clubs (id int PRIMARY KEY); CREATE TABLE members (club int REFERENCES clubs, who uuid);
        CREATE TABLE dues (club int)""",
        """
        {"name": "public.members", "subject": "who"},
        {"name": "public.clubs", "via": {"table": "public.members", "on": {"id": "club"}}, "owned": {}},
        {"name": "public.dues", "via": {"table": "public.clubs", "on": {"club": "id"}}, "owned": {}}""");
    String join = "INSERT INTO members SELECT 1, gen_random_uuid()";
    sql(app, "INSERT INTO clubs VALUES (1);" + join + " FROM generate_series(1, 120)");

    sql(app, "BEGIN; INSERT INTO dues VALUES (1)");
    Future<?> another = waiting(connect("app"), join);
    sql(app, "COMMIT");
    another.get();

    assertThat(sql(app, "SELECT cardinality(cenotaph_owner) FROM dues")).containsExactly("121");
  }

  @Test
  void anAddressNeedsAReferrerByOneLinkOnly() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY);
        CREATE TABLE orders (who text, billing int REFERENCES homes, shipping int REFERENCES homes);
        INSERT INTO homes VALUES (1), (2); INSERT INTO orders VALUES ('ann', 1, 2)""",
        """
        {"name": "public.orders", "subject": "who"},
        {"name": "public.homes", "owned": {}, "via": [
          {"table": "public.orders", "on": {"id": "billing"}}, {"table": "public.orders", "on": {"id": "shipping"}}]}""");

    sql(app, "INSERT INTO homes VALUES (3), (4); INSERT INTO orders VALUES ('bo', 3, 4)");

    assertFails("CE005", app, "INSERT INTO homes VALUES (5)");
    fence("ann", 2);
    assertFails("CE004", app, "INSERT INTO orders VALUES ('bo', 3, 1)");
    sweep("ann", 1000);
    assertThat(server.sql("SELECT id FROM homes")).containsOnly("3", "4");
  }

  @Test
  void aHistoryTriggerMayHaveANameWithACapital() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text); CREATE TABLE entries (pot int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO entries VALUES (OLD.id); RETURN NULL; END';
        CREATE TRIGGER "History" AFTER DELETE ON pots FOR EACH ROW EXECUTE FUNCTION note();
        INSERT INTO pots VALUES (1, 'bo')""",
        RULES.formatted(false));

    sql(app, "DELETE FROM pots");

    assertThat(sql(app, "SELECT cenotaph_owner FROM entries")).containsExactly("{1:bo}");
  }

  @Test
  void anInsertWithNoColumnListLosesNoValueOfANewColumn() throws Exception {
    server.sql("ALTER TABLE notes ADD stars int NOT NULL DEFAULT 0");

    assertFails("42P10", app, "INSERT INTO notes VALUES ('bo', 'lost', 1)");
    assertFails("42P10", app, "insert into public.\"notes\" select 'bo', 'lost', 1 * 2");
    sql(app, "PREPARE jot AS INSERT INTO notes VALUES ('bo', 'lost', $1)");
    assertFails("42P10", app, "EXECUTE jot (1)");

    sql(
        app,
        "INSERT INTO notes VALUES ('bo', 'short');"
            + "INSERT INTO notes (customer, cenotaph_generation, stars) VALUES ('bo', 1, 5)");
    sql(app, "INSERT INTO notes SELECT DISTINCT * FROM notes WHERE stars = 5");
    assertThat(sql(app, "SELECT sum(stars) FROM notes")).containsExactly("10");
  }

  @Test
  void aTextColumnFindsAnIntegerKeyByItsIndex() throws Exception {
    add(
        """
        CREATE TABLE users (id bigint PRIMARY KEY); CREATE TABLE log (kind int, object text);
        INSERT INTO users SELECT generate_series(1, 5000) UNION SELECT 9223372036854775807; ANALYZE users""",
        """
        {"name": "public.users", "subject": "id"},
        {"name": "public.log", "via": {"table": "public.users", "on": {"object": "id"}, "where": {"kind": 4}}}""");

    sql(app, "BEGIN; INSERT INTO log VALUES (4, '7'), (4, '9223372036854775807'), (5, 'GBP')");

    assertThat(
            sql(app, "SELECT seq_tup_read FROM pg_stat_xact_user_tables WHERE relname = 'users'"))
        .containsExactly("0");
    sql(app, "COMMIT");
    for (String noKey : List.of("07", "x", "9223372036854775808")) {
      assertFails("CE005", app, "INSERT INTO log VALUES (4, '" + noKey + "')");
    }
  }

  @Test
  void aNewForeignKeyFromAKeptTableBreaksNoExport() throws Exception {
    add(
        "CREATE TABLE transfers (id int PRIMARY KEY, a text, b text); CREATE TABLE checks (who text, transfer int)",
        """
        {"name": "public.transfers", "subject": ["a", "b"], "owned": {}},
        {"name": "public.checks", "subject": "who", "keep": {"for": "5 years", "why": "AML"}}""");

    server.sql("ALTER TABLE checks ADD FOREIGN KEY (transfer) REFERENCES transfers");

    assertThat(export("bo")).hasSize(5);
  }

  /** Version 18.6 then uses freed memory, which crashes it only by chance. */
  @Test
  void noFunctionPrunesPartitionsWhileItLocksEachRowsParent() throws Exception {
    add(POTS, RULES.formatted(true));

    assertThat(
            server.sql(
                "SELECT concat(proconfig) FROM pg_proc WHERE prosrc ~ ' t[.][^;]*FOR KEY SHARE'"))
        .isNotEmpty()
        .allMatch(settings -> settings.contains("enable_partition_pruning=off"));
  }

  @Test
  void aReplyMayMentionARowOfItsOwnTable() throws Exception {
    add(
        """
        CREATE TABLE posts (id int PRIMARY KEY, name text, reply_to int REFERENCES posts);
        INSERT INTO posts VALUES (2, 'name of bo', 1), (1, 'name of ann', NULL)""",
        """
        {"name": "public.posts", "via": [{"table": "public.accounts", "on": {"name": "name"}, "reused": "trust"},
          {"table": "public.posts", "on": {"reply_to": "id"}, "reference": true}]}""");
    sql(
        app,
        "INSERT INTO posts VALUES (3, 'name of bo', 1), (4, 'name of ann', 3), (5, 'name of bo', 3)");

    erase("ann");

    assertThat(sql(app, "SELECT concat(id, reply_to) FROM posts")).containsOnly("2", "3", "53");
  }

  @Test
  void aFirstTriggerLocksNoOtherTable() throws Exception {
    Connection migration = connect("postgres");
    sql(
        migration,
        """
        BEGIN; CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION touch()""");

    sql(app, "SET lock_timeout = '1s'; INSERT INTO accounts VALUES ('cy')");

    sql(migration, "COMMIT");
    assertThat(erase("ann")).isEqualTo(62);
  }

  @Test
  void aFirstTriggerMayBeOnAPartition() throws Exception {
    server.sql(
        """
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON payments_old FOR EACH ROW EXECUTE FUNCTION touch()""");

    assertThat(faultDetails()).isEmpty();
    assertThat(erase("ann")).isEqualTo(62);
    assertThat(
            server.sql(
                "SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = 'zzz_cen_sweep' AND tgenabled = 'A'"))
        .contains("payments", "payments_old");
  }

  @Test
  void aRenamedTableStopsNoWrite() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY); CREATE TABLE people (id text, home int REFERENCES homes);
        CREATE TABLE bills (who text, payer text)""",
        """
        {"name": "public.people", "subject": "id"}, {"name": "public.bills", "subject": "who", "anonymize": ["payer"]},
        {"name": "public.homes", "via": {"table": "public.people", "on": {"id": "home"}}, "owned": {}}""");

    server.sql(
        """
        ALTER TABLE homes RENAME TO "Our homes"; ALTER TABLE "Our homes" RENAME TO houses;
        ALTER TABLE bills RENAME payer TO paid_by""");

    sql(
        app,
        "INSERT INTO houses VALUES (1); INSERT INTO people VALUES ('bo', 1); INSERT INTO bills VALUES (NULL)");
    assertThat(sql(app, "SELECT cenotaph_owner FROM houses")).containsExactly("{1:bo}");
  }

  @Test
  void aMigrationMayAlterAReferrersTableAfterUpdatingIt() throws Exception {
    add(
        """
        CREATE TABLE homes (id int PRIMARY KEY); CREATE TABLE people (id text, home int REFERENCES homes);
        INSERT INTO homes VALUES (1); INSERT INTO people VALUES ('bo', 1)""",
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.homes", "via": {"table": "public.people", "on": {"id": "home"}}, "owned": {}}""");

    assertThatCode(
            () ->
                server.sql(
                    "ALTER TABLE people ADD tier int; UPDATE people SET tier = 1; CREATE INDEX ON people (tier)"))
        .doesNotThrowAnyException();
  }
}
