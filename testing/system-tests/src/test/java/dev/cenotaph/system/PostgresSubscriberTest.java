package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.Attachment;
import dev.cenotaph.postgres.PostgresConfig;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.protocol.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A PostgreSQL store that a logical subscription feeds. */
class PostgresSubscriberTest {
  private static final String TABLES =
      """
      CREATE TABLE people (id text PRIMARY KEY, email text); CREATE TABLE mails (email text);
      INSERT INTO people VALUES ('cy', 'a@x'); INSERT INTO mails VALUES ('a@x')""";

  private static final String RULES =
      """
      [{"name": "public.people", "subject": "id"},
       {"name": "public.mails", "via": {"table": "public.people", "on": {"email": "email"}}}]""";

  @Test
  void aSweepThatTheSubscriptionNeedsDoesNotWaitOutItsBackOff(@TempDir Path dir) throws Exception {
    try (TestServer publisher = TestServer.start("wal_level = logical");
        PostgresStage stage = new PostgresStage(dir)) {
      TestServer server = stage.server;
      server.sql(TABLES);
      attachTables(stage, dir.resolve("bank.json"));
      publisher.sql(TABLES + "; CREATE PUBLICATION p FOR ALL TABLES");
      server.sql("ALTER SYSTEM SET wal_retrieve_retry_interval = 100");
      server.sql("SELECT pg_reload_conf()");
      server.sql(
          "CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p WITH (copy_data = false, enabled = false)"
              .formatted(publisher.url("postgres").substring("jdbc:".length())));
      publisher.sql("UPDATE people SET email = NULL; INSERT INTO people VALUES ('ed', 'a@x')");
      String id = stage.cluster.erase("cy");
      Instant retryAt =
          soon()
              .atMost(Duration.ofMinutes(3))
              .until(() -> retryAt(stage, id), at -> at.isAfter(Instant.now().plusSeconds(22)));

      server.sql("ALTER SUBSCRIPTION s ENABLE");
      soon().until(() -> server.sql("SELECT id FROM people").equals(List.of("ed")));

      assertThat(Instant.now()).isBefore(retryAt);
      stage.cluster.awaitComplete(id);
    }
  }

  private static Instant retryAt(PostgresStage stage, String id) throws Exception {
    String time = stage.cluster.erasure(id).at("/stores/bank/retry_at").textValue();
    return time == null ? Instant.EPOCH : Instant.parse(time);
  }

  private static void attachTables(PostgresStage stage, Path file) throws Exception {
    PostgresConfig bank = Json.MAPPER.readValue(file.toFile(), PostgresConfig.class);
    List<PostgresConfig.Listed> tables = new ArrayList<>(bank.tables());
    tables.addAll(List.of(Json.MAPPER.readValue(RULES, PostgresConfig.Listed[].class)));
    new Attachment(new PostgresConfig(bank.url(), tables, bank.impersonal(), null, true)).attach();
    stage.awaitOpen();
  }
}
