package dev.cenotaph.store.api;

import static dev.cenotaph.store.api.WriteBatches.batch;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.AckRequest;
import dev.cenotaph.protocol.v1.CountEachRequest;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.protocol.v1.Mutation;
import dev.cenotaph.protocol.v1.ReadManyReply;
import dev.cenotaph.protocol.v1.ReadManyRequest;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TakeRequest;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.protocol.v1.WriteBatch;
import dev.cenotaph.protocol.v1.WriteReply;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Write;
import io.grpc.Status;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RowsServiceTest {
  private static final ListRequest ANNS_ROWS = ListRequest.newBuilder().setSubject("ann").build();

  @TempDir Path folder;
  private ApiFixture node;
  private RowsGrpc.RowsBlockingV2Stub writer;

  @AfterEach
  void stop() throws IOException {
    node.close();
  }

  @Test
  void answersEveryWriteOnceAndABadOneSparesItsNeighbours() throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.verdict =
        write ->
            write.key().equals("stale")
                ? ApiFixture.refusal(Reason.ERASED, 1, false)
                : ifFlawed(write);
    var stream = writer.write();
    stream.write(batch(10, List.of(put("a", 1), put("stale", 1), put("b", 1), put("huge", -1))));
    stream.write(batch(14, List.of()));
    stream.write(batch(14, List.of(put("c", 1), put("a", 1).toBuilder().setDelete(true).build())));

    WriteReply all = finish(stream);

    assertThat(acceptedIds(all)).containsExactly(10L, 12L, 14L, 15L);
    assertThat(all.getRejectionsList())
        .extracting(rejection -> rejection.getId() + " " + rejection.getCauseCase())
        .containsExactlyInAnyOrder("11 REFUSED", "13 TURNED_AWAY");
    assertThat(writer.list(ANNS_ROWS).getRowsList()).map(Row::getKey).containsExactly("b", "c");
  }

  @Test
  void oneTokensStreamsTogetherLeaveRoomAtTheGateAndGetTheirShareBack() throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.holding = true;
    List<Mutation> writes = Collections.nCopies(40_000, put("k", 1));
    int fitting = Math.toIntExact(WriteShares.BYTES / (writes.size() * (256L + 5)));
    for (int i = 0; i < fitting; i++) {
      writer.write().write(batch(1, writes));
    }
    await().atMost(Duration.ofMinutes(1)).until(() -> node.store.held.size() == fitting);
    node.store.holding = false;

    var oneTooMany = writer.write();
    oneTooMany.write(batch(1, writes));
    assertThat(rejectedIds(finish(oneTooMany))).hasSameSizeAs(writes);

    node.store.held.forEach(Runnable::run);
    var later = writer.write();
    later.write(batch(1, writes));
    assertThat(finish(later).getRejectionsCount()).isZero();
  }

  @Test
  void clientThatDoesNotReadIsStoppedAndLosesNoAnswer() throws Exception {
    start(StoreKind.KEY_VALUE);
    var why = Messages.turnedAway(TurnedAway.Cause.OVERLOADED, "x".repeat(100));
    node.store.verdict = write -> Rejection.newBuilder().setTurnedAway(why).build();
    List<Mutation> writes = Collections.nCopies(1000, put("k".repeat(128), 1));
    var stream = writer.write();
    // The first waits for the connection, however long that takes.
    stream.write(batch(0, writes));
    int sent = writes.size();
    try {
      for (; sent < 2_000_000; sent += writes.size()) {
        stream.write(batch(sent, writes), 1, SECONDS);
      }
    } catch (TimeoutException stopped) {
      // The node has stopped reading.
    }
    assertThat(sent).isLessThan(2_000_000);

    assertThat(rejectedIds(finish(stream))).isEqualTo(LongStream.range(0, sent).boxed().toList());
  }

  @Test
  void aGreetingIsAnsweredWithAWindowBeforeAnyWriteIsStored() throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.holding = true;
    var stream = writer.write();
    stream.write(batch(0, List.of(put("ignored", -1))).toBuilder().setGreeting(true).build());
    stream.write(batch(1, List.of(put("a", 1))));

    WriteReply first = stream.read();

    assertThat(first.getWindowBytes()).isPositive();
    assertThat(first.getAcceptedCount() + first.getRejectionsCount()).isZero();
  }

  @Test
  void aPackedBatchIsStoredAndItsRejectionsComeAsOneRun() throws Exception {
    start(StoreKind.KEY_VALUE);
    var twoPuts = ByteString.copyFromUtf8("\1\3ann\1\1a\2hi" + "\1\3ann\1\1b\0");
    WriteBatch.Builder batch = WriteBatch.newBuilder().setPacked(twoPuts);
    batch.getSenderBuilder().setId(7).setRestarts(true);
    var stream = writer.write();
    stream.write(batch.setFirstId(1).setShard(0).build());
    stream.write(batch.setFirstId(3).setShard(-1).build());

    WriteReply all = finish(stream);

    assertThat(acceptedIds(all)).containsExactly(1L, 2L);
    assertThat(all.getRejectionsList())
        .extracting(run -> run.getId() + "+" + run.getMore() + " " + run.getTurnedAway().getCause())
        .containsExactly("3+1 WRONG_SHARD");
    assertThat(writer.list(ANNS_ROWS).getRowsList()).map(Row::getKey).containsExactly("a", "b");
  }

  @Test
  void oversizedBatchEndsTheStreamAfterTheEarlierAnswers() throws Exception {
    start(StoreKind.KEY_VALUE);
    var stream = writer.write();
    stream.write(batch(0, List.of(put("a", 1))));
    stream.write(batch(1, Collections.nCopies(Batch.MAX_WRITES + 1, put("b", 1))));

    assertThat(acceptedIds(stream.read())).containsExactly(0L);
    assertFails(Status.INVALID_ARGUMENT, stream::read);
    assertThat(node.store.writesSeen).hasValue(1);
  }

  @Test
  void readsThatShareACallLeaveTheBadAndTheLargeToCallsOfTheirOwn() throws Exception {
    start(StoreKind.KEY_VALUE);
    var stream = writer.write();
    Mutation large =
        put("large", 1).toBuilder().setValue(ByteString.copyFrom(new byte[600_000])).build();
    stream.write(batch(1, List.of(put("a", 1), large)));
    finish(stream);
    ReadManyRequest.Builder request = ReadManyRequest.newBuilder();
    for (String key : List.of("a", "absent", "no key", "large")) {
      request.addReadsBuilder().getGetBuilder().setSubject("ann").setKey(key);
    }
    request.addReadsBuilder().setList(ANNS_ROWS);
    request.addReadsBuilder().setList(ANNS_ROWS);

    List<ReadManyReply.Answer> answers = writer.readMany(request.build()).getAnswersList();

    assertThat(answers)
        .map(ReadManyReply.Answer::hasPage)
        .containsExactly(true, true, false, false, true);
    assertThat(answers.get(0).getPage().getRowsList()).isEqualTo(get("a"));
    assertThat(answers.get(1).getPage().getRowsList()).isEmpty();
    assertThat(answers.get(4).getPage()).isEqualTo(writer.list(ANNS_ROWS));
    assertFails(
        Status.INVALID_ARGUMENT, () -> writer.readMany(ReadManyRequest.getDefaultInstance()));
  }

  @Test
  void blobStreamsInAndOutAndIsLeftOutOfPages() throws Exception {
    start(StoreKind.BLOB);
    ByteString blob = ByteString.copyFrom(ApiFixture.randomBytes(12_000_000));
    var upload = writer.upload();
    upload.write(put("big", 1).toBuilder().setValue(blob.substring(0, 5)).build());
    upload.write(Mutation.newBuilder().setValue(blob.substring(5)).build());
    assertThat(acceptedIds(finish(upload))).hasSize(1);

    assertThat(ByteString.copyFrom(get("big").stream().map(Row::getValue).toList()))
        .isEqualTo(blob);
    assertThat(get("none")).isEmpty();
    Row listed = writer.list(ANNS_ROWS).getRows(0);
    assertThat(listed.getSize()).isEqualTo(blob.size());
    assertThat(listed.getValue()).isEmpty();
  }

  @Test
  void batchesAndUploadsPassOnTheirSenderIdAndIdempotencyKey() throws Exception {
    start(StoreKind.BLOB);
    List<Write> seen = new CopyOnWriteArrayList<>();
    node.store.verdict =
        write -> {
          seen.add(write);
          return write.id() == 9 ? ApiFixture.refusal(Reason.ERASED, 1, false) : null;
        };
    Sender sender = Sender.newBuilder().setId(5).setRestarts(true).setResent(true).build();
    Mutation keyed = put("a", 1).toBuilder().setIdempotencyKey("once").build();
    var stream = writer.write();
    stream.write(batch(3, List.of(keyed, put("b", 1))).toBuilder().setSender(sender).build());
    finish(stream);
    var stored = writer.upload();
    stored.write(keyed.toBuilder().setSender(sender).setId(8).build());
    assertThat(acceptedIds(finish(stored))).containsExactly(8L);
    var refused = writer.upload();
    refused.write(put("a", 1).toBuilder().setSender(sender).setId(9).build());
    assertThat(finish(refused).getRejections(0).getId()).isEqualTo(9);

    assertThat(seen).map(Write::sender).containsOnly(sender);
    assertThat(seen)
        .map(write -> write.id() + " " + write.idempotencyKey())
        .containsExactly("3 once", "4 null", "8 once", "9 null");
  }

  @Test
  void writesThatAreUnpackedOrNameNoSenderAreRefusedAndNotStored() throws Exception {
    start(StoreKind.BLOB);
    WriteBatch good = batch(1, List.of(put("a", 1)));
    var unnamed = writer.write();
    unnamed.write(good.toBuilder().clearSender().build());
    var unpacked = writer.write();
    unpacked.write(good.toBuilder().clearPacked().addWrites(put("a", 1)).build());
    var upload = writer.upload();
    upload.write(put("a", 1).toBuilder().clearSender().build());

    for (var call : List.of(unnamed, unpacked, upload)) {
      assertThatThrownBy(call::read).hasMessageContainingAll("INVALID_ARGUMENT", "over HTTP");
    }
    assertThat(node.store.writesSeen).hasValue(0);
  }

  @Test
  void aSenderIsToldHowFarTheLogWentAndTellsThatBack() throws Exception {
    start(StoreKind.KEY_VALUE);
    node.store.confirmed = LogMark.newBuilder().setEpochId(2).setOffset(9).build();
    LogMark earlier = LogMark.newBuilder().setEpochId(1).setOffset(7).build();
    WriteBatch.Builder batch = batch(1, List.of(put("a", 1))).toBuilder().setConfirmed(earlier);
    var stream = writer.write();

    stream.write(batch.setSender(Sender.newBuilder().setId(5).setRestarts(true)).build());

    assertThat(finish(stream).getConfirmed()).isEqualTo(node.store.confirmed);
    assertThat(node.store.recalled).isEqualTo(earlier);
  }

  @Test
  void emptyValueIsStillARow() throws Exception {
    start(StoreKind.BLOB);
    var upload = writer.upload();
    upload.write(put("k", 1).toBuilder().clearValue().build());
    finish(upload);

    assertThat(get("k")).map(Row::getKey).containsExactly("k");
  }

  @Test
  void uploadPastTheLimitIsAnsweredBeforeItEnds() throws Exception {
    start(StoreKind.BLOB);
    var upload = writer.upload();
    Mutation piece =
        put("k", 1).toBuilder().setValue(ByteString.copyFrom(new byte[1 << 20])).build();
    for (long sent = 0; sent <= Limits.BLOB_BYTES; sent += piece.getValue().size()) {
      upload.write(piece);
    }

    assertThat(upload.read().getRejections(0).getTurnedAway().getCause())
        .isEqualTo(TurnedAway.Cause.TOO_LARGE);
    assertThat(node.store.writesSeen).hasValue(0);
    assertThat(node.store.openUploads).hasValue(0);
  }

  @Test
  void cancelledUploadIsDiscarded() throws Exception {
    start(StoreKind.BLOB);
    var upload = writer.upload();
    upload.write(put("k", 1));
    awaitOpenUploads(1);

    upload.cancel("changed my mind", null);

    awaitOpenUploads(0);
    assertThat(node.store.writesSeen).hasValue(0);
  }

  @Test
  void takesAndAcknowledgesJobs() throws Exception {
    start(StoreKind.QUEUE);
    var stream = writer.write();
    stream.write(batch(0, List.of(put("a", 1), put("b", 1))));
    finish(stream);

    Row job = writer.take(TakeRequest.getDefaultInstance()).getRows(0);
    writer.ack(AckRequest.newBuilder().addJobIds(job.getOffset()).build());

    assertThat(job.getValue().toStringUtf8()).isEqualTo("value");
    assertThat(writer.list(ANNS_ROWS).getRowsList()).map(Row::getKey).containsExactly("b");
  }

  @Test
  void failuresAndRolesHaveTheirStatuses() throws Exception {
    start(StoreKind.KEY_VALUE);
    var peer = RowsGrpc.newBlockingV2Stub(node.channel(Role.NODE));
    var auditor = RowsGrpc.newBlockingV2Stub(node.channel(Role.AUDITOR));
    assertFails(Status.PERMISSION_DENIED, () -> peer.list(ANNS_ROWS));
    assertThat(auditor.count(CountRequest.newBuilder().setSubject("ann").build()).getRows())
        .isZero();
    var many = CountEachRequest.newBuilder().addAllSubjects(Collections.nCopies(1000, "ann"));
    assertThat(auditor.countEach(many.build()).getRowsList()).hasSize(1000).containsOnly(0L);
    assertFails(Status.INVALID_ARGUMENT, () -> auditor.countEach(many.addSubjects("bo").build()));
    assertFails(Status.PERMISSION_DENIED, () -> auditor.list(ANNS_ROWS));
    assertFails(Status.PERMISSION_DENIED, () -> peer.write().read());
    assertFails(Status.PERMISSION_DENIED, () -> peer.upload().read());
    assertFails(Status.PERMISSION_DENIED, () -> peer.take(TakeRequest.getDefaultInstance()));
    assertFails(Status.PERMISSION_DENIED, () -> peer.ack(AckRequest.getDefaultInstance()));
    assertFails(Status.INVALID_ARGUMENT, () -> writer.list(ListRequest.getDefaultInstance()));
    assertFails(Status.INVALID_ARGUMENT, () -> writer.take(TakeRequest.getDefaultInstance()));
    assertFails(Status.INVALID_ARGUMENT, () -> finish(writer.upload()));

    node.store.readFailure = new GateClosedException(GateClosedException.Kind.UNVERIFIED, "no");
    assertFails(Status.UNAVAILABLE, () -> writer.list(ANNS_ROWS));
    assertFails(Status.UNAVAILABLE, () -> get("k"));
  }

  private void start(StoreKind kind) throws IOException {
    node = new ApiFixture(folder, kind, 1);
    writer = RowsGrpc.newBlockingV2Stub(node.channel(Role.WRITER));
  }

  private void awaitOpenUploads(int count) throws InterruptedException {
    while (node.store.openUploads.get() != count) {
      Thread.sleep(5);
    }
  }

  @Test
  void rejectionsThatACallerDoesNotReadAreChargedUntilItLeaves() throws Exception {
    start(StoreKind.KEY_VALUE);
    ResourcePool memory = Capacity.ofProcess().memory();
    long before = memory.held();
    node.store.verdict = RowsServiceTest::ifFlawed;
    WriteBatch flawed = batch(1, Collections.nCopies(Batch.MAX_WRITES, put("k", -1)));
    var stream = writer.write();

    while (memory.held() < before + (4 << 20)) {
      try {
        stream.write(flawed, 100, TimeUnit.MILLISECONDS);
      } catch (TimeoutException full) {
        // The node has yet to work through the batches that it has.
      }
    }
    stream.cancel("It leaves", null);

    await().atMost(Duration.ofMinutes(1)).until(() -> memory.held() <= before);
  }

  private List<Row> get(String key) throws Exception {
    var call = writer.get(GetRequest.newBuilder().setSubject("ann").setKey(key).build());
    List<Row> pieces = new ArrayList<>();
    while (call.hasNext()) {
      pieces.add(call.read());
    }
    return pieces;
  }

  /** Ends the stream, and joins all its replies. */
  private static WriteReply finish(BlockingClientCall<?, WriteReply> stream) throws Exception {
    stream.halfClose();
    WriteReply.Builder all = WriteReply.newBuilder();
    while (stream.hasNext()) {
      all.mergeFrom(stream.read());
    }
    return all.build();
  }

  private static List<Long> acceptedIds(WriteReply reply) {
    List<Long> ids = new ArrayList<>();
    for (int i = 0; i < reply.getAcceptedCount(); i += 2) {
      long first = reply.getAccepted(i);
      LongStream.range(first, first + reply.getAccepted(i + 1)).forEach(ids::add);
    }
    return ids;
  }

  private static List<Long> rejectedIds(WriteReply reply) {
    return reply.getRejectionsList().stream()
        .flatMap(run -> LongStream.rangeClosed(run.getId(), run.getId() + run.getMore()).boxed())
        .toList();
  }

  private static Mutation put(String key, long generation) {
    return Mutation.newBuilder()
        .setSubject("ann")
        .setGeneration(generation)
        .setKey(key)
        .setValue(ByteString.copyFromUtf8("value"))
        .setSender(WriteBatches.SENDER)
        .build();
  }

  private static void assertFails(Status status, ThrowingCallable call) {
    assertThatThrownBy(call)
        .extracting(thrown -> Status.fromThrowable(thrown).getCode())
        .isEqualTo(status.getCode());
  }

  private static Rejection ifFlawed(Write write) {
    return write.generation() < 0
        ? Rejection.newBuilder().setTurnedAway(Messages.GENERATION_TOO_HIGH).build()
        : null;
  }
}
