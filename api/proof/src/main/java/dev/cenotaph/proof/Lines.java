package dev.cenotaph.proof;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Splits a stream at line feeds alone, with a bound, and keeps every other byte as it is. */
final class Lines {
  private static final int MAX_LINE_BYTES = 1 << 20;

  private final InputStream in;
  private final byte[] buffer = new byte[1 << 16];
  private int start;
  private int end;
  private long number;

  Lines(InputStream in) {
    this.in = in;
  }

  /** The number of the last line asked for, from 1. */
  long number() {
    return number;
  }

  /** The next line without its line feed, or null at the end. */
  byte @Nullable [] next() throws IOException {
    number++;
    ByteArrayOutputStream line = new ByteArrayOutputStream(0);
    while (line.size() <= MAX_LINE_BYTES) {
      for (int at = start; at < end; at++) {
        if (buffer[at] == '\n') {
          line.write(buffer, start, at - start);
          start = at + 1;
          return line.toByteArray();
        }
      }
      line.write(buffer, start, end - start);
      start = 0;
      end = in.readNBytes(buffer, 0, buffer.length);
      if (end == 0 && line.size() == 0) {
        return null;
      } else if (end == 0) {
        throw new NotProvenException("the file is cut short in the middle of a line");
      }
    }
    throw new NotProvenException("the line is longer than any that an export has");
  }
}
