package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Store nodes that come back with nothing, or with another idea of which subjects are theirs. */
class LostDiskTest extends SharedCluster {

  @Test
  void aWipedPrimaryIsRepairedFromItsReplicaWithoutTheErased() throws IOException {
    for (int i = 0; i < 20; i++) {
      cluster.put("ledger-0", "kept", 1, "k" + i).expect(200);
    }
    cluster.put("ledger-0", "gone", 1, "k").expect(200);
    cluster.awaitCount("copy-0", "gone", 1);
    cluster.node("ledger-0").kill();
    Layout folders = Layout.of(cluster.layout.config("ledger-0"));
    for (Path folder : List.of(folders.data(), folders.log(), folders.backups())) {
      FileTrees.delete(folder);
    }
    String erasure = cluster.erase("gone");

    cluster.node("ledger-0").start();
    awaitNotServing("ledger-0", "may be lost");
    Path dir = cluster.layout.dir();
    String said =
        Run.cenotaph(dir, List.of("accept-loss", "ledger-0", "--yes", "--dir", dir.toString()))
            .expect(0);

    assertThat(said).contains("Kept the data of copy-0, through offset");
    cluster.processes.awaitReady("ledger-0");
    cluster.put("ledger-0", "kept", 1, "after").expect(200);
    JsonNode disks = cluster.awaitComplete(erasure).get("written_off_disks");
    assertThat(disks.findValuesAsText("node")).containsExactly("ledger-0");
    assertThat(
            cluster
                .look("/v1/erasures/" + erasure + "/certificate")
                .json()
                .get("written_off_disks"))
        .isEqualTo(disks);
    // No store has this subject, but the lost disk may have had.
    assertThat(cluster.awaitComplete(cluster.erase("lost")).get("nothing_found").asBoolean())
        .isFalse();
    for (String node : List.of("ledger-0", "copy-0")) {
      cluster.awaitCount(node, "kept", 21);
      assertThat(cluster.firstCount(node, "gone")).isZero();
    }
  }

  @Test
  void aNodeWithAnotherShardCountIsRefusedAndConfirmsNothing() throws IOException {
    // Of 1,000 shards, the first would not own this subject.
    cluster.put("ledger-0", "skipped", 1, "k").expect(200);
    cluster.node("ledger-0").kill();
    Path file = cluster.node("ledger-0").folder().config();
    byte[] right = Files.readAllBytes(file);
    JsonNode wrong = Json.MAPPER.readTree(right);
    ((ObjectNode) wrong.at("/cluster/stores/0")).put("shards", 1000);
    Files.writeString(file, wrong.toString());
    String erasure = cluster.erase("skipped");

    cluster.node("ledger-0").start();
    awaitNotServing("ledger-0", "gives ledger 1000 shards, but the authority's registry has 1");
    assertThat(cluster.erasure(erasure).get("pending_stores").toString()).contains("ledger");

    cluster.node("ledger-0").kill();
    Files.write(file, right);
    cluster.restart("ledger-0");
    cluster.awaitComplete(erasure);
    assertThat(cluster.count("ledger-0", "skipped")).isZero();
  }

  private void awaitNotServing(String node, String why) {
    soon()
        .until(
            () -> cluster.send(node, cluster.tokens.operator(), "GET", "/v1/status", "").body(),
            status -> status.contains(why));
    cluster.send(node, cluster.tokens.operator(), "GET", "/readyz", "").expect(503);
  }
}
