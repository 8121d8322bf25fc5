package dev.cenotaph.simulation.store;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What differs between a primary's process and a replica's. */
interface SimRole {
  SimValues values();

  /** Runs before the participant starts. */
  default void begin(SimData data) {}

  void start(SimData data, Participant participant);

  /** Called a few times a second. It also does what an operator would do for a node that is out. */
  void maintain();

  /** Completes once the node is known to have led after this call, if it must. */
  default CompletableFuture<Void> confirmPrimary() {
    return CompletableFuture.completedFuture(null);
  }

  /** Returns once the engine has applied all that a purge must reach. */
  default void awaitApplied() {}

  /** Purges the files through which writes reach the engine, up to its last checkpoint. */
  default void purge(Positions swept, Tombstones tombstones) throws IOException {}

  /** Those of the data folder's purged erasures that these files are rid of too. */
  default Positions purgedOf(Positions inData) {
    return inData;
  }
}
