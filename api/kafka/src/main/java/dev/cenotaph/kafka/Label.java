package dev.cenotaph.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cenotaph.gate.HubGate;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * The header that says whose a record is. Its value is the three parts in ASCII, with a space
 * between them, such as {@code 1 5120-9f3a61c2d4e8b705 cus-1042}.
 *
 * @param closed the fences that the hub had closed when it judged the record. Every record that
 *     they make dead precedes this one in its partition.
 */
public record Label(long generation, String closed, String subject) {
  public static final String HEADER = "cenotaph";

  /** On the records with which a hub tries a broker. They are empty, and should never land. */
  public static final String PROBE_HEADER = "cenotaph-probe";

  /** Null unless the last such header is well formed. */
  public static @Nullable Label of(Headers headers) {
    Header header = headers.lastHeader(HEADER);
    if (header == null || header.value() == null) {
      return null;
    }
    String text = new String(header.value(), ISO_8859_1);
    int first = text.indexOf(' ');
    int second = text.indexOf(' ', first + 1);
    if (second < 0) {
      return null;
    }
    try {
      long generation = Long.parseLong(text, 0, first, 10);
      String subject = text.substring(second + 1);
      return generation >= 1 && HubGate.isSubject(subject)
          ? new Label(generation, text.substring(first + 1, second), subject)
          : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  public byte[] bytes() {
    return (generation + " " + closed + " " + subject).getBytes(ISO_8859_1);
  }
}
