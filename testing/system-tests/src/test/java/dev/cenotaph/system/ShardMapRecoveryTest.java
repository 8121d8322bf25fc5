package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shard map through the loss of the whole authority. */
class ShardMapRecoveryTest {
  private static final List<String> AUTHORITY =
      List.of("authority-0", "authority-1", "authority-2");
  private static final List<String> LEDGER = List.of("ledger-0", "ledger-1", "ledger-2");
  private static final ShardMap SHARDS = new ShardMap(2);
  private static final List<String> SUBJECTS = List.of(subjectOf(0), subjectOf(1));

  @TempDir Path dir;
  private TestCluster beforeRaise;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    StoreSpec ledger = new StoreSpec("ledger", StoreKind.KEY_VALUE, SHARDS.shards(), null);
    beforeRaise = TestCluster.up(dir, new Topology(3, List.of(ledger)));
    cluster = beforeRaise;
  }

  @AfterEach
  void stop() {
    cluster.close();
    beforeRaise.close();
  }

  @Test
  void aBackupFromBeforeTheRaiseLosesNoWriteThoughEveryNodeHasRestarted() throws IOException {
    write("sole");
    String backup =
        Json.MAPPER.readTree(run("backup", "authority-1", "--json")).get("path").asText();
    run("store", "copies", "ledger", "3");
    cluster = new TestCluster(Layout.open(dir));
    awaitAllInSync();

    cluster.node("ledger-0").kill();
    for (String member : AUTHORITY) {
      // The death can be known before the takeover has ended.
      soon()
          .until(
              () -> List.of(stateOf("ledger-0", member), stateOf("ledger-2", member)),
              List.of("down", "serving")::equals);
    }
    write("missed-by-the-first-primary");
    long epoch = shards().get(0).get("epoch").asLong();

    for (String member : AUTHORITY) {
      cluster.wipe(member);
    }
    LEDGER.forEach(node -> cluster.node(node).kill());
    for (String node : List.of("authority-1", "authority-2", "ledger-0", "ledger-1", "ledger-2")) {
      cluster.node(node).start();
      soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
    }
    run("restore", "authority-0", "--from", backup, "--yes");

    write("recovered");
    awaitAllInSync();
    assertThat(shards().get(0).get("epoch").asLong()).isGreaterThan(epoch);
    LEDGER.forEach(node -> SUBJECTS.forEach(subject -> cluster.awaitCount(node, subject, 3)));
    run("hold", "confirm", "--yes");
    cluster.awaitComplete(cluster.erase(SUBJECTS.get(0)));
    LEDGER.forEach(node -> assertThat(cluster.count(node, SUBJECTS.get(0))).isZero());
  }

  private void write(String key) {
    for (String subject : SUBJECTS) {
      soon()
          .until(
              () -> {
                JsonNode primary = shards().get(SHARDS.shardOf(subject)).get("primary");
                return primary.isTextual()
                    && cluster.put(primary.asText(), subject, 1, key).status() == 200;
              });
    }
  }

  private void awaitAllInSync() {
    soon()
        .untilAsserted(
            () ->
                assertThat(shards())
                    .flatExtracting(shard -> shard.findValuesAsText("in_sync"))
                    .hasSize(6)
                    .containsOnly("true"));
  }

  private List<JsonNode> shards() {
    return cluster.look("/v1/shards?store=ledger").items();
  }

  private String stateOf(String node, String member) {
    return cluster.send(member, cluster.tokens.auditor(), "GET", "/v1/nodes", "").items().stream()
        .filter(item -> item.get("name").asText().equals(node))
        .map(item -> item.get("state").asText())
        .findFirst()
        .orElseThrow();
  }

  private String run(String... arguments) throws IOException {
    return Hosts.command(Map.of(), 0, dir, arguments);
  }

  private static String subjectOf(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "subject-" + number)
        .filter(subject -> SHARDS.shardOf(subject) == shard)
        .findFirst()
        .orElseThrow();
  }
}
