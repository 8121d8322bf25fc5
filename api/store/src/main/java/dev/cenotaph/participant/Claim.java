package dev.cenotaph.participant;

/** What the gate judges of a write: whose it is, and the generation that it carries. */
public interface Claim {
  String subject();

  long generation();
}
