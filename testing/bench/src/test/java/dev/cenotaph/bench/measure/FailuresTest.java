package dev.cenotaph.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;

class FailuresTest {
  @Test
  void onlyFailuresSinceTheNodeLastServedAreExcused() {
    Failures failures = new Failures();
    LongAdder counter = new LongAdder();
    failures.served(0, 0);
    failures.served(1, 0);
    failures.count(counter, 0, 10);
    failures.count(counter, 0, 30);
    failures.count(counter, 1, 30);
    failures.served(0, 20);
    assertThat(counter.sum()).isEqualTo(3);

    failures.excuse(0);
    failures.excuse(0);
    assertThat(counter.sum()).isEqualTo(2);
  }
}
