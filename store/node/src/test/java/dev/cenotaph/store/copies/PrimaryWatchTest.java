package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrimaryWatchTest {
  private long nowMs;
  private final PrimaryWatch watch = new PrimaryWatch(() -> nowMs * 1_000_000);

  @ParameterizedTest
  @CsvSource({"0,750", "1,1500", "2,3000", "70,3000"})
  void eachClaimThatFailsGivesTheNextMoreTime(int failedClaims, int patienceMs) {
    watch.claimsFailed(failedClaims);
    watch.awaitClaimant();
    assertThat(msUntilLeaderless()).isEqualTo(patienceMs);

    watch.heard("b");
    assertThat(msUntilLeaderless()).isEqualTo(patienceMs);

    watch.claimsFailed(0);
    watch.heard("b");
    assertThat(msUntilLeaderless()).isEqualTo(750);
  }

  @Test
  void aCopysOwnStallDoesNotCountAgainstAClaimant() {
    watch.awaitClaimant();
    nowMs += 2100;
    watch.excuse(Duration.ofSeconds(2).toNanos());

    assertThat(msUntilLeaderless()).isEqualTo(650);
  }

  @Test
  void norDoesItDelayATakeoverThatWasDue() {
    watch.heard("a");
    watch.gone("a");
    nowMs += 100;
    watch.excuse(Duration.ofMillis(300).toNanos());

    assertThat(msUntilLeaderless()).isZero();
  }

  private long msUntilLeaderless() {
    long from = nowMs;
    while (!watch.leaderlessFor(Duration.ZERO)) {
      nowMs++;
    }
    return nowMs - from;
  }
}
