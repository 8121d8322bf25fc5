package dev.cenotaph.cli.operator;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import dev.cenotaph.authority.requests.BrakeBook;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.cli.remote.InspectionText;
import dev.cenotaph.intake.SafeCsv;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.EraseResult;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of one subject of an {@code erase} command.
 *
 * @param result {@code new}, {@code already_erased}, {@code held}, {@code waiting}, {@code
 *     cancelled} or {@code reopened}
 * @param lines those of the file that name it
 * @param unconfirmedStores retired without confirming, and so never checked
 * @param nothingFound no store that was checked held a row
 * @param keptDueAt the due date of an earlier request, if the command asked for another
 */
record Verdict(
    String id,
    String subject,
    @Nullable Long generation,
    String state,
    List<String> pendingStores,
    String result,
    List<Integer> lines,
    List<String> unconfirmedStores,
    boolean nothingFound,
    JsonNode retained,
    JsonNode writtenOffDisks,
    List<String> weakerStores,
    @Nullable String batchId,
    @Nullable String keptDueAt,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsGuards) {
  private static final JsonNode NONE = Json.MAPPER.createArrayNode();

  static final List<String> COLUMNS =
      List.of(
          "line",
          "subject",
          "result",
          "erasure_id",
          "state",
          "pending_stores",
          "unconfirmed_stores",
          "nothing_found",
          "rows_kept",
          "written_off_nodes",
          "weaker_stores");

  /** For a request that has not become an erasure. */
  static Verdict ofRequest(String subject, EraseResult answer, String state, List<Integer> lines) {
    return new Verdict(
        HoldBook.requestId(answer.getHeldRequest()),
        subject,
        null,
        state,
        List.of(),
        state,
        lines,
        List.of(),
        false,
        NONE,
        NONE,
        List.of(),
        answer.getBatch() == 0 ? null : BrakeBook.batchId(answer.getBatch()),
        keptDueAt(answer),
        false);
  }

  /** {@code erasure} is the list's item, and null if the answer names no erasure. */
  static Verdict of(
      String subject, EraseResult answer, @Nullable JsonNode erasure, List<Integer> lines) {

    if (answer.getErasureId() == 0) {
      return new Verdict(
          "",
          subject,
          answer.getGeneration(),
          "reopened",
          List.of(),
          "reopened",
          lines,
          List.of(),
          false,
          NONE,
          NONE,
          List.of(),
          null,
          null,
          false);
    }
    List<String> pending = ErasureText.names(requireNonNull(erasure).path("pending_stores"));
    return new Verdict(
        Long.toString(answer.getErasureId()),
        subject,
        answer.getGeneration(),
        erasure.path("state").asText(),
        pending,
        resultOf(answer),
        lines,
        ErasureText.names(erasure.path("unconfirmed_stores")),
        erasure.path("nothing_found").asBoolean(),
        erasure.path("retained"),
        erasure.path("written_off_disks"),
        ErasureText.names(erasure.path("weaker_stores")),
        null,
        keptDueAt(answer),
        erasure.path("awaits_guards").asBoolean());
  }

  /**
   * For an erasure that could not be looked up, or with no answer, for a subject that may not have
   * been sent.
   */
  static Verdict unknown(String subject, @Nullable EraseResult answer, List<Integer> lines) {
    return new Verdict(
        answer == null ? "" : Long.toString(answer.getErasureId()),
        subject,
        null,
        "unknown",
        List.of(),
        answer == null ? "unconfirmed" : resultOf(answer),
        lines,
        List.of(),
        false,
        NONE,
        NONE,
        List.of(),
        null,
        null,
        false);
  }

  private static String resultOf(EraseResult erased) {
    return erased.getCreated() ? "new" : "already_erased";
  }

  private static @Nullable String keptDueAt(EraseResult answer) {
    return answer.getKeptDueAtMs() == 0
        ? null
        : Instant.ofEpochMilli(answer.getKeptDueAtMs()).toString();
  }

  boolean waitsOnlyForKeptRows() {
    return pendingStores.isEmpty() && !retained.isEmpty();
  }

  String describe() {
    return keptDueAt == null
        ? outcome()
        : "%s It was requested before, and KEEPS its due date of %s. While it is open, \"cenotaph due %s\" changes that."
            .formatted(outcome(), keptDueAt, id);
  }

  private String outcome() {
    String where =
        lines.isEmpty()
            ? ""
            : (lines.size() == 1 ? "line " : "lines ") + Joiner.on(", ").join(lines) + ": ";
    if (result.equals("reopened")) {
      return where + subject + " is NOT erased: it was reopened after an earlier erasure.";
    }
    if (generation == null) {
      String until =
          switch (state) {
            case "held" -> " until its last legal hold ends";
            case "waiting" -> " until batch " + batchId + " starts";
            default -> "";
          };
      return "%sRequest %s for %s is %s: NOT erased%s.".formatted(where, id, subject, state, until);
    }
    return ErasureText.cautions(nothingFound, unconfirmedStores, retained, writtenOffDisks).stream()
        .map(caution -> " " + caution)
        .collect(
            joining(
                "",
                where + ErasureText.headline(id, subject, pendingStores, weakerStores, retained),
                awaitsGuards
                    ? " " + ErasureText.notAcknowledged("a service with a local fence")
                    : ""));
  }

  /** Writes a row for each line that names the subject. */
  void writeTo(SafeCsv csv) throws IOException {
    String pending = String.join(" ", pendingStores);
    for (int i = 0; i < Math.max(1, lines.size()); i++) {
      String line = lines.isEmpty() ? "" : lines.get(i).toString();
      csv.row(
          List.of(
              line,
              subject,
              i == 0 ? result : "repeat",
              id,
              state,
              pending,
              String.join(" ", unconfirmedStores),
              Boolean.toString(nothingFound),
              Long.toString(InspectionText.rowsKept(retained)),
              InspectionText.writtenOffNodes(writtenOffDisks),
              String.join(" ", weakerStores)));
    }
  }
}
