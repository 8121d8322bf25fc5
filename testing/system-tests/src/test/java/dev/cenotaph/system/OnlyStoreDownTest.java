package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with one store and no archive has no witness while that store is down. */
class OnlyStoreDownTest {
  @Test
  void anErasureIsUnconfirmedButInForce(@TempDir Path dir) throws IOException {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)))) {
      cluster.put("ledger-0", "ann", 1, "old").expect(200);
      cluster.node("ledger-0").kill();

      String token = cluster.tokens.operator();
      String ann = "{\"subject\": \"ann\"}";
      soon()
          .untilAsserted(
              () ->
                  assertThat(
                          cluster
                              .send("authority-0", token, "POST", "/v1/erasures", ann)
                              .expect(503)
                              .body())
                      .contains("in force, but not confirmed"));
      assertThat(cluster.erasure("1").get("state").asText()).isEqualTo("partial");
      soon()
          .untilAsserted(
              () ->
                  assertThat(Hosts.command(Map.of(), 5, dir, "erase", "ann", "--yes"))
                      .contains("is in force, but not confirmed")
                      .doesNotContain("did not answer"));
      assertThat(Hosts.command(Map.of(), 5, dir, "hold", "place", "bo", "--reason", "case"))
          .contains("can place a second hold");

      cluster.restart("ledger-0");
      cluster.put("ledger-0", "ann", 1, "late").expect(409);
      cluster.awaitComplete("1");
      assertThat(cluster.count("ledger-0", "ann")).isZero();
      assertThat(cluster.erase("ann")).isEqualTo("1");
    }
  }
}
