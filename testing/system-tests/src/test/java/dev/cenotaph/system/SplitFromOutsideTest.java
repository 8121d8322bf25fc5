package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.Write;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.ExitGuard;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What apps and operators hold from before a split: cursors, job ids, files and backups. */
class SplitFromOutsideTest {
  private static final List<String> SUBJECTS =
      IntStream.range(0, 40).mapToObj(n -> "s" + n).toList();
  private static final List<String> SCANNED = List.of("ledger", "events", "search");

  @TempDir Path dir;
  private TestCluster cluster;

  @Test
  @SuppressWarnings("try")
  void allStayValid() throws Exception {
    List<StoreSpec> stores =
        List.of(
            new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null),
            new StoreSpec("events", StoreKind.APPEND_LOG, 1, null),
            new StoreSpec("search", StoreKind.SEARCH, 1, null),
            new StoreSpec("jobs", StoreKind.QUEUE, 1, null).withCopies(3, 0));
    try (TestCluster started = TestCluster.up(dir, new Topology(3, stores));
        ExitGuard newNodes =
            new ExitGuard(() -> Io.run(() -> LocalCluster.of(Layout.open(dir)).killAll()));
        CenotaphClient app = started.client(started.tokens.writer())) {
      cluster = started;
      stores.forEach(store -> fill(app.store(store.name()), "first"));
      String backup =
          Json.MAPPER.readTree(cenotaph("backup", "authority-1", "--json")).get("path").asText();
      Map<String, RowPage> begun =
          Maps.toMap(SCANNED, store -> app.store(store).scan("", 15).join());
      String oneShards = app.store("ledger").scan(0, "", 15).join().getNext();
      List<Row> jobs = app.store("jobs").take(0, 100, Duration.ofHours(1), Duration.ZERO).join();

      for (StoreSpec store : stores) {
        cenotaph("store", "split", store.name(), "--yes");
      }
      for (StoreSpec store : stores) {
        cenotaph("store", "split", store.name(), "--from", "1", "--yes", "--wait");
      }
      assertThat(cenotaph("store", "split", "ledger", "--yes", "--wait")).contains("from 2 to 4");

      begun.forEach(this::checkScanGoesOnInANewClient);
      assertThat(app.store("search").search("word", 100).join()).hasSameSizeAs(SUBJECTS);
      checkHalfAShardNeverPassesForAll(app.store("ledger"), oneShards);
      checkOldJobIdsFinishTheirJobs(app.store("jobs"), jobs);

      recoverAfterAFullStop(backup);
      for (String store : SCANNED) {
        fill(app.store(store), "second");
        assertThat(rest(app.store(store), "")).hasSize(2 * SUBJECTS.size());
      }
      fill(app.store("jobs"), "second");
      checkItCanStillGainCopiesAndAReplica();
    }
  }

  private void checkScanGoesOnInANewClient(String store, RowPage first) {
    try (CenotaphClient later = cluster.client(cluster.tokens.writer())) {
      assertThat(Iterables.concat(first.getRowsList(), rest(later.store(store), first.getNext())))
          .as(store)
          .extracting(Row::getSubject)
          .containsExactlyInAnyOrderElementsOf(SUBJECTS);
    }
  }

  private void checkHalfAShardNeverPassesForAll(StoreClient ledger, String cursor) {
    assertThatThrownBy(() -> ledger.scan(0, cursor, 15).join()).hasMessageContaining("split");
    assertThat(Stream.of("", "&modulus=1", "&modulus=4"))
        .map(
            query ->
                cluster
                    .send(
                        "ledger-0", cluster.tokens.writer(), "GET", "/v1/rows?shard=0" + query, "")
                    .status())
        .containsExactly(400, 421, 200);
    try (CenotaphClient later = cluster.client(cluster.tokens.writer())) {
      StoreClient store = later.store("ledger");
      assertThat(
              IntStream.range(0, store.shards())
                  .map(shard -> store.scan(shard, "", 100).join().getRowsCount())
                  .sum())
          .isEqualTo(SUBJECTS.size());
    }
  }

  private void checkOldJobIdsFinishTheirJobs(StoreClient queue, List<Row> jobs) {
    List<Long> ids = Lists.transform(jobs, Row::getOffset);
    assertThat(rest(queue, "")).hasSameSizeAs(ids);
    queue.ack(0, ids.subList(0, 20)).join();
    for (long id : ids.subList(20, ids.size())) {
      String query = ids.indexOf(id) % 2 == 0 ? "" : "?shard=0&modulus=" + queue.shards();
      soon()
          .until(
              () ->
                  cluster
                          .send(
                              queue.primary(0),
                              cluster.tokens.writer(),
                              "POST",
                              "/v1/jobs/" + id + "/ack" + query,
                              "")
                          .status()
                      == 200);
    }
    assertThat(rest(queue, "")).isEmpty();
    assertThatThrownBy(() -> queue.ack(0, List.of(1L)).join()).hasMessageContaining("NOT_FOUND");
  }

  /** The stores start while the authority is lost, so only their own files tell of the splits. */
  private void recoverAfterAFullStop(String backup) throws IOException {
    cluster.processes.killAll();
    for (String node : cluster.layout.nodes()) {
      if (node.startsWith("authority")) {
        cluster.wipe(node);
      }
      if (!node.equals("authority-0")) {
        cluster.node(node).start();
      }
    }
    for (String node : Iterables.skip(cluster.layout.nodes(), 1)) {
      soon().until(() -> cluster.send(node, "", "GET", "/readyz", "").status() != 0);
    }
    cenotaph("restore", "authority-0", "--from", backup, "--yes");
    cluster.processes.awaitAllReady();
    cluster.operate("POST", "/v1/holds/confirm", Map.of()).expect(200);
    assertThat(cluster.look("/v1/shards").items()).hasSize(10);
    soon().until(() -> cluster.look("/v1/splits").items().isEmpty());
  }

  private void checkItCanStillGainCopiesAndAReplica() throws IOException {
    cenotaph("store", "add", "copy", "--primary", "ledger");
    cenotaph("store", "copies", "events", "3", "--wait");
    try (TestCluster grown = new TestCluster(Layout.open(dir))) {
      for (String subject : SUBJECTS.subList(0, 8)) {
        grown.awaitCount("copy-0", subject, 2);
        grown.awaitCount("events-2", subject, 2);
        grown.awaitComplete(grown.erase(subject));
        assertThat(List.of("copy-0", "events-2", "ledger-0", "jobs-1"))
            .allMatch(node -> grown.firstCount(node, subject) == 0);
      }
    }
  }

  private static void fill(StoreClient store, String key) {
    for (String subject : SUBJECTS) {
      Write write = Write.put(subject, 1, key, ByteString.copyFromUtf8("word"));
      assertThat(store.tryWrite(write).join()).isInstanceOf(Outcome.Accepted.class);
    }
  }

  private static List<Row> rest(StoreClient store, String from) {
    List<Row> rows = new ArrayList<>();
    String cursor = from;
    do {
      RowPage page = store.scan(cursor, 7).join();
      rows.addAll(page.getRowsList());
      cursor = page.getNext();
    } while (!cursor.isEmpty());
    return rows;
  }

  private String cenotaph(String... arguments) throws IOException {
    return Hosts.command(Map.of(), 0, dir, arguments);
  }
}
