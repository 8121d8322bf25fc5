package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.cli.Cenotaph;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.postgres.Bank;
import dev.cenotaph.postgres.TestServer;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two agents, of which one is away while the database fails over. */
class PostgresFailoverTest {
  private static final String TOPOLOGY =
      """
      {"stores": [{"name": "bank", "kind": "external", "standby": true}],
       "leases": {"bank": {"seconds": 2}}}""";

  @TempDir Path dir;

  @Test
  void theAgentThatReturnsLeavesTheDeposedPrimaryClosedUntilItIsReinstated() throws Exception {
    Topology topology = Topology.read(Files.writeString(dir.resolve("topology.json"), TOPOLOGY));
    try (TestServer old = TestServer.start();
        TestServer promoted = old.newStandby();
        TestCluster cluster = TestCluster.upWithArchive(dir.resolve("cluster"), topology)) {
      PostgresConfig config = Bank.create(old);
      old.sql(Bank.customer("ann", 3));
      new Attachment(config).attach();
      String[] args = {"postgres", "agent", naming(config, promoted).toString()};
      try (AgentProcess first = new AgentProcess(cluster, "bank-0", Cenotaph.class, args);
          AgentProcess second = standbyBehind(first, cluster, args)) {
        second.awaitOutput("is standing by");
        assertThat(nothingIsFound(cluster, "nobody")).isFalse();
        soon().until(() -> promoted.sql("TABLE cenotaph.fence").contains("nobody"));

        first.kill();
        old.kill();
        promoted.promote();
        second.awaitReady();
        assertThat(nothingIsFound(cluster, "perhaps-lost")).isFalse();

        second.kill();
        promoted.stop();
        old.boot();
        first.start();
        String id = cluster.erase("ann");
        first.awaitOutput("was promoted in the place of");
        assertThat(cluster.erasure(id).get("state").asText()).isNotEqualTo("complete");
        assertThat(old.sql("SELECT cenotaph.leased()")).containsExactly("f");
        soon().untilAsserted(() -> assertThat(alerts(cluster)).contains("was promoted"));

        old.sql("SELECT cenotaph.reinstate()");
        cluster.awaitComplete(id);
        assertThat(old.sql(Bank.count("ann"))).containsExactly("0");
        soon().untilAsserted(() -> assertThat(alerts(cluster)).doesNotContain("was promoted"));
      }
    }
  }

  /** Of two agents that start together, either may end up in charge. */
  private static AgentProcess standbyBehind(AgentProcess first, TestCluster cluster, String... args)
      throws IOException {
    first.awaitReady();
    return new AgentProcess(cluster, "bank-0-standby", Cenotaph.class, args);
  }

  private static String alerts(TestCluster cluster) {
    return cluster.look("/v1/alerts").expect(200).body();
  }

  private static boolean nothingIsFound(TestCluster cluster, String subject) {
    return cluster.awaitComplete(cluster.erase(subject)).path("nothing_found").asBoolean();
  }

  private Path naming(PostgresConfig config, TestServer another) throws IOException {
    String url =
        config.url().replaceAll("/bank.*", ",") + another.url("postgres").replaceAll(".*//", "");
    Path file = dir.resolve("bank.json");
    Json.MAPPER.writeValue(
        file.toFile(),
        new PostgresConfig(
            url + "&targetServerType=primary", config.tables(), config.impersonal(), null, true));
    return file;
  }
}
