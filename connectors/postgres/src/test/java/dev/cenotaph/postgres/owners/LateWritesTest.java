package dev.cenotaph.postgres.owners;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stale writes under keys that no longer lead to any row of their erased subject. */
class LateWritesTest extends AttachedBank {
  private static final String MAIL = "INSERT INTO mails VALUES ('cy@x')";
  private static final String EVENT = "INSERT INTO events VALUES ('cy')";
  private static final String JOINS =
      """
      {"name": "public.events", "via": {"table": "public.people", "on": {"who": "id"}}},
      {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}, "reused": "trust"}}""";

  @BeforeEach
  void addPeople() throws Exception {
    add(
        "CREATE TABLE people (id text PRIMARY KEY, email text UNIQUE); INSERT INTO people VALUES ('cy', 'cy@x')",
        "{\"name\": \"public.people\", \"subject\": \"id\"}");
  }

  @Test
  void theyAreRefusedThoughTheAppDeletedTheAccountFirst() throws Exception {
    addJoins();
    sql(app, "DELETE FROM people");
    assertFails("CE005", app, MAIL);
    sql(app, EVENT);

    assertThat(erase("cy")).isOne();

    assertBothAreRefused();
    sql(app, "INSERT INTO people VALUES ('di', 'cy@x');" + MAIL);
  }

  @Test
  void theEventNamesTheSubjectIfTheWriterCarriedOne() throws Exception {
    addJoins();
    sql(app, "DELETE FROM people");

    assertThatThrownBy(() -> sql(app, MAIL)).hasMessageContaining("mails");
    assertFails("CE005", app, "SELECT cenotaph.carry('cy', 1);" + MAIL);

    assertThat(refusals())
        .map(event -> event.replaceAll(" \\d+ \\d+$", ""))
        .containsExactly("(unknown) NO_OWNER", "cy NO_OWNER");
  }

  @Test
  void theyAreRefusedThoughTheJoinsAreAttachedAfterTheErasure() throws Exception {
    erase("cy");

    addJoins();

    assertBothAreRefused();
  }

  @Test
  void andOnceSheIsBackUnderTheSameKeys() throws Exception {
    erase("cy");
    fence("cy", 3);
    sql(app, "INSERT INTO people VALUES ('cy', 'cy@x', 3)");

    addJoins();

    for (String write : List.of(MAIL, EVENT)) {
      assertFails("CE001", app, write);
      assertFails("CE001", app, "SELECT cenotaph.carry('cy', 1);" + write);
      sql(app, "SELECT cenotaph.carry('cy', 3);" + write);
    }
  }

  @Test
  void andAfterARestoreThatLostTheAgentsDiskToo() throws Exception {
    addJoins();
    sql(app, "DELETE FROM people");
    server.dump();
    sql(app, "INSERT INTO people VALUES ('cy', 'cy@x')");
    erase("cy");
    store.close();

    MoreFiles.deleteDirectoryContents(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    server.restoreDump();
    open();
    erase("cy");

    app = connect("app");
    assertBothAreRefused();
  }

  private void addJoins() throws Exception {
    add("CREATE TABLE events (who text); CREATE TABLE mails (email text)", JOINS);
  }

  private void assertBothAreRefused() throws Exception {
    int before = refusals().size();
    assertFails("CE001", app, EVENT);
    assertFails("CE005", app, MAIL);
    assertThat(refusals()).hasSize(before + 2).contains("cy ERASED 2 1");
  }
}
