package dev.cenotaph.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private static final Tombstones ANN_ERASED =
      new Tombstones() {
        @Override
        public long latest(String subject) {
          return subject.equals("ann") ? Long.MAX_VALUE : 0;
        }

        @Override
        public long position() {
          return 1;
        }
      };

  @Test
  void eachFrameKeepsItsOwnStampsWhereverABatchIsSplitAndWhateverIsPurged() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Change> log = randomLog(random);
      for (int from = 0, to; from < log.size(); from = to) {
        to = Math.min(log.size(), from + 1 + random.nextInt(12));
        List<Change> records = log.subList(from, to);
        Frame frame = encode(records);
        Frame purged = RecordCodec.without(frame, ANN_ERASED, new HashSet<>());

        assertSame(seed, frame, records);
        assertSame(seed, purged == null ? frame : purged, withoutAnn(records));
        if (purged != null) {
          assertThat(RecordCodec.without(purged, ANN_ERASED, new HashSet<>())).isNull();
          assertThat(purged.records())
              .isEqualTo(encode(frame.after(), withoutAnn(records)).records());
        }
      }
    }
  }

  @Test
  void onlyTheFirstWriteOfARunPaysForItsSender() throws IOException {
    Sender sender = Sender.newBuilder().setId(-1).setStartedAtMs(1L << 41).build();
    List<Change> plain = new ArrayList<>();
    List<Change> stamped = new ArrayList<>();
    for (long id = 1; id <= 50; id++) {
      plain.add(new Change.Delete(id, "ann", 1, "k"));
      stamped.add(new Change.Delete(id, "ann", 1, "k", new Stamp(sender, id, id > 1, null)));
    }
    assertThat(encode(stamped).records().size()).isEqualTo(encode(plain).records().size() + 16);
  }

  @Test
  void aRecordThatIsCutShortIsNeverReadFromTheBytesAfterItsFrame() throws IOException {
    for (Change record : randomLog(new Random(1))) {
      Frame whole = encode(List.of(record));
      for (int length = 1; length < whole.records().size(); length++) {
        var cut = new Frame(whole.after(), whole.last(), 0, whole.records().substring(0, length));

        assertThatThrownBy(() -> Records.checked(List.of(cut), null))
            .hasMessageContaining("cut short");
      }
    }
  }

  /** A decoded stamp says how it was encoded, which depends on where its frame starts. */
  private static void assertSame(int seed, Frame frame, List<Change> expected) throws IOException {
    List<Change> decoded = new ArrayList<>();
    RecordCodec.decode(frame, null, decoded);
    assertThat(describe(decoded)).as("seed %d", seed).isEqualTo(describe(expected));
    Records lying = Records.checked(List.of(frame), null);
    assertThat(lying).hasSameSizeAs(decoded).containsExactlyElementsOf(decoded);
    assertThat(lying.claims().toArray())
        .isEqualTo(decoded.stream().filter(Claim.class::isInstance).toArray());
  }

  private static List<String> describe(List<Change> changes) {
    return changes.stream()
        .map(change -> change.toString().replaceAll("continues=\\w+|ByteString@\\w+", ""))
        .toList();
  }

  private static List<Change> withoutAnn(List<Change> changes) {
    List<Change> kept = new ArrayList<>();
    for (Change change : changes) {
      if (!(change instanceof Claim claim && claim.subject().equals("ann"))) {
        kept.add(change);
      } else if (change.stamp() != null && change.stamp().sender() != null) {
        kept.add(new Change.Blank(change.offset(), change.stamp().withoutKey()));
      }
    }
    return kept;
  }

  private static List<Change> randomLog(Random random) {
    List<Change> log = new ArrayList<>();
    while (log.size() < 60) {
      if (random.nextInt(4) == 0) {
        log.add(new Change.Ack(log.size() + 1, random.nextLong(1000)));
        log.add(new Change.DeadLetter(log.size() + 1, random.nextLong(1000)));
      }
      long firstId = random.nextLong(1L << 40);
      if (random.nextInt(4) == 0) {
        Refused event = Refused.newBuilder().setNode("main-0").setBootId(firstId).build();
        Sender refused = Sender.newBuilder().setId(3).build();
        log.add(new Change.Blank(log.size() + 1, new Stamp(refused, firstId, false, null, event)));
      }
      Sender sender =
          random.nextInt(3) == 0
              ? null
              : Sender.newBuilder()
                  .setId(random.nextLong())
                  .setStartedAtMs(random.nextLong(1L << 42))
                  .setSettledBelow(random.nextLong(firstId + 1))
                  .setResent(random.nextBoolean())
                  .build();
      for (int i = 0, size = 1 + random.nextInt(8); i < size; i++) {
        String subject = random.nextBoolean() ? "ann" : "bob";
        IdempotencyKey key = random.nextBoolean() ? IdempotencyKey.of(subject, 2, "k" + i) : null;
        Stamp unsent = key == null ? null : new Stamp(null, 0, false, key);
        Stamp stamp = sender == null ? unsent : new Stamp(sender, firstId + i, i > 0, key);
        long offset = log.size() + 1L;
        Value value = new Value.InMemory(ByteString.copyFromUtf8("v".repeat(i)));
        log.add(
            switch (random.nextInt(4)) {
              case 0 -> new Change.Blank(offset, stamp == null ? null : stamp.withoutKey());
              case 1 -> new Change.Delete(offset, subject, 2, "row", stamp);
              default -> new Change.Put(offset, subject, 2, "row", value, stamp);
            });
      }
    }
    return log;
  }

  private static Frame encode(List<Change> changes) throws IOException {
    return encode(changes.get(0).offset() - 1, changes);
  }

  private static Frame encode(long after, List<Change> changes) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    long previous = after;
    for (Change change : changes) {
      RecordCodec.encode(change, previous, out);
      previous = change.offset();
    }
    out.flush();
    return new Frame(after, previous, 0, bytes.toByteString());
  }
}
