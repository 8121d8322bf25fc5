package dev.cenotaph.authority.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ShardLullTest {
  private long nowMs;

  @Test
  void aLeaderStaysUntilHalfASecondAfterTheLastChange() {
    assertThat(waitedMs(ms -> 1 + Math.min(ms, 600) / 300)).isEqualTo(1100);
  }

  @Test
  void butNotForEver() {
    assertThat(waitedMs(ms -> 1 + ms)).isEqualTo(2000);
  }

  @Test
  void anyOtherMemberLeavesAtOnce() {
    assertThat(waitedMs(ms -> 0)).isZero();
  }

  private long waitedMs(LongUnaryOperator changesAt) {
    ShardLull.await(() -> changesAt.applyAsLong(nowMs), pause -> nowMs += pause.toMillis());
    return nowMs;
  }
}
