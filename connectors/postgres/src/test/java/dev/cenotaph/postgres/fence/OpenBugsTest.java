package dev.cenotaph.postgres.fence;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The right behaviour, where docs/known-issues.md says that it is lacking. */
class OpenBugsTest extends AttachedBank {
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
  void aLoaderWritesNoUnstampedRowWhileTriggersAreDisabledWithNoEventTrigger() throws Exception {
    erase("ann");
    unwatched("ALTER TABLE notes DISABLE TRIGGER USER");

    assertFails("23502", connect("loader"), "INSERT INTO notes VALUES ('ann')");
  }

  @Test
  void aRenameThatLeavesTheSubjectColumnsAsTheyWereDoesNotCommit() {
    Throwable refused = catchThrowable(() -> server.sql("SELECT cenotaph.rename('ann', 'anna')"));

    expectedToFail("pg10-3", () -> assertThat(refused).isNotNull());
  }

  @Test
  void aRefusalThatNoAgentHasTakenOutlivesARestore() throws Exception {
    fence("ann", 2);
    server.dump();
    stopShipping();
    assertFails("CE003", app, "INSERT INTO notes VALUES ('ann')");
    server.restoreDump();
    open();
    List<String> events = refusals();

    expectedToFail("known-16", () -> assertThat(events).containsExactly("ann ERASED 2 1"));
    assertThat(events).isEmpty();
  }

  @Test
  void writesWithNoAgentAndNoConnectionToSpareAreAudited() throws Exception {
    server.sql(
        """
        DO $$ BEGIN EXECUTE format('ALTER ROLE %I CONNECTION LIMIT 0', (SELECT role FROM cenotaph_link.login)); END $$""");
    store.engine().revoke();
    stopShipping();
    assertFails("CE003", app, "INSERT INTO notes VALUES ('bo')");
    assertFails("CE003", app, "INSERT INTO notes VALUES ('bo')");
    List<String> events = refusals();

    expectedToFail("known-16", () -> assertThat(events).hasSize(2));
    assertThat(events).containsExactly("bo UNVERIFIED 1 1");
  }

  @Test
  void aKeepPeriodDoesNotRestartThoughTheAgentsDiskWasLostWithTheDatabase() throws Exception {
    add(
        "",
        "{\"name\": \"public.notes\", \"subject\": \"customer\", \"keep\": {\"for\": \"1 year\", \"why\": \"tax\"}}");
    server.dump();
    erase("ann");
    long due = inspect("ann").getRetained(0).getUntilMs();
    store.close();

    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    server.restoreDump();
    open();
    erase("ann");

    long dueNow = inspect("ann").getRetained(0).getUntilMs();
    expectedToFail("conn-1", () -> assertThat(dueNow).isEqualTo(due));
    assertThat(dueNow).isGreaterThan(due);
  }

  @Test
  void aLoopOfTwoErasedSubjectsRowsIsSweptInTurnsThoughNoKeyCanBeNull() throws Exception {
    add(
        """
        CREATE TABLE pots (id int PRIMARY KEY, who text, card int NOT NULL);
        CREATE TABLE cards (id int PRIMARY KEY, who text, pot int CHECK (pot IS NOT NULL));
        INSERT INTO pots VALUES (1, 'cy', 1); INSERT INTO cards VALUES (1, 'di', 1);
        ALTER TABLE pots ADD FOREIGN KEY (card) REFERENCES cards; ALTER TABLE cards ADD FOREIGN KEY (pot) REFERENCES pots""",
        """
        {"name": "public.pots", "subject": "who"}, {"name": "public.cards", "subject": "who"}""");
    fence("cy", 2);
    fence("di", 2);

    long inTurns = sweep("cy", 9) + sweep("di", 9) + sweep("cy", 9);

    expectedToFail("pg10-1", () -> assertThat(inTurns).isEqualTo(2));
    assertThat(List.of(left("cy"), left("di"))).containsOnly(1L);
    assertThat(store.engine().sweep(List.of(all("cy"), all("di")), 9)).containsExactly(1, 1);
  }
}
