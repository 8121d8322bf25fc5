package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.FakeRows.Received;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.ShardTable;
import io.grpc.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A store goes from one shard to two, whose primaries differ. The nodes are fakes. */
@Timeout(60)
class SplitTest {
  private static final ShardMap HALVES = new ShardMap(2);

  private final FakeCluster cluster = new FakeCluster();
  private final FakeRows parent = new FakeRows();
  private final FakeRows child = new FakeRows();
  private FakeShards map;
  private StoreClient store;

  @BeforeEach
  void start() throws IOException {
    cluster.copies("jobs", StoreKind.QUEUE, parent, child, new FakeRows());
    map = new FakeShards(StoreLookup.inFile(cluster.map(), "jobs"));
    map.elect("jobs-0");
    cluster.authority(List.of(map));
    store =
        cluster
            .connect(FakeCluster.TOKEN, ClientOptions.DEFAULT.withDeadline(Duration.ofMinutes(1)))
            .store("jobs");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void unansweredWritesGoToTheirHalfWithTheirSenderAndIds() throws Exception {
    parent.staySilent();
    List<CompletableFuture<Outcome>> outcomes = write(0, 300);
    await().until(() -> parent.writes.size() == 300);
    Map<String, Received> first = Maps.uniqueIndex(parent.writes, write -> write.write().getKey());
    parent.writes.clear();
    parent.script = Received::accept;

    publish(2, 2);

    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
    assertThat(parent.writes).isNotEmpty().allMatch(write -> halfOf(write) == 0);
    assertThat(child.writes).isNotEmpty().allMatch(write -> halfOf(write) == 1);
    assertThat(Iterables.concat(parent.writes, child.writes))
        .hasSize(300)
        .allSatisfy(
            again -> {
              Received original = first.get(again.write().getKey());
              assertThat(again.id()).isEqualTo(original.id());
              assertThat(again.sender().getId()).isEqualTo(original.sender().getId());
              assertThat(again.sender().getResent()).isTrue();
            });
  }

  @Test
  void writesThatRaceTheSplitKeepTheirOrder() throws Exception {
    List<CompletableFuture<Outcome>> outcomes = write(0, 200);
    publish(2, 2);
    outcomes.addAll(write(200, 3000));
    await().until(() -> store.shards() == 2);
    outcomes.addAll(write(3000, 3100));

    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
    assertThat(child.keys()).isNotEmpty().isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aChildIsAskedNothingUntilItsCut() throws Exception {
    parent.jobs.add(job(1));
    child.jobs.add(job(1));

    publish(1, 0);
    await().until(() -> store.shards() == 2);

    assertThat(store.search("any", 10).get()).hasSize(1);
    Futures.all(write(0, 20), outcome -> outcome).get();
    assertThat(child.writes).isEmpty();
  }

  @Test
  void workersAcknowledgeAJobWhereItNowIsAndTakeFromTheChild() {
    parent.jobs.add(job(1));
    CompletableFuture<Void> finish = new CompletableFuture<>();
    try (Workers ignored = Workers.start(store, WorkerOptions.of(8), job -> finish)) {
      await().until(parent.jobs::isEmpty);
      child.jobs.add(job(2));
      publish(2, 2);
      await().until(() -> store.shards() == 2 && child.jobs.isEmpty());
      finish.complete(null);
    }

    assertThat(child.acked).containsOnly(1L, 2L);
    assertThat(parent.acked).isEmpty();
  }

  @Test
  void aReadThatSetOutForTheParentEndsAtTheChild() throws Exception {
    map.change(shards -> shards.getShardsBuilder(0).removeCopies(2).removeCopies(1));
    await().until(() -> store.copies(0).size() == 1);
    parent.refusal = Status.ABORTED;
    child.blobs.put("key", ByteString.copyFromUtf8("value"));
    var row = store.get("ann", "key");
    var bytes = new ByteArrayOutputStream();
    var download = new FutureTask<>(() -> store.download("ann", "key", bytes));
    new Thread(download).start();
    await().until(() -> parent.reads.get() > 10);

    map.change(
        shards -> {
          shards
              .addShardsBuilder()
              .setShard(1)
              .setPrimary("jobs-1")
              .addCopiesBuilder()
              .setNode("jobs-1");
          shards.getTableBuilder().setVersion(9).addRowsBuilder().setModulus(2);
          shards.getTableBuilder().addRowsBuilder().setResidue(1).setModulus(2);
        });

    assertThat(row.get()).isPresent();
    assertThat(download.get()).isTrue();
    assertThat(bytes.size()).isEqualTo(5);
  }

  @Test
  void aScansPositionPassesToEveryShardThatItsOwnHasBecome() {
    RowPage page = RowPage.newBuilder().setNext("a.b~c").build();
    String cursor = ScanCursor.parse("", HALVES).after(page).getNext();

    assertThat(ScanCursor.parse(cursor, new ShardMap(8, Set.of(2, 3))).left())
        .extracting(part -> part.residue() + "/" + part.modulus() + " " + part.position())
        .containsExactly("0/8 a.b~c", "2/4 a.b~c", "4/8 a.b~c", "1/8 ", "3/4 ", "5/8 ");
    assertThatThrownBy(() -> ScanCursor.parse(cursor, new ShardMap(3)))
        .hasMessageContaining("cursor");
    assertThatThrownBy(() -> store.scan("5000", 1)).hasMessageContaining("cursor");
  }

  @Test
  void theHalvesShareTheWorkersConcurrency() {
    CompletableFuture<Void> finish = new CompletableFuture<>();
    try (Workers ignored = Workers.start(store, WorkerOptions.of(8), job -> finish)) {
      publish(2, 2);
      await().until(() -> store.shards() == 2);
      int reads = parent.reads.get();
      await().until(() -> parent.reads.get() > reads + 2 && child.reads.get() > 2);
      for (FakeRows half : List.of(parent, child)) {
        half.jobs.addAll(Collections.nCopies(8, job(1)));
        await().until(() -> half.takes.get() > 0);
      }
      try {
        assertThat(List.of(parent.jobs.size(), child.jobs.size())).containsOnly(4);
      } finally {
        finish.complete(null);
      }
    }
  }

  private void publish(int parentModulus, int childModulus) {
    map.change(
        shards -> {
          shards.addShards(shards.getShards(0).toBuilder().setShard(1).setPrimary("jobs-1"));
          ShardTable.Builder table = shards.getTableBuilder().setVersion(9).clearRows();
          table.addRowsBuilder().setModulus(parentModulus);
          table.addRowsBuilder().setResidue(1).setModulus(childModulus);
        });
  }

  private List<CompletableFuture<Outcome>> write(int from, int to) throws InterruptedException {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = from; i < to; i++) {
      outcomes.add(store.write(Write.put("s" + i % 16, 1, "k" + (10_000 + i), ByteString.EMPTY)));
    }
    return outcomes;
  }

  private static int halfOf(Received write) {
    return HALVES.shardOf(write.write().getSubject());
  }

  /** Its subject is the child's. */
  private static Row job(long id) {
    return Row.newBuilder().setSubject("ann").setGeneration(1).setKey("job").setOffset(id).build();
  }
}
