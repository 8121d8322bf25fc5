/**
 * The gate, which every write, read and replayed record passes.
 *
 * <p>{@code FencedGate} takes requests from any thread and holds them until a barrier has passed.
 * {@code Admission} then has the {@code Judge} compare each with the fences, and records what it
 * admits in the {@code Drain}, which sweeps wait for. All but the arrival runs on the gate loop,
 * which must never block.
 *
 * <p>This package is internal. Its classes are public only for the rest of the participant.
 */
package dev.cenotaph.participant.gate;
