package dev.cenotaph.participant;

/**
 * The rows that an erasure must remove: the subject's, of every generation up to and including
 * {@code throughGeneration}. That is {@link Long#MAX_VALUE} while the subject is tombstoned.
 */
public record Target(String subject, long throughGeneration) {}
