package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.ClientOptions;
import dev.cenotaph.client.Job;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.client.WorkerOptions;
import dev.cenotaph.client.Workers;
import dev.cenotaph.client.Write;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An app that knows only the authority, while the primary of each kind of store fails twice. */
class ClientTakeoverTest {
  private static final String SUBJECT = "ann";
  private static final Map<String, StoreKind> STORES =
      Map.of(
          "ledger", StoreKind.KEY_VALUE,
          "events", StoreKind.APPEND_LOG,
          "files", StoreKind.BLOB,
          "search", StoreKind.SEARCH,
          "jobs", StoreKind.QUEUE);

  /** Far above what a takeover needs, so that a slow machine does not fail the test. */
  private static final ClientOptions PATIENT =
      ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(60));

  private final List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
  private final List<String> keys = new ArrayList<>();
  private final ByteString scan = random(5 << 20);
  private TestCluster cluster;
  private CenotaphClient client;

  @Test
  void everyWriteIsAcceptedAndStoredOnce(@TempDir Path dir) throws Exception {
    List<StoreSpec> specs =
        STORES.keySet().stream()
            .map(name -> new StoreSpec(name, STORES.get(name), 1, null))
            .toList();
    try (TestCluster started = TestCluster.up(dir, new Topology(3, specs).withCopies(3));
        CenotaphClient app = connect(started)) {
      cluster = started;
      client = app;
      writeToAll(50);
      awaitAccepted();

      List<String> frozen = failPrimaries(node -> cluster.node(node).pause());
      frozen.forEach(node -> cluster.node(node).resume());
      List<String> killed = failPrimaries(node -> cluster.node(node).kill());

      for (String name : List.of("ledger", "events", "files", "search")) {
        assertThat(listed(client.store(name))).as(name).containsExactlyInAnyOrderElementsOf(keys);
      }
      assertThat(listed(client.store("events"))).isEqualTo(keys);
      for (String name : STORES.keySet()) {
        StoreClient store = client.store(name);
        for (String node : Sets.difference(Set.copyOf(store.copies(0)), Set.copyOf(killed))) {
          // Each round has finished one job.
          long rows = keys.size() - (name.equals("jobs") ? 2L : 0L);
          soon().until(() -> store.count(SUBJECT, node).get(), count -> count == rows);
        }
      }
      assertEachJobIsWorkedOnce();
    }
  }

  private interface Fault {
    void strike(String node) throws Exception;
  }

  /** Returns the nodes that were struck. */
  private List<String> failPrimaries(Fault fault) throws Exception {
    soon().until(this::allInSync);
    StoreClient jobs = client.store("jobs");
    Row job = jobs.take(0, 1, Duration.ofHours(1), Duration.ofSeconds(5)).get().get(0);
    List<String> primaries =
        STORES.keySet().stream().map(name -> client.store(name).primary(0)).toList();
    String blobKey = "scan-" + keys.size();
    outcomes.add(client.store("files").write(Write.put("bob", 1, blobKey, scan)));

    // Each store has writes at every stage of their way when its primary fails.
    for (String node : primaries) {
      writeToAll(20);
      fault.strike(node);
    }
    writeToAll(20);
    var acked = jobs.ack(0, List.of(job.getOffset()));
    var read = client.store("ledger").get(SUBJECT, keys.get(0));
    var found = client.store("search").search("word", 10);
    var page = client.store("events").scan(0, "", 10);

    awaitAccepted();
    acked.get();
    assertThat(read.get()).isPresent();
    assertThat(found.get()).hasSize(10);
    assertThat(page.get().getRowsList()).extracting(Row::getKey).isEqualTo(keys.subList(0, 10));
    ByteArrayOutputStream back = new ByteArrayOutputStream();
    assertThat(client.store("files").download("bob", blobKey, back)).isTrue();
    assertThat(ByteString.copyFrom(back.toByteArray())).isEqualTo(scan);
    assertThat(STORES.keySet())
        .extracting(name -> client.store(name).primary(0))
        .doesNotContainAnyElementsOf(primaries);
    return primaries;
  }

  private void assertEachJobIsWorkedOnce() {
    Map<String, Set<Long>> idsByKey = new ConcurrentHashMap<>();
    StoreClient jobs = client.store("jobs");
    Workers.Handler note =
        (Job job) -> {
          idsByKey.computeIfAbsent(job.key(), key -> ConcurrentHashMap.newKeySet()).add(job.id());
          return CompletableFuture.completedFuture(null);
        };
    Workers workers = Workers.start(jobs, WorkerOptions.of(100), note);
    soon().until(() -> jobs.count(SUBJECT).get(), count -> count == 0);
    workers.close();
    assertThat(idsByKey).hasSize(keys.size() - 2);
    assertThat(idsByKey.values()).allMatch(ids -> ids.size() == 1);
  }

  private void writeToAll(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      String key = "k" + (10_000 + keys.size());
      keys.add(key);
      for (String name : STORES.keySet()) {
        Write write = Write.put(SUBJECT, 1, key, ByteString.copyFromUtf8("word " + key));
        outcomes.add(client.store(name).write(write));
      }
      Thread.sleep(1);
    }
  }

  private void awaitAccepted() {
    assertThat(outcomes).map(CompletableFuture::join).containsOnly(new Outcome.Accepted());
  }

  private boolean allInSync() {
    return STORES.keySet().stream()
        .flatMap(name -> cluster.look("/v1/shards?store=" + name).items().stream())
        .flatMap(shard -> shard.findValues("in_sync").stream())
        .allMatch(inSync -> inSync.asBoolean());
  }

  private static List<String> listed(StoreClient store) {
    List<String> found = new ArrayList<>();
    String cursor = "";
    do {
      RowPage page = store.list(SUBJECT, cursor, 100).join();
      page.getRowsList().forEach(row -> found.add(row.getKey()));
      cursor = page.getNext();
    } while (!cursor.isEmpty());
    return found;
  }

  private static CenotaphClient connect(TestCluster cluster) {
    List<String> authority =
        cluster.layout.cluster().map().authority().stream().map(NodeSpec::rpc).toList();
    return CenotaphClient.connect(authority, cluster.tokens.writer(), null, PATIENT);
  }

  private static ByteString random(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
