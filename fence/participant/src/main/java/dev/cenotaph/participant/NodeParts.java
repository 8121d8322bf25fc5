package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.barrier.FetchTurn;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.participant.gate.GateMemory;
import java.util.function.BooleanSupplier;

/**
 * What a copy shares with the others on its node. These outlive its incarnation.
 *
 * @param witness keeps the node's one mark
 * @param fences the copy's own {@linkplain FenceLog#view view} of the node's fence log
 * @param saver the one loop on which the copies save what they remember, so that a takeover of many
 *     shards does not queue behind hundreds of syncs
 * @param crowded whether the node has so many copies that the idle ones should do less
 */
public record NodeParts(
    Witness witness,
    FenceLog fences,
    FetchTurn fetches,
    GateMemory memory,
    OrderMemory orders,
    Loop saver,
    BooleanSupplier crowded) {}
