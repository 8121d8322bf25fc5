package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.StoreFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BreakerTest {
  private long nanos;
  private final Breaker breaker = new Breaker(() -> nanos);
  private final List<List<String>> sent = new ArrayList<>();

  private void call(StoreFailure failure, String... subjects) {
    try {
      breaker.call(
          List.of(subjects),
          () -> {
            sent.add(List.of(subjects));
            if (failure != null) {
              throw failure;
            }
            return true;
          });
    } catch (StoreFailure expected) {
      // Only what reached the store matters here.
    }
  }

  @Test
  void aStoreThatFailsEveryCallGetsFiveASecond() {
    for (int millis = 0; millis < 2000; millis++) {
      nanos = Duration.ofMillis(millis).toNanos();
      call(new StoreFailure("500"), "s" + millis);
    }
    assertThat(sent).hasSizeBetween(30, 35);
  }

  @Test
  void theSubjectsOfACallThatTimedOutAreTriedAloneAfterAPause() {
    call(new StoreFailure("slow", true), "ann", "bo");
    call(null, "cy");
    nanos = Duration.ofSeconds(2).toNanos();
    call(null, "ann", "bo");
    call(null, "ann");
    call(null, "ann", "cy");

    assertThat(sent).containsExactly(List.of("ann", "bo"), List.of("ann"), List.of("ann", "cy"));
  }

  @Test
  void aBatchThatTimedOutIsSentWholeAgainAfterAMinute() {
    call(new StoreFailure("slow", true), "ann", "bo");
    nanos = Duration.ofMinutes(1).toNanos();
    call(null, "ann", "bo");
    assertThat(sent).hasSize(2);
  }
}
