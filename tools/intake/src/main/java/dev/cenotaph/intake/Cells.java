package dev.cenotaph.intake;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Splits text into cells that have no space around them. */
final class Cells {
  static final CharMatcher DELIMITER = CharMatcher.anyOf(",;\t|");
  static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  /** With the no-break and zero-width spaces that come along when an id is pasted from a page. */
  private static final CharMatcher SPACE = CharMatcher.whitespace().or(CharMatcher.is('\u200B'));

  private Cells() {}

  static CSVParser parser(String text, char delimiter) throws IOException {
    return CSVParser.parse(
        text,
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get());
  }

  static List<String> of(CSVRecord row) {
    return row.stream().map(Cells::trim).toList();
  }

  /** The cells of one line, or none if its quotes do not pair up. */
  static List<String> of(String line, char delimiter) {
    try (CSVParser parser = parser(line, delimiter)) {
      return parser.stream().findFirst().map(Cells::of).orElse(List.of());
    } catch (IOException | UncheckedIOException unpaired) {
      return List.of();
    }
  }

  static String trim(String text) {
    return SPACE.trimFrom(text);
  }

  /** Whether a line is an empty row, however many columns it has. */
  static boolean blank(String line) {
    return SPACE.or(DELIMITER).matchesAllOf(line.replace("\"\"", ""));
  }
}
