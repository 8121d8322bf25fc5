package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.participant.barrier.FetchTurn;
import dev.cenotaph.participant.barrier.Witness;

/**
 * What a copy shares with the others on its node. These outlive its incarnation.
 *
 * @param witness keeps the node's one mark
 * @param fences the copy's own {@linkplain FenceLog#view view} of the node's fence log
 */
public record NodeParts(Witness witness, FenceLog fences, FetchTurn fetches) {}
