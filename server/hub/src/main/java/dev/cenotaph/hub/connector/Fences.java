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

  /**
   * Whether an operator has called this reopened subject's rows old. Ask it of a row whose age the
   * store cannot tell: a no puts the question to the operator. The hub ends the run when a yes
   * ends, as it does once a report has none of the subject's rows.
   */
  boolean calledOld(String subject);
}
