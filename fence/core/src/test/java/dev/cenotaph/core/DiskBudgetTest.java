package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Time passes only while the work waits, and the log syncs at each wait. */
class DiskBudgetTest {
  private static final long MS = 1_000_000;
  private static final double MIB = 1 << 20;

  private final DiskBudget budget = new DiskBudget(() -> this.nanos, this::pass);
  private long nanos;
  private long syncNanos = MS;

  @BeforeEach
  void serveOnAQuickDisk() {
    budget.enforce();
    mibPerSecondFor(90);
  }

  @Test
  void workThatOwesNothingKeepsACalmPace() {
    assertThat(mibPerSecondFor(5)).isCloseTo(32, withinPercentage(5));
  }

  @Test
  void slowSyncsCutItAtOnceAndItRecoversGradually() {
    syncNanos = 20 * MS;
    mibPerSecondFor(0.3);
    assertThat(mibPerSecondFor(10)).isLessThan(1.2);
    assertThat(budget.spares(1)).isFalse();

    syncNanos = MS;
    assertThat(mibPerSecondFor(1)).isLessThan(8);
    mibPerSecondFor(1);
    assertThat(mibPerSecondFor(1)).isGreaterThan(30);
    assertThat(budget.spares(1)).isTrue();
  }

  @Test
  void aDiskThatStaysSlowDoesNotStarveTheWork() {
    syncNanos = 20 * MS;
    mibPerSecondFor(70);
    assertThat(mibPerSecondFor(5)).isGreaterThan(30);
  }

  @Test
  void norDoesOneThatIsSlowEveryFewWindows() {
    double mibPerSecond = 0;
    for (int spell = 0; spell < 150; spell++) {
      syncNanos = spell % 3 == 0 ? 12 * MS : MS / 10;
      mibPerSecond = mibPerSecondFor(0.1);
    }
    assertThat(mibPerSecond).isLessThan(2);
    assertThat(budget.spares(0)).isFalse();
    for (int spell = 0; spell < 500; spell++) {
      syncNanos = spell % 3 == 0 ? 12 * MS : MS / 10;
      mibPerSecond = mibPerSecondFor(0.1);
    }
    assertThat(mibPerSecond).isGreaterThan(4);
    assertThat(budget.spares(0)).isTrue();
  }

  @Test
  void aSmallDebtTakesOnlyWhatTheDiskSpares() {
    try (var unused = budget.owe(() -> 0.5)) {
      mibPerSecondFor(10);
      assertThat(mibPerSecondFor(1)).isBetween(300.0, 400.0);
      syncNanos = 20 * MS;
      mibPerSecondFor(0.7);
      assertThat(mibPerSecondFor(10)).isLessThan(1.2);
    }
  }

  @Test
  void workWithADeadlineIsDoneOnASlowDiskToo() {
    syncNanos = 20 * MS;
    long fromNanos = nanos;
    try (var unused = budget.dueIn(Duration.ofSeconds(20))) {
      budget.draw(1 << 30);
    }
    assertThat(Duration.ofNanos(nanos - fromNanos).toSeconds()).isBetween(15L, 20L);
    mibPerSecondFor(0.2);
    assertThat(mibPerSecondFor(5)).isLessThan(1.2);
  }

  @Test
  void aHurryLiftsItAtOnce() {
    syncNanos = 20 * MS;
    mibPerSecondFor(1);
    try (var unused = budget.hurry()) {
      assertThat(mibPerSecondFor(0.05)).isGreaterThan(900);
    }
  }

  @Test
  void aLibrarysBytesComeOutOfTheSameBudget() {
    long fromNanos = nanos;
    budget.settle(4 << 20);
    budget.draw(1);
    assertThat(Duration.ofNanos(nanos - fromNanos).toMillis()).isBetween(110L, 145L);
  }

  @Test
  void aProcessThatServesNothingNeverWaits() {
    long fromNanos = nanos;
    new DiskBudget(() -> nanos, this::pass).draw(1L << 32);
    assertThat(nanos).isEqualTo(fromNanos);
  }

  /** The disk spares 300 MiB/s, and each node would take it all. They begin at different times. */
  @Test
  void fortyNodesShareOneDiskWithoutKnowingIt() {
    List<SpareRate> nodes = Stream.generate(SpareRate::new).limit(40).toList();
    double[] mib = new double[nodes.size()];
    double queuedMib = 0;
    int slowTicks = 0;
    int ticks = 6000;
    for (int tick = -1000; tick < ticks; tick++) {
      for (int i = 0; i < nodes.size(); i++) {
        SpareRate node = nodes.get(i);
        double wanted = tick < -900 + 20 * i ? 0 : node.bytesPerSecond() / 100 / MIB;
        // A node has one step at the device at a time.
        double sent = queuedMib > 20 ? Math.min(wanted, 3.0 / nodes.size()) : wanted;
        queuedMib += sent;
        mib[i] += tick < 0 ? 0 : sent;
        node.owe(0.5);
        if ((tick + i) % 10 == 0) {
          node.endWindow(0.1, (long) (10 * sent * MIB));
        }
      }
      queuedMib = Math.max(0, queuedMib - 3);
      long waitNanos = MS + (long) (queuedMib / 300 * 1e9);
      nodes.forEach(node -> node.synced(0, waitNanos));
      slowTicks += tick >= 0 && waitNanos > 25 * MS ? 1 : 0;
    }
    assertThat(slowTicks).isLessThan(ticks / 20);
    assertThat(Arrays.stream(mib).sum() / 60).isGreaterThan(120);
    assertThat(Arrays.stream(mib).min().orElseThrow() / 60).isGreaterThan(1.5);
  }

  private double mibPerSecondFor(double seconds) {
    long fromNanos = nanos;
    long fromBytes = budget.totalBytes();
    while (nanos - fromNanos < seconds * 1e9) {
      budget.draw(64 << 10);
    }
    return (budget.totalBytes() - fromBytes) / MIB / ((nanos - fromNanos) / 1e9);
  }

  private void pass(long waitNanos) {
    nanos += waitNanos;
    budget.synced(0, syncNanos);
  }
}
