/**
 * The two ways in which a loop has slow work done without blocking: {@code Worker} runs a call on
 * another loop, and {@code AuthorityCalls} sends one to the authority. Both deliver the result on
 * the loop that asked.
 *
 * <p>This package is internal. Its classes are public only for the rest of the participant.
 */
package dev.cenotaph.participant.calls;
