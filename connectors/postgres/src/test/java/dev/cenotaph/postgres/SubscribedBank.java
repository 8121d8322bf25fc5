package dev.cenotaph.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** The bank with more tables, which the subscription s feeds from a plain database. */
@SuppressWarnings("NullAway.Init") // Set before each test.
abstract class SubscribedBank extends AttachedBank {
  private static final String TABLES =
      """
      CREATE TABLE people (id text PRIMARY KEY, email text UNIQUE);
      CREATE TABLE mails (id int PRIMARY KEY, email text);
      CREATE TABLE trades (id int PRIMARY KEY, buyer text REFERENCES people ON DELETE SET NULL, seller text REFERENCES people ON DELETE SET NULL);
      CREATE TABLE visits (id int PRIMARY KEY, who text);
      CREATE TABLE reference.marks (n int)""";

  TestServer publisher;
  private int marks;

  @BeforeEach
  final void subscribe() throws Exception {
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
  final void unsubscribe() throws Exception {
    try {
      server.sql("DROP SUBSCRIPTION IF EXISTS s");
    } finally {
      publisher.close();
    }
  }

  final void eraseOnceCaughtUp(String subject) throws IOException {
    fence(subject, 2);
    sweepOnceCaughtUp(subject);
  }

  /** It keeps the publisher's log moving, since an idle one sends a keepalive only every 30 s. */
  final void sweepOnceCaughtUp(String subject) throws IOException {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsMatching(e -> e.toString().contains("Waiting for the subscription"))
        .untilAsserted(
            () -> {
              stir();
              sweep(subject, 10_000);
            });
    assertThat(left(subject)).as("rows of %s left", subject).isZero();
  }

  final void stir() throws Exception {
    publisher.sql("SELECT pg_logical_emit_message(true, 'stir', '')");
  }

  /** Runs one transaction on the publisher, and waits until it has been applied. */
  final void publish(String statements) throws Exception {
    String mark = Integer.toString(++marks);
    publisher.sql(statements + "; INSERT INTO reference.marks VALUES (" + mark + ")");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> server.sql("TABLE reference.marks").contains(mark));
  }
}
