package dev.cenotaph.hub;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import java.util.HashMap;
import java.util.Map;

/**
 * Notices a store that keeps saying that it removes a subject's rows, while their count does not
 * fall. Its sweep would otherwise go on for ever, and show no error. Engine loop only.
 */
final class LongSweeps {
  /** A count may be slow, so there is one only after this many chunks, and at each doubling. */
  private static final int FIRST_LOOK = 8;

  interface Counter {
    /** {@link UnfencedStore#UNCOUNTED} if the store stopped counting. */
    long rows(String subject) throws StoreFailure;
  }

  private static final class Seen {
    long chunks;
    long nextLook = FIRST_LOOK;
    long rows = Long.MAX_VALUE;
  }

  private final Map<String, Seen> unfinished = new HashMap<>();

  void finished(String subject) {
    unfinished.remove(subject);
  }

  /** For a call that has removed as many of the subject's rows as it was allowed to. */
  void removedChunk(String subject, Counter counter) throws StoreFailure {
    Seen seen = unfinished.computeIfAbsent(subject, first -> new Seen());
    if (++seen.chunks >= seen.nextLook) {
      long rows = counter.rows(subject);
      if (rows >= seen.rows) {
        throw new StoreFailure(
            "the store keeps saying that it removes the subject's rows, but their count does not fall");
      }
      seen.rows = rows == UnfencedStore.UNCOUNTED ? seen.rows : rows;
      seen.nextLook = 2 * seen.chunks;
    }
  }
}
