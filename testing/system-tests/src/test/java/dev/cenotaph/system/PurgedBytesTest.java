package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import dev.cenotaph.engines.EngineFiles;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants markers in every engine, and searches every file of the cluster for them. */
class PurgedBytesTest {
  private static final List<StoreSpec> STORES =
      List.of(
          new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null),
          new StoreSpec("warehouse", StoreKind.APPEND_LOG, 1, null),
          new StoreSpec("documents", StoreKind.BLOB, 1, null),
          new StoreSpec("search", StoreKind.SEARCH, 1, null),
          new StoreSpec("queue", StoreKind.QUEUE, 1, null),
          new StoreSpec("ledger-copy", StoreKind.KEY_VALUE, 1, "ledger"),
          new StoreSpec("warehouse-copy", StoreKind.APPEND_LOG, 1, "warehouse"),
          new StoreSpec("documents-copy", StoreKind.BLOB, 1, "documents"));
  private static final List<String> NODES = nodes(STORES.stream());
  private static final List<String> PRIMARIES =
      nodes(STORES.stream().filter(store -> store.primary() == null));
  private static final int ROWS = 10;

  /** Single lower-case words, so that the search engine keeps each as a term. */
  private static final String GONE = "markerofgone";

  private static final String KEPT = "markerofkept";

  /** Makes a value long enough for a replica's engine to borrow. */
  private static final String PADDING = " and so on".repeat(60);

  private TestCluster cluster;

  @Test
  void noFileKeepsAnErasedRowAfterPurgeAndScrub(@TempDir Path dir) throws IOException {
    try (TestCluster running = TestCluster.up(dir, new Topology(3, STORES))) {
      cluster = running;
      plant(0);
      NODES.forEach(node -> operate(node, "/v1/backup"));
      plant(ROWS);
      plantOddities();
      assertThat(holding(GONE)).allMatch(file -> file.matches("nodes/[^/]+/(data|log|backups)/.*"));
      assertThat(holding(GONE))
          .anyMatch(file -> file.endsWith(".sst"))
          .anyMatch(file -> file.endsWith(".si"))
          .anyMatch(file -> file.contains("MANIFEST"))
          .anyMatch(file -> file.matches("nodes/warehouse-copy-0/data/.*/borrowed/.*"))
          .anyMatch(file -> file.matches("nodes/warehouse-copy-0/backups/.*/borrowed/.*"));

      String id = cluster.erase("gone");
      cluster.awaitComplete(id);
      put("ledger-0", "gone", GONE + "refused", GONE).expect(409);
      for (String node : List.of("ledger-0", "warehouse-0", "search-0", "documents-0")) {
        assertThat(holding(GONE)).anyMatch(file -> file.startsWith("nodes/" + node + "/log/"));
      }
      purge(id);

      assertThat(holding(GONE)).isNotEmpty().allMatch(PurgedBytesTest::isBackup);
      checkBystander();

      restore("ledger-0");
      restore("search-0");
      purge(id);
      assertThat(holding(GONE)).allMatch(PurgedBytesTest::isBackup);

      NODES.forEach(node -> operate(node, "/v1/scrub"));
      assertThat(holding(GONE)).isEmpty();
      for (String node : NODES) {
        restore(node);
      }
      checkBystander();
      assertThat(holding(GONE)).isEmpty();
      // The authority's files and every node's output hold no payload, erased or not.
      assertThat(holding(KEPT))
          .allMatch(file -> file.matches("nodes/(?!authority)[^/]+/(data|log|backups)/.*"));
    }
  }

  private void plant(int from) {
    for (String node : PRIMARIES) {
      for (int i = from; i < from + ROWS; i++) {
        put(node, "gone", GONE + "key" + i, "the " + GONE + "value" + i + PADDING).expect(200);
        put(node, "kept", KEPT + "key" + i, "the " + KEPT + "value" + i + PADDING).expect(200);
      }
    }
    NODES.forEach(node -> cluster.awaitCount(node, "kept", from + ROWS));
  }

  /** A side file, an overwritten and a deleted row, and a job that a worker holds. */
  private void plantOddities() {
    put("documents-0", "gone", "large", (GONE + " ").repeat(Limits.VALUE_BYTES / 8)).expect(200);
    for (String node : PRIMARIES) {
      put(node, "gone", GONE + "key1", "overwritten").expect(200);
      String row = path("gone") + "/rows/" + GONE + "key2";
      cluster
          .send(node, cluster.tokens.writer(), "DELETE", row, "", "Cenotaph-Generation", "1")
          .expect(200);
    }
    cluster
        .send(
            "queue-0",
            cluster.tokens.writer(),
            "POST",
            "/v1/jobs/take",
            "{\"max\": 1, \"visibility_s\": 600}")
        .expect(200);
  }

  private void purge(String id) {
    cluster.operate("POST", "/v1/purge", Map.of()).expect(202);
    soon()
        .until(
            () -> purgedStores(cluster.look("/v1/erasures/" + id + "/certificate").json()),
            count -> count == STORES.size());
  }

  private static long purgedStores(JsonNode certificate) {
    return ImmutableList.copyOf(certificate.path("stores")).stream()
        .filter(store -> store.hasNonNull("purged_at"))
        .count();
  }

  private void restore(String node) throws IOException {
    cluster.node(node).kill();
    Restore.newest(cluster.layout.config(node));
    cluster.restart(node);
  }

  private void checkBystander() {
    List<String> files = holding(KEPT);
    for (String node : NODES) {
      cluster.awaitCount(node, "kept", 2 * ROWS);
      assertThat(cluster.count(node, "gone")).isZero();
      assertThat(files).anyMatch(file -> file.startsWith("nodes/" + node + "/"));
    }
  }

  private TestCluster.Answer put(String node, String subject, String key, String value) {
    return cluster.send(
        node,
        cluster.tokens.writer(),
        "PUT",
        path(subject) + "/rows/" + key,
        value,
        "Cenotaph-Generation",
        "1");
  }

  private void operate(String node, String path) {
    cluster.send(node, cluster.tokens.operator(), "POST", path, "").expect(200);
  }

  /** A file that a node is still writing cannot be decoded, and then the search starts again. */
  private List<String> holding(String marker) {
    return soon()
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> EngineFiles.holding(cluster.layout.dir(), marker), found -> true);
  }

  private static boolean isBackup(String file) {
    return file.matches("nodes/[^/]+/backups/.*");
  }

  private static List<String> nodes(Stream<StoreSpec> stores) {
    return stores.map(store -> store.nodeName(0)).toList();
  }
}
