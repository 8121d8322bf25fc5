package dev.cenotaph.store.replication;

import dev.cenotaph.core.Disk;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.log.JsonFiles;
import java.time.Duration;

/**
 * The last checkpoint that a replica took while it served, kept outside the data folder. A replica
 * whose primary is silent serves what it has, unless this shows that it once had more. One thread
 * calls at a time.
 */
public final class ServedMark {
  private static final String FILE = "reached.json";
  private static final Duration PRIMARY_SILENT = Duration.ofSeconds(2);
  private static final long NEVER = -1;

  record Reached(int format, long offset) {
    static final int FORMAT = 1;

    Reached {
      Formats.check(format, FORMAT);
    }
  }

  private final Disk folder;
  private long reached;

  public ServedMark(Disk folder) {
    this.folder = folder;
    reached = JsonFiles.read(folder, FILE, Reached.class).map(Reached::offset).orElse(NEVER);
  }

  /** Opens the data if it may serve without its primary, or moves the mark if it does serve. */
  public void maintain(OpenData data, Duration primarySilence) {
    if (!data.opened()) {
      if (reached != NEVER
          && data.checkpointOffset() >= reached
          && primarySilence.compareTo(PRIMARY_SILENT) >= 0) {
        data.open();
      }
    } else if (data.checkpointOffset() != reached) {
      if (reached == NEVER || data.checkpointOffset() < reached) {
        data.checkpoint();
      }
      long offset = data.checkpointOffset();
      JsonFiles.write(folder, FILE, new Reached(Reached.FORMAT, offset));
      reached = offset;
    }
  }
}
