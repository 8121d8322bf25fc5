package dev.cenotaph.store.replication;

import dev.cenotaph.core.Disk;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.store.log.JsonFiles;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * How much a replica has served, kept outside the data folder. A replica whose primary is silent
 * serves what it has, unless this shows that it once had more, or may have. Thread-safe.
 */
public final class ServedMark {
  private static final String FILE = "reached.json";
  private static final Duration PRIMARY_SILENT = Duration.ofSeconds(2);

  /** Two of the primary's heartbeats. */
  private static final Duration PRIMARY_QUIET = Duration.ofSeconds(1);

  private static final Duration IDLE = Duration.ofSeconds(2);

  private static final long NEVER = -1;

  /**
   * @param orMore whether records beyond the offset may have been served. Format 1 does not say.
   * @param offset of the last checkpoint that the replica took while it served
   */
  record Reached(int format, boolean orMore, long offset) {
    static final int FORMAT = 2;

    Reached {
      Formats.check(format == 1 ? FORMAT : format, FORMAT);
    }
  }

  private final Disk folder;
  private Reached kept;

  /** Whether an earlier process may have served records that are in no checkpoint. */
  private volatile boolean fellBack;

  private long received;

  public ServedMark(Disk folder) {
    this.folder = folder;
    kept = read(folder);
    fellBack = kept.orMore();
  }

  private static Reached read(Disk folder) {
    var never = new Reached(Reached.FORMAT, false, NEVER);
    try {
      return JsonFiles.upgrade(folder, FILE, Reached.class).orElse(never);
    } catch (JsonFiles.DamagedException e) {
      LoggerFactory.getLogger(ServedMark.class)
          .error("{}, so the replica serves only once it has caught up", e.getMessage());
      return never;
    }
  }

  /** To be called before the records up to this offset go to the engine. */
  synchronized void receiving(long offset) {
    received = offset;
    keep(true, kept.offset());
  }

  /**
   * Opens the data if it may serve without its primary, or moves the mark if it does serve. While
   * the primary is away the replica may hold the last copy of what it has applied, so that is made
   * durable. So it is once the writes pause, when that costs little. One thread calls at a time.
   */
  public void maintain(OpenData data, Follower follower) {
    boolean away = follower.trouble() != null || follower.silence().compareTo(PRIMARY_QUIET) >= 0;
    boolean due = away || follower.idleness().compareTo(IDLE) >= 0;
    if ((due && isAheadOf(data.checkpointOffset())) || (data.opened() && !covers(data))) {
      data.checkpoint();
    }
    if (data.opened()) {
      settle(data.checkpointOffset());
    } else if (covers(data)
        && follower.waiting().compareTo(PRIMARY_SILENT) >= 0
        // One that has diverged will never catch up, and its rows can be had only by reading it.
        && (!fellBack || follower.diverged())) {
      data.open();
    }
  }

  /** To be called once the data is closed, with a checkpoint of all that it had applied. */
  public synchronized void closed(OpenData data) {
    received = 0;
    if (data.opened()) {
      settle(data.checkpointOffset());
    } else {
      keep(fellBack, kept.offset());
    }
  }

  private synchronized boolean isAheadOf(long offset) {
    return received > offset;
  }

  private synchronized boolean covers(OpenData data) {
    return kept.offset() != NEVER && data.checkpointOffset() >= kept.offset();
  }

  private synchronized void settle(long checkpoint) {
    fellBack = false;
    keep(isAheadOf(checkpoint), checkpoint);
  }

  private void keep(boolean orMore, long offset) {
    if (orMore != kept.orMore() || offset != kept.offset()) {
      var next = new Reached(Reached.FORMAT, orMore, offset);
      JsonFiles.write(folder, FILE, next);
      kept = next;
    }
  }
}
