package dev.cenotaph.store.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.Disk;
import dev.cenotaph.protocol.Formats;
import java.util.ArrayList;
import java.util.List;

/**
 * A log's identity. Each start of the primary begins an epoch with a random id, and a data folder
 * names the epoch that it last followed. One id for the whole log would not do: an old copy of the
 * log would keep it, and then give the same offsets to different records.
 *
 * @param logId ties the segment files to this history
 */
record History(int format, long logId, List<Epoch> epochs) {
  /**
   * Format 1 had no epoch numbers, joined frames or records of senders. Format 2 hashed an
   * idempotency key without its write.
   */
  static final int FORMAT = 3;

  private static final int OLDEST_FORMAT = 1;
  static final String FILE = "history.json";

  /**
   * The records that one primary wrote: from just past {@code after} to the next epoch's.
   *
   * @param number the authority's, which orders the epochs of a shard with several copies
   */
  record Epoch(long id, long after, long number) {}

  History {
    Formats.check(format >= OLDEST_FORMAT && format < FORMAT ? FORMAT : format, FORMAT);
    checkArgument(epochs != null && !epochs.isEmpty(), "a history needs an epoch");
  }

  static History read(Disk folder) throws LogDamagedException {
    return JsonFiles.read(folder, FILE, History.class)
        .orElseThrow(() -> new LogDamagedException(folder + "/" + FILE + " is missing"));
  }

  void write(Disk folder) {
    JsonFiles.write(folder, FILE, this);
  }

  Epoch newest() {
    return epochs.get(epochs.size() - 1);
  }

  History withoutNewest() {
    return new History(FORMAT, logId, List.copyOf(epochs.subList(0, epochs.size() - 1)));
  }

  /** Adds an epoch, and if there are too many, forgets some that ended before the log's start. */
  History then(Epoch next, long logStart) {
    List<Epoch> kept = new ArrayList<>(epochs);
    kept.add(next);
    while (kept.size() > Lineage.MAX_EPOCHS && kept.get(1).after() < logStart) {
      kept.remove(0);
    }
    return new History(FORMAT, logId, List.copyOf(kept));
  }

  /** The lineage of a log with this history, which continues the logs before it. */
  Lineage after(Lineage earlier) {
    List<Lineage.Span> spans = new ArrayList<>(earlier.spans());
    for (int i = 0; i < epochs.size(); i++) {
      long last = i + 1 < epochs.size() ? epochs.get(i + 1).after() : Long.MAX_VALUE;
      Epoch epoch = epochs.get(i);
      spans.add(new Lineage.Span(epoch.id(), epoch.after(), last, epoch.number()));
    }
    return Lineage.of(spans);
  }
}
