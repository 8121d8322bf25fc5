package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.path;
import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.store.Restore;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the cluster folders that releases have written, with {@code
 * testing/system-tests/keep-folder}. If this fails, the change cannot read users' data: fix the
 * code, and leave the archives alone.
 */
class KeptFolderTest {
  private static final List<String> NODES =
      List.of("ledger-0", "copy-0", "warehouse-0", "documents-0", "search-0", "jobs-0");

  /** From 0.3.0 on, a folder also has this store, whose two shards have three copies each. */
  private static final List<String> VAULT = List.of("vault-0", "vault-1", "vault-2");

  /**
   * From 0.6.0 on, it also has these. Each of their three nodes has five copies, and so a journal,
   * and their engines have borrowed the values from the logs.
   */
  private static final List<String> CROWDED = List.of("accounts", "events", "scans");

  private static final String LARGE = "x".repeat(2_000_000);

  /** From 0.4.0 on, erasures' ids leap ahead at a recovery. */
  private static final Map<String, Long> ID_LEAPS =
      Map.of(
          "0.4.0.tar.gz",
          1_800_584_593_368_775L,
          "0.5.0.tar.gz",
          1_800_645_200_065_775L,
          "0.6.0.tar.gz",
          1_800_700_752_177_775L);

  @TempDir Path dir;
  private long leap;

  @ParameterizedTest
  @MethodSource("dev.cenotaph.system.KeptFolders#archives")
  @SuppressWarnings("try")
  void opensWithAllThatItHeld(Path archive) throws Exception {
    try (ServerSocket turn = KeptFolders.awaitTurn();
        TestCluster cluster = new TestCluster(KeptFolders.unpack(archive, dir))) {
      for (Path folder : foldersOfStores(cluster)) {
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
      }
      cluster.processes.up();
      for (Path folder : foldersOfStores(cluster)) {
        assertThat(Files.getPosixFilePermissions(folder))
            .as("%s", folder)
            .isEqualTo(PosixFilePermissions.fromString("rwx------"));
      }
      leap = ID_LEAPS.getOrDefault(archive.getFileName().toString(), 0L);
      checkErasures(cluster);
      checkPurge(cluster);
      checkLevel(cluster, archive);
      checkRows(cluster);
      checkTokens(cluster);
      checkAudit(cluster);
      checkProof(cluster);
      for (String store : storesWithCopies(cluster)) {
        checkCopies(cluster, store);
      }

      for (String node : NODES) {
        cluster.wipe(node);
        Restore.newest(cluster.layout.config(node));
      }
      cluster.processes.up();
      checkRows(cluster);
      checkSearchAndJobs(cluster);
      checkHoldAndGoOn(cluster);
    }
  }

  @Test
  @SuppressWarnings("try")
  void aLostAuthorityIsRecoveredFromTheArchiveThatAReleaseWrote() throws Exception {
    Path archive = Path.of("src/test/kept/0.5.0.tar.gz");
    try (ServerSocket turn = KeptFolders.awaitTurn();
        TestCluster cluster = new TestCluster(KeptFolders.unpack(archive, dir))) {
      for (String node : List.of("authority-0", "authority-1", "authority-2")) {
        cluster.wipe(node);
      }
      List<String> others =
          cluster.layout.nodes().stream().filter(node -> !node.equals("authority-0")).toList();
      for (String node : others) {
        cluster.node(node).start();
      }
      for (String node : others) {
        soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
      }
      Hosts.command(Map.of(), 0, dir, "recover", "authority-0", "--yes");
      // The held subject's request is still waiting.
      Hosts.command(Map.of(), 0, dir, "hold", "confirm", "--yes", "--despite-waiting");
      cluster.processes.up();

      leap = ID_LEAPS.get(archive.getFileName().toString());
      checkErasures(cluster);
      checkRows(cluster);
      checkTokens(cluster);
      checkHoldAndGoOn(cluster);
    }
  }

  private static List<Path> foldersOfStores(TestCluster cluster) {
    return NODES.stream()
        .map(node -> dev.cenotaph.store.data.Layout.of(cluster.layout.config(node)))
        .flatMap(all -> Stream.of(all.data(), all.log(), all.backups(), all.auditSpool()))
        .toList();
  }

  private void checkErasures(TestCluster cluster) {
    Map.of("live", 1, "held", 1, "purged", 2, "erased", 2, "partial", 2, "reopened", 3)
        .forEach(
            (subject, generation) ->
                assertThat(cluster.look(path(subject)).json().get("generation").asInt())
                    .as(subject)
                    .isEqualTo(generation));
    assertThat(
            Stream.of(1L, leap + 2, leap + 3, leap + 5)
                .map(Object::toString)
                .map(cluster::awaitComplete))
        .map(erasure -> erasure.get("subject").asText())
        .containsExactly("purged", "erased", "reopened", "partial");
    assertThat(cluster.erasure("1").get("ticket").asText()).isEqualTo("DSAR-1");
  }

  /** A folder with no level takes the newest, and any other rises only as far as it must. */
  private static void checkLevel(TestCluster cluster, Path archive) {
    boolean hadOne = archive.getFileName().toString().compareTo("0.4.0") > 0;
    String level = "\"level\":" + (hadOne ? Levels.OLDEST : Levels.NEWEST);
    Path heard = cluster.layout.folder("ledger-0").log().resolve("level.json");
    soon().until(() -> Files.exists(heard) && Files.readString(heard).contains(level));
  }

  /** Only before a recovery, after which stores purge again. */
  private static void checkPurge(TestCluster cluster) {
    assertThat(cluster.erasure("1").get("stores"))
        .hasSize(NODES.size() + storesWithCopies(cluster).size())
        .allMatch(store -> store.hasNonNull("purged_at"));
  }

  private static void checkRows(TestCluster cluster) {
    for (String node : NODES) {
      List<String> live = new ArrayList<>(List.of("first@1", "second@1", "logged@1"));
      if (node.equals("documents-0")) {
        live.add("large@1");
      }
      cluster.awaitCount(node, "live", live.size());
      assertThat(rows(cluster, node, "live")).as(node).containsExactlyInAnyOrderElementsOf(live);
      assertThat(rows(cluster, node, "held")).as(node).containsExactly("first@1");
      assertThat(rows(cluster, node, "reopened")).as(node).containsExactly("again@3");
      assertThat(cluster.count(node, "reopened")).as(node).isOne();
      for (String erased : List.of("purged", "erased", "partial")) {
        assertThat(cluster.count(node, erased)).as("%s on %s", erased, node).isZero();
      }
    }
  }

  private static boolean hasVault(TestCluster cluster) {
    return cluster.layout.nodes().containsAll(VAULT);
  }

  private static List<String> storesWithCopies(TestCluster cluster) {
    return Stream.concat(Stream.of("vault"), CROWDED.stream())
        .filter(store -> cluster.layout.nodes().contains(store + "-0"))
        .toList();
  }

  /** The vault's first node had missed the last write and the last erasure, so it must catch up. */
  private static void checkCopies(TestCluster cluster, String store) throws IOException {
    List<String> nodes = List.of(store + "-0", store + "-1", store + "-2");
    int copies = CROWDED.contains(store) ? 15 : 6;
    for (String node : nodes) {
      cluster.awaitCount(node, "live", 3);
      for (String erased : List.of("purged", "erased", "partial")) {
        assertThat(cluster.count(node, erased)).as("%s on %s", erased, node).isZero();
      }
    }
    for (String stopped : nodes) {
      soon()
          .until(
              () -> cluster.look("/v1/shards?store=" + store).json().findValuesAsText("in_sync"),
              Collections.nCopies(copies, "true")::equals);
      cluster.processes.stop(stopped);
      assertThat(rowsOfPrimary(cluster, nodes, "live"))
          .containsExactlyInAnyOrder("first@1", "second@1", "logged@1");
      assertThat(rowsOfPrimary(cluster, nodes, "held")).containsExactly("first@1");
      assertThat(rowsOfPrimary(cluster, nodes, "reopened")).containsExactly("again@3");
      cluster.restart(stopped);
    }
  }

  private static List<String> rowsOfPrimary(
      TestCluster cluster, List<String> nodes, String subject) {
    Optional<String> primary =
        soon()
            .until(
                () ->
                    nodes.stream()
                        .filter(node -> cluster.rows(node, subject).status() == 200)
                        .findAny(),
                Optional::isPresent);
    return rows(cluster, primary.orElseThrow(), subject);
  }

  /** Each row as KEY@GENERATION, once its value has been checked. */
  private static List<String> rows(TestCluster cluster, String node, String subject) {
    List<String> found = new ArrayList<>();
    for (JsonNode row : cluster.rows(node, subject).items()) {
      String key = row.get("key").asText();
      if (key.equals("large")) {
        String value = read(cluster, node, path(subject) + "/rows/large").expect(200).body();
        assertThat(value.equals(LARGE)).as("the large value is whole").isTrue();
      } else {
        int length = CROWDED.stream().anyMatch(node::startsWith) ? 600 : 0;
        assertThat(Io.call(row.get("value")::binaryValue))
            .asString(UTF_8)
            .isEqualTo(Strings.padEnd(subject + " wrote " + key, length, ' '));
      }
      found.add(key + "@" + row.get("generation"));
    }
    return found;
  }

  private void checkTokens(TestCluster cluster) throws IOException {
    for (String node : List.of("authority-1", "ledger-0")) {
      String path = node.equals("ledger-0") ? "/v1/status" : "/v1/me";
      cluster.send(node, saved("billing.token").strip(), "GET", path, "").expect(200);
      cluster.send(node, saved("former.token").strip(), "GET", path, "").expect(401);
    }
  }

  private static void checkAudit(TestCluster cluster) {
    assertThat(refusals(cluster, "purged")).containsExactly("ledger erased");
    assertThat(refusals(cluster, "erased")).containsExactly("search erased");
    assertThat(cluster.audit("reopened", "subject_reopened")).hasSize(1);
    // The last refusal, and the second of these backups, were still in spools.
    soon().until(() -> refusals(cluster, "live"), List.of("ledger unverified")::equals);
    soon()
        .untilAsserted(
            () ->
                assertThat(cluster.look("/v1/audit?type=backup_requested").items())
                    .filteredOn(event -> event.path("node").asText().equals("documents-0"))
                    .hasSize(2));
  }

  private static List<String> refusals(TestCluster cluster, String subject) {
    return cluster.audit(subject, "write_refused").stream()
        .map(event -> event.get("store").asText() + " " + event.get("reason").asText())
        .toList();
  }

  private void checkProof(TestCluster cluster) throws Exception {
    assertThat(cluster.look("/v1/public-key").body()).isEqualTo(saved("key.pem"));
    Path desk = dir.resolve("auditor");
    Files.writeString(
        desk.resolve("new.json"),
        cluster.look("/v1/erasures/" + (leap + 5) + "/certificate").expect(200).body());
    Files.writeString(
        desk.resolve("new.jsonl"), cluster.look("/v1/audit/export").expect(200).body());
    for (String document : List.of("audit.jsonl", "new.json")) {
      Run.cenotaph(desk, List.of("verify", document, "--key", "key.pem")).expect(0);
    }
    // From 0.3.0 on, the key file lists what a key had signed when it was replaced.
    Run replaced = Run.cenotaph(desk, List.of("verify", "certificate.json", "--key", "key.pem"));
    if (hasVault(cluster)) {
      assertThat(replaced.expect(0)).startsWith("Valid certificate");
    } else {
      assertThat(replaced.expect(8)).contains("UNCONFIRMED");
    }
    String keys = Files.readString(desk.resolve("key.pem"));
    Files.writeString(desk.resolve("old.pem"), keys.substring(keys.lastIndexOf("-----BEGIN")));
    assertThat(
            Run.cenotaph(desk, List.of("verify", "certificate.json", "--key", "old.pem")).expect(0))
        .startsWith("Valid certificate");
    Run.cenotaph(
            desk,
            List.of("verify", "new.jsonl", "--key", "key.pem", "--extends", "checkpoint.json"))
        .expect(0);
    Files.writeString(
        desk.resolve("indented.json"),
        Json.MAPPER.readTree(desk.resolve("checkpoint.json").toFile()).toPrettyString());
    Run.cenotaph(
            desk, List.of("verify", "new.jsonl", "--key", "key.pem", "--extends", "indented.json"))
        .expect(0);
  }

  private static void checkSearchAndJobs(TestCluster cluster) {
    assertThat(read(cluster, "search-0", "/v1/search?q=first").items())
        .map(row -> row.get("subject").asText())
        .containsExactlyInAnyOrder("live", "held");
    String take = "{\"max\": 100, \"visibility_s\": 600}";
    assertThat(
            cluster.send("jobs-0", cluster.tokens.writer(), "POST", "/v1/jobs/take", take).items())
        .map(job -> job.get("subject").asText() + " " + job.get("key").asText())
        .containsExactlyInAnyOrder(
            "live first", "held first", "reopened again", "live second", "live logged");
  }

  private static void checkHoldAndGoOn(TestCluster cluster) {
    List<JsonNode> holds = cluster.look("/v1/holds").items();
    assertThat(holds).map(hold -> hold.get("reason").asText()).containsExactly("Case 7");
    String lift = "/v1/holds/" + holds.get(0).get("id").asText() + "/lift";
    cluster.awaitComplete(
        cluster.operate("POST", lift, Map.of()).expect(200).text("started_erasure_id"));
    for (String node : NODES) {
      assertThat(cluster.count(node, "held")).as(node).isZero();
      if (!node.equals("copy-0")) {
        cluster.put(node, "reopened", 1, "stale").expect(409);
        cluster.put(node, "reopened", 3, "new").expect(200);
      }
    }
    cluster.awaitCount("copy-0", "reopened", 2);
  }

  private static TestCluster.Answer read(TestCluster cluster, String node, String path) {
    return cluster.send(node, cluster.tokens.writer(), "GET", path, "");
  }

  private String saved(String file) throws IOException {
    return Files.readString(dir.resolve("auditor").resolve(file));
  }
}
