package dev.cenotaph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The rules for subject ids and row keys. */
public final class Ids {
  public static final String REFERENCE_RULE = "1 to 200 printable characters";

  public static final int MAX_LENGTH = 128;
  public static final String ESCAPED = "invalid:";

  private Ids() {}

  /** Says what is wrong with an id or key, as the end of a sentence, or null if it is valid. */
  public static @Nullable String flaw(String id) {
    if (id.isEmpty() || id.length() > MAX_LENGTH) {
      return "must have 1 to " + MAX_LENGTH + " characters, not " + id.length();
    }
    for (int i = 0; i < id.length(); i++) {
      if (!isAllowed(id.charAt(i))) {
        return String.format(
            Locale.ROOT,
            "must be printable ASCII with no space, but character %d is U+%04X",
            i + 1,
            id.codePointAt(i));
      }
    }
    return null;
  }

  /** Whether these bytes are a valid id or key. */
  public static boolean isValid(byte[] bytes, int from, int length) {
    if (length == 0 || length > MAX_LENGTH) {
      return false;
    }
    for (int i = from; i < from + length; i++) {
      if (!isAllowed(bytes[i])) {
        return false;
      }
    }
    return true;
  }

  private static boolean isAllowed(int character) {
    return character > ' ' && character <= '~';
  }

  /** Returns a valid subject id, or throws {@link IllegalArgumentException} naming the cause. */
  public static String subject(String subject) {
    return check("A subject id ", subject);
  }

  /** A valid id as it is, and any other in the form that names it. That may still be too long. */
  public static String escape(String stored) {
    return flaw(stored) == null ? stored : ESCAPED + URLEncoder.encode(stored, UTF_8);
  }

  /** Returns a valid row key, or throws {@link IllegalArgumentException} naming the cause. */
  public static String key(String key) {
    return check("A row key ", key);
  }

  private static String check(String what, String id) {
    String flaw = flaw(id);
    if (flaw != null) {
      throw new IllegalArgumentException(what + flaw);
    }
    return id;
  }

  /** Whether the text can be an attestation's reference, which goes on certificates. */
  public static boolean isReference(String text) {
    return !text.isBlank() && text.matches("[^\\p{C}\\p{Zl}\\p{Zp}]{1,200}");
  }
}
