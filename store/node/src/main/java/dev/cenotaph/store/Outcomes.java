package dev.cenotaph.store;

import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.TurnedAway;
import java.util.List;

/**
 * Hears what became of submitted writes. Each write meets exactly one of the last three methods.
 * They are called on any thread, the submitter's included, and must not block or throw.
 */
public interface Outcomes {
  /** Whether the submitter may still write, asked once its writes have passed the gate. */
  default boolean permitted() {
    return true;
  }

  /** The writes are durable. They come in the order submitted. */
  void accepted(List<Write> writes);

  /** The gate refused the write, and its audit event is durable. */
  void refused(Write write, Refused refused);

  /** The writes left no trace, unless the cause is that their outcome is unknown. */
  void turnedAway(List<Write> writes, TurnedAway why);
}
