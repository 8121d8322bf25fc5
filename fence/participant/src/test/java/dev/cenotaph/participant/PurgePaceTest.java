package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.Positions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The deadline is an hour. */
class PurgePaceTest extends Scenario {
  private final List<Double> debtOfEachPurge = new ArrayList<>();
  private final List<Double> shareOfEachPurge = new ArrayList<>();

  @Test
  void aStoreThatNeedsTheWholeHourIsPurgedAtOnceAndWithNoRests() {
    eraseInStoreOf(100L << 30);
    assertThat(shareOfEachPurge).containsExactly(1.0);
    assertThat(debtOfEachPurge).as("it does not give way on the disk").containsExactly(1.0);
  }

  @Test
  void aSmallStoreWaitsForMoreErasures() {
    eraseInStoreOf(1L << 30);
    assertThat(shareOfEachPurge).isEmpty();
  }

  private void eraseInStoreOf(long bytes) {
    custody =
        new Custody(
            new EmptyScan(), new SizedPurger(bytes, shareOfEachPurge, debtOfEachPurge), List::of);
    restart();
    pass(200);
    long erasure = authority.fence("ann");
    pass(20_000);
    assertThat(authority.confirmed.contains(erasure)).isTrue();
  }

  private record SizedPurger(long bytes, List<Double> shares, List<Double> debts)
      implements Purger {
    @Override
    public void purge(Positions swept, Tombstones tombstones, Throttle throttle) {
      shares.add(((DutyCycle) throttle).share());
      // The budget looks at its debts once a window.
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(110));
      DiskBudget.node().draw(1);
      debts.add(DiskBudget.node().debt());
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
