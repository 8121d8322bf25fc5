package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.launcher.NodeFolder;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Splits stores on real processes, while an app that sees no new file writes and erases. */
class SplitStoreTest {
  private static final List<String> SUBJECTS =
      IntStream.range(10, 34).mapToObj(number -> "customer-" + number).toList();

  @TempDir Path dir;

  @Test
  void everyKindOfStoreKeepsEachRowInExactlyOneHalf() throws Exception {
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("events", StoreKind.APPEND_LOG, 1, null),
            new StoreSpec("files", StoreKind.BLOB, 1, null),
            new StoreSpec("texts", StoreKind.SEARCH, 1, null),
            new StoreSpec("jobs", StoreKind.QUEUE, 1, null));
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, stores));
        CenotaphClient app = cluster.client(cluster.tokens.writer())) {
      byte[] blob = new byte[8 << 20];
      new Random(1).nextBytes(blob);
      assertThat(app.store("files").upload("ann", 1, "scan", new ByteArrayInputStream(blob)))
          .isInstanceOf(Outcome.Accepted.class);
      stores.forEach(spec -> fill(cluster, app.store(spec.name())));
      cluster.awaitWitnesses("events-0", "files-0", "texts-0", "jobs-0");
      cluster.node("events-0").kill();
      stores.forEach(spec -> begin(cluster, spec.name(), 1));
      cluster.operate("POST", "/v1/holds", Map.of("subject", "ann", "reason", "Audit")).expect(201);
      String held = cluster.operate("POST", "/v1/erasures", Map.of("subject", "ann")).text("id");
      restartAuthorityWithANewReplicaOfEvents(cluster);
      cluster.restart("events-0");
      awaitEnd(cluster);

      soon().until(() -> cluster.look("/v1/stores").body().contains("mirror"));
      assertThat(cluster.erasure(held).get("state").asText()).isEqualTo("held");
      var read = new ByteArrayOutputStream();
      assertThat(app.store("files").download("ann", "scan", read)).isTrue();
      assertThat(Arrays.mismatch(read.toByteArray(), blob)).isEqualTo(-1);
      for (StoreSpec spec : stores) {
        StoreClient store = app.store(spec.name());
        SUBJECTS.forEach(subject -> put(store, subject, "later"));
        cluster.node(spec.nodeName(0)).kill();
        cluster.node(spec.nodeName(0)).start();
      }
      cluster.processes.awaitAllReady();
      for (StoreSpec spec : stores) {
        checkRows(app.store(spec.name()), "key", "later");
        checkEachCopyHasOnlyItsOwn(cluster, spec.name(), 2);
      }
    }
  }

  @Test
  void anOnlyCopyAndItsReplicaSplitTwiceAndShedRowsThatARestoreBringsBack() throws Exception {
    try (TestCluster cluster = TestCluster.up(dir, TestCluster.ledgerAndCopy());
        CenotaphClient app = cluster.client(cluster.tokens.writer());
        CenotaphClient operator = cluster.client(cluster.tokens.operator())) {
      StoreClient ledger = app.store("ledger");
      fill(cluster, ledger);
      put(ledger, "ann", "key");
      String before = cluster.awaitComplete(cluster.erase("ann")).get("id").asText();
      String childs =
          IntStream.range(0, 100)
              .mapToObj(n -> "later-" + n)
              .filter(subject -> new ShardMap(2).shardOf(subject) == 1)
              .findFirst()
              .orElseThrow();
      put(ledger, childs, "key");
      Path oldData = cluster.copyDisk("ledger-0");

      try (SteadyWriter writer = new SteadyWriter(ledger);
          SteadyEraser eraser = new SteadyEraser(operator.authority(), ledger)) {
        for (int split = 0; split < 2; split++) {
          Hosts.command(Map.of(), 0, dir, "store", "split", "ledger", "--yes", "--wait");
          writer.awaitMore(20);
          eraser.awaitMore(4);
        }
        eraser.finish();
        writer.checkAllAreStored();
      }
      assertThat(ledger.shards()).isEqualTo(4);
      checkEachCopyHasOnlyItsOwn(cluster, "ledger", 1);
      checkEachCopyHasOnlyItsOwn(cluster, "copy", 1);
      checkBytes(cluster, "ledger-0", 4);
      assertThat(cluster.erasure(before).at("/stores/ledger/rows_removed").asLong()).isOne();
      soon().until(() -> cluster.erasure(before).at("/stores/ledger/purged_at").isTextual());

      cluster.awaitComplete(cluster.erase(childs));
      cluster.swapDisk("ledger-0", oldData);
      cluster.restart("ledger-0");
      assertThat(ledger.list(childs, "", 10).join().getRowsList()).isEmpty();
      assertThat(operator.store("ledger").countEach(0, "ledger-0", List.of(childs)).join())
          .as("in the parent, as soon as it serves")
          .containsExactly(0L);
      checkRows(ledger, "key");
      checkEachCopyHasOnlyItsOwn(cluster, "ledger", 1);
      soon().until(() -> cluster.look("/v1/audit?type=split_ended").items().size() == 5);
      checkBytes(cluster, "ledger-0", 4);
    }
  }

  @Test
  void threeCopiesSplitThoughANodeIsKilledInEachPhase() throws Exception {
    StoreSpec spec = new StoreSpec("ledger", StoreKind.APPEND_LOG, 1, null).withCopies(3, 0);
    StoreSpec replica = new StoreSpec("copy", StoreKind.APPEND_LOG, 1, "ledger");
    try (TestCluster cluster = TestCluster.up(dir, new Topology(3, List.of(spec, replica)));
        CenotaphClient app = cluster.client(cluster.tokens.writer());
        CenotaphClient operator = cluster.client(cluster.tokens.operator());
        SteadyWriter writer = new SteadyWriter(app.store("ledger"));
        SteadyEraser eraser = new SteadyEraser(operator.authority(), app.store("ledger"))) {
      fill(cluster, app.store("ledger"));

      // No phase ends without the replica, so the first can be held for as long as the test needs.
      cluster.node("copy-0").kill();
      var refused =
          new FutureTask<>(
              () -> Hosts.command(Map.of(), 4, dir, "store", "split", "ledger", "--yes", "--wait"));
      new Thread(refused).start();
      soon().until(() -> !phases(cluster).isEmpty());
      Hosts.command(Map.of(), 0, dir, "store", "abandon-split", "ledger");
      refused.get();
      assertThat(phases(cluster)).isEmpty();
      begin(cluster, "ledger", 1);
      crashThePrimary(cluster, 0, writer);
      assertThat(phases(cluster)).containsOnly("preparing");

      cluster.node("copy-0").start();
      soon().pollInterval(Duration.ofMillis(1)).until(() -> !phases(cluster).contains("preparing"));
      cluster.node("copy-0").kill();
      crashThePrimary(cluster, 0, writer);

      cluster.node("copy-0").start();
      soon().pollInterval(Duration.ofMillis(1)).until(() -> !phases(cluster).contains("cutting"));
      crashThePrimary(cluster, 1, writer);

      awaitEnd(cluster);
      eraser.finish();
      writer.checkAllAreStored();
      checkRows(app.store("ledger"), "key");
      checkEachCopyHasOnlyItsOwn(cluster, "ledger", 1);
      checkEachCopyHasOnlyItsOwn(cluster, "copy", 1);
      soon().until(() -> cluster.look("/v1/erasures?state=partial").items().isEmpty());
      assertThat(cluster.look("/v1/alerts").body()).doesNotContain("writes_lost");
    }
  }

  private static void restartAuthorityWithANewReplicaOfEvents(TestCluster cluster)
      throws IOException {
    List<String> members = List.of("authority-0", "authority-1", "authority-2");
    for (String member : members) {
      cluster.node(member).kill();
      Path file = cluster.node(member).folder().config();
      JsonNode config = Json.MAPPER.readTree(file.toFile());
      config
          .get("cluster")
          .withArrayProperty("stores")
          .addPOJO(new StoreSpec("mirror", StoreKind.APPEND_LOG, 1, "events"));
      ObjectNode node = Json.MAPPER.valueToTree(cluster.layout.spec("events-0"));
      config
          .get("cluster")
          .withArrayProperty("nodes")
          .add(node.put("name", "mirror-0").put("store", "mirror"));
      Json.MAPPER.writeValue(file.toFile(), config);
    }
    for (String member : members) {
      cluster.node(member).start();
    }
    for (String member : members) {
      cluster.processes.awaitReady(member);
    }
  }

  /** Writes to both halves must go on while it is down. */
  private static void crashThePrimary(TestCluster cluster, int shard, SteadyWriter writer)
      throws IOException {
    String node =
        soon()
            .until(
                () -> shards(cluster).get(shard).path("primary").asText(""),
                name -> !name.isEmpty());
    cluster.node(node).kill();
    writer.awaitMore(20);
    cluster.restart(node);
    soon()
        .until(
            () ->
                shards(cluster).stream()
                    .noneMatch(each -> each.findValuesAsText("in_sync").contains("false")));
  }

  private static List<JsonNode> shards(TestCluster cluster) {
    return cluster.look("/v1/shards?store=ledger").items();
  }

  private static void fill(TestCluster cluster, StoreClient store) {
    SUBJECTS.forEach(subject -> put(store, subject, "key"));
    cluster
        .send(store.name() + "-0", cluster.tokens.operator(), "POST", "/v1/backup", "")
        .expect(200);
  }

  private static void put(StoreClient store, String subject, String key) {
    Write write = Write.put(subject, 1, key, ByteString.copyFromUtf8(secretOf(subject)));
    assertThat(store.tryWrite(write).join()).isInstanceOf(Outcome.Accepted.class);
  }

  /** No engine can compress it. */
  private static String secretOf(String subject) {
    return Hashing.sha256().hashString(subject, StandardCharsets.UTF_8).toString().substring(48);
  }

  private static void begin(TestCluster cluster, String store, int fromShards) {
    cluster
        .operate("POST", "/v1/stores/" + store + "/split", Map.of("from_shards", fromShards))
        .expect(200);
  }

  private static List<String> phases(TestCluster cluster) {
    return cluster.look("/v1/splits").json().findValuesAsText("state");
  }

  private static void awaitEnd(TestCluster cluster) {
    soon().until(() -> phases(cluster).isEmpty());
  }

  private static void checkRows(StoreClient store, String... keys) {
    for (String subject : SUBJECTS) {
      assertThat(store.list(subject, "", 10).join().getRowsList())
          .allMatch(row -> row.getValue().toStringUtf8().equals(secretOf(subject)))
          .map(row -> row.getKey())
          .as("%s in %s", subject, store.name())
          .containsExactly(keys);
    }
  }

  /** It goes by each copy's raw counts, which no filter hides anything from. */
  private static void checkEachCopyHasOnlyItsOwn(TestCluster cluster, String name, long rows) {
    try (CenotaphClient auditor = cluster.client(cluster.tokens.auditor())) {
      StoreClient store = auditor.store(name);
      soon().until(() -> store.shards() > 1);
      for (int shard : IntStream.range(0, store.shards()).toArray()) {
        List<Long> own =
            SUBJECTS.stream().map(subject -> store.shardOf(subject) == shard ? rows : 0).toList();
        for (String node : store.copies(shard)) {
          soon()
              .untilAsserted(
                  () ->
                      assertThat(store.countEach(shard, node, SUBJECTS).join())
                          .as("shard %d on %s", shard, node)
                          .isEqualTo(own));
        }
      }
    }
  }

  /** The data, the log and the backups of each copy have no byte of another shard's rows. */
  private static void checkBytes(TestCluster cluster, String node, int shards) throws IOException {
    cluster.processes.stop(node);
    NodeFolder folder = cluster.node(node).folder();
    Set<String> found = new HashSet<>();
    for (Path root : List.of(folder.data(), folder.log(), folder.backups())) {
      for (Path file : FileTrees.walk(root).stream().filter(Files::isRegularFile).toList()) {
        String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
        String top = root.relativize(file).getName(0).toString();
        for (String subject : SUBJECTS) {
          if (bytes.contains(secretOf(subject))) {
            found.add(subject);
            assertThat(top.startsWith("shard-") ? top : "shard-0")
                .as("%s is in %s", subject, file)
                .isEqualTo("shard-" + new ShardMap(shards).shardOf(subject));
          }
        }
      }
    }
    assertThat(found)
        .as("the subjects whose own files were seen")
        .hasSizeGreaterThan(SUBJECTS.size() / 2);
    cluster.restart(node);
  }
}
