package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.NO_TRIMMING;
import static dev.cenotaph.store.TestNode.text;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are sent again, to a node with real files. */
class ResentWritesTest {
  private static final Sender FIRST = Sender.newBuilder().setId(7).setStartedAtMs(1).build();
  private static final Sender AGAIN = FIRST.toBuilder().setResent(true).build();

  @TempDir Path dir;
  private TestNode node;

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "EXTERNAL")
  void aRepeatUndoesNothingAfterARestartAReplayOrARestore(StoreKind kind) throws Exception {
    start(kind);
    send(put(1, FIRST, "a", "old"), delete(2, FIRST, "b"), keyed("ann", "c", "old", "order-1"));
    for (String key : List.of("a", "b", "c")) {
      node.write("ann", key, text("new"));
    }
    List<String> rows = rows();
    assertRepeatsLeave(rows);

    node.close();
    node.serve(NO_TRIMMING);
    assertRepeatsLeave(rows);

    node.close();
    TestNode.delete(node.layout().data());
    node.serve(NO_TRIMMING);
    assertRepeatsLeave(rows);

    node.store().backup().get();
    node.close();
    Restore.newest(node.config());
    node.serve(NO_TRIMMING);
    assertRepeatsLeave(rows);
  }

  private void assertRepeatsLeave(List<String> rows) throws Exception {
    assertThat(
            send(
                put(1, AGAIN, "a", "old"),
                delete(2, AGAIN, "b"),
                keyed("ann", "c", "old", "order-1")))
        .containsExactly("accepted", "accepted", "accepted");
    assertThat(rows()).isEqualTo(rows);
  }

  @Test
  void anOriginalAndItsResendInFlightTogetherAreStoredOnceInEitherOrder() throws Exception {
    start(StoreKind.APPEND_LOG);
    List<CompletableFuture<List<String>>> answers = new ArrayList<>();
    for (long id = 1; id <= 200; id++) {
      for (Sender sender : id % 2 == 0 ? List.of(FIRST, AGAIN) : List.of(AGAIN, FIRST)) {
        answers.add(submit(put(id, sender, "k", "" + id)));
      }
    }
    assertThat(answers.stream().flatMap(answer -> answer.join().stream())).containsOnly("accepted");
    assertThat(rows()).isEqualTo(LongStream.rangeClosed(1, 200).mapToObj(id -> "k=" + id).toList());
  }

  @Test
  void aResendPassesTheGateAgainAndOnlyAdmittedWritesCountAsStored() throws Exception {
    start(StoreKind.APPEND_LOG);
    Write bobs = new Write(2, "bob", 1, "b", text("2"), FIRST, null);
    node.erased.add("bob");
    assertThat(send(put(1, FIRST, "a", "1"), bobs, put(3, FIRST, "c", "3")))
        .containsExactly("accepted", "refused", "accepted");
    node.close();
    TestNode.delete(node.layout().data());
    node.serve(NO_TRIMMING);

    assertThat(send(put(1, AGAIN, "a", "1"), put(2, AGAIN, "b", "2"), put(3, AGAIN, "c", "3")))
        .containsExactly("accepted", "OUTCOME_UNKNOWN", "accepted");
    assertThat(rows()).containsExactly("a=1", "c=3");

    node.erased.add("ann");
    assertThat(send(put(1, AGAIN, "a", "1"))).containsExactly("refused");
  }

  @Test
  void aResendOfAWriteThatWasTurnedAwayDoesNotUndoALaterOne() throws Exception {
    start(StoreKind.KEY_VALUE);
    send(put(2, FIRST, "a", "new"));

    assertThat(send(put(1, AGAIN, "a", "old"), put(2, AGAIN, "a", "new")))
        .containsExactly("OUTCOME_UNKNOWN", "accepted");
    assertThat(rows()).containsExactly("a=new");
  }

  @Test
  void aLateOriginalOfASettledWriteIsNeitherStoredNorConfirmed() throws Exception {
    start(StoreKind.KEY_VALUE);
    send(put(1, AGAIN, "a", "old"));
    send(put(2, FIRST.toBuilder().setSettledBelow(2).build(), "a", "new"));

    assertThat(send(put(1, FIRST, "a", "old"))).containsExactly("OUTCOME_UNKNOWN");
    assertThat(rows()).containsExactly("a=new");
  }

  @Test
  void aRepeatedUploadLeavesNoFile() throws Exception {
    start(StoreKind.BLOB);
    send(upload(FIRST));
    node.write("ann", "large", text("new"));
    Write again = upload(AGAIN);

    assertThat(send(again)).containsExactly("accepted");
    assertThat(rows()).containsExactly("large=new");
    TestNode.until(() -> !Files.exists(((Value.InFile) again.value()).file()));
  }

  @Test
  void aPurgeAndAScrubLeaveNothingOfTheErasedSubjectsKeys() throws Exception {
    start(StoreKind.APPEND_LOG);
    String subject = "erased-subject";
    long hash = Long.reverseBytes(IdempotencyKey.of(subject, 1, "order-1").high());
    String logged = new String(Longs.toByteArray(hash), ISO_8859_1);
    for (int i = 0; i < 2; i++) {
      send(new Write(1, subject, 1, "a", text("1"), FIRST, "order-1"));
      send(keyed("ann", "a", "1", "order-1"));
    }
    node.store().backup().get();
    assertThat(filesWith("order-1")).isEmpty();
    assertThat(filesWith(logged)).hasSizeGreaterThan(1);

    node.erased.add(subject);
    node.purge(Throttle.NONE);
    node.store().scrub().get();
    send(keyed("ann", "a", "1", "order-1"));
    node.close();

    assertThat(filesWith(logged)).isEmpty();
    assertThat(filesWith(subject)).noneMatch(file -> file.endsWith("stamps"));
    node.serve(NO_TRIMMING);
    send(keyed("ann", "a", "1", "order-1"));
    assertThat(rows()).containsExactly("a=1");
  }

  @Test
  void turnsAwayBadKeysAndSenders() throws Exception {
    start(StoreKind.KEY_VALUE);
    List<Write> bad =
        List.of(
            keyed("ann", "a", "1", "k".repeat(129)),
            keyed("ann", "a", "1", "line\nbreak"),
            keyed("ann", "a", "1", ""),
            put(1, Sender.getDefaultInstance(), "a", "1"),
            put(-1, FIRST, "a", "1"),
            put(1, FIRST.toBuilder().setSettledBelow(-1).build(), "a", "1"),
            put(1, FIRST.toBuilder().setStartedAtMs(Long.MAX_VALUE).build(), "a", "1"));
    for (Write write : bad) {
      assertThat(send(write)).as("%s", write).containsExactly("INVALID");
    }
    assertThat(rows()).isEmpty();
  }

  private void start(StoreKind kind) throws IOException {
    node = new TestNode(dir, kind);
    node.serve(NO_TRIMMING);
  }

  private static Write put(long id, Sender sender, String key, String value) {
    return new Write(id, "ann", 1, key, text(value), sender, null);
  }

  private static Write delete(long id, Sender sender, String key) {
    return new Write(id, "ann", 1, key, null, sender, null);
  }

  private static Write keyed(String subject, String key, String value, String idempotencyKey) {
    return new Write(0, subject, 1, key, text(value), null, idempotencyKey);
  }

  private Write upload(Sender sender) throws IOException {
    try (Upload upload = node.store().upload("ann", 1)) {
      upload.append(ByteString.copyFrom(new byte[Limits.VALUE_BYTES + 1]));
      return new Write(1, "ann", 1, "large", upload.finish(), sender, null);
    }
  }

  private List<String> rows() throws Exception {
    List<String> rows = new ArrayList<>();
    var page =
        node.store()
            .read((engine, filter, budget) -> engine.list("ann", "", 1000, filter), () -> true);
    for (StoredRow row : page.get(60, SECONDS).rows()) {
      rows.add(row.key() + "=" + row.value().load().toStringUtf8());
    }
    return rows;
  }

  private List<Path> filesWith(String bytes) throws IOException {
    return LiveFiles.holding(node.home(), bytes);
  }

  private List<String> send(Write... batch) throws Exception {
    return submit(batch).get(60, SECONDS);
  }

  /** Completes with the answers, in the order of the ids. */
  private CompletableFuture<List<String>> submit(Write... batch) {
    CompletableFuture<List<String>> all = new CompletableFuture<>();
    Map<Long, String> answers = new ConcurrentSkipListMap<>();
    Outcomes outcomes =
        new Outcomes() {
          @Override
          public void accepted(List<Write> writes) {
            note(writes, "accepted");
          }

          @Override
          public void refused(Write write, Refused refused) {
            note(List.of(write), "refused");
          }

          @Override
          public void turnedAway(List<Write> writes, TurnedAway why) {
            note(writes, why.getCause().name());
          }

          private void note(List<Write> writes, String answer) {
            writes.forEach(write -> answers.put(write.id(), answer));
            if (answers.size() == batch.length) {
              all.complete(List.copyOf(answers.values()));
            }
          }
        };
    node.store().writer().write(List.of(batch), outcomes);
    return all;
  }

  @Test
  void aKeyThatWasGivenToAnotherWriteIsTurnedAwayEvenAfterARestart() throws Exception {
    start(StoreKind.KEY_VALUE);
    send(keyed("ann", "a", "1", "order-1"));
    for (int start = 0; start < 2; start++) {
      assertThat(send(keyed("ann", "a", "2", "order-1"))).containsExactly("INVALID");
      assertThat(send(keyed("ann", "b", "1", "order-1"))).containsExactly("INVALID");
      assertThat(send(new Write(0, "ann", 1, "a", null, null, "order-1")))
          .containsExactly("INVALID");
      assertThat(send(keyed("ann", "a", "1", "order-1"))).containsExactly("accepted");
      assertThat(rows()).containsExactly("a=1");
      node.close();
      node.serve(NO_TRIMMING);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16, Limits.VALUE_BYTES + 16})
  void anotherValueOfTheSameSizeAndChecksumIsNoRepeat(int size) throws Exception {
    start(StoreKind.BLOB);
    assertThat(send(endingInItsChecksum(size, 1))).containsExactly("accepted");
    assertThat(send(endingInItsChecksum(size, 2))).containsExactly("INVALID");
    assertThat(send(endingInItsChecksum(size, 1))).containsExactly("accepted");
  }

  /** All such values have the same CRC-32C. */
  private Write endingInItsChecksum(int size, int content) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN).putInt(content);
    CRC32C crc = new CRC32C();
    crc.update(bytes.array(), 0, size - Integer.BYTES);
    bytes.putInt(size - Integer.BYTES, (int) crc.getValue());
    try (Upload upload = node.store().upload("ann", 1)) {
      upload.append(ByteString.copyFrom(bytes.array()));
      return new Write(0, "ann", 1, "a", upload.finish(), null, "order-1");
    }
  }
}
