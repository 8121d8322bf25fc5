package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.exceptions.ValidationException;

/** A file of position deletes holds no row, but its name and entry hold its partition's values. */
final class DeleteFiles {
  private DeleteFiles() {}

  /** Removes from {@code main} those that apply to no file, and so never will again. */
  static void dropUnused(SealedTable table, Shift shift) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      Snapshot head = table.refresh().currentSnapshot();
      if (head == null || head.deleteManifests(table.io()).isEmpty()) {
        return;
      }
      Map<String, DeleteFile> unused = new HashMap<>();
      for (ManifestFile manifest : head.deleteManifests(table.io())) {
        for (DeleteFile file : liveIn(manifest, table)) {
          Coverage.ofEntry(table, file);
          unused.put(file.location(), file);
        }
      }
      try (var tasks = table.table().newScan().useSnapshot(head.snapshotId()).planFiles()) {
        tasks.forEach(task -> task.deletes().forEach(file -> unused.remove(file.location())));
      }
      if (unused.isEmpty()) {
        return;
      }
      shift.requireLeave();
      Tidy.schedule(table, unused.keySet());
      RewriteFiles commit = table.table().newRewrite().validateFromSnapshot(head.snapshotId());
      unused.values().forEach(commit::deleteFile);
      try {
        // A rollback could bring their files back, so this commit follows no other head.
        table.commitOnto(head, commit.apply());
        return;
      } catch (ValidationException | CommitFailedException lost) {
        SealedTable.backOff(attempt, lost);
      }
    }
  }

  /** A manifest like this one, less its entries for removed files. Empty if it has no others. */
  static Optional<ManifestFile> withoutRemoved(ManifestFile manifest, SealedTable table)
      throws IOException {
    List<DeleteFile> live = liveIn(manifest, table);
    if (live.isEmpty()) {
      return Optional.empty();
    }
    ManifestWriter<DeleteFile> writer =
        ManifestFiles.writeDeleteManifest(
            2,
            table.current().spec(manifest.partitionSpecId()),
            table.io().newOutputFile(table.newFile("avro")),
            null);
    try (writer) {
      for (DeleteFile file : live) {
        writer.existing(
            file,
            manifest.snapshotId(),
            requireNonNull(file.dataSequenceNumber()),
            file.fileSequenceNumber());
      }
    }
    return Optional.of(writer.toManifestFile());
  }

  private static List<DeleteFile> liveIn(ManifestFile manifest, SealedTable table)
      throws IOException {
    List<DeleteFile> live = new ArrayList<>();
    try (var reader =
        ManifestFiles.readDeleteManifest(manifest, table.io(), table.current().specsById())) {
      reader.forEach(file -> live.add(file.copy()));
    }
    return live;
  }
}
