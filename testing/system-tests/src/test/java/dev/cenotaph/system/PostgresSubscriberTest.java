package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.TestServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two PostgreSQL stores of one cluster, of which one feeds the other by a logical subscription. */
class PostgresSubscriberTest {
  @Test
  void anErasureIsCompleteOnlyOnceTheSubscriberHasItsPublishersSweep(@TempDir Path dir)
      throws Exception {
    try (PostgresStage stage = new PostgresStage(dir, "copy")) {
      TestServer publisher = stage.server;
      TestServer copy = stage.server("copy");
      TestCluster cluster = stage.cluster;
      publisher.sql(Bank.customer("ann", 3) + ";" + Bank.customer("bo", 3));
      publisher.sql("ALTER TABLE notes REPLICA IDENTITY FULL");
      copy.subscribeTo(publisher, "TABLES IN SCHEMA public, TABLE cenotaph.swept");
      stage.accept("p");
      soon()
          .until(
              () ->
                  copy.sql("SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'").isEmpty());
      copy.sql("ALTER SUBSCRIPTION s DISABLE");
      soon().until(() -> copy.sql("SELECT pid FROM pg_stat_subscription WHERE pid > 0").isEmpty());
      publisher.sql(Bank.customer("cy", 3));

      List<String> erasures = List.of(cluster.erase("ann"), cluster.erase("cy"));

      try (Connection app = copy.connect("app")) {
        assertThat(TestServer.sql(app, "SELECT customer FROM accounts")).containsExactly("bo");
      }
      for (String id : erasures) {
        soon()
            .until(
                () ->
                    cluster
                        .erasure(id)
                        .at("/stores/copy/last_error")
                        .asText()
                        .contains("subscription s"));
        assertThat(cluster.erasure(id).get("state").asText()).isEqualTo("partial");
      }
      copy.sql("ALTER SUBSCRIPTION s ENABLE");
      erasures.forEach(cluster::awaitComplete);
      assertThat(copy.sql("SELECT customer FROM payments UNION SELECT customer FROM notes"))
          .containsExactly("bo");
    }
  }
}
