package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.Verifier;
import java.util.List;
import java.util.stream.Stream;

/** A store as the saga's engine and verifier, for one incarnation. */
interface StoreWork extends RemoteEngine, Verifier {
  /** False once the incarnation is known to have lost the store. It does not block. */
  boolean held();

  /** Throws unless the store can be used, and is still this incarnation's. */
  void check() throws StoreFailure;

  /** Those of these erased subjects that have rows which should be gone. */
  List<Erased> withRows(Stream<String> subjects) throws StoreFailure;

  void announceWith(Guest.Announcer announcer);
}
