package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ClusterEdits;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.NodeFolder;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.NodeJoin;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Adds, drains and loses nodes from the command line, while an app that sees no new file writes.
 */
class MovedCopiesTest {
  @TempDir Path dir;

  @Test
  @SuppressWarnings("try")
  void threeCopiesAreRebalancedDrainedAndRebuilt() throws Exception {
    StoreSpec ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, 2, null).withCopies(3, 0);
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(ledger)));
        ExitGuard newNodes = new ExitGuard(() -> Io.run(() -> processes().killAll()));
        CenotaphClient app = cluster.client(cluster.tokens.writer());
        SteadyWriter writer = new SteadyWriter(app.store("ledger"))) {
      String before = fill(cluster, app.store("ledger"));
      assertThat(cenotaph(4, "node", "drain", "ledger-0", "--yes")).contains("node add ledger");

      cenotaph(0, "node", "add", "ledger", "--yes");
      checkTheCallsAgainstTheFile(cluster);
      assertThat(cenotaph(0, "store", "rebalance", "ledger", "--yes", "--wait"))
          .contains("no further move");
      assertThat(holders(cluster)).containsOnlyOnce("ledger-3");
      cenotaph(0, "node", "drain", "ledger-0", "--yes", "--wait");
      writer.awaitMore(50);
      assertThat(holders(cluster)).hasSize(6).containsOnly("ledger-1", "ledger-2", "ledger-3");
      checkNothingIsLeft(cluster, "ledger-0");
      assertThat(statuses(cluster, before)).contains("ledger-0 moved", "ledger-3 confirmed");
      assertThat(statuses(cluster, cluster.erase("bob")))
          .hasSize(3)
          .allMatch(copy -> copy.endsWith(" confirmed"));

      loseANode(cluster);
      writer.awaitMore(50);
      writer.checkAllAreStored();
    }
  }

  private void checkTheCallsAgainstTheFile(TestCluster cluster) throws IOException {
    ApiFile api = new ApiFile(cluster);
    NodeJoin again = ClusterEdits.joinOfNode(dir, "ledger-3");
    api.checkPost(
        cluster,
        "/v1/stores/ledger/nodes",
        Map.of("node", again.node(), "token_sha256", again.tokenSha256()));
    api.checkPost(cluster, "/v1/nodes/ledger-0/drain", Map.of("preview", true));
  }

  private void loseANode(TestCluster cluster) throws IOException {
    cenotaph(0, "node", "add", "ledger", "--yes");
    cluster.node("ledger-1").kill();
    String id = cluster.erase("cy");
    cenotaph(0, "store", "rebuild-after", "ledger", "5");

    JsonNode disks = cluster.awaitComplete(id).get("written_off_disks");
    assertThat(disks.findValuesAsText("node")).containsExactly("ledger-1");
    assertThat(disks.get(0).get("wiped_at").isNull()).isTrue();
    soon().until(() -> cluster.look("/v1/moves").items().isEmpty());
    assertThat(holders(cluster)).hasSize(6).containsOnly("ledger-2", "ledger-3", "ledger-4");

    cluster.restart("ledger-1");
    soon().until(() -> cluster.erasure(id).at("/written_off_disks/0/wiped_at").isTextual());
  }

  @Test
  @SuppressWarnings("try")
  void anOnlyCopyAndItsReplicaMoveAndOutliveARecoveryFromAnOlderBackup() throws Exception {
    try (TestCluster cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy());
        ExitGuard newNodes = new ExitGuard(() -> Io.run(() -> processes().killAll()));
        CenotaphClient app = cluster.client(cluster.tokens.writer());
        SteadyWriter writer = new SteadyWriter(app.store("ledger"))) {
      String before = fill(cluster, app.store("ledger"));
      String backup =
          Json.MAPPER.readTree(cenotaph(0, "backup", "authority-1", "--json")).get("path").asText();
      for (String store : List.of("ledger", "copy")) {
        cenotaph(0, "node", "add", store, "--yes");
        cenotaph(0, "node", "drain", store + "-0", "--yes", "--wait");
        checkNothingIsLeft(cluster, store + "-0");
      }
      writer.awaitMore(50);
      writer.checkAllAreStored();
      assertThat(statuses(cluster, before))
          .containsExactlyInAnyOrder(
              "ledger-0 moved", "ledger-1 confirmed", "copy-0 moved", "copy-1 confirmed");

      cenotaph(0, "node", "add", "ledger", "--yes");
      try (TestCluster moved = new TestCluster(Layout.open(dir))) {
        moved.node("ledger-1").kill();
        moved.restart("ledger-1");
        recover(moved, backup);
        soon().until(() -> moved.put("ledger-1", "cy", 1, "late").status() == 200);
        moved.awaitCount("copy-1", "cy", 2);
        assertThat(moved.look("/v1/subjects/cy/export").expect(200).body()).contains("late");
        moved.awaitComplete(moved.erase("cy"));
        assertThat(moved.firstCount("ledger-1", "cy")).isZero();
        assertThat(moved.firstCount("copy-1", "cy")).isZero();
        assertThat(moved.firstCount("ledger-1", "bob")).isOne();
      }
    }
  }

  /** The moves cannot end while their sources are down. */
  @Test
  @SuppressWarnings("try")
  void aMoveIsAbandonedOrderedAgainAndFinishedAfterARecovery() throws Exception {
    try (TestCluster first = TestCluster.up(dir, TestCluster.ledgerAndCopy());
        ExitGuard newNodes = new ExitGuard(() -> Io.run(() -> processes().killAll()))) {
      first.put("ledger-0", "ann", 1, "key").expect(200);
      cenotaph(0, "node", "add", "ledger", "--yes");
      try (TestCluster cluster = new TestCluster(Layout.open(dir))) {
        Path arriving = cluster.node("ledger-1").folder().log().resolve("shard-0");
        drainWhileDown(cluster, arriving);
        cenotaph(0, "store", "abandon-moves", "ledger", "--yes");
        cluster.restart("ledger-0");
        soon()
            .until(() -> Files.notExists(arriving) && cluster.look("/v1/moves").items().isEmpty());
        soon().until(() -> cluster.put("ledger-0", "ann", 1, "later").status() == 200);

        drainWhileDown(cluster, arriving);
        String backup =
            Json.MAPPER
                .readTree(cenotaph(0, "backup", "authority-1", "--json"))
                .get("path")
                .asText();
        cluster.processes.killAll();
        for (String node : List.of("ledger-0", "ledger-1", "copy-0")) {
          cluster.node(node).start();
          soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
        }
        recover(cluster, backup);

        soon().until(() -> cluster.look("/v1/moves").items().isEmpty());
        assertThat(holders(cluster)).containsExactly("ledger-1");
        soon().until(() -> cluster.put("ledger-1", "ann", 1, "last").status() == 200);
        cluster.awaitCount("copy-0", "ann", 3);
      }
    }
  }

  private void drainWhileDown(TestCluster cluster, Path arriving) throws IOException {
    cluster.node("ledger-0").kill();
    cenotaph(0, "node", "drain", "ledger-0", "--yes");
    soon().until(() -> Files.exists(arriving));
  }

  private void recover(TestCluster cluster, String backup) throws IOException {
    for (int member = 0; member < 3; member++) {
      cluster.wipe("authority-" + member);
    }
    for (String node : List.of("authority-1", "authority-2")) {
      cluster.node(node).start();
      soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
    }
    cenotaph(0, "restore", "authority-0", "--from", backup, "--yes");
    cluster.processes.awaitAllReady();
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);
  }

  /** Writes three subjects, and gives the id of the first one's erasure. */
  private static String fill(TestCluster cluster, StoreClient ledger) {
    for (String subject : List.of("ann", "bob", "cy")) {
      assertThat(
              ledger
                  .tryWrite(Write.put(subject, 1, "key", ByteString.copyFromUtf8("value")))
                  .join())
          .isInstanceOf(Outcome.Accepted.class);
    }
    cluster.send("ledger-0", cluster.tokens.operator(), "POST", "/v1/backup", "").expect(200);
    return cluster.awaitComplete(cluster.erase("ann")).get("id").asText();
  }

  private static List<String> holders(TestCluster cluster) {
    return cluster.look("/v1/shards?store=ledger").json().findValuesAsText("node");
  }

  /** What the certificate says of each copy. It must name no disk. */
  private static List<String> statuses(TestCluster cluster, String erasure) {
    cluster.awaitComplete(erasure);
    JsonNode certificate =
        soon()
            .until(
                () -> cluster.look("/v1/erasures/" + erasure + "/certificate").expect(200).json(),
                signed -> !signed.findValuesAsText("status").contains("joining"));
    assertThat(certificate.findValue("written_off_disks")).isEmpty();
    return certificate.findValues("copies").stream()
        .flatMap(JsonNode::valueStream)
        .map(copy -> copy.get("node").asText() + " " + copy.get("status").asText())
        .toList();
  }

  private void checkNothingIsLeft(TestCluster cluster, String node) throws IOException {
    assertThat(cluster.node(node).isRunning()).isFalse();
    assertThat(Layout.open(dir).nodes()).doesNotContain(node);
    String token = cluster.layout.config(node).token();
    soon().until(() -> cluster.send("authority-1", token, "GET", "/v1/shards", "").status() == 401);
    NodeFolder folder = cluster.node(node).folder();
    for (Path stored : List.of(folder.data(), folder.log(), folder.backups())) {
      assertThat(FileTrees.walk(stored))
          .filteredOn(Files::isRegularFile)
          .allMatch(file -> file.toString().matches(".*(-left|/tokens|/members|/level)\\.json"));
    }
  }

  private LocalCluster processes() throws IOException {
    return LocalCluster.of(Layout.open(dir));
  }

  private String cenotaph(int exitCode, String... arguments) throws IOException {
    return Hosts.command(Map.of(), exitCode, dir, arguments);
  }
}
