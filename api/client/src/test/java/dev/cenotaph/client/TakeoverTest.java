package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.FakeRows.Received;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway.Cause;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One shard with three copies. A silent node keeps its connections, as a frozen one does. */
@Timeout(60)
class TakeoverTest {
  private static final ClientOptions OPTIONS = ClientOptions.DEFAULT;
  private static final ClientOptions IMPATIENT = OPTIONS.withDeadline(Duration.ofSeconds(2));

  private final FakeCluster cluster = new FakeCluster();
  private final FakeRows first = new FakeRows();
  private final FakeRows second = new FakeRows();
  private final FakeRows third = new FakeRows();
  private FakeShards map;

  @BeforeEach
  void start() throws IOException {
    cluster.copies("docs", StoreKind.BLOB, first, second, third);
    map = new FakeShards(StoreLookup.inFile(cluster.map(), "docs"));
    map.elect("docs-0");
    cluster.authority(List.of(map));
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theAuthoritysAddressAndATokenAreEnough() throws Exception {
    map.elect("docs-2");
    CenotaphClient client = cluster.connect(FakeCluster.TOKEN, OPTIONS);
    StoreClient docs = client.store("docs");

    assertThat(docs.write(put("k")).get()).isEqualTo(Outcomes.ACCEPTED);
    assertThat(docs.primary(0)).isEqualTo("docs-2");
    assertThat(docs.copies(0)).containsExactly("docs-0", "docs-1", "docs-2");
    assertThat(Futures.all(docs.copies(0), node -> docs.count("s", node)).get())
        .containsExactly(0L, 0L, 1L);
    assertThatThrownBy(() -> docs.count("s", "docs-3")).hasMessageContaining("no copy");
    assertThatThrownBy(() -> client.store("other")).hasMessage("No store is named other");
    assertThatThrownBy(() -> cluster.connect("wrong", OPTIONS).store("docs"))
        .hasMessageContaining("UNAUTHENTICATED");
    assertThatThrownBy(() -> CenotaphClient.connect(List.of("nowhere"), "token", null))
        .hasMessageContaining("HOST:PORT");
  }

  @Test
  void aCountIsNotLeftToAFormerPrimary() throws Exception {
    StoreClient docs = cluster.connect(FakeCluster.TOKEN, OPTIONS).store("docs");
    docs.write(put("k")).get();
    first.refusal = Status.ABORTED;
    second.refusal = Status.ABORTED;

    assertThat(docs.count("s").get()).as("what the third copy holds").isZero();
    assertThat(docs.count("s", "docs-0").get()).isOne();
  }

  @Test
  void unansweredWritesGoToTheNewPrimaryWithTheirIdsAheadOfNewerOnes() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.script =
        write -> {
          if (write.write().getKey().equals("k1002")) {
            write.refuse(Reason.ERASED, false);
          }
        };
    List<CompletableFuture<Outcome>> outcomes = write(docs, 1000, 1300);
    await().until(() -> first.writes.size() == 300 && outcomes.get(2).isDone());
    List<Long> ids = first.writes.stream().map(Received::id).filter(id -> id != 3).toList();

    map.elect("docs-1");
    await().until(() -> docs.primary(0).equals("docs-1"));
    outcomes.addAll(write(docs, 1300, 1400));

    assertThat(outcomes.remove(2).get()).isInstanceOf(Outcome.Erased.class);
    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
    assertThat(second.keys()).isSorted().doesNotHaveDuplicates().hasSize(399);
    List<Received> again = List.copyOf(second.writes).subList(0, 299);
    assertThat(again).extracting(Received::id).isEqualTo(ids);
    assertThat(again).allMatch(write -> write.sender().getResent());
    assertThat(first.writes).noneMatch(write -> write.sender().getResent());
    assertThat(second.writes)
        .allMatch(write -> write.sender().getSettledBelow() <= write.id())
        .extracting(write -> write.sender().getId())
        .containsOnly(first.writes.element().sender().getId());
    assertThat(third.writes).isEmpty();
  }

  @Test
  void aResentWriteWhoseAuditIsSlowHoldsUpNoOther() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.script =
        write -> {
          if (!write.write().getKey().endsWith("0")) {
            write.accept();
          }
        };
    second.script = first.script;
    List<CompletableFuture<Outcome>> before = write(docs, 1000, 1050);
    assertThat(before.get(49).get()).isEqualTo(Outcomes.ACCEPTED);

    map.elect("docs-1");
    await().until(() -> docs.primary(0).equals("docs-1"));

    assertThat(docs.write(put("k1051")).get()).isEqualTo(Outcomes.ACCEPTED);
    assertThat(before.get(0)).isNotDone();
    assertThat(second.keys()).containsExactly("k1000", "k1010", "k1020", "k1030", "k1040", "k1051");
  }

  @Test
  void aPrimaryThatIsGettingReadyIsOnlyProbedAndItsStaleHintIsIgnored() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.staySilent();
    List<CompletableFuture<Outcome>> outcomes = write(docs, 1000, 2000);
    await().until(() -> first.writes.size() == 1000);
    AtomicInteger turnedAway = new AtomicInteger();
    second.script =
        write -> {
          if (second.batches.get() <= 3) {
            turnedAway.incrementAndGet();
            write.notPrimary(cluster.address("docs-0"));
          } else {
            write.accept();
          }
        };

    map.elect("docs-1");

    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
    assertThat(turnedAway.get()).isLessThan(1100);
  }

  @Test
  void writesGoToAClaimantBeforeTheMapNamesIt() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.staySilent();
    List<CompletableFuture<Outcome>> outcomes = write(docs, 1000, 1010);
    await().until(() -> first.writes.size() == 10);

    map.change(
        shards -> {
          var shard = shards.getShardsBuilder(0);
          shard
              .clearPrimary()
              .setEpoch(shard.getEpoch() + 1)
              .getClaimantBuilder()
              .setNode("docs-1");
        });

    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
    assertThat(second.writes).hasSize(10);
  }

  @Test
  void aPrimaryThatHasBecomeReadyGetsAllTheWritesBeforeItHasStoredAny() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.staySilent();
    List<CompletableFuture<Outcome>> outcomes = write(docs, 1000, 1300);
    await().until(() -> first.writes.size() == 300);
    Queue<Received> taken = new ConcurrentLinkedQueue<>();
    second.script =
        write -> {
          if (write.replies().equals(second.writes.element().replies())) {
            write.notPrimary("");
          } else if (taken.add(write) && taken.size() == 1) {
            write.answerGreeting();
          }
        };
    third.script = write -> write.notPrimary("");
    first.script = third.script;

    map.elect("docs-1");

    await().until(() -> taken.size() == 300);
    taken.forEach(Received::accept);
    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
  }

  @Test
  void withoutTheAuthorityHintsLeadPastADeadAndASilentCopy() throws Exception {
    cluster.kill("authority-0");
    first.script = write -> write.notPrimary(cluster.address("docs-2"));
    first.refusal = Status.ABORTED.withDescription("Ask " + cluster.address("docs-2") + ".");
    assertThat(cluster.client(OPTIONS).store("docs").write(put("a")).get())
        .isEqualTo(Outcomes.ACCEPTED);
    assertThat(cluster.client(OPTIONS).store("docs").get("s", "k").get()).isEmpty();
    assertThat(second.writes).isEmpty();
    assertThat(second.reads).hasValue(0);

    cluster.kill("docs-0");
    second.staySilent();
    assertThat(cluster.client(OPTIONS).store("docs").write(put("b")).get())
        .isEqualTo(Outcomes.ACCEPTED);
    assertThat(third.keys()).endsWith("b");
  }

  @Test
  void aWriteThatMayBeStoredIsNeverSaidNotToBe() throws Exception {
    StoreClient docs = docs(OPTIONS.withDeadline(Duration.ofSeconds(4)));
    first.staySilent();
    second.script =
        write -> {
          switch (write.write().getKey()) {
            case "erased" -> write.refuse(Reason.ERASED, false);
            case "forgotten" -> write.turnAway(Cause.OUTCOME_UNKNOWN);
            case "invalid" -> write.turnAway(Cause.READ_ONLY);
            case "unverified" -> write.refuse(Reason.UNVERIFIED, false);
            default -> write.turnAway(Cause.OVERLOADED);
          }
        };
    third.script = second.script;
    var outcomes =
        Futures.all(
            List.of("erased", "forgotten", "invalid", "unverified", "busy"),
            key -> docs.tryWrite(put(key)));
    await().until(() -> first.writes.size() == 5);

    map.elect("docs-1");

    assertThat(outcomes.get())
        .extracting(outcome -> outcome.getClass().getSimpleName())
        .containsExactly("Erased", "Unknown", "Unknown", "Unknown", "Unknown");
  }

  @Test
  void aDeposedOrBusyPrimarysAnswerDoesNotEndAWrite() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.script =
        write -> {
          switch (first.writes.size()) {
            case 1 -> write.turnAway(Cause.OUTCOME_UNKNOWN);
            case 2 -> write.turnAway(Cause.OVERLOADED);
            default -> write.accept();
          }
        };
    second.script = write -> write.notPrimary(cluster.address("docs-0"));
    third.script = second.script;

    assertThat(docs.write(put("k")).get()).isEqualTo(Outcomes.ACCEPTED);
    assertThat(first.writes).extracting(Received::id).containsExactly(1L, 1L, 1L);
  }

  @Test
  void aPrimaryThatHadNoRoomForResendsGetsMoreOnlyAsItAcceptsThem() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.staySilent();
    List<CompletableFuture<Outcome>> outcomes = write(docs, 1000, 2000);
    await().until(() -> first.writes.size() == 1000);
    AtomicInteger inThirdBatch = new AtomicInteger();
    second.script =
        write -> {
          inThirdBatch.addAndGet(second.batches.get() == 3 ? 1 : 0);
          if (second.batches.get() == 1) {
            write.turnAway(Cause.OVERLOADED);
          } else {
            write.accept();
          }
        };

    map.elect("docs-1");

    assertThat(Futures.all(outcomes, outcome -> outcome).get()).containsOnly(Outcomes.ACCEPTED);
    assertThat(inThirdBatch).hasValueBetween(1, 32);
  }

  @Test
  void aStoppedShardSaysWhy() throws Exception {
    StoreClient docs = docs(IMPATIENT);
    map.change(store -> store.getShardsBuilder(0).clearPrimary().setStoppedBecause("two disks"));
    for (FakeRows copy : List.of(first, second, third)) {
      copy.script = write -> write.notPrimary("");
      copy.refusal = Status.ABORTED;
    }
    CompletableFuture<Optional<Row>> read = docs.get("s", "k");

    assertThat(docs.write(put("k")).get()).asString().contains("NOT_PRIMARY", "two disks");
    assertThatThrownBy(read::get).hasMessageContaining("two disks");
  }

  @Test
  void readsTakesAndAcksLeaveASilentPrimary() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.silentReads = true;
    second.blobs.put("k", random(10));
    second.jobs.add(Row.newBuilder().setOffset(5).build());
    var read = docs.get("s", "k");
    var taken = docs.take(0, 1, Duration.ofSeconds(9), Duration.ofHours(1));
    var acked = docs.ack(0, List.of(4L));
    await().until(() -> first.reads.get() == 3);

    map.elect("docs-1");

    assertThat(read.get().orElseThrow().getValue()).isEqualTo(random(10));
    assertThat(taken.get()).extracting(Row::getOffset).containsExactly(5L);
    acked.get();
    assertThat(second.acked).containsExactly(4L);
  }

  @Test
  void manyReadsShareCallsAndEachGetsItsOwnAnswerFromTheNewPrimary() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.silentReads = true;
    List<Integer> sizes = IntStream.range(0, 2000).map(i -> i % 103).boxed().toList();
    sizes.stream()
        .filter(size -> size > 0)
        .forEach(size -> second.blobs.put("k" + size, random(size)));
    var rows = Futures.all(sizes, size -> docs.get("s", "k" + size));

    map.elect("docs-1");

    assertThat(rows.get())
        .map(row -> row.map(found -> found.getValue().size()).orElse(0))
        .isEqualTo(sizes);
    assertThat(second.reads).hasValueLessThan(1500);
  }

  @Test
  void anUploadIsSentAgainUnderItsSender() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.silentUploads = true;
    ByteString value = random(3 * Limits.VALUE_BYTES);
    var upload = inThread(() -> docs.upload("s", 1, "k", value.newInput()));
    await().until(() -> first.blobs.containsKey("k"));

    map.elect("docs-1");

    assertThat(upload.get()).isEqualTo(Outcomes.ACCEPTED);
    assertThat(second.blobs.get("k")).isEqualTo(value);
    Sender before = first.uploads.element().getSender();
    assertThat(before.getResent()).isFalse();
    assertThat(second.uploads.element().getSender())
        .isEqualTo(before.toBuilder().setResent(true).build());
  }

  @Test
  void anUploadThatFindsNoMemoryIsNotRepeatedAndFreesWhatItHad() throws Exception {
    Semaphore room = new Semaphore(1);
    var source = new ByteArrayInputStream(new byte[2 * UploadValue.PIECE_BYTES]);
    try (UploadValue value = new UploadValue.Streamed(source, room)) {
      value.piece(0);
      assertThat(value.repeatable()).isTrue();
      assertThat(value.piece(1).size()).isEqualTo(UploadValue.PIECE_BYTES);
      assertThat(value.repeatable()).isFalse();
    }
    assertThat(room.availablePermits()).isOne();
  }

  @Test
  void aDownloadGoesOnWithTheSameValueAndNeverWithAnother() throws Exception {
    StoreClient docs = docs(OPTIONS);
    ByteString value = random(3 * Limits.VALUE_BYTES);
    first.stallsAfterOnePiece = true;
    List<String> keys = List.of("same", "replaced", "deleted");
    keys.forEach(key -> first.blobs.put(key, value));
    second.blobs.put("same", value);
    second.blobs.put("replaced", ByteString.copyFromUtf8("x").concat(value.substring(1)));
    var outputs = keys.stream().map(key -> new ByteArrayOutputStream()).toList();
    var downloads =
        IntStream.range(0, 3)
            .mapToObj(i -> inThread(() -> docs.download("s", keys.get(i), outputs.get(i))))
            .toList();
    await().until(() -> outputs.stream().allMatch(out -> out.size() == Limits.VALUE_BYTES));

    map.elect("docs-1");

    assertThat(downloads.get(0).get()).isTrue();
    assertThat(ByteString.copyFrom(outputs.get(0).toByteArray())).isEqualTo(value);
    assertThatThrownBy(downloads.get(1)::get).hasMessageContaining("The row changed");
    assertThatThrownBy(downloads.get(2)::get).hasMessageContaining("The row changed");
  }

  @Test
  void aNodeIsFollowedToItsNewAddress() throws Exception {
    StoreClient docs = docs(OPTIONS);
    first.staySilent();
    CompletableFuture<Outcome> outcome = docs.write(put("k"));
    await().until(() -> first.writes.size() == 1);

    map.change(store -> store.setNodes(0, store.getNodes(2).toBuilder().setName("docs-0")));

    assertThat(outcome.get()).isEqualTo(Outcomes.ACCEPTED);
    assertThat(third.keys()).containsExactly("k");
  }

  private StoreClient docs(ClientOptions options) {
    return cluster.connect(FakeCluster.TOKEN, options).store("docs");
  }

  private static List<CompletableFuture<Outcome>> write(StoreClient store, int from, int to) {
    return new ArrayList<>(
        IntStream.range(from, to).mapToObj(i -> store.tryWrite(put("k" + i))).toList());
  }

  private static Write put(String key) {
    return Write.put("s", 1, key, ByteString.EMPTY);
  }

  private static ByteString random(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static <T> FutureTask<T> inThread(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }
}
