package dev.cenotaph.store.copies;

import dev.cenotaph.core.Loop;
import dev.cenotaph.store.log.LogEnvironment;

/**
 * The loops of one copy. Each must be its own, and the copy closes none.
 *
 * @param control makes every decision about roles, and waits for no disk while there are peers
 * @param feed reads the log for followers that are behind
 * @param apply reads the log for the engine
 */
public record CopyLoops(Loop control, Loop feed, Loop apply, LogEnvironment log) {}
