package dev.cenotaph.authority.export;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.base.CharMatcher;
import com.google.common.html.HtmlEscapers;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.Row;
import java.io.IOException;
import java.io.OutputStream;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One HTML page, which runs nothing and loads nothing. Text is shown, and any other value is a file
 * to save.
 */
final class ReadablePage extends ExportWriter {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang="en"><head><meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      <title>Your data</title>
      <style>
      body { font: 15px/1.5 system-ui, sans-serif; max-width: 60em; margin: 2em auto; padding: 0 1em }
      table { border-collapse: collapse; width: 100% }
      th, td { text-align: left; vertical-align: top; padding: .4em .8em; border-top: 1px solid #ccc }
      td { white-space: pre-wrap; overflow-wrap: anywhere; min-width: 8em }
      </style></head><body>
      """;
  private static final CharMatcher UNPRINTABLE =
      CharMatcher.javaIsoControl().and(CharMatcher.noneOf("\t\r\n"));

  ReadablePage(OutputStream out, String subject, List<String> leftOut) throws IOException {
    super(out);
    print(HEAD + "<h1>The data held about " + escape(subject) + "</h1>\n");
    print("<p>Exported on " + LocalDate.now(ZoneOffset.UTC) + ".</p>\n");
    if (!leftOut.isEmpty()) {
      print("<p>Not included: " + escape(String.join(", ", leftOut)) + ".</p>\n");
    }
    print("<table><tr><th>Store</th><th>Record</th><th>Content</th></tr>\n");
  }

  @Override
  public void write(String store, Row row) throws IOException {
    String text = row.getValue().toStringUtf8();
    if (row.getValue().isValidUtf8() && UNPRINTABLE.matchesNoneOf(text)) {
      print(beginRow(store, row) + fields(text).orElseGet(() -> escape(text)) + "</td></tr>\n");
    } else {
      super.write(store, row);
    }
  }

  @Override
  public void finish() throws IOException {
    print("</table>\n<p>This is the end of the export.</p></body></html>\n");
  }

  @Override
  String beforeBase64(String store, Row row) {
    return beginRow(store, row)
        + "<a download=\""
        + escape(row.getKey())
        + "\" href=\"data:application/octet-stream;base64,";
  }

  @Override
  String afterBase64() {
    return "\">Save this file</a></td></tr>\n";
  }

  private static String beginRow(String store, Row row) {
    return "<tr><td>" + escape(store) + "</td><td>" + escape(row.getKey()) + "</td><td>";
  }

  /**
   * A line for each field, if the text is one JSON object, as a database's row is. The values are
   * taken as text, so that no number is rounded.
   */
  private static Optional<String> fields(String text) throws IOException {
    List<String> lines = new ArrayList<>();
    try (JsonParser json = Json.MAPPER.createParser(text.toCharArray())) {
      if (!text.startsWith("{") || json.nextToken() != JsonToken.START_OBJECT) {
        return Optional.empty();
      }
      for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
        lines.add("<b>" + escape(name) + ":</b> " + escape(nextValue(json, text)));
      }
      return json.nextToken() != null || lines.isEmpty()
          ? Optional.empty()
          : Optional.of(String.join("\n", lines));
    } catch (JsonProcessingException notJson) {
      return Optional.empty();
    }
  }

  private static String nextValue(JsonParser json, String text) throws IOException {
    if (!json.nextToken().isStructStart()) {
      return json.getText();
    }
    int start = (int) json.currentTokenLocation().getCharOffset();
    return text.substring(start, (int) json.skipChildren().currentLocation().getCharOffset());
  }

  private static String escape(String text) {
    return HtmlEscapers.htmlEscaper().escape(text);
  }
}
