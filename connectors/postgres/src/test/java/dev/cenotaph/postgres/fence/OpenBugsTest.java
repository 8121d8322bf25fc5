package dev.cenotaph.postgres.fence;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The right behaviour, where the known issues or the limits say that it is lacking. */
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
  void aLoaderWritesNoUnstampedRowWhileTriggersAreDisabledWithNoEventTrigger() throws Exception {
    erase("ann");
    unwatched("ALTER TABLE notes DISABLE TRIGGER USER");

    assertFails("23502", connect("loader"), "INSERT INTO notes VALUES ('ann')");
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

    assertThat(events).hasSize(2);
    expectedToFail("known-16", () -> assertThat(events).containsOnly("bo UNVERIFIED 1 1"));
    assertThat(refusals())
        .containsExactlyInAnyOrder("bo UNVERIFIED 1 1", "(unknown) UNVERIFIED 1 0");
  }
}
