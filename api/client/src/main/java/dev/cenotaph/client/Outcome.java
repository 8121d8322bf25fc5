package dev.cenotaph.client;

/**
 * How a write ended. Only after {@link Accepted} or {@link Unknown} can it be read from the store.
 * If the client had to send a write again, and an erasure has refused it since, that erasure
 * removes whatever the earlier sending stored.
 */
public sealed interface Outcome {
  /** Whether the write left nothing behind and may succeed if sent again, unchanged. */
  default boolean retryable() {
    return this instanceof Unverified || this instanceof Overloaded || this instanceof Unreachable;
  }

  /** The write is durable. */
  record Accepted() implements Outcome {}

  /** The gate refused the write, and the refusal is on record. */
  sealed interface Refused extends Outcome {
    RefusalEvent refusal();
  }

  /** The subject is erased. Drop the write. */
  record Erased(RefusalEvent refusal) implements Refused {}

  /** The write's generation is not the subject's, or is missing. Drop the write. */
  record Stale(RefusalEvent refusal) implements Refused {}

  /** The node could not reach the authority, to check the write or to audit it. Retry. */
  record Unverified(RefusalEvent refusal) implements Refused {}

  /** The client or the node had no room. Retry. */
  record Overloaded(String detail) implements Outcome {}

  /** No primary received the write. Retry. */
  record Unreachable(String detail) implements Outcome {}

  /**
   * The write was sent and not confirmed by its deadline, so it may be stored, now or later.
   * Sending it again is safe from erasure, but may add a second record to a log or a queue.
   */
  record Unknown(String detail) implements Outcome {}

  /** The write can never succeed: a bad id, size or token, or a store that takes no writes. */
  record Invalid(String detail) implements Outcome {}
}
