package dev.cenotaph.store.data;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.log.JsonFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * A note in a replica's restored data: it stands in for rows that no primary has yet shown that it
 * has. They go as far as this marker, and are in a backup that is set aside.
 */
public record ReplacedRows(int format, long logId, long offset) {
  private static final int FORMAT = 1;
  private static final String FILE = "replaced.json";

  public ReplacedRows {
    Formats.check(format, FORMAT);
  }

  public static ReplacedRows endingAt(LogMarker end) {
    return new ReplacedRows(FORMAT, end.logId(), end.offset());
  }

  public static Optional<ReplacedRows> in(DataFolder data) {
    if (!Files.exists(data.current().resolve(FILE))) {
      return Optional.empty();
    }
    try {
      return JsonFiles.read(new FolderDisk(data.current()), FILE, ReplacedRows.class);
    } catch (JsonFiles.DamagedException e) {
      LoggerFactory.getLogger(ReplacedRows.class)
          .error("{}, so the rows that a restore replaced stay set aside", e.getMessage());
      return Optional.empty();
    }
  }

  public static void forget(DataFolder data) {
    new FolderDisk(data.current()).delete(FILE);
  }

  public LogMarker end() {
    return new LogMarker(logId, offset);
  }

  void writeTo(Path folder) {
    JsonFiles.write(new FolderDisk(folder), FILE, this);
  }
}
