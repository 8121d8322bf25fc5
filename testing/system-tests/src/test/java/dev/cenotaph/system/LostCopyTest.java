package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.store.data.Layout;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** What operators and auditors see when the machine of a shard's primary is gone for good. */
class LostCopyTest {
  private static final StoreSpec LEDGER =
      new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null).withCopies(3, 0);
  private static final List<String> NODES = List.of("ledger-0", "ledger-1", "ledger-2");

  private TestCluster cluster;

  @Test
  void itsDiskIsWaitedForUntilItIsWrittenOffAndNamedFromThenOn(@TempDir Path dir) throws Exception {
    try (TestCluster up = TestCluster.up(dir.resolve("cluster"), new Topology(3, List.of(LEDGER)));
        Browser browser = new Browser(dir)) {
      cluster = up;
      for (String subject : List.of("ann", "bob")) {
        for (String key : List.of("a", "b")) {
          soon().until(() -> cluster.putOnPrimary(NODES, subject, 1, key).status() == 200);
        }
        NODES.forEach(node -> cluster.awaitCount(node, subject, 2));
      }
      String before = cluster.erase("ann");
      assertThat(cluster.awaitComplete(before).at("/stores/ledger/rows_removed").asInt())
          .isEqualTo(2);
      assertThat(exported("bob")).hasSize(2);
      aFollowerGivesNoPreview();
      String lost = soon().until(this::primary, NODES::contains);
      List<String> others = allBut(lost);

      cluster.node(lost).kill();
      assertThat(exported("bob")).as("read during the takeover").hasSize(2);
      String erasure = cluster.erase("bob");
      soon().until(() -> cluster.erasure(erasure).get("pending_nodes").size() == 1);
      assertThat(cli("status", "bob")).contains("Nodes yet to confirm: " + lost + ".");

      String console = cluster.layout.spec("authority-0").http() + "/console/#/";
      browser.open(console);
      browser.fill("Token", cluster.tokens.operator() + Keys.ENTER);
      browser.awaitText("Sign out");
      browser.open(console + "erasures/" + erasure);
      browser.awaitText("Pending", lost);

      cli("node", "write-off", lost, "--reason", "Fire", "--yes");
      new ApiFile(cluster)
          .checkPost(cluster, "/v1/nodes/" + lost + "/write-off", Map.of("reason", "Said twice"));
      assertThat(cli("status", "bob"))
          .contains("is complete", lost + " with shard 0 was written off");
      assertThat(copies(erasure, "written_off")).containsExactly(lost);
      assertThat(copies(erasure, "confirmed")).isEqualTo(others);
      assertThat(cli("recheck", "bob")).contains(lost + " with shard 0 was written off");
      browser.awaitText(lost + " with shard 0 was written off");
      browser.screenshot("writtenOffErasure");
      browser.open(console + "stores");
      browser.awaitText("Written off: " + lost, "3 copies", "(Fire)");
      browser.screenshot("writtenOffStore");
      assertThat(browser.errors()).isEmpty();

      Layout folders = Layout.of(cluster.layout.config(lost));
      for (Path folder : List.of(folders.data(), folders.log(), folders.backups())) {
        FileTrees.delete(folder);
      }
      cluster.node(lost).start();
      soon()
          .until(
              () -> {
                assertThat(cluster.erasure(erasure).get("state").asText()).isEqualTo("complete");
                return copies(erasure, "confirmed").size() == 3;
              });
      assertThat(copies(erasure, "written_off")).containsExactly(lost);
      assertThat(cluster.erasure(erasure).get("written_off_disks").findValuesAsText("reason"))
          .containsExactly("Fire");
      cluster.processes.awaitReady(lost);
      assertThat(cluster.firstCount(lost, "bob")).isZero();

      cli("node", "destroyed", lost, "--reason", "Shredded", "--yes");
      new ApiFile(cluster)
          .checkPost(cluster, "/v1/nodes/" + lost + "/destroyed", Map.of("reason", "Said twice"));
      assertThat(cli("status", "bob")).contains("destroyed (Shredded)");
    }
  }

  private static List<String> allBut(String node) {
    return NODES.stream().filter(other -> !other.equals(node)).toList();
  }

  private void aFollowerGivesNoPreview() {
    Optional<Throwable> refusal =
        cluster.inOneEpoch(
            "ledger", 0, primary -> Io.call(() -> refusalOfPreview(allBut(primary).get(0))));
    assertThat(refusal.orElse(null))
        .isInstanceOf(StatusRuntimeException.class)
        .hasMessageContaining("primary");
    assertThat(cluster.look("/v1/subjects/bob/preview").json().get("rows").asInt()).isEqualTo(2);
  }

  private Optional<Throwable> refusalOfPreview(String follower) throws IOException {
    NodeConfig config = cluster.layout.config("authority-0");
    ManagedChannel channel = Channels.peer(config, config.cluster().node(follower).rpc());
    CountRequest request = CountRequest.newBuilder().setSubject("bob").setPreview(true).build();
    try {
      return Optional.ofNullable(
          catchThrowable(() -> RowsGrpc.newBlockingStub(channel).count(request)));
    } finally {
      channel.shutdownNow();
    }
  }

  private String primary() {
    return cluster.look("/v1/shards?store=ledger").items().get(0).get("primary").asText();
  }

  private List<String> exported(String subject) {
    String path = TestCluster.path(subject) + "/export";
    return cluster
        .send("authority-0", cluster.tokens.operator(), "GET", path, "")
        .expect(200)
        .body()
        .lines()
        .toList();
  }

  /** The nodes that the certificate gives with a status. */
  private List<String> copies(String erasure, String status) {
    JsonNode certificate = cluster.look("/v1/erasures/" + erasure + "/certificate").json();
    return certificate
        .at("/stores/ledger/copies")
        .valueStream()
        .filter(copy -> copy.get("status").asText().equals(status))
        .map(copy -> copy.get("node").asText())
        .toList();
  }

  private String cli(String... words) throws IOException {
    Path dir = cluster.layout.dir();
    return Run.cenotaph(
            dir, Stream.concat(Stream.of(words), Stream.of("--dir", dir.toString())).toList())
        .expect(0);
  }
}
