package dev.cenotaph.participant.saga;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Inspector;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.CleanStop;
import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.StartReply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts the rows that each erasure removes, and tracks the position from which those counts are
 * known to be complete. Gate loop only.
 *
 * <p>On an idle node, a subject that outlasts its first chunk has the rest of its rows counted and
 * reported at once. The total then survives a crash on any engine, even one that finishes the sweep
 * by itself when it restarts. That count cannot be paced, so a node that is taking writes goes
 * without, and after a crash its total is reported as a lower bound.
 */
public final class SweepCounts {
  private static final Logger LOG = LoggerFactory.getLogger(SweepCounts.class);

  /**
   * How long sweeps wait for the store to finish replaying its log. Only then is it known whether
   * their counts are complete.
   */
  private static final long OPENING_NANOS = Duration.ofSeconds(2).toNanos();

  private final Verifier verifier;
  private final Worker counter;

  /** The erasures that had been dealt with before this incarnation began. */
  private Positions owed = Positions.NONE;

  private long countedFrom = 1;
  private boolean firstIncarnation;
  private boolean opened;
  private long awaitsOpeningUntil;

  /** Calls that may be removing or counting rows which no report includes yet. */
  private int unreported;

  public SweepCounts(Verifier verifier, Worker counter) {
    this.verifier = verifier;
    this.counter = counter;
  }

  /**
   * Decides which counts survive a restart. After a crash none does, since the last process may
   * have removed rows for any erasure without reporting them. Nor does any on other data than that
   * which stopped, since a purge or a scrub may have taken rows from it that no sweep had counted.
   */
  void resume(StartReply record, boolean sameData) {
    owed = Quarantine.owed(record);
    CleanStop stop = record.getCustody().getCleanStop();
    firstIncarnation = record.getIncarnation() == 1;
    boolean handedOver =
        sameData
            && stop.getCountedFrom() != 0
            && stop.getIncarnation() == record.getIncarnation() - 1;
    if (handedOver) {
      lostThrough(stop.getCountedFrom() - 1);
    } else if (!firstIncarnation) {
      lostThrough(record.getHead().getPosition());
    }
    awaitsOpeningUntil = counter.home().nanos() + (handedOver ? OPENING_NANOS : 0);
  }

  public void opened() {
    opened = true;
  }

  boolean awaitsOpening() {
    return !opened && counter.home().nanos() - awaitsOpeningUntil < 0;
  }

  /**
   * Notes that the replay at a start dropped erased rows. No sweep will count those, so the counts
   * up to here are incomplete.
   */
  public void replayRefused(long fencePosition) {
    if (!opened) {
      lostThrough(fencePosition);
    }
  }

  /** The lowest position from which every removed row is reported, or 0 if that is unknown. */
  long countedFrom() {
    return opened || firstIncarnation ? countedFrom : 0;
  }

  boolean allReported() {
    return unreported == 0;
  }

  /** Whether data with this progress may still hold rows of erasures that are long complete. */
  boolean predatesOwed(Positions progress) {
    return !progress.containsAll(owed);
  }

  void sweeping() {
    unreported++;
  }

  /** Gives up on these counts, since a call that failed may still have removed rows. */
  void failed(List<Sweep> part) {
    unreported--;
    part.stream().filter(sweep -> sweep.rowsLeft < 0).forEach(s -> lostThrough(s.position));
  }

  /** Gives up on the count of a sweep that will begin again from nothing. */
  void forgotten(Sweep sweep) {
    if (sweep.rowsSwept > 0 || sweep.countAsked) {
      lostThrough(sweep.position);
    }
  }

  /** Gives up on the count of a sweep whose store removes rows without saying how many. */
  void uncounted(Sweep sweep) {
    lostThrough(sweep.position);
  }

  void swept(List<Sweep> part, long[] removed, Receipts receipts) {
    unreported--;
    for (int i = 0; i < removed.length; i++) {
      Sweep sweep = part.get(i);
      if (removed[i] == 0) {
        continue;
      }
      if (sweep.again) {
        receipts.removedMore(sweep.position, removed[i]);
        continue;
      }
      if (sweep.sharesRows()) {
        lostThrough(sweep.newestFence());
      } else if (sweep.confirmed) {
        sweep.rowsReturned += removed[i];
        receipts.returned(sweep);
      }
      if (!sweep.counts()) {
        continue;
      }
      sweep.rowsSwept += removed[i];
      if (sweep.rowsLeft > 0) {
        sweep.rowsLeft = Math.max(0, sweep.rowsLeft - removed[i]);
      }
      receipts.swept(sweep);
    }
  }

  /** Counts the rows that the unfinished sweeps have left, once for each. */
  void countRest(List<Sweep> part, Function<List<Sweep>, List<Target>> targets, Receipts receipts) {
    List<Sweep> sweeps =
        part.stream()
            .filter(s -> !s.claimsDone && s.pause.isZero() && !s.countAsked && s.counts())
            .toList();
    if (sweeps.isEmpty()) {
      return;
    }
    unreported++;
    for (Sweep sweep : sweeps) {
      sweep.countAsked = true;
      sweep.counting = true;
    }
    counter.call(
        () -> SweepPass.checked(rowsToRemove(targets.apply(sweeps)), sweeps),
        rows -> {
          unreported--;
          for (int i = 0; i < rows.length; i++) {
            sweeps.get(i).counting = false;
            sweeps.get(i).rowsLeft = rows[i];
            receipts.swept(sweeps.get(i));
          }
          receipts.flush();
        },
        error -> {
          LOG.warn("Cannot count the rows that are left to sweep: {}", error.toString());
          sweeps.forEach(sweep -> sweep.counting = false);
          failed(sweeps);
        });
  }

  /**
   * Counts the rows to remove. An inspector's plain count would include the rows that the store
   * keeps.
   */
  private long[] rowsToRemove(List<Target> targets) throws IOException {
    Inspector inspector = verifier.asInspector().orElse(null);
    return inspector != null
        ? inspector.inspect(targets).stream().mapToLong(Finding::getRows).toArray()
        : verifier.count(targets);
  }

  private void lostThrough(long position) {
    countedFrom = Math.max(countedFrom, position + 1);
  }
}
