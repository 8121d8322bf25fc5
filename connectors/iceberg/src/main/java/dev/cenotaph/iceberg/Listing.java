package dev.cenotaph.iceberg;

import com.google.common.collect.Iterables;
import dev.cenotaph.iceberg.files.TableFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.TableMetadata;

/** The files that some of a table's snapshots have, each under its {@link TableFiles#path}. */
final class Listing {
  private static final int ATTEMPTS = 5;

  /** The table as it was listed. */
  final TableMetadata metadata;

  final List<Snapshot> snapshots;
  private final TableFiles io;
  private final Workers workers;
  private final Map<Long, List<ManifestFile>> manifestsOf = new HashMap<>();

  /** Snapshots share most manifests, and so these stand for them all. */
  private final Map<String, ManifestFile> manifests = new HashMap<>();

  private final Map<String, ContentFile<?>> files = new HashMap<>();

  private Listing(TableMetadata state, TableFiles io, Workers workers, long after) {
    this.workers = workers;
    metadata = state;
    snapshots = metadata.snapshots().stream().filter(one -> one.sequenceNumber() > after).toList();
    this.io = io;
  }

  /** Every snapshot that the table has now. */
  static Listing of(SealedTable table, Workers workers) throws IOException, InterruptedException {
    return after(-1, table, workers);
  }

  /** What any state of any table got after a sequence number. */
  static Listing of(TableMetadata state, long sequence, TableFiles io, Workers workers)
      throws IOException, InterruptedException {
    Listing listing = new Listing(state, io, workers, sequence);
    listing.read(sequence);
    return listing;
  }

  /** Only the files that were committed after a sequence number. */
  static Listing after(long sequence, SealedTable table, Workers workers)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return of(table.refresh(), sequence, table.io(), workers);
      } catch (IOException | RuntimeException e) {
        // The table's owners may be expiring snapshots too.
        if (attempt == ATTEMPTS || !TableFiles.isMissing(e)) {
          throw e;
        }
      }
    }
  }

  private void read(long after) throws IOException, InterruptedException {
    workers.<Snapshot, List<ManifestFile>>each(
        snapshots,
        // A snapshot keeps the list that it has read, so a copy of it does the reading.
        snapshot -> SnapshotParser.fromJson(SnapshotParser.toJson(snapshot)).allManifests(io),
        (snapshot, listed) ->
            manifestsOf.put(
                snapshot.snapshotId(),
                listed.stream()
                    .filter(one -> one.sequenceNumber() > after)
                    .map(one -> manifests.computeIfAbsent(io.path(one.path()), path -> one))
                    .toList()));
    entries(
        manifests.values(),
        (manifest, file) -> {
          if (file.fileSequenceNumber() == null || file.fileSequenceNumber() > after) {
            files.putIfAbsent(io.spelling(file.location()), file);
          }
        });
  }

  private void entries(Collection<ManifestFile> some, BiConsumer<ManifestFile, ContentFile<?>> each)
      throws IOException, InterruptedException {
    workers.<ManifestFile, List<ContentFile<?>>>each(
        some,
        manifest -> {
          List<ContentFile<?>> live = new ArrayList<>();
          try (ManifestReader<? extends ContentFile<?>> reader =
              manifest.content() == ManifestContent.DATA
                  ? ManifestFiles.read(manifest, io, metadata.specsById())
                  : ManifestFiles.readDeleteManifest(manifest, io, metadata.specsById())) {
            for (ContentFile<?> file : reader) {
              live.add((ContentFile<?>) file.copyWithoutStats());
            }
          }
          return live;
        },
        (manifest, live) -> live.forEach(file -> each.accept(manifest, file)));
  }

  /** Data files and delete files. */
  Map<String, ContentFile<?>> files() {
    return files;
  }

  /** The snapshots that have any of these files. */
  List<Snapshot> holding(Set<String> paths) throws IOException, InterruptedException {
    Set<ManifestFile> holders = new HashSet<>();
    if (!paths.isEmpty()) {
      entries(
          manifests.values(),
          (manifest, file) -> {
            if (paths.contains(io.path(file.location()))) {
              holders.add(manifest);
            }
          });
    }
    return snapshots.stream()
        .filter(snapshot -> manifestsOf(snapshot).stream().anyMatch(holders::contains))
        .toList();
  }

  List<ManifestFile> manifestsOf(Snapshot snapshot) {
    return manifestsOf.getOrDefault(snapshot.snapshotId(), List.of());
  }

  /** Every file that these snapshots need, with their manifests and statistics. */
  Set<String> reachedFrom(Collection<Snapshot> some) throws IOException, InterruptedException {
    Set<String> paths = new HashSet<>();
    Set<ManifestFile> used = new HashSet<>();
    for (Snapshot snapshot : some) {
      paths.add(io.path(snapshot.manifestListLocation()));
      used.addAll(manifestsOf(snapshot));
    }
    used.forEach(manifest -> paths.add(io.path(manifest.path())));
    entries(used, (manifest, file) -> paths.add(io.path(file.location())));
    Set<Long> ids = some.stream().map(Snapshot::snapshotId).collect(Collectors.toSet());
    Iterables.filter(metadata.statisticsFiles(), file -> ids.contains(file.snapshotId()))
        .forEach(file -> paths.add(io.path(file.path())));
    Iterables.filter(metadata.partitionStatisticsFiles(), file -> ids.contains(file.snapshotId()))
        .forEach(file -> paths.add(io.path(file.path())));
    return paths;
  }
}
