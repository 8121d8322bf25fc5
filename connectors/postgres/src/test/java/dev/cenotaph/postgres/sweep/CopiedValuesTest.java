package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.AttachedBank;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sweep's trigger writes into a column that no rule lists, in a row that stays. */
class CopiedValuesTest extends AttachedBank {
  private static final String TICKETS =
      "{\"name\": \"public.tickets\", \"subject\": \"who\", \"anonymize\": [\"title\"%s]}";

  @BeforeEach
  void addTickets() throws Exception {
    add(
        """
        CREATE TABLE tickets (id int PRIMARY KEY, who text, title text, news text);
        CREATE TABLE files (ticket int, name text, state text); INSERT INTO files VALUES (1, 'Debts.pdf', 'closed');
        INSERT INTO tickets VALUES (1, 'ann', 'My divorce', 'opened'), (2, 'bo', 'Hello', 'closed')""",
        TICKETS.formatted("")
            + """
            , {"name": "public.files", "via": {"table": "public.tickets", "on": {"ticket": "id"}}}""");
  }

  @Test
  void aDeletedRowsValueStopsTheSweepUntilTheColumnIsListed() throws Exception {
    onDelete("jsonb_build_object('removed', OLD.name)");
    assertRefused();

    add("", TICKETS.formatted(", \"news\""));
    sweep("ann", 1000);
    assertThat(left("ann")).isZero();
    assertThat(sql(app, "SELECT concat(title, news) FROM tickets WHERE id = 1"))
        .containsExactly("");
  }

  @Test
  void aClearedColumnsValueStopsItToo() throws Exception {
    trigger("BEFORE UPDATE ON tickets", "NEW.news := 'Was: ' || OLD.title; RETURN NEW");
    assertRefused();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'no debts'", "OLD.state"})
  void otherWordsAndAValueThatOtherRowsHaveAreWritten(String value) throws Exception {
    onDelete(value);
    erase("ann");
    assertThat(sql(app, "SELECT news FROM tickets")).hasSize(2).doesNotContain("opened");
  }

  @Test
  void soIsAWordThatALiveRowHasInTheSameColumn() throws Exception {
    sql(app, "INSERT INTO files VALUES (2, 'Hello.pdf', 'closed')");
    onDelete("'Closed by the system'");
    erase("ann");
    assertThat(sql(app, "SELECT news FROM tickets")).contains("Closed by the system");
  }

  private void assertRefused() throws Exception {
    fence("ann", 2);
    assertThatIOException()
        .isThrownBy(() -> sweep("ann", 1000))
        .withMessageContainingAll("news", "public.tickets", "accept");
  }

  private void onDelete(String news) throws Exception {
    trigger(
        "AFTER DELETE ON files",
        "UPDATE tickets SET news = " + news + " WHERE id = OLD.ticket; RETURN NULL");
  }

  private void trigger(String event, String body) throws Exception {
    server.sql(
        """
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$;
        CREATE TRIGGER note %s FOR EACH ROW EXECUTE FUNCTION note()"""
            .formatted(body, event));
  }
}
