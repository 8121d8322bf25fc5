package dev.cenotaph.simulation.store;

import dev.cenotaph.participant.Claim;

/** A write, and the row that it makes. No two have the same id. */
public record Row(long id, String subject, long generation) implements Claim {}
