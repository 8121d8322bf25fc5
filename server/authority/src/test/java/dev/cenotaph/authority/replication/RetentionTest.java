package dev.cenotaph.authority.replication;

import static dev.cenotaph.authority.replication.Retention.LEAST_ALLOWANCE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.replication.Retention.Keep;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final Retention retention = new Retention();
  private long reached = 10;

  @BeforeEach
  void sendTheFirstSnapshot() {
    retention.loaded(10);
    retention.keepFor("follower", () -> reached);
  }

  @Test
  void theLogFollowsALaggardUntilItHasCaughtUp() {
    retention.taken(20, 1, 1);
    assertThat(retention.taken(30, 1, 1)).isEqualTo(new Keep(Set.of(10L, 20L), 9));
    reached = 25;
    assertThat(retention.taken(40, 1, 1).purgeThrough()).isEqualTo(24);
    reached = 45;
    assertThat(retention.taken(50, 1, 1)).isEqualTo(new Keep(Set.of(40L), 39));
    assertThat(retention.taken(60, 1, 1)).isEqualTo(new Keep(Set.of(50L), 49));
  }

  @Test
  void aFollowerThatNeverCatchesUpIsGivenUp() {
    retention.taken(20, LEAST_ALLOWANCE_BYTES, 1);
    assertThat(retention.taken(30, 1, 1)).isEqualTo(new Keep(Set.of(20L), 19));
  }

  @Test
  void aLargerSnapshotIsWorthALongerLog() {
    long size = LEAST_ALLOWANCE_BYTES;
    retention.taken(20, size, size);
    assertThat(retention.taken(30, size, size).purgeThrough()).isEqualTo(9);
    assertThat(retention.taken(40, 1, size).purgeThrough()).isEqualTo(29);
  }
}
