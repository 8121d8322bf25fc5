package dev.cenotaph.store.data;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;

/** The files through which writes reach an engine, and which a purge must cover too. */
public interface Trail {
  /**
   * Purges the records up to an offset that the engine has applied.
   *
   * @param swept the erasures that it is then rid of
   */
  void purge(long through, Positions swept, Tombstones tombstones, Throttle throttle)
      throws IOException;

  /** Those of the data folder's purged erasures that these files are rid of too. */
  Positions purgedOf(Positions inData) throws IOException;
}
