package dev.cenotaph.store.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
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
  static final int FORMAT = 1;
  static final String FILE = "history.json";

  /** The records that one process wrote: from just past {@code after} to the next epoch's. */
  record Epoch(long id, long after) {}

  History {
    Formats.check(format, FORMAT);
    checkArgument(epochs != null && !epochs.isEmpty(), "a history needs an epoch");
  }

  static History read(Path folder) {
    return Json.read(folder.resolve(FILE), History.class);
  }

  void write(Path folder) throws IOException {
    DurableFiles.replace(folder.resolve(FILE), Json.MAPPER.writeValueAsBytes(this));
  }

  Epoch newest() {
    return epochs.get(epochs.size() - 1);
  }

  /** The epoch that wrote the record at this offset, or the first if there is no such record. */
  Epoch writerOf(long offset) {
    return epochs.stream()
        .filter(epoch -> epoch.after() < offset)
        .reduce((earlier, later) -> later)
        .orElse(epochs.get(0));
  }

  /** Adds an epoch, and forgets those that ended before the log's start. */
  History then(Epoch next, long logStart) {
    List<Epoch> kept = new ArrayList<>(epochs);
    kept.add(next);
    while (kept.get(1).after() < logStart) {
      kept.remove(0);
    }
    return new History(format, logId, List.copyOf(kept));
  }

  /** Whether everything up to the marker is also in a log with this history and this end. */
  boolean includes(LogMarker marker, long logEnd) {
    for (int i = 0; i < epochs.size(); i++) {
      if (epochs.get(i).id() == marker.logId()) {
        return marker.offset() <= (i + 1 < epochs.size() ? epochs.get(i + 1).after() : logEnd);
      }
    }
    return marker.equals(LogMarker.NONE);
  }
}
