/**
 * Keeps the node's copy of the fence log current, and notices when the authority cannot be reached
 * or trusted.
 *
 * <p>Safety rests on {@code Barrier}, {@code Quorum} and, in a store that has a lease, {@code
 * HeldLease}. The timers and routes decide only what a round costs. {@code DivergenceWatch} and
 * {@code Witness} detect an authority that has lost history. All of it runs on the gate loop,
 * except that {@code MarkFiles} is used on the witness loop.
 *
 * <p>This package is internal. Its classes are public only for the rest of the participant.
 */
package dev.cenotaph.participant.barrier;
