package dev.cenotaph.authority.export;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.cenotaph.protocol.v1.Row;
import java.io.OutputStream;

/** One JSON object for each row, with its value in base64. */
final class JsonLines extends ExportWriter {
  JsonLines(OutputStream out) {
    super(out);
  }

  @Override
  String beforeBase64(String store, Row row) {
    return "{\"store\":"
        + quoted(store)
        + ",\"key\":"
        + quoted(row.getKey())
        + ",\"generation\":"
        + row.getGeneration()
        + ",\"value\":\"";
  }

  @Override
  String afterBase64() {
    return "\"}\n";
  }

  private static String quoted(String text) {
    return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
  }
}
