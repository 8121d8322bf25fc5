package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** An erasure in words. */
final class ErasureText {
  private static final String ROW = "  %-22s %12s %8s  %-24s  %s";

  private ErasureText() {}

  static String headline(String id, String subject, List<String> pendingStores) {
    return "Erasure %s of %s is %s."
        .formatted(
            id,
            subject,
            pendingStores.isEmpty()
                ? "complete"
                : "partial, waiting for " + String.join(", ", pendingStores));
  }

  /** The headline and a line for each store, from the HTTP API's form of an erasure. */
  static String full(JsonNode erasure) {
    if (!erasure.hasNonNull("generation")) {
      return notErased(erasure);
    }
    List<String> pending =
        erasure.path("pending_stores").valueStream().map(JsonNode::asText).toList();
    List<String> lines = new ArrayList<>();
    lines.add(headline(erasure.path("id").asText(), erasure.path("subject").asText(), pending));
    lines.add(ROW.formatted("STORE", "ROWS REMOVED", "ATTEMPTS", "PURGED", "VERIFIED EMPTY"));
    erasure
        .path("stores")
        .forEachEntry(
            (store, progress) ->
                lines.add(
                    ROW.formatted(
                        store,
                        progress.path("rows_removed").asLong(),
                        progress.path("attempts").asLong(),
                        progress.path("purged_at").asText("not yet"),
                        verified(progress) + lapses(progress))));
    return String.join("\n", lines);
  }

  private static String lapses(JsonNode progress) {
    int lapses = progress.path("lapses").asInt();
    return lapses == 0 ? "" : " (" + lapses + (lapses == 1 ? " lapse)" : " lapses)");
  }

  private static String notErased(JsonNode request) {
    String head =
        "Request %s to erase %s is %s; nothing is erased."
            .formatted(
                request.path("id").asText(),
                request.path("subject").asText(),
                request.path("state").asText());
    return request
        .path("holds")
        .valueStream()
        .map(
            hold ->
                "\n  Hold %s: %s".formatted(hold.path("id").asText(), hold.path("reason").asText()))
        .collect(Collectors.joining("", head, ""));
  }

  private static String verified(JsonNode progress) {
    if (progress.hasNonNull("verified_at")) {
      return progress.get("verified_at").asText();
    }
    if (progress.path("retired").asBoolean()) {
      return "never: the store is retired";
    }
    return progress.hasNonNull("last_error")
        ? "not yet: " + progress.get("last_error").asText()
        : "not yet";
  }
}
