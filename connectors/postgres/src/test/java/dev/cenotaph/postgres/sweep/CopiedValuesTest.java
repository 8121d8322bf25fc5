package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.common.base.Throwables;
import dev.cenotaph.postgres.AttachedBank;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the rule for triggers does to a store and its sweeps. TriggerRuleTest has the shapes. */
class CopiedValuesTest extends AttachedBank {
  private static final String TICKETS =
      "{\"name\": \"public.tickets\", \"subject\": \"who\", \"anonymize\": [\"title\"%s]}";

  private static final String CHATS =
      """
      {"name": "public.chats", "subject": ["a", "b"], "owned": {"a": ["of_a"], "b": ["of_b"]}}""";

  private static final String SEARCH =
      """
      CREATE TRIGGER words BEFORE INSERT OR UPDATE ON tickets FOR EACH ROW
      EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.english', title, news)""";

  @BeforeEach
  void addTickets() throws Exception {
    add(
        """
        CREATE TABLE tickets (id int PRIMARY KEY, who text, title text, news text, total numeric DEFAULT 1000,
          at timestamptz, words tsvector);
        CREATE TABLE files (ticket int, name text, state text, size int, secret boolean DEFAULT true);
        INSERT INTO files VALUES (1, 'Debts.pdf', 'closed', 700);
        INSERT INTO tickets VALUES (1, 'ann', 'My divorce', 'opened'), (2, 'bo', 'Hello', 'closed');
        UPDATE tickets SET words = to_tsvector('english', title || ' ' || news);
        CREATE SCHEMA reference;
        CREATE TABLE reference.states (name text PRIMARY KEY, last text); INSERT INTO reference.states VALUES ('closed');
        CREATE TABLE offers (id serial, token uuid DEFAULT gen_random_uuid(), who text, friend text, body text,
          kind text DEFAULT 'plain', ends timestamptz DEFAULT now() + '1 day');
        CREATE TABLE chats (a text, b text, of_a text, of_b text, words tsvector)""",
        TICKETS.formatted("")
            + """
            , {"name": "public.files", "via": {"table": "public.tickets", "on": {"ticket": "id"}}},
            {"name": "public.offers", "subject": "who", "reference": "friend"},"""
            + CHATS);
  }

  @Test
  void aDeletedRowsValueStopsTheSweepUntilTheColumnIsListed() throws Exception {
    afterDelete(
        "UPDATE tickets SET news = jsonb_build_object('removed', OLD.name) WHERE id = OLD.ticket");
    assertRefused("public.tickets.news");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", ""))
        .withMessageEndingWith("\"accept\": [\"public.tickets.news\"]");

    add("", TICKETS.formatted(", \"news\""));
    sweep("ann", 1000);

    assertThat(left("ann")).isZero();
    assertThat(sql(app, "SELECT concat(title, news) FROM tickets WHERE id = 1"))
        .containsExactly("");
  }

  @Test
  void aCopyWithdrawsConfirmationsAndOutlastsItsTrigger() throws Exception {
    erase("ann");
    trigger("BEFORE INSERT ON tickets", "NEW.words := to_tsvector(NEW.title); RETURN NEW");
    assertThat(store.verifier().survey().getFaultsList())
        .singleElement()
        .matches(
            fault -> fault.getMayHoldErasedRows() && fault.getName().endsWith("tickets.words"));

    server.sql("DROP TRIGGER note ON tickets");
    assertThat(faultDetails()).singleElement().asString().contains("public.tickets.words");

    add("", TICKETS.formatted(", \"words\""));
    assertThat(faultDetails()).isEmpty();
    assertThat(sql(app, "SELECT id FROM tickets WHERE words IS NULL")).containsExactly("1");
  }

  @Test
  void aListedCopyStaysEmptyThoughItsSourceIsFilledInAgain() throws Exception {
    add("", TICKETS.formatted(", \"words\""));
    trigger(
        "BEFORE UPDATE ON tickets",
        """
        NEW.title := coalesce(NEW.title, (SELECT min(name) FROM files));
        NEW.words := to_tsvector(NEW.title); RETURN NEW""");

    erase("ann");

    assertThat(sql(app, "SELECT concat(title, words) FROM tickets WHERE id = 1"))
        .containsExactly("");
  }

  @Test
  void aTriggerRefillsNoColumnOfAnErasedOwnerAndTheOthersKeepTheirs() throws Exception {
    sql(app, "INSERT INTO chats VALUES ('ann', 'bo', 'secret', 'hello')");
    trigger("BEFORE UPDATE ON chats", "NEW.of_a := coalesce(NEW.of_a, 'none'); RETURN NEW");

    erase("ann");

    assertThat(sql(app, "SELECT concat(of_a, of_b) FROM chats")).containsExactly("hello");
  }

  @Test
  void theServersSearchColumnKeepsWhatStaysAndLosesWhatAWiderRuleClears() throws Exception {
    server.sql(SEARCH);
    erase("ann");
    assertThat(sql(app, "SELECT words FROM tickets WHERE id = 1")).containsExactly("'open':1");

    add("", TICKETS.formatted(", \"news\""));

    assertThat(sql(app, "SELECT words FROM tickets ORDER BY id"))
        .containsExactly("", "'close':2 'hello':1");
  }

  @Test
  void anExportLeavesOutASearchColumnWithAnotherOwnersWords() throws Exception {
    server.sql(SEARCH.replace("tickets", "chats").replace("title, news", "of_a"));
    sql(app, "INSERT INTO chats VALUES ('cy', 'dee', 'secret', 'hello')");

    assertThat(export("dee")).singleElement().asString().contains("hello").doesNotContain("secret");
    assertThat(export("cy")).singleElement().asString().contains("'secret':1");
  }

  /** No rule can list these, since the rows are a live subject's alone. */
  @Test
  void aLiveSubjectsNewRowStopsTheSweepIfItsTriggerCanSeeAnErasedValue() throws Exception {
    for (String statement :
        List.of(
            "INSERT INTO offers (who, body) VALUES ('bo', OLD.name)",
            "INSERT INTO offers (who, token) VALUES ('bo', md5(OLD.name)::uuid)",
            "IF OLD.secret THEN INSERT INTO offers (who, kind) VALUES ('bo', NULL); END IF",
            "IF OLD.secret THEN INSERT INTO offers (who) VALUES ('bo'); END IF")) {
      afterDelete(statement);
      assertRefused(statement.replaceAll(".*[( ](\\w+)\\) VALUES.*", "public.offers.$1"));
    }

    afterDelete(
        "INSERT INTO offers (who, body) VALUES ('bo', 'Seat ' || OLD.ticket || ' is free')");
    sweep("ann", 1000);
    assertThat(sql(app, "SELECT body FROM offers")).containsExactly("Seat 1 is free");
  }

  @Test
  void soDoesAChangeOfARowThatMentionsTheSubject() throws Exception {
    sql(app, "INSERT INTO offers (id, who, friend) VALUES (1, 'bo', 'ann')");
    trigger("BEFORE UPDATE ON offers", "NEW.body := (SELECT min(name) FROM files); RETURN NEW");
    assertRefused("public.offers.body");
  }

  @Test
  void soDoesWhatCodeWritesThatWasAcceptedUnread() throws Exception {
    afterDelete("EXECUTE 'UPDATE tickets SET total = $1 WHERE id = 1' USING OLD.size");
    assertRefused("public.note()");
    accept("public.note()");
    assertRefused("public.tickets.total");
  }

  @Test
  void anErasuresStatusNamesWholeColumnsAndCountsTheRest() throws Exception {
    afterDelete(
        "INSERT INTO offers (who, id, token, body, kind, ends) SELECT 'bo', 1, NULL, OLD.name, '', now()");
    fence("ann", 2);

    assertThat(catchIOException(() -> sweep("ann", 1000)).getMessage())
        .hasSizeLessThanOrEqualTo(200)
        .endsWith(
            "public.offers.id, public.offers.token, public.offers.body, public.offers.kind and 1 more");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpdateOfAnImpersonalTableStopsTheSweep(boolean counted) throws Exception {
    server.sql("ALTER DATABASE bank SET track_counts = " + counted);
    open();
    afterDelete("UPDATE /* all */ reference.states SET last = OLD.name");
    assertRefused("reference.states");
  }

  @Test
  void aTotalIsKeptOverSeveralBatchesOnceItsOwnNameIsAccepted() throws Exception {
    trigger(
        "AFTER INSERT OR DELETE ON files",
        """
        UPDATE tickets SET total = total + NEW.size WHERE id = NEW.ticket;
        UPDATE tickets SET total = total - OLD.size WHERE id = OLD.ticket; RETURN NULL""");
    sql(app, "INSERT INTO files (ticket, size) VALUES (1, -4321), (1, 77)");
    accept("public.tickets");
    assertRefused("public.tickets.total");

    accept("public.tickets.total");
    while (sweep("ann", 2) > 0) {}

    assertThat(sql(app, "SELECT total FROM tickets WHERE id = 1")).containsExactly("300");
  }

  @Test
  void aTimeACounterAndAHistoryNeedNoAcceptance() throws Exception {
    server.sql(
        """
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN IF NEW IS DISTINCT FROM OLD THEN NEW.at = now(); END IF; RETURN NEW; END $$;
        CREATE TRIGGER touch BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION touch();
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO notes (customer, body) VALUES ('ann', to_jsonb(OLD)); RETURN NULL; END $$;
        CREATE TRIGGER log AFTER DELETE ON files FOR EACH ROW EXECUTE FUNCTION log()""");
    afterDelete(
        "UPDATE tickets SET total = total - 1, news = 'File removed' WHERE id = OLD.ticket");
    assertThat(faultDetails()).isEmpty();

    erase("ann");

    assertThat(sql(app, "SELECT concat(news, total) FROM tickets WHERE at IS NOT NULL"))
        .containsExactly("File removed999");
  }

  @Test
  void anErrorOfTheTeamsCodeQuotesNoValue() throws Exception {
    fence("ann", 2);
    for (String statement :
        List.of("RAISE 'no: %', OLD.name USING ERRCODE = '22P02'", "PERFORM OLD.name::int")) {
      afterDelete(statement);
      assertThatIOException()
          .isThrownBy(() -> sweep("ann", 1000))
          .withMessageContainingAll("note", "22P02")
          .satisfies(e -> assertThat(Throwables.getStackTraceAsString(e)).doesNotContain("Debts"));
    }
  }

  private void assertRefused(String place) throws Exception {
    fence("ann", 2);
    assertThatIOException()
        .isThrownBy(() -> sweep("ann", 1000))
        .withMessageContainingAll(place, "accept");
  }

  private void afterDelete(String statement) throws Exception {
    trigger("AFTER DELETE ON files", statement + "; RETURN NULL");
  }

  private void trigger(String event, String body) throws Exception {
    server.sql(
        """
        CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$;
        CREATE OR REPLACE TRIGGER note %s FOR EACH ROW EXECUTE FUNCTION note()"""
            .formatted(body, event));
  }
}
