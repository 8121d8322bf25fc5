package dev.cenotaph.store.writable;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.KeyBounds;
import dev.cenotaph.engines.repeats.SavedTable;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.split.Ownership;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  private long nanos;
  private long nanosARead;
  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          nanos += nanosARead;
          return nanos;
        }
      };
  private final StoredWrites.Bounds bounds =
      new StoredWrites.Bounds(
          1 << 20, 1 << 10, new KeyBounds(8, Duration.ofMinutes(2), 100, clock));

  @Test
  void aKeyThatAnOlderReleaseStoredStillMarksARepeat() {
    StoredWrites table = new StoredWrites(StoredWrites.Bounds.DEFAULT);
    table.add(new Stamp(null, 0, false, IdempotencyKey.of("ann", 1, "order-1")));

    Repeats.Sorted sorted =
        new Repeats(() -> table, new Ownership(0, 1))
            .sort(List.of(new Write(0, "ann", 1, "a", Value.EMPTY, null, "order-1")));

    assertThat(sorted.repeated().get(0)).isTrue();
  }

  @Test
  void aDatedKeyThatMayBeForgottenIsNotStoredAgainEvenAfterARestart() throws IOException {
    Write late = keyed("at=" + (System.currentTimeMillis() - 600_000) + ";order");
    StoredWrites table = tableThatHasForgotten(late);
    var saved = new ByteArrayOutputStream();
    table.purge(owner -> true);
    table.encoded().writeTo(saved);
    var loaded =
        new StoredWrites(bounds, SavedTable.read(new ByteArrayInputStream(saved.toByteArray())));

    for (StoredWrites each : List.of(table, loaded)) {
      Write fresh = keyed("at=" + System.currentTimeMillis() + ";another");
      Repeats.Sorted sorted =
          new Repeats(() -> each, new Ownership(0, 1)).sort(List.of(late, fresh));

      assertThat(sorted.writes()).containsExactly(fresh);
      assertThat(sorted.turnedAway().keySet()).singleElement().matches(why -> why.getNowMs() > 0);
    }
  }

  @Test
  void norIsAKeyWithNoDate() {
    Write late = keyed("order");
    StoredWrites table = tableThatHasForgotten(late);

    Repeats.Sorted sorted = new Repeats(() -> table, new Ownership(0, 1)).sort(List.of(late));

    assertThat(sorted.writes()).isEmpty();
    assertThat(sorted.turnedAway().keySet())
        .singleElement()
        .matches(why -> why.getDetail().contains("has no date"));
  }

  @Test
  void roomThatComesFreeWithinABatchLetsNoWriteOvertakeAnother() {
    StoredWrites table = new StoredWrites(bounds);
    var repeats = new Repeats(() -> table, new Ownership(0, 1));
    assertThat(repeats.sort(datedWrites("filler", 200)).turnedAway()).hasSize(1);
    List<Write> batch = datedWrites("later", 50);

    nanosARead = Duration.ofSeconds(10).toNanos();
    assertThat(repeats.sort(batch).writes()).isEmpty();

    assertThat(repeats.sort(batch).writes()).isEqualTo(batch);
  }

  private static List<Write> datedWrites(String name, int count) {
    String date = "at=" + System.currentTimeMillis() + ";";
    return IntStream.range(0, count).mapToObj(i -> keyed(date + name + i)).toList();
  }

  private StoredWrites tableThatHasForgotten(Write first) {
    StoredWrites table = new StoredWrites(bounds);
    var repeats = new Repeats(() -> table, new Ownership(0, 1));
    assertThat(repeats.sort(List.of(first)).writes()).containsExactly(first);
    for (int i = 0; i < 30; i++) {
      nanos += Duration.ofSeconds(10).toNanos();
      repeats.sort(List.of(keyed("at=" + System.currentTimeMillis() + ";other-" + i)));
    }
    return table;
  }

  private static Write keyed(String key) {
    return new Write(0, "ann", 1, "a", Value.EMPTY, null, key);
  }

  @Test
  void aWriteThatWaitedAtTheGateWhileASplitTookItsSubjectIsNeitherLoggedNorRefused() {
    var ownership = new Ownership(0, 1);
    var repeats = new Repeats(() -> new StoredWrites(StoredWrites.Bounds.DEFAULT), ownership);
    Write leaves = new Write(0, "ann", 1, "a", Value.EMPTY);
    Write stays = new Write(1, "bob", 1, "a", Value.EMPTY);

    ownership.heard(ShardState.newBuilder().setVersion(2).setModulus(2).build());
    ownership.heard(ShardState.newBuilder().setVersion(3).build());

    assertThat(repeats.sort(List.of(leaves, stays)).writes()).containsExactly(stays);
    assertThat(repeats.insteadOfRefusing(leaves, Reason.UNVERIFIED)).isEqualTo(Repeats.OTHER_HALF);
  }
}
