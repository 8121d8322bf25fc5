package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.core.Io;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store nodes that die, are restored, or come back with an old or empty disk. */
class StoreFaultsTest extends SharedCluster {

  @Test
  void aDeadStoreLeavesTheErasurePartialByName() throws IOException {
    cluster.put("ledger-0", "waiting", 1, "k").expect(200);
    cluster.awaitCount("copy-0", "waiting", 1);
    cluster.node("copy-0").kill();

    String id = cluster.erase("waiting");
    JsonNode partial =
        soon().until(() -> cluster.erasure(id), now -> now.get("pending_stores").size() == 1);
    assertThat(partial.get("state").asText()).isEqualTo("partial");
    assertThat(partial.get("pending_stores").get(0).asText()).isEqualTo("copy");
    cluster.operate("POST", path("waiting") + "/reopen", Map.of()).expect(409);
    cluster.put("ledger-0", "bystander", 1, "k").expect(200);

    cluster.restart("copy-0");
    assertThat(cluster.rows("copy-0", "waiting").items()).isEmpty();
    cluster.awaitComplete(id);
    assertThat(cluster.count("copy-0", "waiting")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger-0", "copy-0"})
  void theCountStaysZeroThroughCrashRestoreOldDiskAndEmptyDisk(String node) throws IOException {
    String gone = "gone-" + node;
    String kept = "kept-" + node;
    cluster.put("ledger-0", gone, 1, "in-backup").expect(200);
    cluster.awaitCount(node, gone, 1);
    cluster.send(node, cluster.tokens.operator(), "POST", "/v1/backup", "").expect(200);
    Path oldDisk = cluster.copyDisk(node);
    cluster.put("ledger-0", gone, 1, "in-log").expect(200);
    cluster.put("ledger-0", kept, 1, "in-log").expect(200);
    cluster.awaitComplete(cluster.erase(gone));

    List<Io.Action> faults =
        List.of(
            () -> {},
            () -> Restore.newest(cluster.layout.config(node)),
            () -> cluster.swapDisk(node, oldDisk),
            () -> cluster.wipe(node));
    for (Io.Action fault : faults) {
      cluster.node(node).kill();
      fault.run();
      cluster.node(node).start();
      assertThat(cluster.firstCount(node, gone)).isZero();
      cluster.awaitCount(node, kept, 1);
      assertThat(cluster.count(node, gone)).isZero();
    }
    assertThat(cluster.audit(gone, "replay_refused")).isNotEmpty();
  }

  /** An old disk makes the node sweep every earlier tombstone again, after the reopening. */
  @Test
  void lateSweepsAndLateRetriesSpareASubjectReopenedThreeTimes() throws IOException {
    String subject = "returning";
    cluster.put("ledger-0", subject, 1, "life-1").expect(200);
    for (long live = 1; live <= 5; live += 2) {
      Path oldDisk = cluster.copyDisk("ledger-0");
      Map<String, ?> erasure = Map.of("subject", subject, "expected_generation", live);
      cluster.awaitComplete(
          cluster.operate("POST", "/v1/erasures", erasure).expect(202).text("id"));
      long reopened = live + 2;
      Map<String, ?> reopening = Map.of("expected_generation", live + 1);
      assertThat(cluster.operate("POST", path(subject) + "/reopen", reopening).text("generation"))
          .isEqualTo("" + reopened);
      cluster.put("ledger-0", subject, reopened, "life-" + reopened).expect(200);

      cluster.swapDisk("ledger-0", oldDisk);
      cluster.restart("ledger-0");
      cluster.operate("POST", "/v1/erasures", erasure).expect(409);

      assertThat(cluster.put("ledger-0", subject, live, "stale").expect(409).text("reason"))
          .isEqualTo("stale_generation");
      for (String node : List.of("ledger-0", "copy-0")) {
        cluster.awaitCount(node, subject, 1);
        assertThat(cluster.rows(node, subject).items())
            .extracting(row -> row.get("key").asText())
            .containsExactly("life-" + reopened);
      }
    }
  }
}
