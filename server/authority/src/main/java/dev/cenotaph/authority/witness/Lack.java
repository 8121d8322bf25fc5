package dev.cenotaph.authority.witness;

import dev.cenotaph.authority.service.UnavailableException;

/**
 * What a committed change still needs outside the authority's disks, before anyone may rely on it.
 */
public enum Lack {
  NOTHING(""),
  WITNESSES(
      "More than half of the store nodes are silent, so its loss with the authority's disks could"
          + " go unnoticed. Start them, and ask again. If they are running, see whether an alert"
          + " asks for a recovery"),
  DEPARTURE(
      "Store nodes were written off or retired, and too few of the earlier nodes have witnessed"
          + " that. Beside the authority's old disks, they could undo this unnoticed. Start more of"
          + " the nodes, and ask again. If those that left can never run again, run \"cenotaph hold"
          + " confirm --without NODES\" with their names"),
  ARCHIVE(
      "No archive has it yet, so a loss of every machine would undo it. Run \"cenotaph archive"
          + " status\" to see why, mend that, and ask again");

  private final String advice;

  Lack(String advice) {
    this.advice = advice;
  }

  /**
   * Throws, unless nothing is lacking. {@code done} says what has happened, and begins a sentence.
   */
  public void check(String done) {
    if (this != NOTHING) {
      throw UnavailableException.unconfirmed(done + ", but not confirmed. " + advice);
    }
  }
}
