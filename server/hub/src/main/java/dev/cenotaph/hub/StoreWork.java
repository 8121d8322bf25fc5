package dev.cenotaph.hub;

import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Verifier;
import org.jspecify.annotations.Nullable;

/** A store as the saga's engine and verifier, for one incarnation. */
interface StoreWork extends RemoteEngine, Verifier {
  /** False once the incarnation is known to have lost the store. It does not block. */
  boolean held();

  /** Throws unless the store can be used, and is still this incarnation's. */
  void check() throws StoreFailure;

  /** Null if the store cannot be patrolled. */
  @Nullable RowScan patrol();

  /** The incarnation has started, and the authority has these confirmations on record. */
  default void begin(Positions confirmed) {}

  /** The incarnation is over. It does not block. */
  default void end() {}

  /** The last fence that the store can confirm for now. It does not block. */
  default long horizon() {
    return Long.MAX_VALUE;
  }

  default void announceWith(Guest.Announcer announcer) {}
}
