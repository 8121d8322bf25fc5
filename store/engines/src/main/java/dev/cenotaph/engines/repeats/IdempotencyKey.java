package dev.cenotaph.engines.repeats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A caller's name for one write, as 128 bits of its SHA-256. A hash still confirms a guess, so it
 * is kept with its subject and generation, and purged with their rows.
 *
 * <p>It is comparable so that keys chosen to share a hash code cannot slow a hash table down.
 */
public record IdempotencyKey(String subject, long generation, long high, long low)
    implements Comparable<IdempotencyKey> {
  private static final int MAX_CHARS = 128;

  private static final Comparator<IdempotencyKey> ORDER =
      Comparator.comparingLong(IdempotencyKey::high)
          .thenComparingLong(IdempotencyKey::low)
          .thenComparingLong(IdempotencyKey::generation)
          .thenComparing(IdempotencyKey::subject);

  public static IdempotencyKey of(String subject, long generation, String text) {
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashString(text, UTF_8).asBytes());
    return new IdempotencyKey(subject, generation, hash.getLong(), hash.getLong());
  }

  /** Why the text cannot be a key, or null if it can. */
  public static @Nullable String flaw(String text) {
    boolean sound =
        !text.isEmpty()
            && text.length() <= MAX_CHARS
            && text.chars().allMatch(c -> c >= ' ' && c <= '~');
    return sound
        ? null
        : "An idempotency key must have 1 to " + MAX_CHARS + " printable ASCII characters";
  }

  @Override
  public int compareTo(IdempotencyKey other) {
    return ORDER.compare(this, other);
  }
}
