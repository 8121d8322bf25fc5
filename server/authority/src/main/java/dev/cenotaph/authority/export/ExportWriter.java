package dev.cenotaph.authority.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.http.Problem;
import dev.cenotaph.protocol.v1.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Base64;
import java.util.List;

/**
 * Writes an export row by row. It never closes the stream, since a failure must leave the answer
 * cut off.
 */
public abstract class ExportWriter {
  final OutputStream out;

  ExportWriter(OutputStream out) {
    this.out = out;
  }

  /** Copies a value to a stream, and returns false if its row has gone. */
  public interface Value {
    boolean copyTo(OutputStream to) throws IOException, InterruptedException;
  }

  public static ExportWriter jsonLines(OutputStream out) {
    return new JsonLines(out);
  }

  /** {@code leftOut} names the stores that the operator has chosen to do without. */
  public static ExportWriter page(OutputStream out, String subject, List<String> leftOut)
      throws IOException {
    return new ReadablePage(out, subject, leftOut);
  }

  /** For a row that holds its whole value. */
  public void write(String store, Row row) throws IOException {
    print(
        beforeBase64(store, row)
            + Base64.getEncoder().encodeToString(row.getValue().toByteArray())
            + afterBase64());
  }

  /** For a value too large for its page. A row that has gone since is left out, as if unlisted. */
  public final void stream(String store, Row row, Value value)
      throws IOException, InterruptedException {
    var entry = new BegunAtFirstByte(beforeBase64(store, row));
    boolean found;
    try (OutputStream base64 = Base64.getEncoder().wrap(entry)) {
      found = value.copyTo(base64);
    }
    if (found) {
      entry.begin();
      print(afterBase64());
    } else if (entry.begun) {
      throw new Problem(409, "A row was deleted during the export; ask again");
    }
  }

  /** Only for an export that is whole. */
  public void finish() throws IOException {}

  abstract String beforeBase64(String store, Row row);

  abstract String afterBase64();

  final void print(String text) throws IOException {
    out.write(text.getBytes(UTF_8));
  }

  /** Closing it leaves the response open. */
  private final class BegunAtFirstByte extends OutputStream {
    private final String head;
    private boolean begun;

    BegunAtFirstByte(String head) {
      this.head = head;
    }

    OutputStream begin() throws IOException {
      if (!begun) {
        begun = true;
        print(head);
      }
      return out;
    }

    @Override
    public void write(int oneByte) throws IOException {
      begin().write(oneByte);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      begin().write(bytes, offset, length);
    }
  }
}
