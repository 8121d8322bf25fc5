package dev.cenotaph.engines.repeats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cenotaph.engines.Value;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A caller's name for one write, as 128 bits of a SHA-256 that also covers the subject and
 * generation. A hash still confirms a guess, so it is kept with those two, and purged with their
 * rows.
 *
 * <p>{@link #of} gives the name alone. {@link #forWrite} mixes the write into the low half, so the
 * same name for another write has the same high half and a different low one.
 */
public record IdempotencyKey(String subject, long generation, long high, long low) {
  private static final int MAX_CHARS = 128;
  private static final Pattern DATED = Pattern.compile("at=(\\d{1,15});");

  public static IdempotencyKey of(String subject, long generation, String text) {
    // Neither an id nor a key may hold a line break.
    String named = subject + "\n" + generation + "\n" + text;
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashString(named, UTF_8).asBytes());
    return new IdempotencyKey(subject, generation, hash.getLong(), hash.getLong());
  }

  /** This name, given to a put or (with no value) a delete. It reads the whole value. */
  public IdempotencyKey forWrite(String row, @Nullable Value value) throws IOException {
    Hasher write = Hashing.sha256().newHasher().putLong(high).putLong(low);
    write.putString(row + (value == null ? "\n-" : "\n+"), UTF_8);
    if (value != null) {
      try (InputStream bytes = value.open()) {
        bytes.transferTo(Funnels.asOutputStream(write));
      }
    }
    return new IdempotencyKey(subject, generation, high, write.hash().asLong());
  }

  /** The time of day before which its write was not sent, if the key begins with one. */
  public static OptionalLong dateMs(String text) {
    Matcher date = DATED.matcher(text);
    return date.lookingAt() ? OptionalLong.of(Long.parseLong(date.group(1))) : OptionalLong.empty();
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
}
