package dev.cenotaph.service;

import java.util.stream.Stream;

/**
 * A table whose rows outlast an erasure. {@link Tables#delete} and {@link Tables#count} leave it
 * out.
 *
 * @param why it goes on the certificate
 * @param count counts a subject's rows in this table
 */
public record Kept<T>(String table, String why, OfSubject<T, Long> count) {
  public Kept {
    if (!Stream.of(table, why).allMatch(text -> text.matches("\\P{Cc}{1,200}"))) {
      throw new IllegalArgumentException(
          "A kept table's name and reason have 1 to 200 printable characters");
    }
  }
}
