package dev.cenotaph.store.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard as a queue, in steps of a millisecond, whose callers always fill their window. */
class OverloadWindowTest {
  private static final long MS = 1_000_000;
  private static final int BATCH_BYTES = 4000;
  private static final int CAPACITY = 10;

  private final OverloadWindow window = new OverloadWindow(0);
  private final Queue<Long> sentAtMs = new ArrayDeque<>();
  private long nowMs;
  private long commitMs = 10;
  private long accepted;
  private long waitedMs;

  @Test
  void anOverloadedShardWorksAtCapacityWithShortWaits() {
    run(3000, CAPACITY, false);
    run(2000, CAPACITY, true);
    forget();
    run(20_000, CAPACITY, true);

    assertThat(accepted).isEqualTo(20_000 * CAPACITY);
    assertThat(waitedMs / accepted).isLessThanOrEqualTo(155);
  }

  @ParameterizedTest
  @ValueSource(ints = {160, 200, 400, 1500})
  void aShardWhoseCommitsTurnSlowIsKeptBusy(int slowMs) {
    run(3000, CAPACITY, true);
    commitMs = slowMs;
    run(60 * slowMs + 10_000, CAPACITY, true);
    forget();
    run(120_000, CAPACITY, true);

    assertThat(accepted).isGreaterThan(120_000 * CAPACITY * 9 / 10);
    assertThat(waitedMs / accepted).isLessThan(slowMs * 3 / 2);
  }

  @Test
  void aShardThatDoesLessGetsASmallerWindow() {
    run(3000, CAPACITY, true);
    run(10_000, CAPACITY / 3, true);
    forget();
    run(10_000, CAPACITY / 3, true);

    assertThat(waitedMs / accepted).isLessThan(250);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anUnevenPaceDoesNotLengthenTheQueue(int seed) {
    runUnevenly(seed);

    assertThat(waitedMs / accepted).isLessThan(250);
  }

  @Test
  void norDoesItStarveASlowShard() {
    commitMs = 300;
    assertThat(runUnevenly(1) * 0.85).isLessThan((double) accepted);
  }

  @Test
  void aShardThatWasSlowBeforeIsBusyFromTheStart() {
    commitMs = 1500;
    run(10_000, CAPACITY, false);
    forget();
    run(3000, CAPACITY, true);

    assertThat(accepted).isGreaterThanOrEqualTo(3000);
  }

  @Test
  void theQueueWithWhichAnOverloadBeginsDoesNotCountAsSlowness() {
    run(3000, CAPACITY, false);
    sentAtMs.addAll(Collections.nCopies(2000 * CAPACITY, nowMs));
    run(1000, CAPACITY, false);
    run(1500, CAPACITY, true);
    forget();
    run(1000, CAPACITY, true);

    assertThat(waitedMs / accepted).isLessThan(250);
  }

  /** Returns how many batches the shard could have taken. */
  private long runUnevenly(int seed) {
    var random = new SplittableRandom(seed);
    long capacity = 0;
    for (int spell = 0; spell < 2000; spell++) {
      int millis = random.nextInt(20, 300);
      int batchesPerMs = random.nextInt(CAPACITY / 2, CAPACITY * 3 / 2 + 1);
      run(millis, batchesPerMs, true);
      capacity += (long) millis * batchesPerMs;
    }
    return capacity;
  }

  private void forget() {
    accepted = 0;
    waitedMs = 0;
  }

  private void run(int millis, int batchesPerMs, boolean overloaded) {
    for (int step = 0; step < millis; step++) {
      nowMs++;
      for (int i = 0; i < batchesPerMs && isCommitted(); i++) {
        waitedMs += nowMs - sentAtMs.remove();
        accepted++;
        window.accepted(BATCH_BYTES, (sentAtMs.size() + 1L) * BATCH_BYTES, overloaded, nowMs * MS);
      }
      long room = overloaded ? window.bytes() / BATCH_BYTES - sentAtMs.size() : 1;
      for (int i = 0; i < room; i++) {
        sentAtMs.add(nowMs);
      }
    }
  }

  private boolean isCommitted() {
    return !sentAtMs.isEmpty() && nowMs - sentAtMs.element() >= commitMs;
  }
}
