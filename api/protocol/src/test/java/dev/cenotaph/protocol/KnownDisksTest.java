package dev.cenotaph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Directives;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KnownDisksTest {
  @Test
  void twoListsThatEachFitAreNotWholeIfTheyDoNotFitTogether() {
    Directives.Builder both = KnownDisks.add(disks(0, 200), disks(200, 400), Levels.OF_0_5);

    assertThat(both.getDisksCount()).isEqualTo(256);
    assertThat(KnownDisks.isWhole(both)).isFalse();
  }

  @Test
  void aListThatWasFullBelowLevel6NeverBecomesWhole() {
    assertThat(KnownDisks.isWhole(KnownDisks.add(disks(0, 256), disks(256, 260), Levels.OF_0_6)))
        .isFalse();
  }

  @Test
  void atLevel6ItIsWholeUntilItDropsADisk() {
    Directives.Builder all = Directives.newBuilder();
    for (int first = 0; first < KnownDisks.MOST; first += 128) {
      KnownDisks.add(all, disks(first, first + 128), Levels.OF_0_6);
      assertThat(KnownDisks.isWhole(all)).isTrue();
    }

    KnownDisks.add(all, disks(5000, 5001), Levels.OF_0_6);

    assertThat(all.getDisks(0).getId()).isOne();
    assertThat(KnownDisks.isWhole(all)).isFalse();
  }

  private static Directives.Builder disks(long from, long to) {
    Directives.Builder orders = Directives.newBuilder();
    LongStream.range(from, to).forEach(id -> orders.addDisksBuilder().setId(id));
    return orders;
  }
}
