package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The console, the commands and the metrics tell one story while a cluster loses its nodes. */
class HealthTest extends ConsoleFixture {
  @Override
  Topology topology() {
    return new Topology(
        3, List.of(new StoreSpec("jobs", StoreKind.QUEUE, 1, null).withCopies(3, 3)));
  }

  @Test
  void fromWholeToShortToOut() throws IOException {
    browser.awaitText("Every node serves");
    for (String key : List.of("a", "b")) {
      soon()
          .until(
              () ->
                  cluster
                          .send(
                              primary(),
                              cluster.tokens.writer(),
                              "PUT",
                              "/v1/subjects/ann/rows/" + key,
                              "job",
                              "Cenotaph-Generation",
                              "1",
                              "Idempotency-Key",
                              key)
                          .status()
                      == 200);
    }
    soon()
        .untilAsserted(
            () ->
                assertThat(metrics(primary()))
                    .contains(
                        "cenotaph_queue_depth{shard=\"0\"} 2.0",
                        "cenotaph_queue_dead_letters{shard=\"0\"} 0.0",
                        "# HELP cenotaph_gate_writes_total Writes that"));

    String first = primary();
    cluster.node(first).kill();
    cluster.node("authority-2").kill();
    browser.press("Health");
    browser.awaitText(
        "Degraded", "authority-2 is down", first + " is down", "jobs is short of a copy");
    browser.screenshot("degraded");
    soon()
        .untilAsserted(
            () ->
                assertThat(cli("alerts").expect(0))
                    .contains("authority-2 is down", first + " is down", "shard_short"));
    soon()
        .untilAsserted(
            () ->
                assertThat(cli("status").expect(0))
                    .contains("1 short of a copy, 0 out", "over from " + first));
    awaitMetrics("cenotaph_nodes_down 2.0", "cenotaph_shard_out{shard=\"0\",store=\"jobs\"} 0.0");
    cluster.erase("ann");
    assertThat(cli("status", "ann").expect(0)).contains(first + " is down");

    // Nobody is left to tell the authority, so its shard map goes on naming a primary.
    List.of("jobs-0", "jobs-1", "jobs-2").forEach(node -> cluster.node(node).kill());
    browser.awaitText("Outage: Shard 0 of jobs is out");
    awaitMetrics("cenotaph_shard_out{shard=\"0\",store=\"jobs\"} 1.0");

    cluster.node("authority-1").kill();
    browser.press("Legal holds");
    browser.awaitText("Outage: No majority of the authority serves");
  }

  private String primary() {
    return soon()
        .until(() -> cluster.look("/v1/shards").items().get(0).get("primary"), JsonNode::isTextual)
        .asText();
  }

  private void awaitMetrics(String... lines) {
    soon().untilAsserted(() -> assertThat(metrics("authority-0")).contains(lines));
  }

  private String metrics(String node) {
    return cluster.send(node, cluster.tokens.auditor(), "GET", "/metrics", "").body();
  }
}
