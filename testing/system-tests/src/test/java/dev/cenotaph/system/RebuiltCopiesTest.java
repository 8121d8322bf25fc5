package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operator takes a shard through ever worse losses, as the runbook says. */
class RebuiltCopiesTest {
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "ledger-2");

  private TestCluster cluster;
  private int rows;

  @Test
  void eachLossKeepsAllThatSurvivesAndTheProofStaysTrue(@TempDir Path dir) throws Exception {
    var ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).withCopies(3, 0);
    var replica = new StoreSpec("copy", StoreKind.KEY_VALUE, 1, "ledger");
    try (TestCluster up = TestCluster.up(dir, new Topology(3, List.of(ledger, replica)))) {
      cluster = up;
      try (CenotaphClient app = cluster.client(cluster.tokens.writer());
          SteadyWriter writer = new SteadyWriter(app.store("ledger"))) {
        aCopyWithNoLogIsRebuiltAndPurgesAgain();
        aWrittenOffDiskReturnsAndIsWiped();
        writer.checkAllAreStored();
      }
      twoAreDestroyedWhileTheThirdRestarts();
      allAreDestroyedButTheReplica();
    }
  }

  private void aCopyWithNoLogIsRebuiltAndPurgesAgain() throws IOException {
    writeEverywhere();
    write("gone", "row");
    String follower = follower();
    cluster.awaitCount(follower, "gone", 1);
    cluster.send(follower, cluster.tokens.operator(), "POST", "/v1/backup", "").expect(200);
    String erasure = cluster.erase("gone");
    cluster.awaitComplete(erasure);
    NODES.forEach(node -> purge(erasure, node, ""));
    String purgedAt = purge(erasure, follower, "");
    assertThat(nodesWithBackups(erasure)).containsExactly(follower);

    cluster.node(follower).kill();
    FileTrees.delete(folders(follower).writes());
    cluster.restart(follower);
    writeEverywhere();

    purge(erasure, follower, purgedAt);
    assertThat(cluster.count(follower, "gone")).isZero();
    assertThat(MoreFiles.listFiles(folders(follower).backups()))
        .extracting(folder -> folder.getFileName().toString())
        .containsExactly("0000000002");
    assertThat(nodesWithBackups(erasure)).isEmpty();
    assertThat(certificate(erasure).get("written_off_disks")).isEmpty();
  }

  private void aWrittenOffDiskReturnsAndIsWiped() throws IOException {
    write("bob", "row");
    String follower = follower();
    cluster.awaitCount(follower, "bob", 1);
    cluster.node(follower).kill();
    cli(0, "node", "write-off", follower, "--reason", "Lost in transit", "--yes");
    String erasure = cluster.erase("bob");
    cluster.awaitComplete(erasure);

    cluster.node(follower).start();

    assertThat(cluster.firstCount(follower, "bob")).isZero();
    assertThat(certificate(erasure).at("/written_off_disks/0/wiped_at").isTextual()).isTrue();
    writeEverywhere();
  }

  private void twoAreDestroyedWhileTheThirdRestarts() throws IOException {
    writeEverywhere();
    String erasure = cluster.erase("steady-0");
    cluster.awaitComplete(erasure);
    String survivor = follower();
    List<String> destroyed = NODES.stream().filter(node -> !node.equals(survivor)).toList();
    replace(destroyed);

    assertThat(cli(0, "shards")).contains("Confirmed writes may be only with");
    assertThat(cli(0, "accept-loss", survivor, "--yes")).contains("Kept the data of " + survivor);

    writeEverywhere();
    // Nothing has purged the rows from the backup that the others were sent.
    soon().untilAsserted(() -> assertThat(nodesWithBackups(erasure)).containsAll(NODES));
  }

  private void allAreDestroyedButTheReplica() throws IOException {
    replace(NODES);

    assertThat(cli(0, "accept-loss", "ledger-1", "--shard", "0", "--yes"))
        .contains("Kept the data of copy-0", "confirmed after those are lost");

    writeEverywhere();
    String erasure = cluster.erase("unheard-of");
    assertThat(cluster.awaitComplete(erasure).get("nothing_found").asBoolean(true)).isFalse();
    assertThat(cli(0, "audit"))
        .contains("accept_loss_requested store=ledger by=operator node=ledger-1");
  }

  /** Kills all three, starts these on empty disks, and waits until the shard has stopped. */
  private void replace(List<String> destroyed) throws IOException {
    NODES.forEach(node -> cluster.node(node).pause());
    NODES.forEach(node -> cluster.node(node).kill());
    for (String node : destroyed) {
      Layout own = Layout.of(cluster.layout.config(node));
      for (Path folder : List.of(own.data(), own.log(), own.backups(), own.auditSpool())) {
        FileTrees.delete(folder);
      }
    }
    for (String node : NODES) {
      cluster.node(node).start();
    }
    soon().until(() -> shard().hasNonNull("stopped_because"));
    for (String node : NODES) {
      soon()
          .until(
              () -> cluster.send(node, cluster.tokens.operator(), "GET", "/v1/status", "").body(),
              status -> status.contains("Its shard has no primary."));
    }
  }

  /** Returns the time of a purge by this copy that is not the one before. */
  private String purge(String erasure, String node, String before) {
    cluster.operate("POST", "/v1/purge", Map.of()).expect(202);
    return soon()
        .until(
            () ->
                certificate(erasure)
                    .at("/stores/ledger/copies")
                    .valueStream()
                    .filter(copy -> copy.get("node").asText().equals(node))
                    .map(copy -> copy.get("purged_at").asText(before))
                    .findFirst()
                    .orElseThrow(),
            at -> !at.equals(before));
  }

  /** Adds a row, and checks that every copy and the replica have all so far. */
  private void writeEverywhere() {
    write("ann", "row-" + rows++);
    NODES.forEach(node -> cluster.awaitCount(node, "ann", rows));
    cluster.awaitCount("copy-0", "ann", rows);
    soon().until(() -> !shard().findValuesAsText("in_sync").contains("false"));
  }

  private void write(String subject, String key) {
    soon()
        .until(
            () ->
                NODES.stream()
                    .anyMatch(node -> cluster.put(node, subject, 1, key).status() == 200));
  }

  private String follower() {
    String primary = soon().until(() -> shard().get("primary").asText(), NODES::contains);
    return NODES.get((NODES.indexOf(primary) + 1) % NODES.size());
  }

  private List<String> nodesWithBackups(String erasure) {
    return certificate(erasure).at("/stores/ledger/backups").findValuesAsText("node");
  }

  private JsonNode shard() {
    return cluster.look("/v1/shards?store=ledger").items().get(0);
  }

  private JsonNode certificate(String erasure) {
    return cluster.look("/v1/erasures/" + erasure + "/certificate").expect(200).json();
  }

  private Layout folders(String node) throws IOException {
    return Layout.of(cluster.layout.config(node), 0);
  }

  private String cli(int exitCode, String... words) throws IOException {
    return Hosts.command(Map.of(), exitCode, cluster.layout.dir(), words);
  }
}
