package dev.cenotaph.service;

import org.jspecify.annotations.Nullable;

/**
 * The result of a fenced read.
 *
 * @param generation a write that follows from the value must carry it
 * @param value null if the subject is erased, or has written nothing since it was reopened
 */
public record Reading<R>(long generation, boolean erased, @Nullable R value) {}
