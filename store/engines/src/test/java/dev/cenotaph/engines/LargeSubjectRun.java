package dev.cenotaph.engines;

import static dev.cenotaph.engines.Rows.SHOW_ALL;
import static dev.cenotaph.engines.Rows.everyRowOf;
import static dev.cenotaph.engines.Rows.put;
import static dev.cenotaph.engines.Rows.readAll;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes each call that runs on a shared thread meet one large subject, checks its answer, and
 * counts the work of its largest step.
 *
 * <p>Work is counted in bytes allocated, because visiting a row allocates some. Unlike a time, that
 * is the same on a busy machine. Unlike the engine's own budget, it misses no loop.
 */
final class LargeSubjectRun {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ReadFilter WHALE_ERASED =
      subject -> subject.equals("whale") ? Long.MAX_VALUE : 0;
  private static final ReadFilter WHALE_REOPENED = subject -> subject.equals("whale") ? 4 : 0;
  private static final ReadFilter ONLY_BOB = subject -> subject.equals("bob") ? 0 : Long.MAX_VALUE;

  private interface Read<T> {
    T run(WorkBudget budget) throws IOException;
  }

  private final Map<String, Long> largestSteps = new LinkedHashMap<>();
  private final RowEngine engine;
  private final int rows;
  private long offset;

  private LargeSubjectRun(RowEngine engine, int rows) {
    this.engine = engine;
    this.rows = rows;
  }

  /** The largest step of each kind of call. */
  static Map<String, Long> work(Path folder, RowEngine.Opener opener, boolean appends, int rows)
      throws IOException {
    try (RowEngine engine = opener.open(folder)) {
      LargeSubjectRun run = new LargeSubjectRun(engine, rows);
      run.fill(appends);
      run.read();
      run.sweepNothing();
      if (appends) {
        run.deleteEveryRow();
      }
      run.addSmallSubjects();
      return run.largestSteps;
    }
  }

  /** Where the engine allows it, the whale's rows all have one key. */
  private void fill(boolean oneKey) throws IOException {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < rows; i++) {
      changes.add(put(++offset, "whale", 3, oneKey ? "k" : "k" + i, "word"));
    }
    changes.add(put(++offset, "bob", 1, "k", "a word of his"));
    engine.apply(changes);
    engine.flush();
  }

  private void read() throws IOException {
    assertThat(read("get", b -> engine.get("whale", "absent", SHOW_ALL, b)).isPresent()).isFalse();
    assertThat(countWhale()).containsExactly(rows);
    assertThat(readAll(9, at -> read("list", b -> engine.list("whale", at, 9, WHALE_REOPENED, b))))
        .isEmpty();
    assertScanFindsOnlyBob("scan", WHALE_ERASED);
    if (engine instanceof TextSearch text) {
      assertThat(read("search", b -> text.search("word", "", 9, WHALE_ERASED, b)).rows())
          .extracting(StoredRow::subject)
          .containsExactly("bob");
    }
    if (engine instanceof JobQueue queue) {
      List<StoredRow> taken = List.of();
      for (int i = 0; taken.isEmpty() && i <= rows / WorkBudget.STEP_ROWS; i++) {
        taken =
            step("take", () -> queue.take(9, Duration.ZERO, WHALE_ERASED, WorkBudget.oneStep()));
      }
      assertThat(taken).extracting(StoredRow::subject).containsExactly("bob");
    }
  }

  /** A scan must never need more than one step for a page. */
  private void assertScanFindsOnlyBob(String name, ReadFilter filter) throws IOException {
    assertThat(readAll(9, at -> step(name, () -> engine.scan(at, 9, filter, WorkBudget.oneStep()))))
        .extracting(Change.Put::subject)
        .containsExactly("bob");
  }

  /** A late sweep of an earlier erasure, and of the one before that, must pass every row. */
  private void sweepNothing() throws IOException {
    List<Target> earlier = List.of(new Target("whale", 2), new Target("whale", 2));
    int sweeps = 0;
    List<Swept> answers;
    do {
      answers = step("sweep", () -> engine.sweep(earlier, 100));
      assertThat(Swept.rows(answers)).containsOnly(0);
      assertThat(++sweeps).isLessThan(3 + rows / WorkBudget.STEP_ROWS);
    } while (!answers.get(0).isDone());
  }

  private void deleteEveryRow() throws IOException {
    List<Change> changes =
        List.of(new Change.Delete(++offset, "whale", 3, "k"), put(++offset, "whale", 3, "j", ""));
    step(
        "delete",
        () -> {
          engine.apply(changes);
          return true;
        });
    assertThat(engine.get("whale", "k", SHOW_ALL)).isEmpty();
    assertThat(readAll(9, at -> engine.list("whale", at, 9, SHOW_ALL)))
        .containsExactly((Change.Put) changes.get(1));
    assertThat(countWhale()).containsExactly(1);
  }

  private void addSmallSubjects() throws IOException {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < rows; i++) {
      changes.add(put(++offset, "s" + i, 1, "k", ""));
    }
    engine.apply(changes);
    engine.flush();
    assertScanFindsOnlyBob("scan of many subjects", ONLY_BOB);
  }

  private long[] countWhale() throws IOException {
    return read("count", budget -> engine.count(everyRowOf("whale"), budget));
  }

  /** As the node runs a read: one step, and if that is too little, again on another thread. */
  private <T> T read(String name, Read<T> read) throws IOException {
    try {
      return step(name, () -> read.run(WorkBudget.oneStep()));
    } catch (WorkBudget.Overrun tooLong) {
      return read.run(WorkBudget.inSteps(() -> {}));
    }
  }

  private <T> T step(String name, Io.Call<T> step) throws IOException {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    try {
      return step.call();
    } finally {
      largestSteps.merge(name, THREADS.getCurrentThreadAllocatedBytes() - before, Math::max);
    }
  }
}
