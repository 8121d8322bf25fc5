package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rechecks, deadlines and lapses across a primary and its replica. */
class LapseTest {
  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    Schedule schedule = new Schedule(2, null, 1, 50);
    List<StoreSpec> stores =
        TestCluster.ledgerAndCopy().stores().stream().map(store -> store.on(schedule)).toList();
    cluster = TestCluster.up(dir, new Topology(3, stores));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void everyStorePurgesByItsDeadlineWithNobodyAsking() {
    cluster.put("ledger-0", "ann", 1, "k").expect(200);
    String id = cluster.erase("ann");

    JsonNode stores =
        soon()
            .until(
                () -> cluster.erasure(id).get("stores"),
                all -> all.valueStream().allMatch(store -> store.hasNonNull("purged_at")));

    assertThat(stores).hasSize(2);
    for (JsonNode store : stores) {
      assertThat(Instant.parse(store.get("purged_at").asText()))
          .isAfterOrEqualTo(Instant.parse(store.get("verified_at").asText()));
    }
  }

  @Test
  void aRecheckShowsEachStoreAndNamesOneThatIsDown() throws IOException {
    cluster.awaitComplete(cluster.erase("bob"));
    JsonNode all = recheck("bob", 60).expect(200).json();
    assertThat(all.get("clean").asBoolean()).isTrue();
    assertThat(all.get("stores")).hasSize(2).allMatch(store -> store.hasNonNull("checked_at"));

    cluster.node("copy-0").kill();
    JsonNode some = recheck("bob", 1).expect(200).json();
    cluster.restart("copy-0");

    assertThat(some.get("clean").asBoolean()).isFalse();
    assertThat(some.at("/stores/copy/error").asText()).isEqualTo("No answer in time");
    assertThat(cluster.audit("bob", "recheck_requested")).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void badRequestsAreRefused() {
    recheck("never-erased", 1).expect(409);
    recheck("never-erased", 61).expect(400);
    cluster.operate("POST", "/v1/purge?store=absent", Map.of()).expect(409);
    cluster.operate("POST", "/v1/purge?store=No_Name", Map.of()).expect(400);
    cluster.send("authority-0", cluster.tokens.auditor(), "POST", "/v1/purge", "").expect(403);
  }

  @Test
  void aFindSparesAReopenedSubjectsNewRowsAndOutlastsRestarts() throws Exception {
    String id = cluster.erase("cy");
    cluster.awaitComplete(id);
    cluster.operate("POST", path("cy") + "/reopen", Map.of()).expect(200);
    cluster.put("ledger-0", "cy", 3, "new").expect(200);
    cluster.awaitCount("copy-0", "cy", 1);

    cluster.processes.stop("copy-0");
    new Planter(cluster, "copy-0").unindexed("cy", "old");
    cluster.restart("copy-0");
    soon().until(() -> cluster.erasure(id).at("/stores/copy/lapses").asInt() > 0);
    cluster.processes.killAll();
    cluster.processes.up();

    assertThat(cluster.awaitComplete(id).at("/stores/copy/lapses").asInt()).isEqualTo(1);
    assertThat(soon().until(() -> cluster.audit("cy", "lapse"), found -> !found.isEmpty()))
        .hasSize(1);
    cluster.awaitCount("copy-0", "cy", 1);
    assertThat(cluster.rows("copy-0", "cy").items()).hasSize(1);
  }

  private static TestCluster.Answer recheck(String subject, int waitS) {
    return cluster.operate("POST", path(subject) + "/recheck?wait_s=" + waitS, Map.of());
  }
}
