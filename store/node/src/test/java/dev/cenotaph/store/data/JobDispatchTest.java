package dev.cenotaph.store.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.engines.queue.QueueEngine;
import dev.cenotaph.participant.ReadFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JobDispatchTest {
  private static final int HIDDEN = 5 * WorkBudget.STEP_ROWS;

  private final ManualLoop loop = new ManualLoop();
  private final List<Integer> jobsInEachPassage = new ArrayList<>();
  private int jobsVisited;

  @Test
  void takersShareOneSearchPastErasedJobsAndAreNotToldThatThereIsNone(@TempDir Path folder)
      throws IOException {
    try (QueueEngine queue = new QueueEngine(folder)) {
      queue.apply(
          LongStream.rangeClosed(1, HIDDEN + 2)
              .<Change>mapToObj(
                  id -> new Change.Put(id, id > HIDDEN ? "bob" : "ann", 1, "k", Value.EMPTY))
              .toList());
      JobDispatch jobs = new JobDispatch(queue, loop, (leads, work) -> passage(work));

      List<CompletableFuture<List<StoredRow>>> takers = List.of(take(jobs), take(jobs), take(jobs));
      loop.pass(Duration.ofMillis(100));

      assertThat(takers).map(taker -> taker.getNow(null).size()).containsExactly(1, 1, 0);
      assertThat(jobsInEachPassage)
          .startsWith(WorkBudget.STEP_ROWS, 0, 0)
          .allMatch(visited -> visited <= WorkBudget.STEP_ROWS);
    }
  }

  private static CompletableFuture<List<StoredRow>> take(JobDispatch jobs) {
    return jobs.take(
        () -> CompletableFuture.completedFuture(null),
        1,
        Duration.ofHours(1),
        Duration.ZERO,
        () -> true);
  }

  private CompletableFuture<Boolean> passage(Function<ReadFilter, Boolean> work) {
    ReadFilter annIsErased =
        subject -> {
          jobsVisited++;
          return subject.equals("ann") ? Long.MAX_VALUE : 0;
        };
    return CompletableFuture.supplyAsync(
        () -> {
          jobsVisited = 0;
          Boolean result = work.apply(annIsErased);
          jobsInEachPassage.add(jobsVisited);
          return result;
        },
        loop);
  }
}
