package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One job: gives each table its turn, and reports on them all. A table that fails stops no other.
 */
final class Rounds {
  private static final long BETWEEN_LOOKS_MS = 5000;

  /** Many tables must not keep their catalog busy. */
  private static final long MS_PER_LOOK = 100;

  private static final Duration BETWEEN_NOTES = Duration.ofSeconds(2);

  /** A table that failed after long work rests as long, unless an operator asks for a round. */
  private record Trouble(Job.Fault fault, long retryAtMs, long asked) {}

  private final Job job;
  private final List<TableWork> tables = new ArrayList<>();
  private final Map<String, Trouble> troubles = new TreeMap<>();
  private final Stopwatch sinceReport = Stopwatch.createStarted();
  private @Nullable String leaveAwaits;

  Rounds(LakeSettings settings, Tables lake, Workers workers, Job job) {
    this.job = job;
    for (String name : settings.tables().keySet()) {
      try {
        lake.load(name);
      } catch (RuntimeException reportedInItsTurn) {
        // This only shows each table's folder to the others, before any file is deleted.
      }
    }
    Shift shift = new Shift(job, workers, this::note);
    settings
        .tables()
        .forEach(
            (name, columns) ->
                tables.add(
                    new TableWork(
                        name,
                        lake,
                        settings,
                        shift,
                        () -> {
                          troubles.remove(name);
                          report("the next round of " + name);
                        })));
  }

  void run() throws InterruptedException {
    while (true) {
      job.rest(turn());
    }
  }

  /** Returns how long nothing is due. */
  Duration turn() throws InterruptedException {
    long due = Long.MAX_VALUE;
    leaveAwaits = null;
    for (TableWork table : tables) {
      due = Math.min(due, advance(table));
    }
    TableWork slowest =
        tables.stream()
            .min(
                Comparator.comparing((TableWork table) -> !table.isHeld())
                    .thenComparingLong(table -> table.clean().position()))
            .orElseThrow();
    report(job.paused() ? "store resume" : requireNonNullElse(leaveAwaits, slowest.waitingFor()));
    return Duration.ofMillis(
        Math.max(
            0,
            Math.min(
                Math.max(BETWEEN_LOOKS_MS, tables.size() * MS_PER_LOOK),
                due - System.currentTimeMillis())));
  }

  private long advance(TableWork table) throws InterruptedException {
    long began = System.currentTimeMillis();
    long asked = job.roundsAsked();
    Trouble trouble = troubles.get(table.name);
    if (trouble != null && began < trouble.retryAtMs && asked == trouble.asked) {
      return trouble.retryAtMs;
    }
    try {
      long due = table.advance();
      troubles.remove(table.name);
      return due;
    } catch (Job.NoLeave refused) {
      leaveAwaits = refused.getMessage();
      return Long.MAX_VALUE;
    } catch (SealedTable.Moved moved) {
      // Most likely another hub is at work too, and one of the two will soon stop.
      return System.currentTimeMillis() + BETWEEN_LOOKS_MS / 5;
    } catch (IOException | RuntimeException | LinkageError | OutOfMemoryError e) {
      if (!job.open()) {
        throw new InterruptedException();
      }
      // What was seen and cannot be judged takes confirmations back. An outage only delays them.
      boolean unjudged = !table.isCounted() && !Failures.isOutage(e);
      Job.Fault fault = new Job.Fault(table.name, Failures.explain(e), unjudged);
      if (trouble == null || !trouble.fault.equals(fault)) {
        Failures.log(job.name(), table.name, e);
      }
      long now = System.currentTimeMillis();
      long retryAt = now + Math.max(BETWEEN_LOOKS_MS, now - began);
      troubles.put(table.name, new Trouble(fault, retryAt, asked));
      return retryAt;
    }
  }

  /** Long work is reported now and then, and brief work only by its result. */
  private void note(String progress) {
    if (sinceReport.elapsed().compareTo(BETWEEN_NOTES) > 0) {
      report(progress);
    }
  }

  private void report(String waitingFor) {
    // An old count must not answer a recheck or a reopening.
    FencePoint clean =
        tables.stream()
            .map(table -> troubles.containsKey(table.name) ? FencePoint.START : table.clean())
            .min(Comparator.comparingLong(FencePoint::position))
            .orElseThrow();
    Map<Job.Owner, Long> found = new HashMap<>();
    tables.forEach(
        table -> table.found().forEach((owner, rows) -> found.merge(owner, rows, Long::sum)));
    job.report(
        new Job.Report(
            clean, found, troubles.values().stream().map(Trouble::fault).toList(), waitingFor));
    sinceReport.reset().start();
  }
}
