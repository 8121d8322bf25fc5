package dev.cenotaph.proof;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.erdtman.jcs.JsonCanonicalizer;

/** The bytes that are signed: a document in the canonical form of RFC 8785. */
final class Canonical {
  private static final long LARGEST_EXACT = (1L << 53) - 1;

  private Canonical() {}

  static byte[] of(JsonNode document) {
    checkExact(document);
    try {
      String text = new JsonCanonicalizer(document.toString()).getEncodedString();
      // Encoding turns half a surrogate pair into '?', which an id may really hold.
      checkArgument(UTF_8.newEncoder().canEncode(text), "it holds text that is not Unicode");
      return text.getBytes(UTF_8);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** The canonical form rounds numbers to doubles, so two others could share one signature. */
  private static void checkExact(JsonNode node) {
    checkArgument(
        !node.isNumber()
            || (node.isIntegralNumber() && Math.abs(node.doubleValue()) <= LARGEST_EXACT),
        "%s is not a whole number below 2^53",
        node);
    node.forEach(Canonical::checkExact);
  }
}
