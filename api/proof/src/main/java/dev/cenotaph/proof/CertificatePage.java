package dev.cenotaph.proof;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.html.HtmlEscapers;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/** A certificate as one printable HTML page, which runs nothing and loads nothing. */
public final class CertificatePage {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang="en"><head><meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
      """;

  private final JsonNode certificate;
  private final CertificateWords words;
  private final StringBuilder html = new StringBuilder(HEAD);

  private CertificatePage(JsonNode certificate) {
    this.certificate = certificate;
    words = new CertificateWords(certificate);
  }

  public static String of(JsonNode certificate) {
    return new CertificatePage(certificate).whole();
  }

  private String whole() {
    text("title", "Certificate of erasure " + certificate.path("erasure_id").asText());
    html.append("<style>\n").append(style()).append("</style></head><body>\n");
    boolean complete =
        certificate.path("weaker_stores").isEmpty() && certificate.path("retained").isEmpty();
    text("h1", complete ? "Certificate of erasure" : "Certificate of settled erasure");
    text("p", words.summary());
    words
        .cautions()
        .forEach(
            caution ->
                html.append("<p class=\"caution\">").append(escape(caution)).append("</p>\n"));
    facts(
        "Subject", "subject",
        "Generation", "generation",
        "Ticket", "ticket",
        "Requested by", "requested_by",
        "Requested at", "requested_at",
        "Acknowledged at", "acknowledged_at",
        "First answered at", "first_answered_at",
        "First complete at", "first_completed_at",
        "This copy issued at", "issued_at");
    stores();
    if (!words.copies().isEmpty()) {
      list("Copies", words.copies());
    }
    if (!words.coverage().isEmpty()) {
      list("Tables covered", words.coverage());
    }
    list("Since the erasure", words.since());
    List<String> backups = words.backups();
    list("Backups", backups.isEmpty() ? List.of("No store reports an older backup.") : backups);
    text("p", certificate.path("backups_note").asText());
    text("h2", "Signature");
    facts(
        "Cluster", "cluster", "Algorithm", "algorithm", "Key", "key_id", "Signature", "signature");
    text("p", "The signature covers the JSON certificate, not this page. To check it, run:");
    text("pre", "cenotaph verify certificate.json --key public-key.pem");
    html.append("<details><summary>The JSON certificate</summary>\n");
    text("pre", certificate.toPrettyString());
    return html.append("</details></body></html>\n").toString();
  }

  private void stores() {
    text("h2", "Stores");
    text(
        "p",
        "Each fenced store's verifier counted the subject's raw rows, apart from its sweeper.");
    html.append("<table class=\"list\"><thead>");
    row(
        "th",
        "Store",
        "Level",
        "Rows removed",
        "Zero verified",
        "Node, incarnation",
        "Bytes purged",
        "Last clean patrol");
    html.append("</thead><tbody>");
    for (Map.Entry<String, JsonNode> entry : certificate.path("stores").properties()) {
      JsonNode store = entry.getValue();
      JsonNode verified = store.path("verified");
      row(
          "td",
          entry.getKey(),
          store.path("level").asText("fenced"),
          CertificateWords.rowsRemoved(
              store.path("rows_removed").asLong(), CertificateWords.countIsExact(store)),
          time(verified.path("at"), whyUnverified(store)),
          verified.isObject()
              ? verified.path("node").asText() + ", " + verified.path("incarnation")
              : "",
          time(store.path("purged_at"), "not yet"),
          time(store.path("last_clean_patrol_at"), "none yet"));
    }
    html.append("</tbody></table>\n");
  }

  private static String whyUnverified(JsonNode store) {
    return switch (store.path("status").asText()) {
      case "retained" -> "NO: ROWS ARE KEPT";
      case "sealed" -> "COUNTED, WITH READS NOT FENCED";
      case "counted" -> "COUNTED, WITH NO FENCE";
      case "attested" -> "NO: ONLY ATTESTED";
      case "not_checked" -> "NOT CHECKED";
      default -> "NOT CONFIRMED";
    };
  }

  /** On two lines, so that three columns of times fit across a page. */
  private static String time(JsonNode time, String absent) {
    return time.isTextual() ? time.asText().replace('T', '\n') : absent;
  }

  /** Takes pairs of a label and a member's name. */
  private void facts(String... pairs) {
    html.append("<table class=\"facts\">");
    for (int i = 0; i < pairs.length; i += 2) {
      String absent = pairs[i + 1].equals("ticket") ? "none" : "unknown";
      html.append("<tr>");
      text("th", pairs[i]);
      text("td", certificate.path(pairs[i + 1]).asText(absent));
      html.append("</tr>");
    }
    html.append("</table>\n");
  }

  private void list(String heading, List<String> items) {
    text("h2", heading);
    html.append("<ul>");
    items.forEach(item -> text("li", item));
    html.append("</ul>\n");
  }

  private void row(String tag, String... cells) {
    html.append("<tr>");
    List.of(cells).forEach(cell -> text(tag, cell));
    html.append("</tr>");
  }

  private void text(String tag, String content) {
    html.append("<%s>%s</%s>\n".formatted(tag, escape(content), tag));
  }

  private static String escape(String text) {
    return HtmlEscapers.htmlEscaper().escape(text);
  }

  private static String style() {
    try {
      return Resources.toString(
          Resources.getResource(CertificatePage.class, "certificate.css"), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
