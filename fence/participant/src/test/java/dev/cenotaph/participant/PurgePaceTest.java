package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The deadline is an hour. */
class PurgePaceTest extends Scenario {
  private final List<Long> bytesPerSecondOfEachPurge = new ArrayList<>();

  @Test
  void aStoreThatNeedsTheWholeHourIsPurgedAtOnceAndWithNoRests() {
    eraseInStoreOf(100L << 30);
    assertThat(bytesPerSecondOfEachPurge).containsExactly(Long.MAX_VALUE);
  }

  @Test
  void aSmallStoreWaitsForMoreErasures() {
    eraseInStoreOf(1L << 30);
    assertThat(bytesPerSecondOfEachPurge).isEmpty();
  }

  private void eraseInStoreOf(long bytes) {
    custody =
        new Custody(new EmptyScan(), new SizedPurger(bytes, bytesPerSecondOfEachPurge), List::of);
    restart();
    pass(200);
    long erasure = authority.fence("ann");
    pass(20_000);
    assertThat(authority.confirmed.contains(erasure)).isTrue();
  }

  private record SizedPurger(long bytes, List<Long> rates) implements Purger {
    @Override
    public void purge(Positions swept, Tombstones tombstones, Throttle throttle) {
      rates.add(throttle.bytesPerSecond());
    }

    @Override
    public Positions purged() {
      return Positions.NONE;
    }
  }

  private static final class EmptyScan implements RowScan {
    @Override
    public Stretch scan(String cursor, int limit) {
      return Stretch.last(List.of());
    }

    @Override
    public long remove(List<RowScan.Row> found) {
      return 0;
    }
  }
}
