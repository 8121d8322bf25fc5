package dev.cenotaph.participant;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store that can settle four batches in each step of 10 ms. */
class OverloadedGateTest extends Scenario {
  private static final int STEP_MS = 10;
  private static final int CAPACITY = 4;
  private static final Row[] ROWS = Collections.nCopies(30, new Row("live", 1)).toArray(Row[]::new);

  /** So many batches weigh 16 MiB. */
  private static final int LEAST_BACKLOG = 445;

  private record Sent(Batch batch, int atMs) {}

  private final List<Sent> unjudged = new ArrayList<>();
  private final Queue<Batch> backlog = new ArrayDeque<>();
  private final List<Integer> shedAfterMs = new ArrayList<>();
  private final Queue<Sent> committing = new ArrayDeque<>();
  private int commitMs;
  private int nowMs;
  private int settled;

  @Test
  void callersAreSlowedDownWhileTheStoreWorksAtCapacityAndReadsPass() {
    for (int step = 0; step < 2000; step++) {
      run(STEP_MS, unjudged.size() < 1000 ? 3 * CAPACITY : 0, CAPACITY);
      assertThat(backlog).hasSizeLessThan(LEAST_BACKLOG + 2);
    }

    assertThat(settled).isEqualTo(CAPACITY * 2000);
    KnownBug.expectedToFail(
        "peak-1", () -> assertThat(backlog.size()).isLessThan(CAPACITY * 300 / STEP_MS));
    assertThat(shedAfterMs).isEmpty();
    var read = node.gate().read(filter -> completedFuture("row"));
    pass(STEP_MS);
    assertThat(read).isCompleted();
  }

  /** These callers keep to no window, and turn nothing away themselves. */
  @Test
  void aCrowdsExcessIsTurnedAwayQuicklyWhileTheStoreWorksAtCapacity() {
    run(2000, 1, CAPACITY);
    run(6000, 3 * CAPACITY, CAPACITY);
    settled = 0;
    run(3000, 3 * CAPACITY, CAPACITY);

    assertThat(settled).isEqualTo(CAPACITY * 3000 / STEP_MS);
    assertThat(shedAfterMs).isNotEmpty().allMatch(ms -> ms <= 100);
    assertThat(authority.audited).isEmpty();
    KnownBug.expectedToFail(
        "peak-1", () -> assertThat(backlog.size()).isLessThan(CAPACITY * 300 / STEP_MS));

    var read = node.gate().read(filter -> completedFuture("row"));
    pass(STEP_MS);
    assertThat(read).isCompleted();

    run(100, 1, CAPACITY);
    shedAfterMs.clear();
    run(1000, 1, CAPACITY);

    assertThat(shedAfterMs).isEmpty();
    KnownBug.expectedToFail("peak-1", () -> assertThat(unjudged.size() + backlog.size()).isZero());
  }

  @Test
  void aStallAfterWhichTheStoreCatchesUpCostsNoWrite() {
    run(2000, CAPACITY - 1, CAPACITY);
    run(4000, CAPACITY - 1, 0);
    KnownBug.expectedToFail("peak-1", () -> assertThat(unjudged.size()).isZero());
    run(13_000, CAPACITY - 1, CAPACITY);

    assertThat(shedAfterMs).isEmpty();
    assertThat(unjudged).isEmpty();
    assertThat(backlog).isEmpty();
  }

  @Test
  void norDoesAStoreThatIsSlowForSomeSeconds() {
    run(4000, CAPACITY - 1, 1);
    run(9000, CAPACITY - 1, CAPACITY);

    assertThat(shedAfterMs).isEmpty();
    assertThat(unjudged).isEmpty();
  }

  @Test
  void slowCommitsDoNotLeaveTheEngineIdle() {
    commitMs = 1000;
    run(8000, 10, 20);
    settled = 0;
    run(3000, 10, 20);

    assertThat(settled).isGreaterThanOrEqualTo(10 * 3000 / STEP_MS);
    assertThat(unjudged).isEmpty();
  }

  @Test
  void aQuickStoreHoldsNothingBackDuringAShortStall() {
    run(2500, 30, 30);
    run(400, 30, 0);

    assertThat(backlog).hasSizeGreaterThan(2 * LEAST_BACKLOG);
    assertThat(unjudged).isEmpty();
  }

  @Test
  void aWriteThatIsHeldBackUntilTheDeadlineIsNeitherStoredNorAudited() {
    run(16_000, 1, 0);

    assertThat(shedAfterMs).isNotEmpty().allMatch(ms -> ms >= 10_000 && ms <= 10_200);
    assertThat(backlog).hasSizeLessThan(LEAST_BACKLOG + 2);
    assertThat(authority.audited).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2000, 11_000})
  void aWriteWhoseCallerHasGivenUpIsNeitherStoredNorAudited(int outageMs) {
    Arrays.fill(authority.silent, true);
    Batch late = new Batch(new Row("live", 1));
    late.timeout = Duration.ofSeconds(1);
    node.gate().write(late);
    pass(outageMs);
    Arrays.fill(authority.silent, false);
    pass(5000);

    assertThat(late.turnedAway).hasSize(1);
    assertThat(rows).isEmpty();
    assertThat(authority.audited).isEmpty();
  }

  @Test
  void theQueueThatAnOutageLeavesPassesInTurnsWithOtherWorkBetween() {
    Arrays.fill(authority.silent, true);
    List<Integer> storedAtOtherWork = new ArrayList<>();
    var unused =
        node.gate()
            .read(
                filter -> {
                  loop.execute(() -> storedAtOtherWork.add(rows.size()));
                  return completedFuture("row");
                });
    for (int i = 0; i < 20_000; i++) {
      node.gate().write(new Batch(new Row("live", 1)));
    }
    pass(1000);
    Arrays.fill(authority.silent, false);
    pass(1000);

    assertThat(storedAtOtherWork).singleElement().matches(stored -> stored < 5000);
    assertThat(rows).hasSize(20_000);
  }

  private void run(int ms, int offeredEachStep, int settledEachStep) {
    for (int until = nowMs + ms; nowMs < until; ) {
      for (int i = 0; i < offeredEachStep; i++) {
        Batch batch = new Batch(ROWS);
        batch.logged = new CompletableFuture<>();
        batch.mayLand = new CompletableFuture<>();
        unjudged.add(new Sent(batch, nowMs));
        node.gate().write(batch);
      }
      pass(STEP_MS);
      nowMs += STEP_MS;
      unjudged.removeIf(this::noteVerdict);
      while (!committing.isEmpty() && nowMs - committing.element().atMs >= commitMs) {
        Batch committed = committing.remove().batch;
        committed.logged.complete(null);
        backlog.add(committed);
      }
      for (int i = 0; i < settledEachStep && !backlog.isEmpty(); i++) {
        backlog.remove().mayLand.complete(null);
        settled++;
      }
    }
  }

  private boolean noteVerdict(Sent sent) {
    return (!sent.batch.admitted.isEmpty() && committing.add(new Sent(sent.batch, nowMs)))
        || (!sent.batch.turnedAway.isEmpty() && shedAfterMs.add(nowMs - sent.atMs));
  }
}
