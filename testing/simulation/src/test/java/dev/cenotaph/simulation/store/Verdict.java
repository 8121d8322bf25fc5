package dev.cenotaph.simulation.store;

import dev.cenotaph.protocol.v1.Refused;

/** What a client is told of one write. */
public sealed interface Verdict {
  Row row();

  /** {@code lasting} is false if the process had been replaced, and its log left behind. */
  record Accepted(Row row, boolean lasting) implements Verdict {}

  record Declined(Row row, Refused refused, StoreProcess by) implements Verdict {}

  record TurnedAway(Row row) implements Verdict {}

  /** The write may or may not be stored. */
  record Unknown(Row row) implements Verdict {}
}
