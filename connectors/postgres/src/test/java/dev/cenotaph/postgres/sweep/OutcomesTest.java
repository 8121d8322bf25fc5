package dev.cenotaph.postgres.sweep;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** After a sweep, each rule's promise holds, whatever the team's triggers and columns are. */
class OutcomesTest extends AttachedBank {

  private static final String TICKETS =
      """
        CREATE TABLE tickets (id int PRIMARY KEY, who text, news text, files int); CREATE TABLE files (ticket int, name text);
        INSERT INTO tickets VALUES (1, 'ann', 'opened', 1), (2, NULL, 'a guest''s', 0); INSERT INTO files VALUES (1, 'debts.pdf')""";
  private static final String RULES =
      """
        {"name": "public.tickets", "subject": "who", "anonymize": ["news"]},
        {"name": "public.files", "via": {"table": "public.tickets", "on": {"ticket": "id"}}}""";
  private static final String BLANKED =
      """
        {"name": "public.users", "subject": "id", "blank": {"name": ""}},
        {"name": "public.ledger", "subject": "who", "keep": {"for": "5 years", "why": "AML"}}""";

  @Test
  void aTriggerCopiesNothingIntoALiveCoOwnersHistory() throws Exception {
    add(
        """
        CREATE TABLE transfers (a text, b text, iban text); CREATE TABLE changes (a text, b text, was text);
        CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO changes VALUES (NEW.a, NEW.b, OLD.iban); RETURN NULL; END';
        CREATE TRIGGER log AFTER UPDATE ON transfers FOR EACH ROW EXECUTE FUNCTION log();
        INSERT INTO transfers VALUES ('ann', 'bo', 'GB1')""",
        """
        {"name": "public.transfers", "subject": ["a", "b"], "owned": {"a": ["iban"]}},
        {"name": "public.changes", "subject": ["a", "b"], "owned": {"a": ["was"]}}""");

    erase("ann");

    assertThat(server.sql("SELECT was FROM changes")).isEmpty();
  }

  @Test
  void aTriggerRefillsNoAnonymizedColumnAndKeepsItsTotal() throws Exception {
    add(TICKETS, RULES);
    server.sql(
        """
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN UPDATE tickets SET news = OLD.name, files = files - 1 WHERE id = OLD.ticket; RETURN NULL; END';
        CREATE TRIGGER note AFTER DELETE ON files FOR EACH ROW EXECUTE FUNCTION note()""");
    accept("public.tickets.files");
    assertThat(faultDetails()).isEmpty();

    erase("ann");

    assertThat(sql(app, "SELECT concat(news, files) FROM tickets WHERE id = 1"))
        .containsExactly("0");
  }

  @Test
  void thePatrolFindsAValueThatWasLeftInAnAnonymizedRow() throws Exception {
    add(TICKETS, RULES);
    erase("ann");
    behindTheFence("UPDATE tickets SET news = 'debts.pdf' WHERE id = 1");
    String repaired = "SELECT repaired_at_ms FROM cenotaph.state";
    List<String> before = server.sql(repaired);

    assertThat(patrol("ann")).isEmpty();

    assertThat(server.sql(repaired)).isNotEqualTo(before);
    assertThat(left("ann")).isOne();
    sweep("ann", 100);
    assertThat(left("ann")).isZero();
    assertThat(sql(app, "SELECT concat(news) FROM tickets")).containsOnly("", "a guest's");
  }

  @Test
  void theCountAsksAPartitionThatIsHalfDetached() throws Exception {
    fence("ann", 2);
    Connection report = connect("app");
    sql(report, "BEGIN; SELECT count(*) FROM payments");
    Future<?> detach =
        waiting(
            connect("postgres"), "ALTER TABLE payments DETACH PARTITION payments_old CONCURRENTLY");
    server.sql("SELECT pg_cancel_backend(pid) FROM pg_locks WHERE NOT granted");
    assertThatThrownBy(detach::get).hasMessageContaining("canceling");
    sql(report, "COMMIT");

    try (Sql agent = Sql.connect(config, "test", 0)) {
      long[] rows =
          agent.transaction(sql -> Counts.all(sql, Schema.read(sql), Targets.allOf("ann")));
      assertThat(rows).containsExactly(62);
    }
  }

  @Test
  void aRowWithANulledLinkIsSweptThoughItsColumnIsNowNotNull() throws Exception {
    sql(app, "UPDATE notes SET customer = NULL WHERE customer = 'ann'");
    // Only version 18 has NOT NULL ... NOT VALID, which leaves this in the catalogue.
    server.sql(
        server.sql("SHOW server_version_num").get(0).compareTo("18") > 0
            ? "ALTER TABLE notes ADD NOT NULL customer NOT VALID"
            : "UPDATE pg_attribute SET attnotnull = true WHERE attrelid = 'notes'::regclass AND attname = 'customer'");

    assertThat(export("ann")).hasSize(62);
    assertThat(erase("ann")).isEqualTo(62);
  }

  @Test
  void aRowThatIsCommittedAfterItsReferrerWasWrittenGoesToo() throws Exception {
    add(
        """
        CREATE TABLE uploads (id int PRIMARY KEY);
        CREATE TABLE checks (who text, upload int REFERENCES uploads DEFERRABLE INITIALLY DEFERRED)""",
        """
        {"name": "public.checks", "subject": "who"},
        {"name": "public.uploads", "via": {"table": "public.checks", "on": {"id": "upload"}, "strangers": true}, "owned": {}}""");
    Connection early = connect("app");
    Connection late = connect("app");
    sql(early, "BEGIN; INSERT INTO checks VALUES ('ann', 1)");
    sql(late, "BEGIN; INSERT INTO checks VALUES ('ann', 2)");
    sql(app, "INSERT INTO uploads VALUES (1), (2), (3)");
    sql(early, "COMMIT");
    fence("ann", 2);
    sql(late, "COMMIT");

    sweep("ann", 1000);

    assertThat(server.sql("SELECT id FROM uploads")).containsExactly("3");
  }

  @Test
  void aNulInAJsonColumnStopsNoExportAndNoSweep() throws Exception {
    add(
        """
        CREATE TABLE users (id text PRIMARY KEY, name text, settings json); CREATE TABLE ledger (who text REFERENCES users);
        INSERT INTO users VALUES ('cy', 'Cy', '["\\u0000"]'); INSERT INTO ledger VALUES ('cy')""",
        BLANKED);

    assertThat(export("cy")).contains("{\"id\":\"cy\",\"name\":\"Cy\",\"settings\":[\"\\u0000\"]}");
    erase("cy");
    assertThat(server.sql("SELECT name FROM users")).containsExactly("");
  }

  @Test
  void aTriggersCopiesOfABlankedColumnMustBeBlankedTooAndNoNewOneIsMade() throws Exception {
    server.sql(
        """
        CREATE TABLE users (id text PRIMARY KEY, name text, hash text, names text DEFAULT '');
        CREATE TABLE ledger (who text REFERENCES users);
        CREATE FUNCTION index() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF NEW.name IS DISTINCT FROM OLD.name THEN
            SELECT md5(NEW.name), concat(NEW.names, OLD.name) INTO NEW.hash, NEW.names;
          END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER index BEFORE INSERT OR UPDATE ON users FOR EACH ROW EXECUTE FUNCTION index();
        INSERT INTO users VALUES ('cy', 'Cy O''Secret'); INSERT INTO ledger VALUES ('cy')""");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> add("", BLANKED))
        .withMessageContainingAll("public.users.hash", "public.users.names");

    add("", BLANKED.replace("\"\"", "\"erased\", \"hash\": null, \"names\": null"));
    erase("cy");

    assertThat(server.sql("SELECT concat(name, hash, names) FROM users")).containsExactly("erased");
  }

  @Test
  void aStrangersSweepLeavesWhatLiveOwnersWroteInARowThatWasOnceAnonymized() throws Exception {
    add(
        "CREATE TABLE chats (n int, a text, b text, topic text); INSERT INTO chats VALUES (1, 'ann', 'bo', 'old'), (2, 'ann', 'bo', 'old')",
        """
        {"name": "public.chats", "subject": ["a", "b"], "anonymize": ["topic"], "moves": true}""");
    erase("ann");
    for (String change :
        List.of("a = 'cy'", "topic = 'live'", "a = NULL", "b = NULL WHERE n = 2")) {
      sql(app, "UPDATE chats SET " + change);
    }

    erase("dee");

    assertThat(sql(app, "SELECT concat(topic) FROM chats")).containsExactly("live", "live");
  }
}
