package dev.cenotaph.store;

import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Claim;
import org.jspecify.annotations.Nullable;

/**
 * A client's write.
 *
 * @param id the caller's own, to match the outcome to the request
 * @param value null deletes the subject's rows with this key. A value in a file must come from
 *     {@link Upload#finish}, and the store disposes of it whatever the outcome.
 */
public record Write(long id, String subject, long generation, String key, @Nullable Value value)
    implements Claim {}
