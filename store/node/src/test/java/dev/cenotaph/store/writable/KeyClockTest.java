package dev.cenotaph.store.writable;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyClockTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long HOUR_MS = 3_600_000;

  private long passedMs;

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "-1, 0, 0", "0, 1, 0", "0, -1, 0", "0, 0, 1", "0, 0, -1"})
  void oneWrongClockChangesNoKeysAge(int nodeHours, int authorityHours, int otherCallerHours) {
    var clock =
        new KeyClock(
            () -> Instant.ofEpochMilli(START_MS + passedMs + nodeHours * HOUR_MS),
            new Ticker() {
              @Override
              public long read() {
                return passedMs * 1_000_000;
              }
            });
    clock.heardAuthority(START_MS + authorityHours * HOUR_MS);
    clock.ageMs(START_MS + otherCallerHours * HOUR_MS);

    passedMs = HOUR_MS;

    assertThat(clock.ageMs(START_MS)).isEqualTo(HOUR_MS);
    assertThat(clock.ageMs(START_MS + HOUR_MS)).isZero();
  }
}
