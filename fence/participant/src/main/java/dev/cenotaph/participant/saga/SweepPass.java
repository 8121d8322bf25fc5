package dev.cenotaph.participant.saga;

import com.google.common.collect.Lists;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.gate.Drain;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * One pass over some erasures: drain, sweep, make durable, verify. Gate loop only.
 *
 * <p>It ends with each {@link Sweep} verified at zero rows, or with rows still to remove, or with
 * an error. A call that fails is halved and repeated, newest half first, so that one bad subject
 * fails alone. A pass that runs out of patience with such calls leaves the rest for another.
 */
public final class SweepPass {
  private static final int SUBJECTS_PER_SWEEP = 512;
  private static final int SUBJECTS_PER_COUNT = 16_384;
  private static final int ROWS_PER_SWEEP = 16_384;
  private static final int LEAST_ROWS_PER_SUBJECT = 128;
  private static final Duration WHILE_COUNTING = Duration.ofMillis(5);

  /** What every pass works with. */
  public record Tools(
      Engine engine,
      Worker engineWorker,
      Worker commitWorker,
      Verifier verifier,
      Surveyor surveyor,
      Drain drain,
      SweepBudget budget,
      SweepCounts counts,
      NewerRows newerRows,
      FenceLog fences) {
    /** Commits the engine, with progress that counts only for this fence log. */
    void commit(Positions progress) throws IOException {
      engine.commit(HistoryTag.tagged(progress, fences));
    }
  }

  private record Step(List<Swept> answers, long nanos, long atMs) {}

  /** Rows that the verifier found after a sweep. */
  private record Left(Sweep sweep, long rows, boolean onlyNewer) {}

  private final Tools tools;
  private final Receipts receipts;
  private final Worker verifyWorker;
  private final Loop loop;
  private final List<Sweep> sweeps;
  private final Supplier<Positions> progress;
  private final Runnable finished;
  private final Deque<List<Sweep>> parts = new ArrayDeque<>();

  /** How many more calls may fail before the pass ends with what it has. */
  private int patience;

  SweepPass(
      Tools tools,
      Receipts receipts,
      Worker verifyWorker,
      List<Sweep> sweeps,
      Supplier<Positions> progress,
      Runnable finished) {
    this.tools = tools;
    this.receipts = receipts;
    this.verifyWorker = verifyWorker;
    this.sweeps = sweeps;
    this.progress = progress;
    this.finished = finished;
    loop = verifyWorker.home();
  }

  void start(int failedCalls) {
    patience = failedCalls;
    long newest = 0;
    boolean onOldData = tools.counts.predatesOwed(progress.get());
    for (Sweep sweep : sweeps) {
      sweep.confirmed = receipts.confirmed().contains(sweep.position);
      sweep.again = sweep.confirmed && progress.get().contains(sweep.position);
      sweep.onOldData = onOldData;
      sweep.claimsDone = false;
      sweep.error = null;
      sweep.newerRows = 0;
      sweep.pause = Duration.ZERO;
      newest = Math.max(newest, sweep.position);
    }
    parts.addAll(Lists.partition(sweeps, SUBJECTS_PER_SWEEP));
    tools.drain.after(newest, this::sweepNext);
  }

  private void sweepNext() {
    loop.checkOnLoop();
    if (parts.isEmpty()) {
      makeDurable();
      return;
    }
    Duration delay = tools.budget.delay();
    if (!delay.isZero()) {
      loop.schedule(delay, this::sweepNext);
      return;
    }
    if (parts.element().stream().anyMatch(sweep -> sweep.counting)) {
      loop.schedule(WHILE_COUNTING, this::sweepNext);
      return;
    }
    List<Sweep> part = parts.remove();
    new HoldCheck(tools, receipts).before(part, () -> sweep(part), error -> failed(part, error));
  }

  private void sweep(List<Sweep> part) {
    int limit =
        tools.budget.rowsEach(
            Math.max(LEAST_ROWS_PER_SUBJECT, ROWS_PER_SWEEP / part.size()), part.size());
    tools.counts.sweeping();
    tools.engineWorker.call(
        () -> {
          // During most faults, a sweep could delete the only rows that link an unclassified
          // table to the subject, or feed a copy of the data.
          long atMs = tools.surveyor.requireSweepable().getNowMs();
          long began = loop.nanos();
          List<Swept> answers = tools.engine.step(deletable(part), limit);
          checked(Swept.rows(answers), part);
          return new Step(answers, loop.nanos() - began, atMs);
        },
        swept -> {
          long[] removed = Swept.rows(swept.answers);
          tools.budget.removed(LongStream.of(removed).sum());
          for (int i = 0; i < removed.length; i++) {
            Swept answer = swept.answers.get(i);
            part.get(i).claimsDone = answer.isDone();
            part.get(i).sweptAtMs = swept.atMs;
            part.get(i).pause = answer.pause();
            if (!answer.counted()) {
              tools.counts.uncounted(part.get(i));
            }
          }
          tools.counts.swept(part, removed, receipts);
          if (tools.budget.idle()) {
            tools.counts.countRest(part, this::deletable, receipts);
          }
          if (!part.stream().allMatch(Sweep::verifiable)) {
            loop.schedule(tools.budget.restAfterChunk(swept.nanos), this::sweepNext);
          } else if (parts.isEmpty()) {
            sweepNext();
          } else {
            loop.schedule(tools.budget.restAfter(swept.nanos), this::sweepNext);
          }
        },
        error -> failed(part, error));
  }

  private void failed(List<Sweep> part, Exception error) {
    tools.counts.failed(part);
    halve(part, "The sweep failed: " + Receipts.describe(error));
    sweepNext();
  }

  private void makeDurable() {
    List<Sweep> swept = sweeps.stream().filter(Sweep::verifiable).toList();
    if (swept.isEmpty()) {
      finished.run();
      return;
    }
    Runnable verify =
        () -> {
          parts.addAll(Lists.partition(swept, SUBJECTS_PER_COUNT));
          verifyNext();
        };
    if (tools.engine.countsWithoutCommit()) {
      verify.run();
      return;
    }
    Positions soFar = progress.get();
    tools.commitWorker.run(
        () -> tools.commit(soFar),
        verify,
        error -> {
          swept.forEach(sweep -> sweep.error = "The sweep could not be saved: " + error);
          finished.run();
        });
  }

  private void verifyNext() {
    loop.checkOnLoop();
    List<Sweep> part = parts.poll();
    if (part == null) {
      finished.run();
      return;
    }
    verifyWorker.call(
        () -> rowsLeft(part),
        found -> {
          found.forEach(SweepPass::fail);
          verifyNext();
        },
        error -> {
          halve(part, "The check failed: " + error);
          verifyNext();
        });
  }

  private List<Left> rowsLeft(List<Sweep> part) throws IOException {
    List<Target> targets = targets(part);
    long[] rows = checked(tools.verifier.count(targets), part);
    List<Left> found = new ArrayList<>();
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] != 0) {
        Target swept = tools.newerRows.deletable(targets.get(i));
        boolean onlyNewer =
            !swept.equals(targets.get(i)) && tools.verifier.count(List.of(swept))[0] == 0;
        found.add(new Left(part.get(i), rows[i], onlyNewer));
      }
    }
    return found;
  }

  private static void fail(Left left) {
    // After a reopening during the count, they are simply the subject's new rows.
    if (left.onlyNewer && left.sweep.subjectIsErased()) {
      left.sweep.newerRows = left.rows;
      left.sweep.error = NewerRows.explain(left.rows);
    } else {
      left.sweep.error = "The verifier found " + left.rows + " rows after the sweep";
    }
  }

  /** Reads the fences now, on the thread that is about to act on them. */
  private static List<Target> targets(List<Sweep> part) {
    return part.stream().map(Sweep::target).toList();
  }

  private List<Target> deletable(List<Sweep> part) {
    return targets(part).stream().map(tools.newerRows::deletable).toList();
  }

  private void halve(List<Sweep> part, String error) {
    if (part.size() == 1) {
      part.get(0).error = error;
    } else {
      parts.addFirst(part.subList(0, part.size() / 2));
      parts.addFirst(part.subList(part.size() / 2, part.size()));
    }
    if (--patience <= 0) {
      parts.forEach(untried -> untried.forEach(sweep -> sweep.claimsDone = false));
      parts.clear();
    }
  }

  static long[] checked(long[] answers, List<Sweep> part) {
    if (answers.length != part.size()) {
      throw new IllegalStateException(answers.length + " answers for " + part.size() + " targets");
    }
    return answers;
  }
}
