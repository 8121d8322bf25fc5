package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row whose generation is above its subject's tombstone waits for an operator. */
class NewerRowsTest {
  private static final String NODE = "ledger-0";
  private static final Map<String, String> WHY = Map.of("reason", "A faulty import");

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    Schedule eager = new Schedule(null, null, 1, 50);
    StoreSpec ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).on(eager);
    cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aSweepKeepsItUntilTheSubjectIsReopened() throws IOException {
    cluster.put(NODE, "ann", 1, "old").expect(200);
    plant("ann", 3);
    String erasure = cluster.erase("ann");
    awaitAlert(erasure);
    assertThat(cluster.count(NODE, "ann")).isOne();
    assertThat(cluster.rows(NODE, "ann").items()).isEmpty();

    cluster.operate("POST", "/v1/subjects/ann/reopen", Map.of()).expect(200);
    cluster.awaitComplete(erasure);
    assertThat(cluster.rows(NODE, "ann").items()).hasSize(1);
  }

  @Test
  void thePatrolKeepsItUntilItsDeletionIsOrdered() throws IOException {
    String erasure = cluster.erase("bob");
    cluster.awaitComplete(erasure);
    String order = "/v1/erasures/" + erasure + "/delete-newer-rows";
    cluster.operate("POST", order, WHY).expect(409);
    plant("bob", 7);
    awaitAlert(erasure);
    soon().until(() -> cluster.erasure(erasure).at("/stores/ledger/attempts").asInt() > 1);
    assertThat(cluster.count(NODE, "bob")).isOne();
    cluster.put(NODE, "cy", 1, "others are served").expect(200);

    cluster.operate("POST", order, WHY).expect(202);
    cluster.awaitComplete(erasure);
    assertThat(cluster.count(NODE, "bob")).isZero();
    assertThat(cluster.audit("bob", "newer_rows_deletion_ordered")).hasSize(1);

    // The order is spent, so the next such row waits again.
    plant("bob", 7);
    awaitAlert(erasure);
    assertThat(cluster.count(NODE, "bob")).isOne();
  }

  @Test
  void aRowThatWasDeletedByOrderStaysGoneThroughAReopeningAndARestore() throws IOException {
    plant("di", 3);
    Hosts.command(Map.of(), 0, dir, "backup", NODE);
    String erasure = cluster.erase("di");
    awaitAlert(erasure);
    cluster.operate("POST", "/v1/erasures/" + erasure + "/delete-newer-rows", WHY).expect(202);
    cluster.awaitComplete(erasure);
    cluster.operate("POST", "/v1/subjects/di/reopen", Map.of()).expect(200);

    cluster.processes.stop(NODE);
    Hosts.command(Map.of(), 0, dir, "restore", NODE, "--yes");
    cluster.restart(NODE);
    soon().until(() -> cluster.rows(NODE, "di").status() == 200);
    List<?> rows = cluster.rows(NODE, "di").items();

    KnownBug.expectedToFail("operator-22", () -> assertThat(rows).isEmpty());
  }

  private static void plant(String subject, long generation) throws IOException {
    cluster.processes.stop(NODE);
    new Planter(cluster, NODE).indexed(subject, generation, "new");
    cluster.restart(NODE);
  }

  private static void awaitAlert(String erasure) {
    soon()
        .until(
            () ->
                cluster.look("/v1/alerts").items().stream()
                    .anyMatch(alert -> alert.path("erasure_id").asText().equals(erasure)));
    assertThat(cluster.erasure(erasure).get("state").asText()).isEqualTo("partial");
    assertThat(cluster.erasure(erasure).at("/stores/ledger/last_error").asText())
        .contains("newer than the erasure");
  }
}
