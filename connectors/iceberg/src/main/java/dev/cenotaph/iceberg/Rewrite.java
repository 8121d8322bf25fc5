package dev.cenotaph.iceberg;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.FileCopy;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RewriteManifests;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;

/**
 * Replaces each file of {@code main} that has dead rows. Its commits are of the kind {@code
 * replace}, which streams pass over, and each is progress that a crash does not undo.
 */
final class Rewrite {
  /**
   * Another writer may compact dead rows into new files, or delete rows of a file that is copied.
   */
  private static final int PASSES = 5;

  private static final int FILES_PER_COMMIT = 256;
  private static final Duration BETWEEN_COMMITS = Duration.ofSeconds(20);

  /** {@code copy} is empty if no row is left. */
  private record Change(FileScanTask original, Optional<DataFile> copy) {}

  private final SealedTable table;
  private final Finder finder;
  private final Shift shift;
  private final List<Change> ready = new ArrayList<>();
  private final Stopwatch sinceCommit = Stopwatch.createStarted();

  /** The files of {@code main} with their deletes, as they were in the snapshot {@code planned}. */
  private Map<String, FileScanTask> plan = Map.of();

  /** The copies that no commit has named, which nothing can therefore need. */
  private final Set<String> unoffered = ConcurrentHashMap.newKeySet();

  private long planned;
  private long plannedSequence;
  private boolean again;

  /** Whether this pass has thrown a copy away, since its original had changed. */
  private boolean overtaken;

  Rewrite(SealedTable table, Finder finder, Shift shift) {
    this.table = table;
    this.finder = finder;
    this.shift = shift;
  }

  @SuppressWarnings("try")
  void run() throws IOException, InterruptedException {
    again = true;
    for (int pass = 0; again && pass < PASSES; pass++) {
      again = false;
      overtaken = false;
      unoffered.clear();
      try (Closeable leftovers = () -> Tidy.discard(table, unoffered)) {
        pass();
      }
    }
    if (overtaken) {
      throw new Uncovered(
          "its writers change files that have erased rows faster than a hub can copy them. The hub keeps trying. Pause the merges, updates and deletes until it has, or delete those rows and compact the table with your engine");
    }
  }

  private void pass() throws IOException, InterruptedException {
    plan();
    List<FileScanTask> missing =
        shift.<FileScanTask, Optional<Change>>eachFile(
            "the rewrite of " + table.name,
            plan.values().stream().filter(one -> !finder.knownClean(table, one.file())).toList(),
            this::copy,
            (task, change) -> take(change));
    commit();
    again |= !missing.isEmpty();
  }

  private void plan() throws IOException {
    Snapshot head = table.refresh().currentSnapshot();
    plan = new HashMap<>();
    if (head != null) {
      planned = head.snapshotId();
      plannedSequence = head.sequenceNumber();
      try (var tasks = table.table().newScan().useSnapshot(planned).planFiles()) {
        for (FileScanTask task : tasks) {
          Coverage.ofEntry(table, task.file());
          task.deletes().forEach(delete -> Coverage.ofEntry(table, delete));
          // Replacing it would leave one copy where readers saw two.
          if (plan.put(task.file().location(), task) != null) {
            throw Uncovered.file(
                task.file().location(), "is in the table twice. Rewrite it with your engine");
          }
        }
      }
    }
  }

  private Optional<Change> copy(FileScanTask task) throws IOException, InterruptedException {
    DataFile file = task.file();
    BitSet dropped = finder.deadIn(table, file);
    if (dropped.isEmpty()) {
      return Optional.empty();
    }
    dropped.or(finder.rows(table).hiddenIn(file, task.deletes()));
    long left = file.recordCount() - dropped.cardinality();
    if (left == 0) {
      return Optional.of(new Change(task, Optional.empty()));
    }
    String path = table.newFile("parquet");
    unoffered.add(path);
    FileCopy.Written written =
        FileCopy.without(
            dropped,
            table.io().newInputFile(file),
            table.io().newOutputFile(path),
            table.current().schema(),
            MetricsConfig.forTable(table.table()));
    checkState(written.metrics().recordCount() == left, "A copy has the wrong number of rows");
    DataFiles.Builder copy =
        DataFiles.builder(task.spec())
            .withPath(path)
            .withFormat(FileFormat.PARQUET)
            .withFileSizeInBytes(written.bytes())
            .withMetrics(written.metrics())
            .withSplitOffsets(written.splits())
            .withSortOrder(table.current().sortOrdersById().get(file.sortOrderId()));
    if (task.spec().isPartitioned()) {
      copy.withPartition(file.partition());
    }
    return Optional.of(new Change(task, Optional.of(copy.build())));
  }

  private void take(Optional<Change> change) throws IOException, InterruptedException {
    shift.stopIfPaused();
    change.ifPresent(ready::add);
    again |= change.isPresent();
    if (ready.size() >= FILES_PER_COMMIT || sinceCommit.elapsed().compareTo(BETWEEN_COMMITS) > 0) {
      commit();
    }
  }

  /** Iceberg checks that nothing has happened to the originals since the plan. */
  private void commit() throws IOException, InterruptedException {
    // A copy that was offered must stay until the round ends, so a hopeless one is not offered.
    if (!ready.isEmpty() && hasNewDeletes()) {
      plan();
    }
    for (int attempt = 1; ; attempt++) {
      overtaken |= ready.removeIf(change -> !isAsPlanned(change.original));
      if (ready.isEmpty()) {
        break;
      }
      shift.requireLeave();
      // The owners may expire the originals' snapshots at once, and leave the files.
      Tidy.schedule(
          table,
          ready.stream().map(one -> one.original.file().location()).collect(Collectors.toSet()));
      RewriteFiles commit = table.table().newRewrite().validateFromSnapshot(planned);
      for (Change change : ready) {
        commit.deleteFile(change.original.file());
        change.copy.ifPresent(commit::addFile);
        change.copy.ifPresent(copy -> unoffered.remove(copy.location()));
      }
      try {
        commit.commit();
        ready.clear();
      } catch (ValidationException | CommitFailedException lost) {
        SealedTable.backOff(attempt, lost);
        plan();
      }
    }
    sinceCommit.reset().start();
  }

  private boolean hasNewDeletes() {
    Snapshot head = table.refresh().currentSnapshot();
    return head != null
        && head.deleteManifests(table.io()).stream()
            .anyMatch(one -> one.hasAddedFiles() && one.sequenceNumber() > plannedSequence);
  }

  /** A copy stands for its original only with the deletes that were applied to it. */
  private boolean isAsPlanned(FileScanTask copied) {
    FileScanTask now = plan.get(copied.file().location());
    return now != null && deletesOf(now).equals(deletesOf(copied));
  }

  private static Set<String> deletesOf(FileScanTask task) {
    return task.deletes().stream().map(DeleteFile::location).collect(Collectors.toSet());
  }

  /**
   * A manifest goes on listing a file that was removed, with the least and greatest value of each
   * column. Those may be an erased person's, so such manifests are written again.
   */
  void dropRemovedEntries() throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      Snapshot head = table.refresh().currentSnapshot();
      if (head == null
          || head.allManifests(table.io()).stream().noneMatch(ManifestFile::hasDeletedFiles)) {
        return;
      }
      shift.requireLeave();
      RewriteManifests commit =
          table
              .table()
              .rewriteManifests()
              .rewriteIf(ManifestFile::hasDeletedFiles)
              .clusterBy(file -> 0);
      // Iceberg writes only manifests of data files again by itself.
      for (ManifestFile manifest : head.deleteManifests(table.io())) {
        if (manifest.hasDeletedFiles()) {
          commit.deleteManifest(manifest);
          DeleteFiles.withoutRemoved(manifest, table).ifPresent(commit::addManifest);
        }
      }
      try {
        commit.commit();
        return;
      } catch (ValidationException | CommitFailedException lost) {
        SealedTable.backOff(attempt, lost);
      }
    }
  }
}
