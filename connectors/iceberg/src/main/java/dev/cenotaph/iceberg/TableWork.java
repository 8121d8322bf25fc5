package dev.cenotaph.iceberg;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Takes one table through its rounds. The seal says which step is next, so any hub can go on where
 * another stopped. But a seal is no evidence: a job reports only what it has counted itself.
 */
final class TableWork {
  final String name;
  private final Tables lake;
  private final LakeSettings settings;
  private final Shift shift;
  private final Runnable reportFinds;

  /** The table as this job last left it. */
  private SealedTable.@Nullable Identity known;

  private @Nullable Count count;
  private @Nullable Finder finder;
  private boolean owesCount = true;

  /**
   * Whether files that rounds took out of the table may still exist. Only the storage can deny it.
   */
  private boolean owesTidy;

  /**
   * Why they do. Counts and rounds go on meanwhile, so that rows which come back are dealt with.
   */
  private @Nullable RuntimeException needed;

  private boolean counted;

  /** Whether a round has begun since the other tables last had their turn. */
  private boolean began;

  private String waitingFor = "";

  TableWork(String name, Tables lake, LakeSettings settings, Shift shift, Runnable reportFinds) {
    this.reportFinds = reportFinds;
    this.name = name;
    this.lake = lake;
    this.settings = settings;
    this.shift = shift;
  }

  FencePoint clean() {
    return count != null && count.isWhole() && !owesTidy ? count.fences.point() : FencePoint.START;
  }

  Map<Job.Owner, Long> found() {
    return count == null ? Map.of() : count.found;
  }

  /** False if the last turn failed before it had counted every commit that it saw. */
  boolean isCounted() {
    return counted;
  }

  boolean isHeld() {
    return count != null && (!count.holders.isEmpty() || count.fences.hasDoubted());
  }

  String waitingFor() {
    if (count != null && count.fences.hasDoubted()) {
      return name
          + ", where a reopened subject has rows with no generation. Fill it in, expire the older snapshots, and run store round";
    }
    return count == null || count.holders.isEmpty()
        ? waitingFor
        : "%s, where %s holds erased rows. If you no longer need that, drop or expire it, and run store round"
            .formatted(name, Ascii.truncate(String.join(" and ", count.holders), 200, "..."));
  }

  /** Does all that is due, and returns the time at which more is. */
  long advance() throws IOException, InterruptedException {
    counted = false;
    SealedTable table = lake.watch(name);
    if (!table.identity.equals(known) || (count != null && count.isAhead(table))) {
      // It may be another table, or an older state of this one.
      known = table.identity;
      count = null;
      finder = null;
      owesCount = true;
      owesTidy = false;
      needed = null;
    }
    while (true) {
      Seal.of(table.current()).ifPresent(any -> any.requireOf(shift.job().name()));
      Seal seal = table.seal().orElse(null);
      Fences fences = seal == null ? null : shift.job().at(seal.point()).orElse(null);
      if (owesCount && seal != null && seal.stage() == Seal.Stage.FINISHED) {
        shift.requireOpen();
        // This only mends an expiry that had leave, so a pause does not hold it up.
        DroppedRefs.putBack(table);
      }
      look(table, seal != null && seal.stage() == Seal.Stage.FINISHED ? fences : null);
      long now = System.currentTimeMillis();
      if (seal == null || fences == null) {
        table = begin(table);
      } else if (seal.stage() == Seal.Stage.REWRITING) {
        table = rewrite(table, seal, finder(table, fences));
      } else {
        long keepMs = settings.keepSnapshotsMs(table.current());
        Optional<Seal.Wait> over =
            Streams.findLast(seal.waits().stream().filter(one -> endOf(one, keepMs) <= now));
        // A seal that lags the confirmations has been restored from a backup.
        boolean urgent =
            seal.asked() != shift.job().roundsAsked()
                || seal.point().position() < shift.job().confirmed().point().position();
        long due = urgent ? now : seal.beganAtMs() + 1000 * settings.roundEveryS();
        if (over.isPresent()) {
          table = expire(table, seal, over.get());
        } else if (!began && now >= due) {
          table = begin(table);
        } else if (seal.waits().isEmpty()) {
          began = false;
          return waitUntil(due, "the next round");
        } else {
          began &= now < due;
          long end = endOf(seal.waits().get(0), keepMs);
          return Math.min(due, waitUntil(end, "the expiry of the old snapshots of " + name));
        }
      }
      known = table.identity;
    }
  }

  /**
   * Counts all of a table that is new to this job or has finished a round, and otherwise only its
   * new files. So rows that come back are found within seconds, long before a round removes them.
   */
  private void look(SealedTable table, @Nullable Fences finished)
      throws IOException, InterruptedException {
    int before = count == null ? 0 : count.found.size();
    boolean afresh = owesCount;
    counted = false;
    if (owesCount) {
      Fences fences = shift.job().confirmed();
      if (finished != null && finished.point().position() > fences.point().position()) {
        fences = finished;
      }
      Count fresh = new Count(new RowFences(fences, guardedSince(table)));
      if (finished != null || fences.point().position() > 0) {
        fresh.catchUp(table, shift);
        owesTidy = true;
        count = fresh;
        table.refresh();
      }
      owesCount = false;
    }
    if (count != null) {
      count.catchUp(table, shift);
      if (count.found.size() > (afresh ? 0 : before)) {
        // The round that follows may remove them before the turn ends, and their lapse would go
        // unrecorded.
        reportFinds.run();
      }
    }
    counted = true;
    // The count has shown that the table has all its files.
    if (owesTidy) {
      tidy(table);
    }
  }

  private void tidy(SealedTable table) throws InterruptedException {
    try {
      Tidy.run(table, lake, shift);
      owesTidy = false;
      needed = null;
    } catch (SealedTable.Moved | Job.NoLeave later) {
      throw later;
    } catch (IOException why) {
      needed = new UncheckedIOException(why);
    } catch (RuntimeException why) {
      needed = why;
    }
  }

  private static long endOf(Seal.Wait wait, long keepMs) {
    return LongMath.saturatedAdd(wait.rewrittenAtMs(), keepMs);
  }

  private SealedTable expire(SealedTable table, Seal seal, Seal.Wait over)
      throws IOException, InterruptedException {
    shift.requireLeave();
    Finder dead = finder(table, shift.job().at(over.point()).orElseThrow());
    return finished(new Expiry(table, dead, shift).run(over.cut(), seal.finished(over)));
  }

  private SealedTable begin(SealedTable table) throws IOException, InterruptedException {
    shift.requireLeave();
    SealedTable moved = table.move(Seal.begin(shift.job(), table, guardedSince(table).point()));
    began = true;
    finder = null;
    return moved;
  }

  /** If no seal of this history has guarded the columns, that begins only now. */
  private Fences guardedSince(SealedTable table) {
    return table
        .seal()
        .map(Seal::since)
        .flatMap(FencePoint::parse)
        .flatMap(shift.job()::at)
        .orElseGet(shift.job()::horizon);
  }

  private Finder finder(SealedTable table, Fences fences) {
    if (finder == null || !finder.fences.point().equals(fences.point())) {
      finder = new Finder(new RowFences(fences, guardedSince(table)));
    }
    return finder;
  }

  private SealedTable rewrite(SealedTable table, Seal seal, Finder dead)
      throws IOException, InterruptedException {
    shift.requireLeave();
    Rewrite rewrite = new Rewrite(table, dead, shift);
    rewrite.run();
    Expiry expiry = new Expiry(table, dead, shift);
    shift.requireLeave();
    if (!expiry.isNeeded()) {
      return finished(table.move(seal.finished()));
    }
    expiry.rememberFiles();
    DeleteFiles.dropUnused(table, shift);
    rewrite.dropRemovedEntries();
    return table.move(seal.waiting(table.current()));
  }

  private SealedTable finished(SealedTable table) {
    owesCount = true;
    finder = null;
    return table;
  }

  private long waitUntil(long due, String what) {
    if (needed != null) {
      throw needed;
    }
    waitingFor = what + ", at " + Instant.ofEpochMilli(due).truncatedTo(ChronoUnit.SECONDS);
    return due;
  }
}
