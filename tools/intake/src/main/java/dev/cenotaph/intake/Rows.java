package dev.cenotaph.intake;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads CSV a row at a time. A row spans several lines if a quoted cell has line breaks. */
final class Rows {
  /** Each cell of a row becomes a string, so this bounds the memory that a row takes. */
  static final int MAX_CHARS = 250_000;

  /** The parser reads ahead by less than this. */
  private static final int READ_AHEAD_CHARS = 16_384;

  /** Lines count from 1. */
  record Row(int line, int lastLine, List<String> cells) {}

  private final CSVParser parser;
  private final Iterator<CSVRecord> records;
  private int charsLeft;
  private int line = 1;
  private boolean broken;

  Rows(String text, char delimiter) {
    StringReader bounded =
        new StringReader(text) {
          @Override
          public int read(char[] into, int offset, int length) throws IOException {
            int read = super.read(into, offset, length);
            charsLeft -= Math.max(0, read);
            if (charsLeft < 0) {
              throw new IOException("The row is too long");
            }
            return read;
          }
        };
    CSVFormat format =
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get();
    try {
      parser = CSVParser.parse(bounded, format);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    records = parser.iterator();
  }

  /** The next row, or none at the end of the text or at a row that is {@link #broken}. */
  Optional<Row> next() {
    charsLeft = MAX_CHARS + READ_AHEAD_CHARS;
    try {
      if (broken || !records.hasNext()) {
        return Optional.empty();
      }
    } catch (UncheckedIOException unreadable) {
      broken = true;
      return Optional.empty();
    }
    List<String> cells = records.next().stream().map(Cells::trim).toList();
    Row row = new Row(line, Math.toIntExact(parser.getCurrentLineNumber()), cells);
    line = row.lastLine + 1;
    return Optional.of(row);
  }

  /** Whether the row at {@link #line} has quotes that do not pair up, or is too long. */
  boolean broken() {
    return broken;
  }

  /** The line on which the next row starts. */
  int line() {
    return line;
  }
}
