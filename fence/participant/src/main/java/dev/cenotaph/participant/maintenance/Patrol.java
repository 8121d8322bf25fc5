package dev.cenotaph.participant.maintenance;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.participant.saga.NewerRows;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.protocol.config.Schedule;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.PatrolPass;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans all the node's rows against the fences, pass after pass, for a small share of one thread's
 * time. The authority keeps its bookmark, so a restart resumes it. Gate loop only.
 */
final class Patrol {
  private static final Logger LOG = LoggerFactory.getLogger(Patrol.class);
  private static final int STRETCH_ROWS = 2048;

  /**
   * The least share of the time that the patrol takes while a lapsed erasure waits for a clean
   * pass.
   */
  private static final int HURRIED_PERCENT = 25;

  /** A stretch that took longer was probably paused, and earns no extra rest. */
  private static final long LONGEST_WORK_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_NAP_NANOS = Duration.ofMillis(500).toNanos();
  private static final long REPORT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(5);

  /** How many of the lapses that wait for a failing patrol show its error. */
  private static final int MOST_TOLD = 512;

  private record Step(RowScan.Stretch stretch, Suspects suspects, long workNanos) {}

  private final MaintenanceContext context;
  private final Loop loop;
  private final Lapses lapses;
  private final RowScan scan;
  private final Schedule schedule;
  private final Worker worker;
  private final SuspectRemover remover;
  private final Lapses.FindTracker finds;
  private final Counter rowsScanned;
  private final Counter passes;
  private final Counter failures;

  /** The pass that is under way, or null between passes. */
  private PatrolPass.@Nullable Builder pass;

  private String cursor = "";

  /** The lapses that this pass ends, unless it finds more of their rows. */
  private Positions mending = Positions.NONE;

  /** Those of them of which the latest pass did find more. */
  private Positions foundAgain = Positions.NONE;

  private long retryAt;
  private long nextPassAt;
  private long reportedAt;
  private boolean stepping;
  private boolean reporting;
  private volatile double covered;
  private @Nullable PatrolBudget budget;

  Patrol(MaintenanceContext context, RowScan scan, NodeCustody record) {
    this.context = context;
    this.scan = scan;
    loop = context.loop();
    lapses = context.lapses();
    schedule = context.identity().store().schedule();
    worker = context.newWorker("patrol");
    remover =
        new SuspectRemover(
            scan,
            context.fences(),
            context.tools().newerRows(),
            context.tools().engineWorker(),
            this::cannotRemove);
    finds = lapses.trackFinds();
    rowsScanned = context.metrics().counter("cenotaph.patrol.rows");
    passes = context.metrics().counter("cenotaph.patrol.passes");
    failures = context.metrics().counter("cenotaph.patrol.failures");
    nextPassAt = loop.nanos();
    reportedAt = loop.nanos();
    if (record.hasPass() && lapses.held().isEmpty()) {
      pass = record.getPass().toBuilder();
      cursor = record.getPass().getBookmark();
      covered = record.getPass().getCovered();
      nextPassAt += schedule.patrolEvery().toNanos();
    }
  }

  void share(PatrolBudget shared) {
    budget = shared;
  }

  /** How much of the latest pass is done. Any thread may call. */
  double covered() {
    return covered;
  }

  /** Call it only while the node serves. */
  void tick() {
    if (stepping || reporting) {
      return;
    }
    if (pass == null && scan.wantsPass(lapseWantsPass() || loop.nanos() - nextPassAt >= 0)) {
      pass =
          PatrolPass.newBuilder()
              .setStartedAtMs(loop.epochMillis())
              .setClean(lapses.standing().toMessage());
      cursor = "";
      mending = lapses.committed();
      foundAgain = Positions.NONE;
      finds.reset();
      nextPassAt = loop.nanos() + schedule.patrolEvery().toNanos();
    }
    if (pass != null) {
      stepping = true;
      step(pass);
    }
  }

  private void step(PatrolPass.Builder current) {
    if (budget == null) {
      scanStretch(current, () -> {});
    } else {
      budget.awaitTurn(
          !lapses.held().isEmpty(), ended -> loop.execute(() -> scanStretch(current, ended)));
    }
  }

  private void scanStretch(PatrolPass.Builder current, Runnable scanned) {
    String from = cursor;
    Positions confirmed = lapses.swept();
    worker.call(
        () -> {
          long began = loop.nanos();
          RowScan.Stretch stretch = scan.scan(from, STRETCH_ROWS);
          Suspects suspects = Suspects.among(stretch.rows(), context.fences(), confirmed);
          return new Step(stretch, suspects, loop.nanos() - began);
        },
        step -> {
          scanned.run();
          if (step.suspects.rows().isEmpty()) {
            advance(current, step);
          } else {
            context.withFreshFences(() -> judgeAgain(current, step, confirmed));
          }
        },
        this::failed);
  }

  private void judgeAgain(PatrolPass.Builder current, Step first, Positions confirmed) {
    worker.call(
        () -> Suspects.among(first.suspects.rows(), context.fences(), confirmed),
        suspects -> {
          Step step = new Step(first.stretch, suspects, first.workNanos);
          if (suspects.rows().isEmpty()) {
            advance(current, step);
          } else {
            lapses.found(suspects.byErasure(), Find.Finder.PATROL, () -> remove(current, step));
          }
        },
        this::failed);
  }

  private void remove(PatrolPass.Builder current, Step step) {
    foundAgain = foundAgain.plus(step.suspects.erasures().intersect(mending));
    reportNewer(step.suspects.rows());
    remover.remove(step.suspects.rows(), () -> advance(current, step), this::failed);
  }

  /** They stay, and so does their lapse, until an operator decides what they are. */
  private void reportNewer(List<RowScan.Row> suspects) {
    NewerRows newer = context.tools().newerRows();
    List<RowScan.Row> kept =
        suspects.stream().filter(row -> newer.keeps(row.subject(), row.generation())).toList();
    long retryAtMs = loop.epochMillis() + AFTER_FAILURE.toMillis();
    Suspects.among(kept, context.fences(), lapses.held())
        .byErasure()
        .forEach(
            (position, rows) -> {
              context.receipts().failed(position, NewerRows.explain(rows), retryAtMs);
              context.receipts().foundNewer(position, rows);
            });
  }

  /** The lapse stays open, and shows the error as a failing sweep would. */
  private void cannotRemove(List<RowScan.Row> rows, Exception error) {
    failures.increment();
    Positions erasures = Suspects.among(rows, context.fences(), lapses.held()).erasures();
    LOG.warn("The patrol cannot remove rows of erasures {}: {}", erasures, error.toString());
    String why = "The patrol cannot remove a row: " + error;
    long retryAtMs = loop.epochMillis() + AFTER_FAILURE.toMillis();
    erasures.stream().forEach(position -> context.receipts().failed(position, why, retryAtMs));
  }

  /** Lapses whose rows would not go earn another pass only after a pause. */
  private boolean lapseWantsPass() {
    boolean paused = loop.nanos() - retryAt < 0;
    return !lapses.committed().minus(paused ? foundAgain : Positions.NONE).isEmpty();
  }

  private void advance(PatrolPass.Builder current, Step step) {
    RowScan.Stretch stretch = step.stretch;
    rowsScanned.increment(stretch.rows().size());
    cursor = stretch.next();
    covered = cursor.isEmpty() ? 1 : stretch.covered();
    current
        .setRowsScanned(current.getRowsScanned() + stretch.rows().size())
        .setCovered(covered)
        .setBookmark(stretch.bookmark())
        .setClean(Positions.from(current.getClean()).minus(finds.seen()).toMessage());
    if (cursor.isEmpty()) {
      pass = null;
      stepping = false;
      retryAt = loop.nanos() + AFTER_FAILURE.toNanos();
      passes.increment();
      report(Observation.newBuilder().setPatrolled(current.setEndedAtMs(loop.epochMillis())));
      lapses.release(mending.minus(finds.seen()));
      return;
    }
    if (!reporting && loop.nanos() - reportedAt >= REPORT_NANOS) {
      report(Observation.newBuilder().setPatrolling(current));
    }
    rest((double) Math.min(step.workNanos, LONGEST_WORK_NANOS), () -> step(current));
  }

  /** Rests in short steps, so that the patrol speeds up soon after a lapse. */
  private void rest(double workNanos, Runnable then) {
    int percent = Math.max(schedule.patrolShare(), lapses.held().isEmpty() ? 0 : HURRIED_PERCENT);
    double factor = 100.0 / percent - 1;
    long owedNanos = (long) (workNanos * factor);
    if (owedNanos <= LONGEST_NAP_NANOS) {
      loop.schedule(Duration.ofNanos(owedNanos), then);
    } else {
      loop.schedule(
          Duration.ofNanos(LONGEST_NAP_NANOS),
          () -> rest(workNanos - LONGEST_NAP_NANOS / factor, then));
    }
  }

  private void report(Observation.Builder observation) {
    reporting = true;
    reportedAt = loop.nanos();
    context.receipts().observe(observation, () -> reporting = false);
  }

  private void failed(Exception error) {
    failures.increment();
    LOG.warn("The patrol failed, and will try again: {}", error.toString());
    if (!(error instanceof StoreFaultException)) {
      String why = "The patrol failed: " + Receipts.describe(error);
      long retryAtMs = loop.epochMillis() + AFTER_FAILURE.toMillis();
      lapses.committed().lowest(MOST_TOLD).stream()
          .forEach(position -> context.receipts().failed(position, why, retryAtMs));
    }
    if (error instanceof IllegalArgumentException || error instanceof StoreFaultException) {
      // The bookmark does not fit these files, or the pass may have missed a table.
      pass = null;
      nextPassAt = loop.nanos();
    }
    loop.schedule(AFTER_FAILURE, () -> stepping = false);
  }
}
