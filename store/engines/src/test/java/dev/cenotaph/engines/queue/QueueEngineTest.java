package dev.cenotaph.engines.queue;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.base.Ticker;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JobQueue;
import dev.cenotaph.engines.RowEngineContract;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class QueueEngineTest extends RowEngineContract {
  private static final Duration VISIBILITY = Duration.ofSeconds(30);

  @TempDir Path data;
  private long nowNanos;

  @Override
  protected QueueEngine open(Path folder) throws IOException {
    return new QueueEngine(
        folder,
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        });
  }

  @Override
  protected void plant(Path folder, Change.Put row) throws Exception {
    StrayJob.plant(folder, row);
  }

  @Override
  protected boolean appends() {
    return true;
  }

  @Test
  void handsOutOldestFirstAndAgainOnlyOnceTheVisibilityEnds() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1, 2, 5);
      assertThat(take(queue, 2)).containsExactly(1L, 2L);
      assertThat(take(queue, 2)).containsExactly(5L);
      nowNanos += VISIBILITY.toNanos() - 1;
      assertThat(take(queue, 2)).isEmpty();

      enqueue(queue, "bo", 6);
      queue.apply(List.of(new Change.Ack(7, 2)));
      nowNanos++;

      assertThat(queue.take(10, VISIBILITY, SHOW_ALL))
          .extracting(StoredRow::offset, StoredRow::deliveries)
          .containsExactly(tuple(1L, 2), tuple(5L, 2), tuple(6L, 1));
    }
  }

  @Test
  void listingSkipsFinishedJobsButNeitherATakenOneNorOneThatIsReplayed() throws IOException {
    try (QueueEngine queue = open(data)) {
      for (long id = 1; id <= 5000; id++) {
        enqueue(queue, "ann", id);
        take(queue, 1);
        if (id != 2048 && id != 4999) {
          queue.apply(List.of(new Change.Ack(id, id)));
        }
      }
      assertThat(queue.list("ann", "", 10, SHOW_ALL).rows())
          .extracting(StoredRow::offset)
          .containsExactly(2048L, 4999L);

      enqueue(queue, "ann", 7);
      assertThat(queue.list("ann", "", 10, SHOW_ALL).rows())
          .extracting(StoredRow::offset)
          .containsExactly(7L, 2048L, 4999L);
    }
  }

  @Test
  void zeroVisibilityDeliversAJobOnceACall() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1);

      assertThat(queue.take(10, Duration.ZERO, SHOW_ALL)).hasSize(1);
      assertThat(queue.take(10, Duration.ZERO, SHOW_ALL)).hasSize(1);
    }
  }

  @Test
  void deadLetterStaysDeadThroughARestartUntilAcknowledged() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1, 2);
      exhaust(queue);
      queue.flush();
    }
    try (QueueEngine queue = open(data)) {
      assertThat(take(queue, 10)).isEmpty();
      assertThat(queue.depth(10, WorkBudget.unlimited())).isEqualTo(new JobQueue.Depth(0, 2));
      String next = queue.deadLetters("", 1, SHOW_ALL).next();
      assertThat(queue.deadLetters(next, 10, SHOW_ALL).rows())
          .extracting(StoredRow::offset, StoredRow::deliveries)
          .containsExactly(tuple(2L, QueueEngine.MAX_DELIVERIES));
      assertThat(queue.deadLetters("", 10, subject -> 1).rows()).isEmpty();

      queue.apply(List.of(new Change.Ack(3, 1), new Change.Ack(4, 2)));
      assertThat(queue.deadLetters("", 10, SHOW_ALL).rows()).isEmpty();
    }
  }

  @Test
  void aDeadLetterOfAnEarlierReleaseIsOfferedUntilTheLogHasIt() throws Exception {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1, 2);
      exhaust(queue);
      assertThat(queue.unloggedDeadLetters(0)).isEmpty();
      queue.flush();
    }
    EarlierQueue.forgetLogging(data, 2);
    try (QueueEngine queue = open(data)) {
      assertThat(queue.unloggedDeadLetters(0)).containsExactly(2L);

      queue.apply(List.of(new Change.DeadLetter(9, 2)));
      assertThat(queue.unloggedDeadLetters(0)).isEmpty();
    }
  }

  @Test
  void sweepReachesWaitingTakenAndDeadJobs() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1);
      exhaust(queue);
      enqueue(queue, "ann", 2, 3);
      enqueue(queue, "bo", 4);
      assertThat(take(queue, 1)).containsExactly(2L);
      assertThat(queue.verifier().count(everyRowOf("ann"))).containsExactly(3);

      assertThat(Swept.rows(queue.sweep(everyRowOf("ann"), 10))).containsExactly(3);

      queue.apply(List.of(new Change.Ack(5, 2)));
      nowNanos += VISIBILITY.toNanos();
      assertThat(take(queue, 10)).containsExactly(4L);
      assertThat(queue.deadLetters("", 10, SHOW_ALL).rows()).isEmpty();
      assertThat(queue.scan("", 10, SHOW_ALL).rows()).extracting("subject").containsExactly("bo");
    }
  }

  @Test
  void erasedJobsAreNeverHandedOutWhileTheyAwaitTheSweep() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1, 2);
      enqueue(queue, "bo", 3);
      take(queue, 1);
      nowNanos += VISIBILITY.toNanos();

      assertThat(queue.take(1, VISIBILITY, subject -> subject.equals("ann") ? Long.MAX_VALUE : 0))
          .extracting(StoredRow::offset)
          .containsExactly(3L);
      assertThat(queue.verifier().count(everyRowOf("ann"))).containsExactly(2);
    }
  }

  @Test
  void restartRedeliversTakenJobsWithFreshCountsAndReplaysAcknowledgements() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1, 2, 3);
      take(queue, 2);
      queue.flush();
    }
    try (QueueEngine queue = open(data)) {
      queue.apply(List.of(new Change.Ack(4, 2), put(5, "bo", 1, "k", ""), new Change.Ack(6, 5)));

      assertThat(queue.take(10, VISIBILITY, SHOW_ALL))
          .extracting(StoredRow::offset, StoredRow::deliveries)
          .containsExactly(tuple(1L, 1), tuple(3L, 1));
      assertThat(queue.verifier().count(everyRowOf("bo"))).containsExactly(0);
    }
  }

  @Test
  void aJobIsADeadLetterOnlyOnceTheLogSaysSoAndIsFoundAgainUntilThen() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1);
      for (int i = 0; i <= QueueEngine.MAX_DELIVERIES; i++) {
        nowNanos += VISIBILITY.toNanos();
        take(queue, 1);
      }
      assertThat(queue.exhausted()).containsExactly(1L);
      assertThat(queue.deadLetters("", 10, SHOW_ALL).rows()).isEmpty();

      nowNanos += VISIBILITY.toNanos();
      assertThat(take(queue, 1)).isEmpty();
      assertThat(queue.exhausted()).containsExactly(1L);
    }
  }

  @Test
  void aFollowerKeepsAcksAndDeadLettersAndRevivesNoFinishedJob() throws IOException {
    try (QueueEngine queue = open(data)) {
      List<Change> log = new ArrayList<>();
      for (long id = 1; id <= 3000; id++) {
        log.add(put(id, "ann", 1, "k", ""));
      }
      log.add(new Change.DeadLetter(log.size() + 1, 2500));
      queue.apply(List.copyOf(log));
      long offset = log.size();
      log.clear();
      for (long id = 1; id < 3000; id++) {
        if (id != 2000 && id != 2500) {
          log.add(new Change.Ack(++offset, id));
        }
      }
      log.add(new Change.DeadLetter(offset + 1, 7));
      queue.apply(log);

      queue.lead(id -> -id);

      assertThat(take(queue, 10)).containsExactly(-2000L, -3000L);
      assertThat(queue.deadLetters("", 10, SHOW_ALL).rows())
          .extracting(StoredRow::offset, StoredRow::deliveries)
          .containsExactly(tuple(-2500L, QueueEngine.MAX_DELIVERIES));
    }
  }

  @Test
  void aCopyThatLeadsAgainHandsOutWhatWasTakenBefore() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1, 2, 3);
      take(queue, 3);
      queue.apply(List.of(new Change.Ack(4, 2), put(5, "ann", 1, "k", "")));

      queue.lead(id -> id);

      assertThat(take(queue, 10)).containsExactly(1L, 3L, 5L);
      assertThat(take(queue, 10)).isEmpty();
    }
  }

  @Test
  void takeoversMakeNoDeadLetter() throws IOException {
    try (QueueEngine queue = open(data)) {
      enqueue(queue, "ann", 1);
      for (int i = 0; i <= QueueEngine.MAX_DELIVERIES; i++) {
        queue.lead(id -> id);
        assertThat(queue.take(1, VISIBILITY, SHOW_ALL))
            .extracting(StoredRow::deliveries)
            .containsExactly(1);
      }
    }
  }

  /** This takes seconds, unless each delete passes every tombstone. */
  @Test
  @Timeout(value = 3, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void deletesPassASubjectsFinishedJobsOnlyOnce() throws IOException {
    long jobs = 100_000;
    try (QueueEngine queue = open(data)) {
      queue.apply(changes(1, jobs, id -> put(id, "ann", 1, "k" + id, "")));
      queue.apply(changes(jobs + 2, 2 * jobs, at -> new Change.Ack(at, at - jobs)));
      queue.apply(
          changes(
              2 * jobs + 1,
              3 * jobs,
              at ->
                  at % 2 == 1
                      ? put(at, "ann", 1, "k" + at, "")
                      : new Change.Delete(at, "ann", 1, "k" + (at - 1), null)));

      assertThat(take(queue, 10)).containsExactly(1L);
      assertThat(queue.get("ann", "k1", SHOW_ALL)).isPresent();
    }
  }

  private static List<Change> changes(long first, long last, LongFunction<Change> change) {
    return LongStream.rangeClosed(first, last).mapToObj(change).toList();
  }

  private void exhaust(QueueEngine queue) throws IOException {
    for (int i = 0; i < QueueEngine.MAX_DELIVERIES; i++) {
      assertThat(take(queue, 10)).isNotEmpty();
      nowNanos += VISIBILITY.toNanos();
    }
    assertThat(take(queue, 10)).isEmpty();
    for (long job : queue.exhausted()) {
      queue.apply(List.of(new Change.DeadLetter(job + 1, job)));
    }
  }

  private static void enqueue(QueueEngine queue, String subject, long... ids) throws IOException {
    for (long id : ids) {
      queue.apply(List.of(put(id, subject, 1, "k", "job " + id)));
    }
  }

  private static List<Long> take(QueueEngine queue, int max) throws IOException {
    return queue.take(max, VISIBILITY, SHOW_ALL).stream().map(StoredRow::offset).toList();
  }

  @Test
  void aTakePassesSweptJobsInStepsAndMissesNoneAmongThem() throws IOException {
    int jobs = 12 * WorkBudget.STEP_ROWS;
    List<Long> others = List.of(90_000L, 90_001L, 110_000L, (long) jobs);
    try (QueueEngine queue = open(data)) {
      queue.apply(
          LongStream.rangeClosed(1, jobs)
              .<Change>mapToObj(id -> put(id, others.contains(id) ? "bob" : "ann", 1, "k", ""))
              .toList());
      queue.sweep(everyRowOf("ann"), jobs);

      WorkBudget first = WorkBudget.oneStep();
      assertThat(queue.take(9, VISIBILITY, SHOW_ALL, first)).isEmpty();
      assertThat(first.isSpent()).isTrue();
      List<StoredRow> taken = new ArrayList<>();
      for (int step = 0; step < 12; step++) {
        taken.addAll(queue.take(9, VISIBILITY, SHOW_ALL, WorkBudget.oneStep()));
      }
      assertThat(taken).extracting(StoredRow::offset).isEqualTo(others);
      assertThat(readAll(9, at -> queue.scan(at, 9, SHOW_ALL, WorkBudget.oneStep()))).hasSize(4);
    }
  }

  @Test
  void aJobThatWasHiddenAsNewerThanItsTombstoneIsHandedOutAfterAReopening() throws IOException {
    try (QueueEngine queue = open(data)) {
      queue.apply(List.of(put(1, "ann", 3, "k", "")));
      assertThat(queue.take(9, VISIBILITY, subject -> Long.MAX_VALUE)).isEmpty();
      queue.sweep(List.of(new Target("ann", 2)), 9);

      assertThat(queue.take(9, VISIBILITY, subject -> 2)).hasSize(1);
    }
  }
}
