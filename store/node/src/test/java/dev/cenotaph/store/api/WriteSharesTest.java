package dev.cenotaph.store.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.participant.Settings;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteSharesTest {
  private static final int BATCH_BYTES = 64 << 10;

  @Test
  void onlyStreamsWithAnExcessGetASmallWindow() {
    WriteShares shares = new WriteShares();
    WriteShares.Share calm = shares.open("a", 0);
    WriteShares.Share one = shares.open("b", 0);
    WriteShares.Share other = shares.open("b", 0);
    Stream.of(calm, one, other).forEach(share -> share.take(1));
    long large = calm.windowBytes();

    one.excess(true);
    long small = one.windowBytes();
    other.excess(true);

    assertThat(small).isLessThan(large / 4);
    assertThat(one.windowBytes()).isEqualTo(small / 2);
    assertThat(calm.windowBytes()).isEqualTo(large);

    other.excess(false);

    assertThat(one.windowBytes()).isEqualTo(small);
    assertThat(other.windowBytes()).isEqualTo(large);
  }

  @Test
  void onlyStreamsWithWritesInFlightShareTheWindow() {
    WriteShares shares = new WriteShares();
    WriteShares.Share loader = shares.open("a", 0);
    WriteShares.Share other = shares.open("b", 0);
    long whole = loader.windowBytes();

    assertThat(loader.take(BATCH_BYTES)).isTrue();
    assertThat(loader.windowBytes()).isEqualTo(whole);
    assertThat(other.take(BATCH_BYTES)).isTrue();
    assertThat(loader.windowBytes()).isEqualTo(whole / 2);
    other.release(Long.MAX_VALUE);
    other.release(BATCH_BYTES);
    assertThat(loader.windowBytes()).isEqualTo(whole);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 30})
  void tokensThatTakeAllTheyCanLeaveRoomForAnother(int tokens) {
    WriteShares shares = new WriteShares();
    long held = 0;
    for (int token = 0; token < tokens; token++) {
      while (shares.open("greedy-" + token, 0).take(BATCH_BYTES)) {
        held += BATCH_BYTES;
      }
    }

    assertThat(held).isBetween(WriteShares.BYTES, Settings.DEFAULT.memoryBytes() - BATCH_BYTES);
    assertThat(shares.open("modest", 0).take(BATCH_BYTES / 2)).isTrue();
    assertThat(shares.open("greedy-0", 1).take(WriteShares.BYTES)).isTrue();
  }
}
