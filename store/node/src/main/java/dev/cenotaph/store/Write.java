package dev.cenotaph.store;

import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.protocol.v1.Mutation;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.store.data.Staging;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A client's write.
 *
 * @param id the caller's own, to match the outcome to the request
 * @param value null deletes the subject's rows with this key. A value in a file must come from
 *     {@link Upload#finish}, and the store disposes of it whatever the outcome.
 * @param sender if it is set, a write with the same sender and id is stored once
 * @param idempotencyKey likewise, for writes with the same subject and generation
 * @param keyHash of that key and this write
 */
public record Write(
    long id,
    String subject,
    long generation,
    String key,
    @Nullable Value value,
    @Nullable Sender sender,
    @Nullable String idempotencyKey,
    @Nullable IdempotencyKey keyHash)
    implements Claim {
  /** Hashes a keyed write's value, which spares the gate's loop. It blocks if that is a file. */
  public Write(
      long id,
      String subject,
      long generation,
      String key,
      @Nullable Value value,
      @Nullable Sender sender,
      @Nullable String idempotencyKey) {
    this(
        id,
        subject,
        generation,
        key,
        value,
        sender,
        idempotencyKey,
        idempotencyKey == null
            ? null
            : hash(IdempotencyKey.of(subject, generation, idempotencyKey), key, value));
  }

  /** A write that is stored as often as it is sent. */
  public Write(long id, String subject, long generation, String key, @Nullable Value value) {
    this(id, subject, generation, key, value, null, null);
  }

  /** The write that a message names, with a value that may have come in many messages. */
  public static Write of(long id, Mutation named, @Nullable Value value, @Nullable Sender sender) {
    String once = named.getIdempotencyKey().isEmpty() ? null : named.getIdempotencyKey();
    return new Write(
        id, named.getSubject(), named.getGeneration(), named.getKey(), value, sender, once);
  }

  private static IdempotencyKey hash(IdempotencyKey name, String row, @Nullable Value value) {
    try {
      return name.forWrite(row, value);
    } catch (IOException e) {
      if (value instanceof Value.InFile staged) {
        Staging.discard(staged.file());
      }
      throw new UncheckedIOException(e);
    }
  }
}
