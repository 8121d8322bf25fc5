package dev.cenotaph.store.replication;

import dev.cenotaph.engines.LogMarker;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Predicate;

/** A node's data folder and backups, while no engine has them open. */
public interface StoredData {
  /** How much of which log the data folder holds. */
  LogMarker marker() throws IOException;

  Optional<Snapshot> newestBackup();

  /**
   * Replaces the data folder's contents by those of the best backup that the log continues, if one
   * will do.
   */
  void restoreBackup(Predicate<LogMarker> continued) throws IOException;
}
