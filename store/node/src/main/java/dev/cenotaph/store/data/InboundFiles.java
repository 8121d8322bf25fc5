package dev.cenotaph.store.data;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;

/** The files through which writes reach an engine, and which a purge must cover too. */
public interface InboundFiles {
  /** Waits until the engine has applied every record that the files hold and a purge must reach. */
  default void awaitApplied(Throttle throttle) {}

  /** Whether an empty engine could get every row from these files alone. */
  default boolean holdEveryRow() {
    return false;
  }

  /**
   * Purges the records up to an offset that the engine has applied.
   *
   * @param swept the erasures of which the files hold nothing afterwards
   */
  void purge(long through, Positions swept, Tombstones tombstones, Throttle throttle)
      throws IOException;

  /** Narrows the erasures purged from the data folder to those purged from these files too. */
  Positions purgedOf(Positions inData) throws IOException;
}
