package dev.cenotaph.engines.repeats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.engines.repeats.StoredWrites.Bounds;
import dev.cenotaph.protocol.v1.Sender;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManyKeysTest {
  private static final long SMALL_HEAP = 256 << 20;

  private long nanos;

  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          return nanos;
        }
      };

  private final Bounds bounds = new Bounds(1 << 20, 700, KeyBounds.forHeap(SMALL_HEAP, clock));
  private final StoredWrites table = new StoredWrites(bounds);

  @Test
  void theSmallestTableTakesFourThousandKeysASecondWithoutEnd() {
    int added = 0;
    while (added < 600_000 && table.judge(keyed("ann", added)) == Verdict.NEW) {
      table.add(keyed("ann", added++));
      nanos += Duration.ofSeconds(1).toNanos() / 4_000;
    }
    assertThat(added).isEqualTo(600_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 40_000})
  void aTableThatIsSavedInPiecesMakesTheSameFileAndIsReadBack(int keys) throws IOException {
    table.add(new Stamp(Sender.newBuilder().setId(7).setStartedAtMs(1).build(), 1, false, null));
    for (int i = 0; i < keys; i++) {
      table.add(keyed("subject-" + i, i));
    }
    byte[] whole = table.toMessage().toByteArray();
    ByteArrayOutputStream file = new ByteArrayOutputStream();

    RecordFile.ofOne("stamps", 1, table.encoded()).writeTo(file);

    assertThat(file.toByteArray()).isEqualTo(RecordFile.ofOne("stamps", 1, whole));
    assertThat(StoredWrites.parse(bounds, whole).toMessage()).isEqualTo(table.toMessage());
  }

  @Test
  void theKeysOfFourShardsFitASmallHeap() {
    String longest = "s".repeat(128);
    long added = 0;
    while (table.judge(keyed(longest, added)) == Verdict.NEW) {
      table.add(keyed(longest, added++));
    }
    long leastBytes = 4 * added * (longest.length() + 4 * Long.BYTES);

    KnownBug.expectedToFail("brk3-1", () -> assertThat(leastBytes).isLessThan(SMALL_HEAP));
  }

  private static Stamp keyed(String subject, long number) {
    return new Stamp(null, 0, false, IdempotencyKey.of(subject, 1, "k" + number));
  }
}
