package dev.cenotaph.participant;

/** What the gate judges of a write: whose it is, and the generation that it carries. */
public interface Claim {
  String subject();

  long generation();

  /**
   * The writer's name for a write that it has already refused, so that repeats are audited once.
   */
  default String refusedAs() {
    return "";
  }
}
