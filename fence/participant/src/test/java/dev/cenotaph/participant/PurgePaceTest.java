package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The deadline is an hour. */
class PurgePaceTest extends Scenario {
  private final List<Double> shareOfEachPurge = new ArrayList<>();

  @Test
  void aStoreThatNeedsTheWholeHourIsPurgedAtOnceAndWithNoRests() {
    eraseInStoreOf(100L << 30);
    assertThat(shareOfEachPurge).containsExactly(1.0);
  }

  @Test
  void aSmallStoreWaitsForMoreErasures() {
    eraseInStoreOf(1L << 30);
    assertThat(shareOfEachPurge).isEmpty();
  }

  private void eraseInStoreOf(long bytes) {
    custody = new Custody(new EmptyScan(), new SizedPurger(bytes, shareOfEachPurge), List::of);
    restart();
    pass(200);
    long erasure = authority.fence("ann");
    pass(20_000);
    assertThat(authority.confirmed.contains(erasure)).isTrue();
  }

  private record SizedPurger(long bytes, List<Double> shares) implements Purger {
    @Override
    public void purge(Positions swept, Tombstones tombstones, Throttle throttle) {
      shares.add(((DutyCycle) throttle).share());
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
