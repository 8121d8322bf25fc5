package dev.cenotaph.postgres;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A logical subscriber gives rows the owners that they have on its publisher. */
@SuppressWarnings("NullAway.Init") // Set before each test.
class SubscriberTest extends AttachedBank {
  private static final String TABLES =
      """
      CREATE TABLE people (id text PRIMARY KEY, email text UNIQUE);
      CREATE TABLE mails (id int PRIMARY KEY, email text);
      CREATE TABLE trades (id int PRIMARY KEY, buyer text REFERENCES people ON DELETE SET NULL, seller text REFERENCES people ON DELETE SET NULL);
      CREATE TABLE visits (id int PRIMARY KEY, who text);
      CREATE TABLE reference.marks (n int)""";

  private TestServer publisher;
  private int marks;

  @BeforeEach
  void subscribe() throws Exception {
    add(
        "CREATE SCHEMA reference;" + TABLES,
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.visits", "subject": "who", "generation_column": false},
        {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}}},
        {"name": "public.trades", "via": [{"table": "public.people", "on": {"buyer": "id"}},
          {"table": "public.people", "on": {"seller": "id"}}]}""");
    publisher = TestServer.start("wal_level = logical");
    publisher.sql(
        "CREATE SCHEMA reference;"
            + TABLES
            + "; ALTER TABLE people ADD cenotaph_generation bigint DEFAULT 1; CREATE PUBLICATION p FOR ALL TABLES");
    server.sql("ALTER SYSTEM SET wal_retrieve_retry_interval = 100");
    server.sql("SELECT pg_reload_conf()");
    server.sql(
        "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false)"
            .formatted(publisher.url("postgres").substring("jdbc:".length())));
    publish("INSERT INTO people VALUES ('cy', 'cy@old'), ('di', 'di@old')");
  }

  @AfterEach
  void unsubscribe() throws Exception {
    try {
      server.sql("DROP SUBSCRIPTION s");
    } finally {
      publisher.close();
    }
  }

  @Test
  void aSharedRowKeepsTheOwnerThatAKeysActionCutsOffButNotOneThatTheAppDoes() throws Exception {
    publish("INSERT INTO trades VALUES (1, 'cy', 'di'), (2, 'cy', 'di')");
    publish("UPDATE trades SET buyer = NULL WHERE id = 2; DELETE FROM people WHERE id = 'cy'");

    erase("di");
    assertThat(sql(app, "SELECT id FROM trades")).containsExactly("1");
    erase("cy");
    assertThat(server.sql("TABLE trades")).isEmpty();
  }

  @Test
  void rowsThatOneTransactionReplacesStayWithTheirKeysFormerHolder() throws Exception {
    publish("INSERT INTO mails VALUES (1, 'cy@old'); UPDATE people SET email = NULL");
    publish("DELETE FROM mails; INSERT INTO mails VALUES (1, 'cy@old')");

    erase("cy");

    assertThat(server.sql("TABLE mails")).isEmpty();
  }

  @Test
  void aRowWhoseParentIsYetToBeCopiedIsHiddenAndEveryErasureIsVerifiedAgain() throws Exception {
    erase("ed");
    long verifiedSince = store.verifier().survey().getRepairedAtMs();
    publisher.sql(
        """
        CREATE TABLE pots (id int, who text); CREATE TABLE moves (pot int);
        INSERT INTO pots VALUES (1, 'ed'), (2, 'di'); INSERT INTO moves VALUES (1), (2)""");
    add(
        """
        CREATE TABLE pots (id int, who text); CREATE TABLE moves (pot int);
        CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END';
        CREATE TRIGGER stall BEFORE INSERT ON pots FOR EACH ROW EXECUTE FUNCTION stall(); ALTER TABLE pots ENABLE ALWAYS TRIGGER stall""",
        """
        {"name": "public.pots", "subject": "who"},
        {"name": "public.moves", "via": {"table": "public.pots", "on": {"pot": "id"}}}""");
    sql(app, "SELECT pg_advisory_lock(7)");
    try {
      server.sql("ALTER SUBSCRIPTION s REFRESH PUBLICATION");
      await().atMost(Duration.ofMinutes(1)).until(() -> !server.sql("TABLE moves").isEmpty());

      assertThat(sql(app, "TABLE moves")).isEmpty();
      assertThat(store.verifier().survey().getFaultsList())
          .singleElement()
          .matches(fault -> fault.getMayHoldErasedRows() && fault.getName().equals("s"));
      verifiedSince = Math.max(verifiedSince, store.verifier().survey().getRepairedAtMs());
    } finally {
      sql(app, "SELECT pg_advisory_unlock(7)");
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> store.verifier().survey().getFaultsList().isEmpty());

    assertThat(store.verifier().survey().getRepairedAtMs()).isGreaterThan(verifiedSince);
    assertThat(sql(app, "TABLE moves")).containsExactly("2");
    assertThat(sweep("ed", 9)).isEqualTo(1);
  }

  @Test
  void aRowWithNoGenerationIsNewOnlyAfterOneThatStatesIt() throws Exception {
    for (String subject : List.of("ed", "flo")) {
      erase(subject);
      fence(subject, 3);
    }
    long verifiedSince = store.verifier().survey().getRepairedAtMs();

    publish(
        """
        INSERT INTO visits VALUES (1, 'ed'); INSERT INTO people VALUES ('ed', NULL, 3), ('flo', NULL, 3);
        INSERT INTO visits VALUES (2, 'flo')""");

    assertThat(sql(app, "SELECT who FROM visits")).containsExactly("flo");
    assertThat(server.sql("SELECT subject FROM cenotaph.undated")).containsExactly("ed");
    assertThat(store.verifier().survey().getRepairedAtMs()).isGreaterThan(verifiedSince);
    server.sql("SELECT cenotaph.rows_are_new('visits', 'ed')");
    assertThat(sql(app, "SELECT who FROM visits")).containsExactlyInAnyOrder("ed", "flo");
  }

  @Test
  void aRowUnderAKeyThatAnErasedSubjectTookInAWaitingUpdateIsHidden() throws Exception {
    erase("cy");
    publish("UPDATE people SET email = 'cy@new' WHERE id = 'cy'");
    publish("INSERT INTO mails VALUES (1, 'cy@new')");
    List<String> seen = sql(app, "SELECT email FROM mails");

    expectedToFail("conn6-2", () -> assertThat(seen).isEmpty());
  }

  @Test
  void aRowThatAWaitingUpdateHandsToALiveSubjectIsTheirs() throws Exception {
    publish("INSERT INTO visits VALUES (1, 'cy')");
    erase("cy");
    publish("UPDATE visits SET who = 'di'");
    List<String> seen = sql(app, "SELECT who FROM visits");

    expectedToFail("conn6-2", () -> assertThat(seen).containsExactly("di"));
  }

  /** Runs one transaction on the publisher, and waits until it has been applied. */
  private void publish(String statements) throws Exception {
    String mark = Integer.toString(++marks);
    publisher.sql(statements + "; INSERT INTO reference.marks VALUES (" + mark + ")");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> server.sql("TABLE reference.marks").contains(mark));
  }
}
