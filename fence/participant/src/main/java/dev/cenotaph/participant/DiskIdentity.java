package dev.cenotaph.participant;

/**
 * Lets the authority tell a copy's new disk from its old one.
 *
 * @param id drawn when the copy's folders were first used
 * @param wipedId the id that they had before the node itself emptied them, or 0
 */
public record DiskIdentity(long id, long wipedId) {
  /** For a store that has no disk of its own. */
  public static final DiskIdentity NONE = new DiskIdentity(0, 0);
}
