package dev.cenotaph.hub.connector;

/** The fence log up to one point, as it bears on one store's rows. Thread-safe. */
public interface Fences {
  enum Fate {
    LIVE,
    /** Its generation has ended. That never changes, so it may be removed however late. */
    DEAD,
    /**
     * It must be counted, and must not be removed. Either its subject was reopened before the store
     * joined and nobody has called such rows old, or it is above a tombstone that stands.
     */
    DISPUTED
  }

  FencePoint point();

  /** A row that has no generation has generation 1. A subject with no fence reads no file. */
  Fate of(String subject, long generation);

  /** The same, for an id in UTF-8. It makes no string unless the id may have a fence. */
  Fate of(byte[] bytes, int from, int length, long generation);

  /** Whether an operator has said that the rows which this subject brought are all old. */
  boolean calledOld(String subject);
}
