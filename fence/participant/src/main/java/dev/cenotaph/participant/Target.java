package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.v1.Fence;

/**
 * The rows that an erasure must remove: the subject's, of every generation up to and including
 * {@code throughGeneration}. That is {@link Long#MAX_VALUE} while the subject is tombstoned.
 */
public record Target(String subject, long throughGeneration) {
  /** The rows of the erasure at a position. */
  static Target of(FenceLog fences, long position) {
    Fence tombstone = fences.get(position);
    boolean stands = fences.generation(tombstone.getSubject()) == tombstone.getGeneration();
    return new Target(tombstone.getSubject(), stands ? Long.MAX_VALUE : tombstone.getGeneration());
  }
}
