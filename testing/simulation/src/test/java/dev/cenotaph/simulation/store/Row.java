package dev.cenotaph.simulation.store;

import dev.cenotaph.participant.Claim;

/** A write, and the row that it makes. No two have the same id. A planted row's is negative. */
public record Row(long id, String subject, long generation) implements Claim {
  /** A row that did not pass the gate. Only a full scan sees one that is not indexed. */
  public static Row plant(long serial, String subject, long generation, boolean indexed) {
    return new Row(-2 * serial - (indexed ? 0 : 1), subject, generation);
  }

  public boolean planted() {
    return id < 0;
  }

  boolean indexed() {
    return id > 0 || id % 2 == 0;
  }
}
