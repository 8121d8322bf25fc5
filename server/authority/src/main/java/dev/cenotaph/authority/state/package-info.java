/**
 * The fence group's replicated state: the fence log with its records of intent, the registry of
 * stores, and each node's incarnation and progress.
 *
 * <p>{@link dev.cenotaph.authority.state.FenceState} applies commands, and has no clock, thread or
 * file system of its own. After each command it publishes an immutable {@link
 * dev.cenotaph.authority.state.View}, which is all that other threads read.
 */
package dev.cenotaph.authority.state;
