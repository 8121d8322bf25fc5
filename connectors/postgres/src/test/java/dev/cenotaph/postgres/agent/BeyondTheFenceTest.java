package dev.cenotaph.postgres.agent;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The right behaviour, where the known issues say that none of the fence's code runs in time. */
class BeyondTheFenceTest extends AttachedBank {
  @Test
  void aViewShowsNoErasedRowOnceItsOwnerBypassesRowLevelSecurity() throws Exception {
    server.sql(
        """
        CREATE ROLE viewer; GRANT SELECT ON notes TO viewer; REVOKE ALL ON notes FROM app;
        CREATE VIEW bodies AS SELECT body FROM notes; ALTER VIEW bodies OWNER TO viewer;
        GRANT SELECT ON bodies TO app; ALTER ROLE viewer BYPASSRLS""");
    fence("ann", 2);

    List<String> seen = sql(app, "TABLE bodies");
    assertThat(faultDetails()).anyMatch(fault -> fault.contains("bodies"));

    expectedToFail("open-5", () -> assertThat(seen).doesNotContain("note on ann"));
  }

  @Test
  void aHeldCursorGivesNoErasedRow() throws Exception {
    sql(app, "DECLARE held CURSOR WITH HOLD FOR SELECT body FROM notes");
    erase("ann");

    List<String> seen = sql(app, "FETCH ALL held");

    expectedToFail("open-6", () -> assertThat(seen).doesNotContain("note on ann"));
  }

  @Test
  void aRestoreFromBeforeTheAttachShowsNoErasedRowUntilAnAgentComes() throws Exception {
    new Attachment(config).detach();
    server.dump();
    new Attachment(config).attach();
    open();
    erase("ann");
    server.restoreDump();

    List<String> seen = sql(connect("app"), "SELECT body FROM notes");

    expectedToFail("open-6", () -> assertThat(seen).doesNotContain("note on ann"));
  }

  @Test
  void aRestoreFromBeforeRowsChangedHandsDoesNotUndoTheirErasure() throws Exception {
    add("", "{\"name\": \"public.notes\", \"subject\": \"customer\", \"moves\": true}");
    server.dump();
    sql(app, "UPDATE notes SET customer = 'cy' WHERE customer = 'bo'");
    erase("cy");
    server.restoreDump();
    goOnFrom(0);
    open();
    erase("cy");

    List<String> seen = sql(connect("app"), "SELECT body FROM notes");

    expectedToFail("pgops-5", () -> assertThat(seen).doesNotContain("note on bo"));
  }
}
