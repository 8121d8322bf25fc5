package dev.cenotaph.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.PackedWrites;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchTest {
  private static final Write PLAIN = new Write(0, "ann", 1, "k", value(200));

  @Test
  void aSmallBatchDoesNotKeepTheLargeMessageThatItCameIn() throws IOException {
    byte[] message = new byte[1 << 20];
    CodedOutputStream out = CodedOutputStream.newInstance(message, 100, 100);
    PackedWrites.write(out, "ann", 1, "k", ByteString.copyFromUtf8("v"), null);
    ByteString packed = UnsafeByteOperations.unsafeWrap(message, 100, out.getTotalBytesWritten());

    Batch batch = Batch.of(WriteBatch.newBuilder().setPacked(packed).build());

    assertThat(batch.subject(0)).isEqualTo("ann");
    assertThat(batch.bytes().length).isEqualTo(packed.size());
  }

  @Test
  void aBatchAndAnyPartOfItHoldTheWritesThatWereSent() throws IOException {
    Random random = new Random(1);
    List<String> ids = List.of("ann", "b".repeat(128), "c".repeat(129), "", "a b", "zoë");
    for (int round = 0; round < 200; round++) {
      List<Write> sent = new ArrayList<>();
      BitSet gone = new BitSet();
      for (int id = 0, count = 1 + random.nextInt(40); id < count; id++) {
        sent.add(
            new Write(
                id,
                ids.get(random.nextInt(1 + random.nextInt(ids.size()))),
                random.nextLong() >>> random.nextInt(64),
                ids.get(random.nextInt(1 + random.nextInt(ids.size()))),
                random.nextInt(5) == 0 ? null : value(random.nextInt(300)),
                null,
                random.nextInt(5) == 0 ? "order-" + id : null));
        gone.set(id, random.nextInt(200) < round);
      }

      for (Batch batch : List.of(Batch.of(packed(sent)), Batch.of(sent))) {
        assertThat(batch).isEqualTo(sent);
        assertThat(batch.without(gone))
            .isEqualTo(sent.stream().filter(write -> !gone.get((int) write.id())).toList());
        assertThat(batch.without(gone).heldBytes() + batch.only(gone).heldBytes())
            .isEqualTo(batch.heldBytes());
      }
    }
  }

  @Test
  void bytesThatAreNoWritesAreAnError() throws IOException {
    ByteString whole = packed(List.of(PLAIN)).getPacked();
    for (int length = 1; length < whole.size(); length++) {
      assertMalformed(whole.concat(whole.substring(0, length)), "cut short");
    }
    // These kinds are log records that no client may write.
    for (int kind : List.of(0, 2, 4, 5, 6, 7, 0x11, 0x41)) {
      assertMalformed(
          ByteString.copyFrom(new byte[] {(byte) kind}).concat(whole.substring(1)), "unknown kind");
    }
    assertMalformed(ByteString.copyFrom(new byte[] {1, -1, -1, -1, -1, 15, 1}), "malformed");
    Write small = new Write(0, "a", 1, "k", null);
    assertMalformed(
        packed(Collections.nCopies(Batch.MAX_WRITES + 1, small)).getPacked(), "at most");
  }

  @Test
  void aNodeTurnsAwayEachFlawedWriteSinceNoneIsLeftPacked(@TempDir Path dir) throws Exception {
    List<Write> flawed =
        List.of(
            new Write(0, "a b", 1, "k", null),
            new Write(0, "zoë", 1, "k", null),
            new Write(0, "ann", 1, "", null),
            new Write(0, "ann", 1, "k".repeat(129), null),
            new Write(0, "ann", -1, "k", null),
            new Write(0, "ann", 1, "k", value(Limits.VALUE_BYTES + 1)));
    try (var node = new TestNode(dir, StoreKind.KEY_VALUE)) {
      node.start(TestNode.NO_TRIMMING);
      node.awaitServing();
      for (Write write : flawed) {
        assertThat(Batch.of(packed(List.of(write))).object(0)).isEqualTo(write);
        assertThat(node.write(write).name())
            .isEqualTo(write.value() == null ? "INVALID" : "TOO_LARGE");
      }
      assertThat(Batch.of(packed(List.of(PLAIN))).object(0)).isNull();
      assertThat(node.write(PLAIN)).isEqualTo(TestNode.ACCEPTED);
    }
  }

  private static void assertMalformed(ByteString packed, String why) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Batch.of(WriteBatch.newBuilder().setPacked(packed).build()))
        .withMessageContaining(why);
  }

  private static WriteBatch packed(List<Write> writes) throws IOException {
    ByteString.Output bytes = ByteString.newOutput();
    var out = CodedOutputStream.newInstance(bytes);
    for (Write write : writes) {
      ByteString value = write.value() == null ? null : write.value().load();
      PackedWrites.write(
          out, write.subject(), write.generation(), write.key(), value, write.idempotencyKey());
    }
    out.flush();
    return WriteBatch.newBuilder().setPacked(bytes.toByteString()).build();
  }

  private static Value value(int bytes) {
    return new Value.InMemory(ByteString.copyFromUtf8("v".repeat(bytes)));
  }
}
