package dev.cenotaph.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.brakes.BrakeText;
import dev.cenotaph.cli.remote.InspectionText;
import dev.cenotaph.proof.CertificateWords;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** An erasure in words. */
final class ErasureText {
  private static final String ROW = "  %-22s %12s %8s  %-24s  %s";

  private ErasureText() {}

  static String headline(
      String id,
      String subject,
      List<String> pendingStores,
      List<String> weakerStores,
      JsonNode retained) {
    String finished =
        weakerStores.isEmpty()
            ? "complete"
            : "settled, with weaker evidence from " + String.join(", ", weakerStores);
    String kept =
        retained.valueStream().allMatch(rows -> rows.hasNonNull("until"))
            ? "settled, and keeps rows until they fall due"
            : "settled, and keeps rows until they are deleted";
    return "Erasure %s of %s is %s."
        .formatted(
            id,
            subject,
            pendingStores.isEmpty()
                ? (retained.isEmpty() ? finished : kept)
                : "partial, waiting for " + String.join(", ", pendingStores));
  }

  /** The headline and a line for each store, from the HTTP API's form of an erasure. */
  static String full(JsonNode erasure) {
    if (!erasure.hasNonNull("generation")) {
      return notErased(erasure);
    }
    List<String> pending = names(erasure.path("pending_stores"));
    List<String> lines = new ArrayList<>();
    lines.add(
        headline(
            erasure.path("id").asText(),
            erasure.path("subject").asText(),
            pending,
            names(erasure.path("weaker_stores")),
            erasure.path("retained")));
    if (!pending.isEmpty()) {
      lines.add(
          "  Nodes yet to confirm: "
              + String.join(", ", names(erasure.path("pending_nodes")))
              + ".");
    }
    cautions(erasure).forEach(caution -> lines.add("  " + caution));
    lines.add(terms(erasure));
    if (!pending.isEmpty() && erasure.hasNonNull("first_completed_at")) {
      lines.add("  It was first complete at " + erasure.get("first_completed_at").asText() + ".");
    }
    lines.add(ROW.formatted("STORE", "ROWS REMOVED", "ATTEMPTS", "PURGED", "VERIFIED EMPTY"));
    erasure
        .path("stores")
        .forEachEntry(
            (store, progress) ->
                lines.add(
                    ROW.formatted(
                        store,
                        rowsRemoved(progress),
                        progress.path("attempts").asLong(),
                        progress.path("purged_at").asText("not yet"),
                        verified(progress, pending.contains(store)) + lapses(progress))));
    return String.join("\n", lines);
  }

  /** The warnings that a complete erasure may not mean that the person's data is gone. */
  static List<String> cautions(
      boolean nothingFound, List<String> unconfirmed, JsonNode retained, JsonNode writtenOff) {
    List<String> cautions = new ArrayList<>(InspectionText.retained(retained));
    if (nothingFound) {
      cautions.add("No store that was checked held a row of it. Check the id for a typo.");
    }
    if (!unconfirmed.isEmpty()) {
      cautions.add("NOT checked, because retired: " + String.join(", ", unconfirmed) + ".");
    }
    writtenOff.forEach(disk -> cautions.add(CertificateWords.writtenOff(disk)));
    return cautions;
  }

  private static List<String> cautions(JsonNode erasure) {
    List<String> cautions =
        cautions(
            erasure.path("nothing_found").asBoolean(),
            names(erasure.path("unconfirmed_stores")),
            erasure.path("retained"),
            erasure.path("written_off_disks"));
    cautions.addAll(InspectionText.spellings(erasure));
    if (!erasure.path("awaited_stores").isEmpty()) {
      cautions.add(notAcknowledged(String.join(", ", names(erasure.path("awaited_stores")))));
    }
    if (erasure.hasNonNull("reopened_at")) {
      cautions.add(
          "The subject was reopened at %s. Rows written since then are not covered."
              .formatted(erasure.get("reopened_at").asText()));
    }
    return cautions;
  }

  static String notAcknowledged(String stores) {
    return "It is NOT acknowledged yet: %s may still take the subject's writes, until a hub has set the guard there."
        .formatted(stores);
  }

  static List<String> names(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  private static String terms(JsonNode erasure) {
    return "  Ticket: %s. Due: %s.%s"
        .formatted(
            erasure.path("ticket").asText("none"),
            erasure.path("due_at").asText("unknown"),
            erasure.path("late").asBoolean() ? " It finished LATE." : "");
  }

  private static String rowsRemoved(JsonNode progress) {
    boolean lowerBound =
        progress.hasNonNull("verified_at") && !progress.path("count_exact").asBoolean();
    return CertificateWords.rowsRemoved(progress.path("rows_removed").asLong(), !lowerBound);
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
                    "\n  Hold %s: %s"
                        .formatted(hold.path("id").asText(), hold.path("reason").asText()))
            .collect(
                Collectors.joining(
                    "",
                    head,
                    !request.path("state").asText().equals("cancelled")
                            && request.at("/batch/state").asText().matches("waiting|needs_approval")
                        ? "\n  " + BrakeText.batch(request.path("batch"))
                        : ""))
        + "\n"
        + terms(request);
  }

  private static String evidence(JsonNode progress) {
    String at = progress.get("verified_at").asText();
    if (progress.path("not_checked").asBoolean()) {
      return "no: NOT checked";
    }
    return switch (progress.path("level").asText()) {
      case "sealed" -> at + ", counted with only writes fenced";
      case "counted" -> at + ", counted with no fence";
      case "attested" ->
          "no: attested by %s at %s, reference %s"
              .formatted(
                  progress.path("attested_by").asText("the store"),
                  at,
                  progress.path("reference").asText());
      default -> at;
    };
  }

  private static String verified(JsonNode progress, boolean pending) {
    if (progress.hasNonNull("verified_at")) {
      return evidence(progress);
    }
    if (progress.path("retired").asBoolean()) {
      return "never: the store is retired";
    }
    if (progress.path("rows_kept").asLong() > 0 && !pending) {
      return "no: " + progress.get("rows_kept") + " kept";
    }
    if (progress.path("waiting").asBoolean() && !progress.hasNonNull("last_error")) {
      return "not yet: the store is at work, and is asked again at "
          + progress.path("retry_at").asText();
    }
    String why = InspectionText.whyPending(progress);
    return why.isEmpty() ? "not yet" : "not yet: " + why;
  }
}
