package dev.cenotaph.hub;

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

  default void announceWith(Guest.Announcer announcer) {}
}
