package dev.cenotaph.engines;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.engines.format.JournalEntry;
import dev.cenotaph.engines.format.SweptTarget;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sweeps since the last checkpoint, and the progress that they support, in numbered files. Any
 * prefix of it is consistent, because progress always follows the sweeps that it covers.
 *
 * <p>Like {@link Disk}, it throws {@link java.io.UncheckedIOException} once it is open.
 */
final class SweepJournal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SweepJournal.class);
  private static final int VERSION = 1;
  private static final int TARGETS_PER_RECORD = 16_384;

  /** Runs journalled sweeps again. */
  interface Redo {
    void sweep(List<Target> targets) throws IOException;
  }

  /** A boundary between two files, and the progress committed before it. */
  record Cut(long nextFile, Positions progress) {}

  private final Path folder;
  private final Disk disk;

  /**
   * A set, because each chunk of a large subject names the same target. It is its own lock, so that
   * a sweep does not wait for the sync of a commit.
   */
  private final Set<Target> unwritten = new LinkedHashSet<>();

  private RecordFile file;
  private long fileNumber;
  private long previousFileBytes;
  private Positions progress;

  /**
   * Redoes everything after the cut. Damage ends the journal, since later progress would cover the
   * sweeps that it hides. The progress then falls behind what the node has confirmed, so the
   * authority quarantines the node until it has swept those erasures again.
   */
  SweepJournal(Path folder, Cut start, Redo redo) throws IOException {
    this.folder = folder;
    disk = new FolderDisk(folder);
    progress = start.progress();
    fileNumber = start.nextFile();
    dropBefore(fileNumber);
    file = recover(redo);
    while (exists(fileNumber + 1)) {
      previousFileBytes = file.end();
      file.close();
      fileNumber++;
      file = recover(redo);
    }
  }

  /** Notes sweeps that have finished. */
  void add(List<Target> targets) {
    boolean full;
    synchronized (unwritten) {
      unwritten.addAll(targets);
      full = unwritten.size() >= TARGETS_PER_RECORD;
    }
    if (full) {
      appendSweeps();
    }
  }

  synchronized void commit(Positions newProgress) {
    append(takeUnwritten().setProgress(newProgress.toMessage()));
    progress = newProgress;
  }

  synchronized Positions progress() {
    return progress;
  }

  /** The bytes written since the last cut. */
  synchronized long bytes() {
    return file.end();
  }

  /**
   * Starts a new file. Every sweep noted so far goes before the cut, committed or not. One thread
   * at a time may call.
   */
  Cut cut() {
    RecordFile next = records(disk.open(name(fileNumber + 1)));
    synchronized (this) {
      appendSweeps();
      file.sync();
      previousFileBytes = file.end();
      file.close();
      file = next;
      return new Cut(++fileNumber, progress);
    }
  }

  /** Deletes the oldest first, so that a crash leaves no gap for the next call to stop at. */
  void dropBefore(long number) {
    long oldest = number;
    while (exists(oldest - 1)) {
      oldest--;
    }
    for (; oldest < number; oldest++) {
      disk.delete(name(oldest));
    }
  }

  @Override
  public synchronized void close() {
    file.close();
  }

  private void dropAfter(long number) {
    long newest = number;
    while (exists(newest + 1)) {
      newest++;
    }
    for (; newest > number; newest--) {
      disk.delete(name(newest));
    }
  }

  private synchronized void appendSweeps() {
    JournalEntry.Builder entry = takeUnwritten();
    if (entry.getTargetsCount() > 0) {
      append(entry);
    }
  }

  /** The caller holds the journal's lock until it has written them, so no progress gets ahead. */
  private JournalEntry.Builder takeUnwritten() {
    JournalEntry.Builder entry = JournalEntry.newBuilder();
    synchronized (unwritten) {
      for (Target target : unwritten) {
        entry.addTargets(
            SweptTarget.newBuilder()
                .setSubject(target.subject())
                .setThroughGeneration(target.throughGeneration()));
      }
      unwritten.clear();
    }
    return entry;
  }

  private void append(JournalEntry.Builder entry) {
    file.appendDurably(entry.setPreviousFileBytes(previousFileBytes).build().toByteArray());
  }

  /** Opens the current file and redoes it. If it was damaged, the later files are dropped. */
  private RecordFile recover(Redo redo) throws IOException {
    Disk.File raw = disk.open(name(fileNumber));
    try {
      RecordFile records = records(raw);
      long end = redoSound(records, redo);
      if (end < records.end()) {
        LOG.error(
            "The sweep journal in {} is damaged at or before byte {} of {}, and now ends there",
            folder,
            end,
            name(fileNumber));
      }
      if (end < records.end() || records.wasTorn()) {
        dropAfter(fileNumber);
        records.cutTo(end);
      }
      return records;
    } catch (IOException | RuntimeException e) {
      raw.close();
      throw e;
    }
  }

  /** Returns the offset of the first record that cannot be trusted, or else the file's end. */
  private long redoSound(RecordFile records, Redo redo) throws IOException {
    long at = records.start();
    for (RecordFile.Entry next; (next = records.next(at, records.end())) != null; at = next.end()) {
      JournalEntry entry = next.damaged() ? null : JournalEntry.parseFrom(next.bytes());
      if (entry == null || !followsPreviousFile(entry)) {
        return at;
      }
      redo(entry, redo);
    }
    return records.end();
  }

  /** A file that has lost whole records from its end looks sound, and only the next can tell. */
  private boolean followsPreviousFile(JournalEntry entry) {
    long expected = entry.getPreviousFileBytes();
    return expected == 0 || previousFileBytes == 0 || expected == previousFileBytes;
  }

  private void redo(JournalEntry entry, Redo redo) throws IOException {
    redo.sweep(
        entry.getTargetsList().stream()
            .map(swept -> new Target(swept.getSubject(), swept.getThroughGeneration()))
            .toList());
    if (entry.hasProgress()) {
      progress = Positions.from(entry.getProgress());
    }
  }

  private static RecordFile records(Disk.File file) {
    return new RecordFile(file, "sweep journal", VERSION);
  }

  private boolean exists(long number) {
    return Files.exists(folder.resolve(name(number)));
  }

  private static String name(long number) {
    return "journal-" + number;
  }
}
