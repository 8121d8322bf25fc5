package dev.cenotaph.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import dev.cenotaph.proof.CertificateWords;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Puts into words what stores say beyond a count: faults, kept rows and other spellings. */
public final class InspectionText {
  private InspectionText() {}

  /** Such as "unclassified table public.notes". */
  public static String fault(JsonNode fault) {
    return text(fault, "kind").replace('_', ' ') + " " + text(fault, "name");
  }

  /** A line for each of an erasure's {@code retained}. */
  public static List<String> retained(JsonNode retained) {
    return retained
        .valueStream()
        .map(
            kept ->
                "%s keeps %s of %s until %s%s (%s)."
                    .formatted(
                        text(kept, "store"),
                        rows(kept.path("rows").asLong()),
                        text(kept, "table"),
                        until(kept, "until"),
                        CertificateWords.beyondTheDate(kept),
                        text(kept, "why")))
        .toList();
  }

  /** A store's last error and what it waits for, from its progress. Empty if it gives neither. */
  public static String whyPending(JsonNode progress) {
    String awaited = text(progress, "waiting_for");
    return Stream.of(
            text(progress, "last_error"), awaited.isEmpty() ? "" : "waiting for " + awaited)
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("; "));
  }

  public static long rowsKept(JsonNode retained) {
    return retained.valueStream().mapToLong(kept -> kept.path("rows").asLong()).sum();
  }

  /** The nodes of an erasure's {@code written_off_disks}, each once and with spaces between. */
  public static String writtenOffNodes(JsonNode disks) {
    return String.join(
        " ", disks.valueStream().map(disk -> text(disk, "node")).distinct().toList());
  }

  /** A line for each other spelling that holds an erasure up, with both ways out. */
  public static List<String> spellings(JsonNode erasure) {
    List<String> lines = new ArrayList<>();
    erasure
        .path("stores")
        .forEachEntry(
            (store, progress) ->
                progress
                    .path("stored_as")
                    .forEach(
                        id ->
                            lines.add(
                                "%s has rows under the id %s. Erase that id if it is the same person; if not, see \"cenotaph other-subject --help\"."
                                    .formatted(store, clean(id.asText())))));
    return lines;
  }

  /** What an erasure would do in each table, and what would hold it up. */
  static List<String> preview(JsonNode preview) {
    List<String> lines = new ArrayList<>();
    preview
        .path("stores")
        .forEachEntry(
            (store, said) -> {
              said.path("tables")
                  .forEach(
                      table ->
                          lines.add(store + " " + text(table, "table") + ": " + outcome(table)));
              said.path("stored_as")
                  .forEach(
                      id ->
                          lines.add(
                              store
                                  + " has rows under the id "
                                  + clean(id.asText())
                                  + ", which this would not erase"));
              said.path("faults")
                  .forEach(
                      fault ->
                          lines.add(
                              store
                                  + " confirms no erasure until this is mended: "
                                  + fault(fault)));
            });
    return lines;
  }

  private static String outcome(JsonNode table) {
    List<String> parts = new ArrayList<>();
    add(parts, table, "deleted", "to delete");
    add(parts, table, "anonymized", "to anonymize");
    add(
        parts,
        table,
        "kept",
        "kept until " + until(table, "kept_until") + " (" + text(table, "why_kept") + ")");
    add(parts, table, "shared", "left for another owner");
    add(parts, table, "blocking", "blocking the sweep (" + text(table, "why_blocking") + ")");
    return parts.isEmpty() ? "no rows" : String.join(", ", parts);
  }

  private static void add(List<String> parts, JsonNode table, String member, String words) {
    if (table.path(member).asLong() > 0) {
      parts.add(rows(table.path(member).asLong()) + " " + words);
    }
  }

  /** A service need not give a date for the rows that it keeps. */
  private static String until(JsonNode kept, String member) {
    return kept.hasNonNull(member) ? text(kept, member) : "its owner deletes them";
  }

  private static String rows(long count) {
    return String.format(Locale.ROOT, "%,d %s", count, count == 1 ? "row" : "rows");
  }

  private static String text(JsonNode object, String member) {
    return clean(object.path(member).asText(""));
  }

  /** A store chooses these texts, and must not be able to steer the terminal. */
  private static String clean(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }
}
