package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.core.Positions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevisitsTest {
  private static final long END = 10_000_000;

  private long nanos;

  @Test
  void inADayTheNewerAnErasureIsTheMoreOftenItIsCounted() {
    Revisits revisits = new Revisits(() -> nanos, END);
    List<Long> ages = List.of(0L, 10_000L, 100_000L, 5_000_000L);
    Multiset<Long> counted = HashMultiset.create();
    long total = 0;

    for (; nanos < Duration.ofDays(1).toNanos(); nanos += Duration.ofSeconds(10).toNanos()) {
      Positions due = revisits.next(END, 512);
      ages.stream().filter(age -> due.contains(END - age)).forEach(counted::add);
      total += due.size();
    }

    assertThat(ages).map(counted::count).containsExactly(143 + 17 + 2, 17 + 2, 2, 0);
    assertThat(total).isLessThan(END / 5);
  }
}
