package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.rpc.CallCosts;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Row;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReadsAndBlobsTest {
  private final FakeCluster cluster = new FakeCluster();
  private FakeRows node;
  private StoreClient documents;

  @BeforeEach
  void start() throws IOException {
    node = cluster.store("documents", StoreKind.BLOB, new FakeRows());
    documents = cluster.client(ClientOptions.DEFAULT).store("documents");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theLargestBlobGoesUpAndComesBack() throws Exception {
    byte[] blob = random(Limits.BLOB_BYTES);
    assertThat(documents.upload("s", 1, "k", new ByteArrayInputStream(blob)))
        .isEqualTo(Outcomes.ACCEPTED);

    ByteArrayOutputStream back = new ByteArrayOutputStream();
    assertThat(documents.download("s", "k", back)).isTrue();
    assertThat(Arrays.mismatch(back.toByteArray(), blob)).isEqualTo(-1);
    assertThat(documents.download("s", "absent", back)).isFalse();
  }

  @Test
  void aReadIsRepeatedWhenAnOnlyCopyHasCutItsCallerOffAsStalled() throws Exception {
    AtomicBoolean stalls = new AtomicBoolean();
    cluster.store(
        "pages",
        StoreKind.KEY_VALUE,
        new FakeRows() {
          @Override
          public void get(GetRequest request, StreamObserver<Row> replies) {
            if (stalls.getAndSet(false)) {
              CallCosts.claim().buffer(1);
            } else {
              super.get(request, replies);
            }
          }
        });
    StoreClient pages =
        cluster.client(ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(50))).store("pages");
    assertThat(pages.get("s", "absent").get()).isEmpty();

    stalls.set(true);
    var read = pages.get("s", "absent");
    while (!read.isDone()) {
      Capacity.ofProcess().memory().makeRoom();
      Thread.sleep(50);
    }

    assertThat(read.get()).isEmpty();
  }

  @Test
  void aLargeWriteIsStreamedByItself() throws Exception {
    ByteString value = ByteString.copyFrom(random(3 * Limits.VALUE_BYTES + 1));
    assertThat(documents.write(Write.put("s", 1, "k", value)).get()).isEqualTo(Outcomes.ACCEPTED);
    assertThat(node.writes).isEmpty();
    assertThat(documents.get("s", "k").get().orElseThrow().getValue()).isEqualTo(value);
    assertThat(documents.get("s", "absent").get()).isEmpty();
  }

  @Test
  void largeAndSmallWritesOfOneSubjectArriveInTheOrderSent() throws Exception {
    Queue<String> arrived = new ConcurrentLinkedQueue<>();
    node.script =
        write -> {
          arrived.add(write.write().getKey());
          write.accept();
        };
    List<String> sent = new ArrayList<>();
    for (int mebibytes : List.of(0, 12, 2, 0, 0, 12, 0)) {
      sent.add("k" + sent.size());
      ByteString value = ByteString.copyFrom(new byte[mebibytes << 20]);
      documents.tryWrite(Write.put("s", 1, sent.get(sent.size() - 1), value), outcome -> {});
    }
    sent.add("last");

    documents.upload("s", 1, "last", InputStream.nullInputStream());

    assertThat(arrived).containsExactlyElementsOf(sent);
  }

  @Test
  void aLargeWriteHoldsUpOnlyItsSubjectAndOnlyUntilTheDeadline() throws Exception {
    StoreClient impatient =
        cluster
            .client(ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(3)))
            .store("documents");
    node.silentUploads = true;
    // The large write waits behind the first, so that the other's time begins before its own.
    var allWaiting = new CompletableFuture<Void>();
    node.script = write -> allWaiting.thenRun(write::accept);
    var first = impatient.write(Write.delete("s", 1, "first"));
    var large = impatient.write(Write.put("s", 1, "large", ByteString.copyFrom(random(2 << 20))));
    var behind = impatient.write(Write.delete("s", 1, "behind"));
    allWaiting.complete(null);
    assertThat(first.get()).isEqualTo(Outcomes.ACCEPTED);

    assertThat(impatient.write(Write.delete("other", 1, "beside")).get())
        .isEqualTo(Outcomes.ACCEPTED);
    assertThat(large.get()).isInstanceOf(Outcome.Unknown.class);
    assertThat(behind.get()).isInstanceOf(Outcome.Unreachable.class);
    assertThat(node.keys()).containsExactly("first", "beside");
  }

  @Test
  void largeValuesLeaveRoomForSmallWrites() throws Exception {
    node.silentUploads = true;
    StoreClient tight =
        cluster.client(ClientOptions.DEFAULT.withLimits(100, 1 << 20)).store("documents");
    Write large = Write.put("s", 1, "large", ByteString.copyFrom(random(2 << 20)));
    tight.tryWrite(large, outcome -> {});

    assertThat(tight.tryWrite(large).get()).isInstanceOf(Outcome.Overloaded.class);
    assertThat(tight.tryWrite(Write.delete("other", 1, "k")).get()).isEqualTo(Outcomes.ACCEPTED);
  }

  @Test
  void anUploadThatIsTooLargeOrUnreadableStoresNothing() throws Exception {
    InputStream tooLarge = new ByteArrayInputStream(new byte[Limits.BLOB_BYTES + 1]);
    assertThat(documents.upload("s", 1, "k", tooLarge)).isInstanceOf(Outcome.Invalid.class);

    InputStream closed = InputStream.nullInputStream();
    closed.close();
    InputStream broken = new SequenceInputStream(new ByteArrayInputStream(random(1 << 20)), closed);
    assertThatThrownBy(() -> documents.upload("s", 1, "k", broken)).isInstanceOf(IOException.class);

    assertThat(documents.count("s").get()).isZero();
    assertThat(node.blobs).isEmpty();
  }

  @Test
  void anUploadCanBeRefusedOrFindItsNodeDown() throws Exception {
    node.script = write -> write.refuse(Reason.ERASED, false);
    assertThat(documents.upload("s", 1, "k", InputStream.nullInputStream()))
        .isInstanceOf(Outcome.Erased.class);

    cluster.kill("documents-0");
    StoreClient fresh =
        cluster
            .client(ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)))
            .store("documents");
    assertThat(fresh.upload("s", 1, "k", InputStream.nullInputStream()))
        .isInstanceOf(Outcome.Unreachable.class);
  }

  @Test
  void anOnlyCopyThatStaysOutIsUnreachableAndNotOverloaded() throws Exception {
    node.script = FakeRows.Received::stayOut;
    assertThat(documents.write(Write.delete("s", 1, "k")).get())
        .isInstanceOf(Outcome.Unreachable.class);
  }

  @Test
  void aSearchTakesEveryShardsBestMatchesFirst() throws Exception {
    FakeRows[] shards = {new FakeRows(), new FakeRows()};
    Stream.of("a1", "a2", "a3")
        .forEach(k -> shards[0].jobs.add(Row.newBuilder().setKey(k).build()));
    shards[1].jobs.add(Row.newBuilder().setKey("b1").build());
    cluster.store("search", StoreKind.SEARCH, shards);

    assertThat(cluster.client(ClientOptions.DEFAULT).store("search").search("q", 3).get())
        .extracting(Row::getKey)
        .containsExactly("a1", "b1", "a2");
  }

  @Test
  void aSearchForMoreThanAShardGivesFailsAndIsNotCutShort() throws Exception {
    FakeRows shard = new FakeRows();
    for (int i = 0; i < 1000; i++) {
      shard.jobs.add(Row.newBuilder().setKey("k" + i).build());
    }
    cluster.store("search", StoreKind.SEARCH, shard);
    StoreClient search = cluster.client(ClientOptions.DEFAULT).store("search");

    assertThat(search.search("q", 1000).join()).hasSize(1000);
    assertThatThrownBy(search.search("q", 1001)::join).hasMessageContaining("at most 1000");
  }

  private static byte[] random(int length) {
    byte[] bytes = new byte[length];
    new Random(1).nextBytes(bytes);
    return bytes;
  }

  @Test
  void anUploadOnAClosedClientIsNotRetryable() throws Exception {
    documents.close();
    assertThat(documents.upload("s", 1, "k", InputStream.nullInputStream()))
        .isEqualTo(Outcomes.CLOSED);
  }

  @Test
  void aCallThatMetABrokenConnectionIsRepeatedButOneThatTheNodeFailedIsNot() {
    assertThat(PrimarySearch.mayPass(Status.UNKNOWN.withCause(new ClosedChannelException())))
        .isTrue();
    assertThat(PrimarySearch.mayPass(Status.INTERNAL.withDescription("The node failed"))).isFalse();
  }

  @Test
  void anUploadThatGetsFurtherHasANewDeadline() throws Exception {
    Duration deadline = Duration.ofSeconds(2);
    StoreClient impatient =
        cluster.client(ClientOptions.DEFAULT.withDeadline(deadline)).store("documents");
    node.uploadsToBreak.set(2);
    InputStream slow =
        new ByteArrayInputStream(new byte[40 * UploadValue.PIECE_BYTES]) {
          private boolean waited;

          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            if (node.uploadsToBreak.get() == 1 && !waited && pos > 20 * UploadValue.PIECE_BYTES) {
              waited = true;
              Uninterruptibles.sleepUninterruptibly(deadline.plusMillis(100));
            }
            return super.read(into, offset, length);
          }
        };

    assertThat(impatient.upload("s", 1, "k", slow)).isEqualTo(Outcomes.ACCEPTED);
  }
}
