package dev.cenotaph.postgres;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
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
      CREATE TABLE reference.marks (n int)""";

  private TestServer publisher;
  private int marks;

  @BeforeEach
  void subscribe() throws Exception {
    add(
        "CREATE SCHEMA reference;" + TABLES,
        """
        {"name": "public.people", "subject": "id"},
        {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}}},
        {"name": "public.trades", "via": [{"table": "public.people", "on": {"buyer": "id"}},
          {"table": "public.people", "on": {"seller": "id"}}]}""");
    publisher = TestServer.start("wal_level = logical");
    publisher.sql("CREATE SCHEMA reference;" + TABLES + "; CREATE PUBLICATION p FOR ALL TABLES");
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

  /** Runs one transaction on the publisher, and waits until it has been applied. */
  private void publish(String statements) throws Exception {
    String mark = Integer.toString(++marks);
    publisher.sql(statements + "; INSERT INTO reference.marks VALUES (" + mark + ")");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> server.sql("TABLE reference.marks").contains(mark));
  }
}
