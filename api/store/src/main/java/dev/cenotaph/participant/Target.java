package dev.cenotaph.participant;

/**
 * The rows that an erasure must remove: the subject's, of every generation up to and including
 * {@code throughGeneration}. That is {@link Long#MAX_VALUE} for rows of any generation, which an
 * external store is asked to remove, and every store to count, while the subject is tombstoned.
 *
 * @param tombstone the generation of the subject's latest tombstone, or 0 if the target comes from
 *     no erasure. Unlike "any generation", it is safe to act on however late it arrives.
 */
public record Target(String subject, long throughGeneration, long tombstone) {
  /** Rows to count or remove, apart from any erasure. */
  public Target(String subject, long throughGeneration) {
    this(subject, throughGeneration, 0);
  }
}
