package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The right behaviour, where the README's known issues say that it is lacking. */
class OpenBugsTest extends AttachedBank {
  private static final String GIFTS = "SELECT concat(sender, '>', receiver) FROM gifts";

  @Test
  void aSharedRowDoesNotShowItsErasedOwnerDuringAFault() throws Exception {
    addGift();
    server.sql("CREATE TABLE unlisted (gift text)");
    List<String> seen = giftsOnceAnnIsErased(Duration.ofMinutes(1));

    expectedToFail("known-10", () -> assertThat(seen).containsExactly(">bo"));
    assertThat(seen).containsExactly("ann>bo");
  }

  @Test
  void noErasedRowShowsOnceRowLevelSecurityIsDisabledWithNoEventTrigger() throws Exception {
    fence("ann", 2);
    unwatched("ALTER TABLE notes DISABLE ROW LEVEL SECURITY");
    List<String> seen = sql(app, "SELECT body FROM notes");

    expectedToFail("known-11", () -> assertThat(seen).doesNotContain("note on ann"));
  }

  @Test
  void noErasedRowShowsOnceBothPoliciesAreDroppedWithNoEventTrigger() throws Exception {
    fence("ann", 2);
    unwatched("DROP POLICY cenotaph_fence ON notes; DROP POLICY cenotaph_twin ON notes");
    List<String> seen = sql(app, "SELECT body FROM notes");

    expectedToFail("known-11", () -> assertThat(seen).doesNotContain("note on ann"));
  }

  @Test
  void noErasedRowShowsThroughASuperusersView() throws Exception {
    fence("ann", 2);
    server.sql("CREATE VIEW jotter AS TABLE notes; GRANT SELECT ON jotter TO app");
    List<String> seen = sql(app, "SELECT body FROM jotter");

    expectedToFail("known-11", () -> assertThat(seen).doesNotContain("note on ann"));
  }

  @Test
  void aLoaderWritesNoStaleRowWhileTriggersAreDisabledWithNoEventTrigger() throws Exception {
    erase("ann");
    unwatched("ALTER TABLE notes DISABLE TRIGGER USER");
    Throwable refusal =
        catchThrowable(() -> sql(connect("loader"), "INSERT INTO notes VALUES ('ann')"));

    expectedToFail("known-11", () -> assertThat(refusal).isNotNull());
  }

  @Test
  void aRefusalThatNoAgentHasTakenOutlivesARestore() throws Exception {
    fence("ann", 2);
    server.dump();
    shipping = false;
    assertFails("CE003", app, "INSERT INTO notes VALUES ('ann')");
    server.restoreDump();
    open();
    List<String> events = refusals();

    expectedToFail("known-16", () -> assertThat(events).containsExactly("ann ERASED 2 1"));
    assertThat(events).isEmpty();
  }

  @Test
  void aWriteToAClosedDatabaseWithNoConnectionToSpareIsAudited() throws Exception {
    server.sql(
        """
        DO $$ BEGIN EXECUTE format('ALTER ROLE %I CONNECTION LIMIT 0', (SELECT role FROM cenotaph_link.login)); END $$""");
    store.engine().revoke();
    assertFails("CE003", app, "INSERT INTO notes VALUES ('bo')");
    List<String> events = refusals();

    expectedToFail("known-16", () -> assertThat(events).containsExactly("bo UNVERIFIED 1 1"));
    assertThat(events).isEmpty();
  }

  @Test
  void aLockedSharedRowDoesNotShowItsErasedOwner() throws Exception {
    addGift();
    sql(connect("app"), "BEGIN; SELECT FROM gifts FOR UPDATE");
    List<String> seen = giftsOnceAnnIsErased(Duration.ofMinutes(1));

    expectedToFail("known-10", () -> assertThat(seen).containsExactly(">bo"));
    assertThat(seen).containsExactly("ann>bo");
  }

  @Test
  void aSharedRowThatWaitsForAnOpenWriterDoesNotShowItsErasedOwner() throws Exception {
    addGift();
    sql(connect("app"), "BEGIN; INSERT INTO notes VALUES ('ann')");
    List<String> seen = giftsOnceAnnIsErased(Duration.ofMinutes(1));

    expectedToFail("known-10", () -> assertThat(seen).containsExactly(">bo"));
    assertThat(seen).containsExactly("ann>bo");
  }

  @Test
  void aSharedRowThatTakesLongToClearDoesNotShowItsErasedOwner() throws Exception {
    addGift();
    server.sql(
        """
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END $$;
        CREATE TRIGGER slow BEFORE UPDATE ON gifts FOR EACH ROW EXECUTE FUNCTION slow()""");
    sql(connect("app"), "SELECT pg_advisory_lock(7)");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    List<String> seen = giftsOnceAnnIsErased(Duration.ofMillis(500));

    expectedToFail("known-10", () -> assertThat(seen).containsExactly(">bo"));
    assertThat(seen).containsExactly("ann>bo");
  }

  @Test
  void anOlderSnapshotDoesNotReadASharedRowThatWasLockedUpdatedAndDeleted() throws Exception {
    addGift();
    Connection report = connect("app");
    sql(report, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    sql(
        app,
        "BEGIN; SELECT FROM gifts FOR UPDATE; SAVEPOINT nested; UPDATE gifts SET receiver = receiver; COMMIT");
    assertThat(giftsOnceAnnIsErased(Duration.ofMinutes(1))).containsExactly(">bo");
    sql(app, "DELETE FROM gifts");
    List<String> seen = sql(report, GIFTS);

    expectedToFail("pg7-3", () -> assertThat(seen).doesNotContain("ann>bo"));
  }

  private void addGift() throws Exception {
    add(
        "CREATE TABLE gifts (sender text, receiver text); INSERT INTO gifts VALUES ('ann', 'bo')",
        "{\"name\": \"public.gifts\", \"subject\": [\"sender\", \"receiver\"]}");
  }

  private List<String> giftsOnceAnnIsErased(Duration patience) throws Exception {
    fence("ann", 2);
    store.engine().conceal(patience);
    return sql(app, GIFTS);
  }
}
