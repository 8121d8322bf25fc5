package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.engines.EngineFiles;
import dev.cenotaph.launcher.NodeFolder;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Planted rows, purges and restores, on a store of each engine. */
class PatrolTest {
  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws IOException {
    Schedule eager = new Schedule(null, null, 1, 50);
    List<StoreSpec> stores =
        builtIn().map(kind -> new StoreSpec(store(kind), kind, 1, null).on(eager)).toList();
    cluster = TestCluster.up(dir, new Topology(3, stores));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("builtIn")
  void plantedRowsAreHiddenFoundSweptAndPurged(StoreKind kind) throws Exception {
    String store = store(kind);
    String node = store + "-0";
    String bystander = "bystander-" + store;
    String indexed = "indexed-" + store;
    String stray = "stray-" + store;
    String marker = "zqmarker" + store.replace("-", "");
    cluster.put(node, bystander, 1, "kept").expect(200);
    cluster.put(node, indexed, 1, marker).expect(200);
    Path oldDisk = cluster.copyDisk(node);
    Map<String, String> erasures =
        Map.of(indexed, cluster.erase(indexed), stray, cluster.erase(stray));
    erasures.values().forEach(cluster::awaitComplete);
    assertThat(progress(erasures.get(indexed), store).get("purged_at").isNull()).isTrue();
    assertThat(filesHolding(node, marker)).isNotEmpty();
    purge(erasures.get(indexed), store);
    assertThat(filesHolding(node, marker)).isEmpty();

    // An old disk brings the bytes back, so the first purge no longer counts.
    String firstPurge = progress(erasures.get(indexed), store).get("purged_at").asText();
    cluster.swapDisk(node, oldDisk);
    cluster.restart(node);
    assertThat(progress(erasures.get(indexed), store).get("purged_at").asText())
        .isNotEqualTo(firstPurge);
    awaitPurged(erasures.get(indexed), store);
    assertThat(filesHolding(node, marker)).isEmpty();
    assertThat(cluster.audit(indexed, "lapse")).isEmpty();

    cluster.processes.stop(node);
    new Planter(cluster, node).indexed(indexed, marker);
    new Planter(cluster, node).unindexed(stray, marker);
    assertThat(filesHolding(node, marker)).isNotEmpty();
    cluster.restart(node);

    for (var erasure : erasures.entrySet()) {
      String subject = erasure.getKey();
      assertThat(cluster.rows(node, subject).items()).isEmpty();
      soon().until(() -> progress(erasure.getValue(), store).get("lapses").asInt() > 0);
      cluster.awaitComplete(erasure.getValue());
      assertThat(cluster.count(node, subject)).isZero();
      assertThat(soon().until(() -> cluster.audit(subject, "lapse"), found -> !found.isEmpty()))
          .singleElement()
          .satisfies(alarm -> assertThat(alarm.get("store").asText()).isEqualTo(store));
      purge(erasure.getValue(), store);
    }
    assertThat(filesHolding(node, marker)).isEmpty();
    assertThat(cluster.rows(node, bystander).items()).hasSize(1);
    assertThat(Files.readString(cluster.node(node).folder().messages())).contains("ALARM");
    assertThat(cluster.send(node, cluster.tokens.operator(), "GET", "/metrics", "").body())
        .containsPattern("cenotaph_lapses_total\\S* 2")
        .contains("cenotaph_patrol_covered");
    assertThat(cluster.look("/v1/stores").items())
        .filteredOn(item -> item.get("name").asText().equals(store))
        .singleElement()
        .satisfies(
            item -> {
              assertThat(item.at("/patrol/passes").asLong()).isPositive();
              assertThat(item.at("/patrol/rows").asLong()).isPositive();
              assertThat(item.at("/patrol/open_lapses").asLong()).isZero();
            });
  }

  static Stream<StoreKind> builtIn() {
    return Stream.of(
        StoreKind.KEY_VALUE,
        StoreKind.APPEND_LOG,
        StoreKind.BLOB,
        StoreKind.SEARCH,
        StoreKind.QUEUE);
  }

  private static void purge(String id, String store) {
    cluster.operate("POST", "/v1/purge?store=" + store, Map.of()).expect(202);
    awaitPurged(id, store);
  }

  private static void awaitPurged(String id, String store) {
    soon().until(() -> progress(id, store).hasNonNull("purged_at"));
  }

  private static JsonNode progress(String id, String store) {
    return cluster.erasure(id).get("stores").get(store);
  }

  private static List<String> filesHolding(String node, String marker) throws IOException {
    NodeFolder folder = cluster.node(node).folder();
    List<String> files = new ArrayList<>(EngineFiles.holding(folder.data(), marker));
    files.addAll(EngineFiles.holding(folder.log(), marker));
    return files;
  }

  private static String store(StoreKind kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
