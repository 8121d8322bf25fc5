package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.protocol.levels.Levels;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Upgrades a cluster of the last release, under writes and erasures. */
class ReleasedUpgradeCheck extends MixedBuilds {
  @Test
  void itKeepsServingAndKeepsAllThatItHad() throws IOException {
    up(
        Build.RELEASED,
        """
        {"stores": [{"name": "ledger", "kind": "key-value"}], "copies": 3, "hubs": 1}""");
    try (ServiceServer services = new ServiceServer();
        CenotaphClient client = cluster.client(cluster.tokens.writer());
        SteadyWriter writer = new SteadyWriter(client.store("ledger"))) {
      MemoryService crm = services.service("crm");
      assertThat(crm.write("held", 1, () -> {})).isTrue();
      useTheReleasesFeatures(services.url("crm"));
      String first = eraseAnother();
      JsonNode firstCompleted = cluster.erasure(first).required("first_completed_at");

      // Until the level is raised, a node can go back with all that it has written meanwhile.
      for (Build build : List.of(Build.THIS, Build.RELEASED)) {
        for (String node : List.of("authority-1", "ledger-1", "hub-0")) {
          roll(node, build, writer);
        }
      }
      for (String node : cluster.layout.nodes()) {
        if (!node.equals("ledger-4")) {
          roll(node, Build.THIS, writer);
        }
      }
      soon()
          .untilAsserted(
              () ->
                  assertThat(cluster.look("/v1/upgrade").json().get("waiting_for"))
                      .as("the spare")
                      .map(JsonNode::asText)
                      .containsExactly("ledger-4"));
      roll("ledger-4", Build.THIS, writer);
      crm.offersLocalFence = true;
      Map<String, String> local = Map.of("fence", "local");
      cluster.operate("POST", "/v1/stores/crm/fence", local).expect(200);
      assertThat(upgrade(0, "--wait")).contains("is now " + Levels.NEWEST);
      soon()
          .until(
              () -> cluster.look("/v1/stores").json().findValuesAsText("fence").contains("local"));
      assertThat(crm.guard(cluster.erasure(first).get("subject").asText())).isEqualTo(2);
      roll("authority-0", Build.THIS, writer);
      roll("ledger-2", Build.THIS, writer);

      writer.checkAllAreStored();
      assertThat(cluster.awaitComplete(first).get("first_completed_at")).isEqualTo(firstCompleted);
      assertThat(cluster.erasure(first).get("first_answered_at")).isEqualTo(firstCompleted);
      assertThat(cluster.look(TestCluster.path("waits-1")).text("erased")).isEqualTo("false");
      assertThat(cluster.look("/v1/batches").items()).hasSize(1);
      assertThat(crm.rows("held")).hasSize(1);
      String hold = cluster.look("/v1/holds").items().get(0).get("id").asText();
      TestCluster.Answer lifted = cluster.operate("POST", "/v1/holds/" + hold + "/lift", Map.of());
      cluster.awaitComplete(lifted.expect(200).text("started_erasure_id"));
      assertThat(crm.rows("held")).isEmpty();
    }
  }

  /** Leaves an archive, a service, a split, a move, a spare node, a hold and a waiting batch. */
  private void useTheReleasesFeatures(String serviceUrl) throws IOException {
    released("archive set " + Files.createDirectory(dir.resolve("archive")));
    for (String node : List.of("authority-0", "authority-1", "authority-2")) {
      restart(node, Build.RELEASED);
    }
    Files.writeString(dir.resolve("token"), ServiceServer.TOKEN);
    released("store add crm --kind service --level fenced --token-file token --url " + serviceUrl);
    released("store split ledger --yes --wait");
    released("node add ledger --yes");
    released("node drain ledger-0 --yes --wait");
    released("node add ledger --yes");
    released("hold place held --reason Case-7");
    cluster.operate("POST", "/v1/erasures", Map.of("subject", "held")).expect(423);
    released("policy set --approve-above 100");
    cluster.operate(
        "POST",
        "/v1/erasures/batch",
        Map.of("subjects", IntStream.range(0, 200).mapToObj(n -> "waits-" + n).toList()));
  }

  private void released(String command) throws IOException {
    Run run = cenotaph(Build.RELEASED, (command + " --dir run").split(" "));
    cluster = new TestCluster(Layout.open(dir.resolve("run")));
    run.expect(0);
  }
}
