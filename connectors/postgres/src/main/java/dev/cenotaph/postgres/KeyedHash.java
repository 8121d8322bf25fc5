package dev.cenotaph.postgres;

import java.util.List;

/** The SQL for the hashes in {@code cenotaph.key}. {@code predates} in judge.sql must agree. */
final class KeyedHash {
  private KeyedHash() {}

  /** An array of texts. The kind keeps equal values of different columns apart. */
  static String key(String kind, List<String> texts) {
    return "ARRAY[" + Quote.text(kind) + ", " + String.join(", ", texts) + "]";
  }

  static String of(String key) {
    return "sha256((SELECT secret FROM cenotaph.secret) || convert_to(" + key + "::text, 'UTF8'))";
  }
}
