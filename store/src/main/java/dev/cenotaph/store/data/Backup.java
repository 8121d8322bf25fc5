package dev.cenotaph.store.data;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.store.BackupInfo;
import java.io.IOException;
import java.nio.file.Path;

/** One finished backup: a manifest, and a snapshot that opens as a data folder. */
public record Backup(Path folder, LogMarker marker, long takenAtMs, long bytes) {
  static final String DATA = "data";
  static final String MANIFEST = "backup.json";

  record Manifest(int format, long takenAtMs, long bytes) {
    static final int FORMAT = 1;

    Manifest {
      checkArgument(format == FORMAT, "this release reads format %s, not %s", FORMAT, format);
    }
  }

  static Backup read(Path folder) throws IOException {
    Manifest manifest = Json.read(folder.resolve(MANIFEST), Manifest.class);
    LogMarker marker = JournaledEngine.markerOf(folder.resolve(DATA));
    return new Backup(folder, marker, manifest.takenAtMs(), manifest.bytes());
  }

  public Path data() {
    return folder.resolve(DATA);
  }

  public BackupInfo info() {
    return new BackupInfo(folder.toString(), marker.offset(), takenAtMs);
  }
}
