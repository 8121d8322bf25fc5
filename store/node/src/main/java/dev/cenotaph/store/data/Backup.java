package dev.cenotaph.store.data;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.engines.HeldModulus;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.BackupInfo;
import dev.cenotaph.store.log.JsonFiles;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.replication.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * One finished backup: a manifest, and the snapshot that it names, which opens as a data folder.
 *
 * @param scrubs how many times the snapshot has been replaced by a scrubbed copy
 * @param heldModulus see {@link HeldModulus}
 */
public record Backup(
    Path folder,
    int scrubs,
    LogMarker marker,
    long bytes,
    BackupCatalog.Entry entry,
    int heldModulus) {
  static final String MANIFEST = "backup.json";
  private static final String DAMAGED = "damaged";

  record Manifest(int format, long takenAtMs, long bytes, int scrubs, long scrubbedAtMs) {
    static final int FORMAT = 1;

    Manifest {
      Formats.check(format, FORMAT);
    }

    void write(Path folder) throws IOException {
      Io.checked(() -> JsonFiles.write(new FolderDisk(folder), MANIFEST, this));
    }
  }

  static Backup read(Path folder, Duration retention) throws IOException {
    Manifest manifest = readFile(folder, MANIFEST, Manifest.class);
    Path data = dataIn(folder, manifest.scrubs());
    var entry =
        new BackupCatalog.Entry(
            folder.getFileName().toString(),
            manifest.takenAtMs(),
            manifest.takenAtMs() + retention.toMillis(),
            JournaledEngine.progressOf(data),
            new PurgeMark(data).read(),
            manifest.scrubbedAtMs());
    return new Backup(
        folder,
        manifest.scrubs(),
        JournaledEngine.markerOf(data),
        manifest.bytes(),
        entry,
        new HeldModulus(data).read());
  }

  /** One of the small files of a backup that no other thread is changing. */
  static <T> T readFile(Path folder, String name, Class<T> type) {
    String wayOn = ". Move that backup's folder away, start the node, and take a new backup";
    try {
      return JsonFiles.upgrade(new FolderDisk(folder), name, type)
          .orElseThrow(
              () -> new IllegalArgumentException(folder.resolve(name) + " is missing" + wayOn));
    } catch (JsonFiles.DamagedException e) {
      throw new IllegalArgumentException(e.getMessage() + wayOn, e);
    }
  }

  static Path dataIn(Path folder, int scrubs) {
    return folder.resolve(scrubs == 0 ? "data" : "data-" + scrubs);
  }

  public Path data() {
    return dataIn(folder, scrubs);
  }

  /** Whether it is known to hold damaged rows. */
  public boolean isDamaged() {
    return Files.exists(folder.resolve(DAMAGED));
  }

  /** The epochs that wrote its rows. A backup of 0.4.0 or earlier names none. */
  public Lineage lineage() {
    try {
      return Lineage.read(new FolderDisk(folder));
    } catch (JsonFiles.DamagedException e) {
      return Lineage.NONE;
    }
  }

  public void markDamaged() throws IOException {
    DurableFiles.replace(folder.resolve(DAMAGED), new byte[0]);
  }

  Positions purged() {
    return entry.purged();
  }

  public Snapshot snapshot() {
    return new Snapshot(folder.toString(), marker, bytes);
  }

  public BackupInfo info() {
    return info(entry.expiresAtMs());
  }

  BackupInfo info(long expiresAtMs) {
    return new BackupInfo(
        folder.toString(),
        marker.offset(),
        entry.takenAtMs(),
        expiresAtMs,
        entry.scrubbedAtMs(),
        scrubs == 0 ? 0 : purged().watermark());
  }
}
