package dev.cenotaph.iceberg;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import dev.cenotaph.iceberg.files.Storage;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import dev.cenotaph.iceberg.parquet.OwnerColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.io.LocationProvider;

/**
 * A table that can be covered, for as long as its seal stays where it was. Every file that it
 * writes is named for that seal, and every commit requires it. So once the seal has moved, such a
 * file is either in the table or never will be.
 */
final class SealedTable implements TableOperations {
  /** The seal, the table or its columns have changed, so the work begins again from the catalog. */
  static final class Moved extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** What must stay the same. A table that has no seal has the id 0. */
  record Identity(String uuid, String location, long seal, OwnerColumns columns) {}

  /** Some writers commit every second, and each of their commits defeats one of these. */
  static final int COMMIT_ATTEMPTS = 100;

  final String name;
  final LakeSettings.Columns names;
  final Identity identity;
  private final Catalog catalog;
  private final Storage storage;
  private final TableFiles files;
  private volatile TableMetadata current;

  SealedTable(
      Catalog catalog,
      Storage storage,
      String name,
      LakeSettings.Columns names,
      TableMetadata table) {
    this.catalog = catalog;
    this.storage = storage;
    this.name = name;
    this.names = names;
    current = table;
    identity = identify(table);
    files = new TableFiles(storage, table.location());
    OtherStates.requireTraces(table, files);
  }

  private Identity identify(TableMetadata table) {
    return new Identity(
        table.uuid(), table.location(), sealOf(table), Coverage.ofTable(table, names));
  }

  /** Empty if no round has begun with these columns. */
  Optional<Seal> seal() {
    return Seal.of(current).filter(seal -> seal.names().equals(names));
  }

  OwnerColumns columns() {
    return identity.columns;
  }

  /** Iceberg's own operations, with commits that require the seal. */
  Table table() {
    return new BaseTable(this, name, report -> {});
  }

  /**
   * Where hubs write, manifests too, since some servers take only their own names under {@code
   * metadata}. A table that is dropped and made again in its place gets another.
   */
  String ownFolder() {
    return ownFolder(files, identity.uuid);
  }

  static String ownFolder(TableFiles files, String uuid) {
    return files.location() + "/data/cenotaph-" + UUID.fromString(uuid);
  }

  String newFile(String extension) {
    return metadataFileLocation(UUID.randomUUID() + "." + extension);
  }

  @Override
  public String metadataFileLocation(String file) {
    return ownFolder() + "/" + identity.seal + "-" + file;
  }

  /** Whether a file of {@link #ownFolder} was written under a state's seal. */
  static boolean isUnderSealOf(TableMetadata state, String path) {
    return TableFiles.nameOf(path).startsWith(sealOf(state) + "-");
  }

  static long sealOf(TableMetadata state) {
    SnapshotRef seal = state.ref(Seal.BRANCH);
    return seal == null ? 0 : seal.snapshotId();
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  @Override
  public TableMetadata refresh() {
    return adopt(catalog.load(name));
  }

  private TableMetadata adopt(TableMetadata table) {
    if (!identify(table).equals(identity)) {
      throw new Moved();
    }
    current = table;
    return table;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    List<UpdateRequirement> required =
        new ArrayList<>(UpdateRequirements.forUpdateTable(base, next.changes()));
    required.add(unmoved(base, Seal.BRANCH));
    adopt(send(required, next.changes()));
  }

  /** Puts a snapshot on {@code main}, and fails unless its head is still this one. */
  void commitOnto(Snapshot head, Snapshot next) {
    TableMetadata base = current;
    if (!head.equals(base.currentSnapshot())) {
      throw new CommitFailedException("The head has moved");
    }
    commit(
        base,
        TableMetadata.buildFrom(base).setBranchSnapshot(next, SnapshotRef.MAIN_BRANCH).build());
  }

  private TableMetadata send(List<UpdateRequirement> required, List<MetadataUpdate> updates) {
    try {
      return catalog.commit(name, required, updates);
    } catch (CommitFailedException refused) {
      Streams.findLast(Streams.stream(Iterables.filter(updates, MetadataUpdate.AddSnapshot.class)))
          .map(MetadataUpdate.AddSnapshot::snapshot)
          .filter(last -> last.manifestListLocation().startsWith(ownFolder()))
          .ifPresent(last -> OtherStates.noteRefusal(last, catalog.load(name), files));
      throw refused;
    }
  }

  private static UpdateRequirement unmoved(TableMetadata base, String ref) {
    return new UpdateRequirement.AssertRefSnapshotID(
        ref, base.ref(ref) == null ? null : base.ref(ref).snapshotId());
  }

  SealedTable move(Seal next) throws IOException, InterruptedException {
    return move(next, table -> Set.of());
  }

  /**
   * Moves the seal, and removes some snapshots in the same commit. A catalog drops any branch or
   * tag whose snapshot is removed, so the commit requires that none has moved.
   *
   * <p>It also appends nothing to {@code main}. A writer that loses to it then gets a conflict and
   * retries, where some catalogs would call its sequence number a bad request. And a Spark stream,
   * which rests at the last append, leaves the snapshots that are about to expire.
   */
  SealedTable move(Seal next, Function<TableMetadata, Set<Long>> expiring)
      throws IOException, InterruptedException {
    long id = newSnapshotId();
    for (int attempt = 1; ; attempt++) {
      // Each attempt has its own list, by which a refusal is noted.
      String emptyList = newFile("avro");
      Avro.write(files.newOutputFile(emptyList))
          .schema(ManifestFile.schema())
          .named("manifest_file")
          .meta("format-version", "2")
          .build()
          .close();
      Snapshot nothing = table().newFastAppend().apply();
      TableMetadata base = current;
      Set<Long> removed = new HashSet<>(expiring.apply(base));
      base.snapshots().stream().filter(Seal::is).forEach(old -> removed.add(old.snapshotId()));
      List<UpdateRequirement> required = new ArrayList<>();
      required.add(new UpdateRequirement.AssertTableUUID(base.uuid()));
      Set<String> refs = new HashSet<>(base.refs().keySet());
      refs.addAll(List.of(SnapshotRef.MAIN_BRANCH, Seal.BRANCH));
      for (String ref : refs) {
        required.add(unmoved(base, ref));
        if (base.ref(ref) != null && !ref.equals(Seal.BRANCH)) {
          removed.remove(base.ref(ref).snapshotId());
        }
      }
      // The branch must outlive any age that the table sets for its references.
      SnapshotRef head = SnapshotRef.branchBuilder(id).maxRefAgeMs(Long.MAX_VALUE).build();
      TableMetadata.Builder changed = TableMetadata.buildFrom(base);
      long sequence = base.nextSequenceNumber();
      if (base.currentSnapshot() != null) {
        changed.setBranchSnapshot(nothing, SnapshotRef.MAIN_BRANCH);
        sequence++;
      }
      List<MetadataUpdate> updates =
          changed
              .addSnapshot(next.toSnapshot(id, sequence, base, emptyList))
              .setRef(Seal.BRANCH, head)
              .removeSnapshots(removed)
              .build()
              .changes();
      try {
        SealedTable moved = new SealedTable(catalog, storage, name, names, send(required, updates));
        if (moved.identity.seal == identity.seal) {
          throw new Uncovered("its catalog keeps no branches");
        }
        if (moved.identity.seal != id) {
          throw new Moved();
        }
        return moved;
      } catch (CommitFailedException lost) {
        backOff(attempt, lost);
      }
    }
  }

  static void backOff(int attempt, RuntimeException lost) throws InterruptedException {
    if (attempt >= COMMIT_ATTEMPTS) {
      throw lost;
    }
    Thread.sleep(ThreadLocalRandom.current().nextInt(10 * attempt));
  }

  @Override
  public TableFiles io() {
    return files;
  }

  @Override
  public LocationProvider locationProvider() {
    throw new UnsupportedOperationException("Files are named by newFile");
  }
}
