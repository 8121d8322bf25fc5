package dev.cenotaph.participant;

import dev.cenotaph.participant.barrier.Witness;

/**
 * What all the copies on a node share. It outlives their incarnations.
 *
 * @param witness keeps the node's one mark
 */
public record NodeParts(Witness witness) {}
