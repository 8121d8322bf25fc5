package dev.cenotaph.postgres.agent;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The right behaviour, where the known issues say that none of the fence's code runs in time. */
class BeyondTheFenceTest extends AttachedBank {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DECLARE held CURSOR WITH HOLD FOR SELECT body FROM notes",
        "BEGIN; DECLARE held CURSOR FOR SELECT body FROM notes ORDER BY body DESC; MOVE held"
      })
  void aCursorThatHasCopiedItsRowsGivesNoErasedOne(String declaration) throws Exception {
    sql(app, declaration);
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
}
