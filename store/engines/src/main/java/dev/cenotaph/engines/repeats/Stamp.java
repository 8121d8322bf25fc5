package dev.cenotaph.engines.repeats;

import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import org.jspecify.annotations.Nullable;

/**
 * What tells a write from all others: its id among a sender's writes, an idempotency key, or both.
 *
 * @param continues whether the record before has the same sender and the id before, so that the log
 *     need not spell them out again
 * @param refusal if the write was not stored but refused, its audit event less the subject
 */
public record Stamp(
    @Nullable Sender sender,
    long id,
    boolean continues,
    @Nullable IdempotencyKey key,
    @Nullable Refused refusal) {
  /** Of a write that is stored. */
  public Stamp(@Nullable Sender sender, long id, boolean continues, @Nullable IdempotencyKey key) {
    this(sender, id, continues, key, null);
  }

  /** The part that says nothing of any subject, or null if there is none. */
  public @Nullable Stamp withoutKey() {
    return sender == null ? null : new Stamp(sender, id, continues, null);
  }
}
