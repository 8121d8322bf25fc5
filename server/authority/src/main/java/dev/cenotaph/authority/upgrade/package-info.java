/**
 * The authority's side of a rolling upgrade: it hears which release each process runs, and raises
 * the feature level when an operator asks. {@link dev.cenotaph.protocol.levels} gives the steps.
 */
package dev.cenotaph.authority.upgrade;
