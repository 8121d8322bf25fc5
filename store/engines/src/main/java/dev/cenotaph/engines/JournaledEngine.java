package dev.cenotaph.engines;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Swept;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A store's data folder: a {@link RowEngine}, a redo journal that makes its sweeps durable without
 * flushing it, and the place in the write log from which it rolls forward.
 *
 * <p>A redone sweep of every generation also removes the rows that the subject wrote after being
 * reopened. They come back only if the log is replayed from before them. So a checkpoint takes its
 * marker first and cuts the journal second, and puts every finished sweep before the cut, committed
 * or not: whatever was applied after a sweep that will be redone lies beyond the marker.
 *
 * <p>A sweep that removed nothing is journalled too. The rows may have gone by a delete that the
 * engine has not flushed, and that replay will refuse now that the subject is erased.
 */
public final class JournaledEngine implements Engine, Closeable {
  private static final String ROWS = "rows";
  private static final String JOURNAL = "sweeps";
  private static final String JOURNAL_FAILED = "Cannot write the sweep journal";
  private static final int REDO_ROWS = 10_000;

  private final Path folder;
  private final RowEngine.Opener opener;
  private final RowEngine rows;
  private final SweepJournal journal;
  private final StampFile stamps;
  private final Object resumePointLock = new Object();
  private volatile LogMarker marker;

  /** Changes under both this object's lock and that of the resume point. */
  private long flushes;

  private volatile boolean sweepsToRedo;
  private volatile Runnable onFailedSweep = () -> {};

  private JournaledEngine(
      Path folder,
      RowEngine.Opener opener,
      RowEngine rows,
      ResumePoint saved,
      StoredWrites.Bounds bounds)
      throws IOException {
    this.folder = folder;
    this.rows = rows;
    this.opener = opener;
    marker = saved.marker();
    flushes = saved.flush();
    stamps = new StampFile(folder, bounds);
    journal =
        new SweepJournal(
            folder.resolve(JOURNAL),
            saved.cut(),
            targets -> {
              if (!targets.isEmpty()) {
                sweepsToRedo = true;
              }
              redo(rows, targets);
            });
  }

  /**
   * Opens or creates a data folder and redoes its journalled sweeps. The store must then replay its
   * log from the {@link #marker} before it serves.
   */
  public static JournaledEngine open(Path folder, RowEngine.Opener opener) throws IOException {
    return open(folder, opener, StoredWrites.Bounds.DEFAULT);
  }

  /** The same, with bounds on what it remembers of writes. */
  public static JournaledEngine open(
      Path folder, RowEngine.Opener opener, StoredWrites.Bounds bounds) throws IOException {
    DurableFiles.createFolder(folder);
    ResumePoint saved = ResumePoint.read(folder);
    if (opener.wouldCreate(folder.resolve(ROWS))
        && (!saved.equals(ResumePoint.NONE) || Files.exists(folder.resolve(JOURNAL)))) {
      throw new IOException(folder + " has lost its rows; empty it or restore a backup");
    }
    requireCurrent(folder, opener, saved);
    RowEngine rows = opener.open(folder.resolve(ROWS));
    try {
      if (rows.openedUnflushed() && saved.marker().offset() > 0) {
        throw new IOException(folder + " has lost some of its files; empty it or restore a backup");
      }
      return new JournaledEngine(folder, opener, rows, saved, bounds);
    } catch (IOException | RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  private static void requireCurrent(Path folder, RowEngine.Opener opener, ResumePoint saved)
      throws IOException {
    if (saved.flush() == 0) {
      return;
    }
    for (Path part : opener.parts(folder.resolve(ROWS))) {
      FlushStamp found = FlushStamp.read(part);
      if (found == null ? !opener.mayLoseStamp() : found.isBefore(saved.stamp())) {
        throw new IOException(
            part
                + " is older than the rest of "
                + folder
                + ", or has lost some of its files; empty that or restore a backup");
      }
    }
  }

  /** The stamps come first, so that a crash leaves none behind its folder's checkpoint. */
  private void stamp(Path in, FlushStamp stamp) throws IOException {
    for (Path part : opener.parts(in.resolve(ROWS))) {
      stamp.write(part);
    }
  }

  /** The marker of a data folder or backup that is not open. */
  public static LogMarker markerOf(Path folder) throws IOException {
    return ResumePoint.read(folder).marker();
  }

  /** The progress of a backup. */
  public static Positions progressOf(Path backup) throws IOException {
    return ResumePoint.read(backup).cut().progress();
  }

  /** Applies the log's next records, on the engine loop. */
  public void apply(List<Change> changes) throws IOException {
    stamps.apply(rows, changes);
  }

  /** A copy of what is remembered of the writes applied so far. */
  public StoredWrites storedWrites() {
    return stamps.copy();
  }

  /** For reading and verifying. Everything else goes through this class. */
  public RowEngine rows() {
    return rows;
  }

  /** The last checkpoint's marker. After a crash, the log is needed from just beyond it. */
  public LogMarker marker() {
    return marker;
  }

  /** How much has been journalled since the last checkpoint began. A start must redo it all. */
  public long journalBytes() {
    return journal.bytes();
  }

  /** Whether a start would redo any sweep, and so remove unseen a row that was planted since. */
  public boolean hasSweepsToRedo() {
    return sweepsToRedo;
  }

  /** The listener runs on the engine loop, each time that the rows fail a sweep. */
  public void onFailedSweep(Runnable listener) {
    onFailedSweep = listener;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    return Swept.rows(step(targets, limit));
  }

  @Override
  public List<Swept> step(List<Target> targets, int limit) throws IOException {
    List<Swept> answers;
    try {
      answers = rows.sweep(targets, limit);
    } catch (IOException | UncheckedIOException e) {
      onFailedSweep.run();
      throw e;
    }
    orHalt(JOURNAL_FAILED, () -> journal.add(targets));
    sweepsToRedo = true;
    return answers;
  }

  @Override
  public void commit(Positions progress) {
    orHalt(JOURNAL_FAILED, () -> journal.commit(progress));
  }

  @Override
  public boolean commitsAside() {
    return true;
  }

  @Override
  public boolean countsWithoutCommit() {
    return true;
  }

  @Override
  public Positions progress() {
    return journal.progress();
  }

  /**
   * Flushes the engine and drops the part of the journal that the flush covers. It blocks, so it is
   * not for the engine loop. A failure may be a failed sync, after which the store must stop.
   *
   * @param applied how far the log had been applied before this call
   */
  public void checkpoint(LogMarker applied) throws IOException {
    checkpoint(applied.offset(), applied::logId);
  }

  /**
   * The same, with a log id that is asked for after the flush, so that no relabelling is undone.
   */
  public synchronized void checkpoint(long offset, LongSupplier logId) throws IOException {
    try {
      sweepsToRedo = false;
      SweepJournal.Cut cut = journal.cut();
      stamps.saveAfter(rows::flush, folder);
      stamp(folder, new FlushStamp(offset, flushes + 1));
      synchronized (resumePointLock) {
        flushes++;
        resumeAt(new LogMarker(logId.getAsLong(), offset), cut);
      }
      journal.dropBefore(cut.nextFile());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Durably gives the last checkpoint another log id, at the same offset. A takeover waits for it,
   * so it flushes nothing, and waits for no checkpoint or backup.
   */
  public void relabel(long logId) throws IOException {
    synchronized (resumePointLock) {
      Io.checked(
          () -> resumeAt(new LogMarker(logId, marker.offset()), ResumePoint.read(folder).cut()));
    }
  }

  private void resumeAt(LogMarker point, SweepJournal.Cut cut) throws IOException {
    new ResumePoint(point, cut, flushes).write(folder);
    marker = point;
  }

  /**
   * Fills a new folder with a backup that opens as a data folder. It blocks, so it is not for the
   * engine loop. Sweeps that overlap it are not in its progress, so they are asked for again.
   *
   * @param applied how far the log had been applied before this call
   */
  public synchronized void snapshot(Path backup, LogMarker applied) throws IOException {
    var start = new SweepJournal.Cut(ResumePoint.NONE.cut().nextFile(), journal.progress());
    DurableFiles.createFolder(backup);
    new PurgeMark(backup).write(purged());
    new HeldModulus(backup).write(new HeldModulus(folder).read());
    stamps.saveWithSnapshot(rows, backup.resolve(ROWS), backup);
    var point = new ResumePoint(applied, start, flushes + 1);
    stamp(backup, point.stamp());
    point.write(backup);
  }

  /** What the folder's {@link PurgeMark} says. */
  public Positions purged() throws IOException {
    return new PurgeMark(folder).read();
  }

  /**
   * A scan for the patrol. What it removes cannot be redone from the journal, so each removal is
   * flushed. Removals are rare.
   */
  public RowScan rawScan() {
    RowScan scan = rows.rawScan();
    return scan.removingBy(
        found -> {
          long removed = scan.remove(found);
          orHalt("Cannot flush the engine", () -> Io.run(rows::flush));
          return removed;
        });
  }

  /**
   * Rids the folder of the rows that were swept before the last checkpoint. It blocks, alongside
   * every other call but {@link #close}.
   *
   * @param swept what the folder's {@link PurgeMark} is then to say
   */
  public void purge(Positions swept, Tombstones tombstones, Throttle throttle) throws IOException {
    rows.purge(new Purge(marker.offset(), tombstones, throttle));
    synchronized (this) {
      Io.checked(() -> stamps.purge(tombstones));
    }
    for (Path part : opener.parts(folder.resolve(ROWS))) {
      KeptLinks.refuseIn(part);
    }
    new PurgeMark(folder).write(swept);
  }

  /** Sets the folder's {@link HeldModulus}. */
  public void holdOnly(int modulus) throws IOException {
    new HeldModulus(folder).write(modulus);
  }

  /** Closes without a checkpoint. */
  @Override
  public synchronized void close() throws IOException {
    try (rows) {
      journal.close();
    }
  }

  private static void redo(RowEngine rows, List<Target> targets) throws IOException {
    List<Target> left = targets;
    while (!left.isEmpty()) {
      List<Swept> answers = rows.sweep(left, REDO_ROWS);
      List<Target> swept = left;
      left =
          IntStream.range(0, answers.size())
              .filter(i -> !answers.get(i).isDone())
              .mapToObj(swept::get)
              .toList();
    }
  }

  /** After a failed write or sync, a later commit could cover sweeps that the disk never got. */
  private static void orHalt(String why, Runnable write) {
    try {
      write.run();
    } catch (UncheckedIOException e) {
      Fatal.halt(why, e);
    }
  }
}
